package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Withdraws access while regions are cut off. {@code fra} is a second home region. */
class RevocationIT {
  private static final String FRA_BUCKET = "fra-clips";
  private static final String POLICY =
      """
      {"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
        "Resource": "arn:aws:s3:::fra-clips/*"}]}""";

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--index-regions", "fra", "--shards", "1");

  @Test
  void refusesAKeyAtANodeThatMissedItsRevocation() throws Exception {
    JsonNode key = createKey("--admin");
    JsonNode monitoringKey = createKey("--monitoring");
    assertThat(callAdminPort("/metrics", monitoringKey)).isEqualTo(200);
    try (S3Client client = createClient("usw", key)) {
      client.headBucket(request -> request.bucket(BUCKET));
      CLUSTER.partition("sin", "usw");
      CLUSTER.partition("fra", "usw");

      CLUSTER.run("key", "revoke", getId(key)).assertSuccess();

      assertStatus(503, () -> client.headBucket(request -> request.bucket(BUCKET)));
      assertStatus(503, () -> client.getBucketLocation(request -> request.bucket(BUCKET)));
    }
    for (String path : List.of("/", "/api/status", "/api/groups/force-resume")) {
      assertThat(callAdminPort(path, key)).as(path).isEqualTo(503);
    }
    assertThat(callAdminPort("/metrics", monitoringKey)).isEqualTo(200);
  }

  @Test
  void endsARotatedKeyAndReportsAPolicyWhileAHomeIsCutOff() throws Exception {
    S3Client admin = CLUSTER.getClientWithoutRetries("sin");
    admin.createBucket(
        request ->
            request
                .bucket(FRA_BUCKET)
                .createBucketConfiguration(settings -> settings.locationConstraint("fra")));
    admin.putBucketPolicy(request -> request.bucket(FRA_BUCKET).policy(POLICY));
    JsonNode key = createKey("--bucket", FRA_BUCKET);
    JsonNode unusedKey = createKey("--bucket", FRA_BUCKET);
    try (S3Client client = createClient("fra", key);
        S3Client uninformedClient = createClient("fra-2", unusedKey)) {
      CLUSTER.run("key", "rotate", getId(key), "--grace-period", "15s").assertSuccess();
      // The shard makes the gateway fetch the map with the expiry. Without it, the answer is a 503.
      client.listObjectsV2(request -> request.bucket(FRA_BUCKET));
      CLUSTER.run("key", "rotate", getId(unusedKey), "--grace-period", "15s").assertSuccess();
      Instant expiry = Instant.now().plusSeconds(15);
      CLUSTER.partition("sin", "fra");
      CLUSTER.partition("usw", "fra");

      assertStatus(503, () -> admin.deleteBucketPolicy(request -> request.bucket(FRA_BUCKET)));

      waitUntil("the expiry", () -> assertThat(Instant.now()).isAfter(expiry));
      assertStatus(403, () -> client.listObjectsV2(request -> request.bucket(FRA_BUCKET)));
      assertThatThrownBy(
              () -> uninformedClient.listObjectsV2(request -> request.bucket(FRA_BUCKET)))
          .isInstanceOfSatisfying(
              S3Exception.class, e -> assertThat(e.statusCode()).isIn(403, 503));
    }
    CommandResult revocation =
        CLUSTER.run("key", "revoke", getId(createKey("--bucket", FRA_BUCKET)));
    assertThat(revocation.exitCode()).isNotZero();
    assertThat(revocation.errors()).contains("shard 2");

    CLUSTER.heal();
    waitUntil(
        "the policy's removal",
        () -> admin.deleteBucketPolicy(request -> request.bucket(FRA_BUCKET)));
  }

  private static JsonNode createKey(String... options) {
    return CLUSTER
        .run(
            Stream.concat(Stream.of("key", "create", "--json"), Stream.of(options))
                .toArray(String[]::new))
        .assertSuccess()
        .parseJson();
  }

  private static String getId(JsonNode key) {
    return key.required("access_key").asText();
  }

  private static S3Client createClient(String location, JsonNode key) {
    return CLUSTER
        .createClientBuilder(location)
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(getId(key), key.required("secret_key").asText())))
        .overrideConfiguration(options -> options.retryStrategy(AwsRetryStrategy.doNotRetry()))
        .build();
  }

  /** Returns the status code of a node in {@code usw}. */
  private static int callAdminPort(String path, JsonNode key) throws Exception {
    byte[] credentials = (getId(key) + ":" + key.required("secret_key").asText()).getBytes(UTF_8);
    var request =
        HttpRequest.newBuilder(CLUSTER.getNode("usw").adminEndpoint().resolve(path))
            .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials))
            .timeout(TestCluster.TIMEOUT);
    if (path.endsWith("force-resume")) {
      request
          .header("Content-Type", "application/json")
          .POST(BodyPublishers.ofString("{\"group_id\": 1}"));
    }
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request.build(), BodyHandlers.discarding()).statusCode();
    }
  }

  private static void assertStatus(int expectedStatus, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(expectedStatus));
  }
}

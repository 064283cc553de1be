package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A cluster with three homes loses the first, and then the one with most of the map's voters. */
class SpreadMapIT {
  private static final List<String> OTHER_HOMES = List.of("usw", "fra");

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--index-regions", "usw,fra", "--shards", "1", "--set", "membership.home_lease=30s");

  private final Operator operator = new Operator(CLUSTER);

  @Test
  void survivesTheFirstHomeAndRecoversFromASecondLoss() {
    assertThat(getVoterCounts().values()).containsExactlyInAnyOrder(2, 2, 1);
    for (String home : OTHER_HOMES) {
      createBucket("clips-" + home, home);
    }

    CLUSTER.kill("sin");
    waitUntil("a leader of the map", () -> CLUSTER.run("key", "list").assertSuccess());
    waitUntil(
        "the loss to be noticed",
        () ->
            assertThat(operator.getStatus().links())
                .noneMatch(link -> link.to().equals("sin") && Objects.equals(link.isUp(), true)));

    assertKeyWorksUntilRevoked("fra", "--bucket", "clips-fra");
    assertThat(removeLostHome("sin")).contains("buckets [clips]");
    assertKeyWorksUntilRevoked("usw", "--admin");
    CLUSTER.waitForCleanFsck();
    CLUSTER.waitForHealthyGroups();
    assertThat(getVoterCounts().values()).containsExactlyInAnyOrder(3, 2);

    String majorityHome = getVoterCounts().get("usw") == 3 ? "usw" : "fra";
    String lastHome = majorityHome.equals("usw") ? "fra" : "usw";
    CLUSTER.kill(majorityHome);
    waitUntil(
        "the map's recovery",
        () ->
            operator.runOperation(
                "shard", "force-resume", "0", "--accept-data-loss", "--without-majority"));
    removeLostHome(majorityHome);
    assertKeyWorksUntilRevoked(lastHome, "--admin");
  }

  private Map<String, Integer> getVoterCounts() {
    return operator.getStatus().groups().getFirst().voterCountsByRegion();
  }

  private String removeLostHome(String home) {
    return operator.runOperation("region", "remove-lost", home, "--accept-data-loss", "--force");
  }

  private static void createBucket(String name, String home) {
    CLUSTER
        .getClient(home)
        .createBucket(
            request ->
                request
                    .bucket(name)
                    .createBucketConfiguration(options -> options.locationConstraint(home)));
  }

  private static void assertKeyWorksUntilRevoked(String home, String... keyOptions) {
    JsonNode key =
        CLUSTER
            .run(
                Stream.concat(Stream.of("key", "create", "--json"), Stream.of(keyOptions))
                    .toArray(String[]::new))
            .assertSuccess()
            .parseJson();
    String keyId = key.required("access_key").asText();
    var credentials = AwsBasicCredentials.create(keyId, key.required("secret_key").asText());
    var object = GetObjectRequest.builder().bucket("clips-" + home).key(keyId).build();
    try (S3Client client =
        CLUSTER
            .createClientBuilder(home)
            .credentialsProvider(StaticCredentialsProvider.create(credentials))
            .build()) {
      client.putObject(
          request -> request.bucket(object.bucket()).key(keyId), RequestBody.fromString("clip"));
      assertThat(client.getObjectAsBytes(object).asUtf8String()).isEqualTo("clip");

      CLUSTER.run("key", "revoke", keyId).assertSuccess();

      assertThatThrownBy(() -> client.getObjectAsBytes(object))
          .isInstanceOfSatisfying(
              S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(403));
    }
  }
}

package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.integration.harness.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;
import software.amazon.awssdk.services.s3.model.CORSRule;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A cluster with two home regions loses the one that holds the cluster map. */
class LostFirstHomeIT {
  private static final String BUCKET = "clips-fra";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions", "sin,fra", "--index-regions", "fra", "--shards", "1");

  @Test
  void locatesObjectsAndConfirmsBucketsOfTheOtherHome() {
    S3Client client = CLUSTER.getClient("fra");
    client.createBucket(
        request ->
            request
                .bucket(BUCKET)
                .createBucketConfiguration(options -> options.locationConstraint("fra")));
    CORSRule rule = CORSRule.builder().allowedMethods("GET").allowedOrigins("*").build();
    client.putBucketCors(
        request -> request.bucket(BUCKET).corsConfiguration(cors -> cors.corsRules(rule)));
    for (String nodeName : CLUSTER.listNodeNames("fra")) {
      assertThat(
              CLUSTER
                  .getClient(nodeName)
                  .getBucketCors(request -> request.bucket(BUCKET))
                  .corsRules())
          .containsExactly(rule);
      CLUSTER
          .getClient(nodeName)
          .putObject(request -> request.bucket(BUCKET).key("clip"), RequestBody.fromString("x"));
    }

    CLUSTER.kill("sin");

    waitUntil(
        "locate",
        () -> assertThat(CLUSTER.run("locate", BUCKET, "clip").output()).contains("HOME"));
    assertThatThrownBy(() -> client.createBucket(request -> request.bucket(BUCKET)))
        .isInstanceOf(BucketAlreadyOwnedByYouException.class);
    assertThat(client.getBucketCors(request -> request.bucket(BUCKET)).corsRules())
        .containsExactly(rule);
    assertThatThrownBy(() -> client.getBucketPolicy(request -> request.bucket(BUCKET)))
        .isInstanceOfSatisfying(
            S3Exception.class,
            e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo("NoSuchBucketPolicy"));
  }
}

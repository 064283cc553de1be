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
    for (String nodeName : CLUSTER.listNodeNames("fra")) {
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
  }
}

package io.homeward.integration.index;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.MultipartUpload;

class WrongClockIT {
  private static final int UPLOAD_COUNT = 100;

  /** A leader scans its uploads for expired ones every 30 s. */
  private static final Duration SCAN_DURATION = Duration.ofSeconds(35);

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions=sin", "--home-nodes=5", "--shards=10");

  @Test
  void leaderWhoseClockIsDaysAheadKeepsNewUploads() throws InterruptedException {
    S3Client client = CLUSTER.getClient("sin-1");
    List<String> keys =
        IntStream.range(0, UPLOAD_COUNT).mapToObj(index -> "video-" + index).toList();
    keys.forEach(key -> client.createMultipartUpload(r -> r.bucket(BUCKET).key(key)));

    CLUSTER
        .run("dev", "restart", "sin-5", "--set=sin-5:simulation.clock_offset=8d")
        .assertSuccess();
    TestCluster.waitUntil(
        "sin-5 to lead a shard",
        () ->
            assertThat(CLUSTER.getStatus().required("groups"))
                .anyMatch(
                    group ->
                        group.path("id").asInt() != 0
                            && group.path("leader").asText().equals("sin-5")));
    Thread.sleep(SCAN_DURATION);

    assertThat(client.listMultipartUploads(r -> r.bucket(BUCKET)).uploads())
        .map(MultipartUpload::key)
        .containsAll(keys);
  }
}

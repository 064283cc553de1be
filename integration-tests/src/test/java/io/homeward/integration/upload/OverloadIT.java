package io.homeward.integration.upload;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.upload.Contents.createContent;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.TestCluster;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** More bytes arrive than the link carries, until the nearby disks fill. */
class OverloadIT {
  /** The five nearby disks together hold about 100 MB of uploads. */
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions", "sin,usw", "--set", "nearby:storage.capacity_bytes=96MiB");

  private static final int CLIP_SIZE = 1_250_000;
  private static final int MAX_CONCURRENT_UPLOADS = 64;

  private final Queue<String> acceptedKeys = new ConcurrentLinkedQueue<>();
  private final Queue<String> refusedKeys = new ConcurrentLinkedQueue<>();

  @Test
  void ingestAboveLinkRateIsRefusedWithoutLossOrStarvation() {
    CLUSTER.setBandwidth("usw", "sin", "20Mbps");
    var clipCount = new AtomicInteger();
    var permits = new Semaphore(MAX_CONCURRENT_UPLOADS);
    try (var uploaders = Executors.newVirtualThreadPerTaskExecutor();
        var arrivals = Executors.newSingleThreadScheduledExecutor()) {
      Runnable startUpload =
          () -> {
            permits.acquireUninterruptibly();
            uploaders.execute(
                () -> {
                  try {
                    uploadClip(clipCount.getAndIncrement());
                  } finally {
                    permits.release();
                  }
                });
          };
      // 50 Mbps, which is 2.5 times the link.
      arrivals.scheduleAtFixedRate(startUpload, 0, 200, MILLISECONDS);
      waitUntil("SlowDown", () -> assertThat(refusedKeys).hasSizeGreaterThanOrEqualTo(10));

      for (int i = 0; i < 10; i++) {
        byte[] thumbnail = createContent("thumbnail" + i, 20_000);
        assertThat(tryUpload("usw-1", "thumbnail" + i, thumbnail)).isNotEqualTo("SlowDown");
      }
      String readKey = acceptedKeys.remove();
      assertThat(CLUSTER.getObject("usw", readKey)).isEqualTo(createContent(readKey, CLIP_SIZE));
      CLUSTER.getClient("usw").deleteObject(request -> request.bucket(BUCKET).key(readKey));
      int acceptedCount = acceptedKeys.size();
      waitUntil(
          "uploads to continue at the drain's rate",
          () -> assertThat(acceptedKeys).hasSizeGreaterThan(acceptedCount + 3));
    } finally {
      CLUSTER.setBandwidth("usw", "sin", "1Gbps");
    }

    CLUSTER.waitForDrain();
    for (String key : acceptedKeys) {
      assertThat(Arrays.equals(CLUSTER.getObject("sin", key), createContent(key, CLIP_SIZE)))
          .as(key)
          .isTrue();
    }
    assertThat(
            CLUSTER.getClient("sin").listObjectsV2Paginator(list -> list.bucket(BUCKET)).contents())
        .extracting(S3Object::key)
        .doesNotContainAnyElementsOf(refusedKeys);
    CLUSTER.waitUntilReady();
    CLUSTER.putObject("usw", "after", createContent("after", CLIP_SIZE));
    CLUSTER.waitForCleanFsck();
  }

  @Test
  void objectLargerThanNearbyDisksDrainsWhileItUploads() {
    byte[] content = createContent("huge", 200_000_000);

    CLUSTER.putObject("usw", "huge", content);

    assertThat(Arrays.equals(CLUSTER.getObject("sin", "huge"), content)).isTrue();
    CLUSTER.waitForDrain();
  }

  private void uploadClip(int number) {
    String key = "clip" + number;
    String outcome = tryUpload("usw-" + (1 + number % 5), key, createContent(key, CLIP_SIZE));
    if (outcome.equals("OK")) {
      acceptedKeys.add(key);
    } else if (outcome.equals("SlowDown")) {
      refusedKeys.add(key);
    }
  }

  /** Returns {@code OK} or the S3 error code. */
  private static String tryUpload(String nodeName, String key, byte[] content) {
    try {
      CLUSTER
          .getClientWithoutRetries(nodeName)
          .putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
      return "OK";
    } catch (S3Exception e) {
      return e.awsErrorDetails().errorCode();
    }
  }
}

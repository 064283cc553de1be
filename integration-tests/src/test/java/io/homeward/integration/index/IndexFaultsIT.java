package io.homeward.integration.index;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.history.Operation;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import io.homeward.cli.ClusterFile;
import io.homeward.integration.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Partitions, leader changes and bucket deletion, on nodes whose clocks are minutes apart. */
class IndexFaultsIT {
  private static final int BUCKET_RACE_COUNT = 12;

  enum Partition {
    BOTH_WAYS,
    TOWARDS_HOME,
    FROM_HOME
  }

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions", "sin,usw",
          "--set", "sin-1:simulation.clock_offset=5min",
          "--set", "sin-2:simulation.clock_offset=-5min",
          "--set", "sin-3:simulation.clock_offset=2min",
          "--set", "sin-4:simulation.clock_offset=-3min",
          "--set", "usw-1:simulation.clock_offset=7min",
          "--set", "usw-2:simulation.clock_offset=-7min",
          "--set", "usw-3:simulation.clock_offset=1min");

  @ParameterizedTest
  @EnumSource
  void refusesUploadsWhileHomeIsUnreachable(Partition partition) {
    List<String> keys = List.of(partition + "/overwritten", partition + "/deleted");
    try (CheckedWorkload workload = startWorkload()) {
      switch (partition) {
        case BOTH_WAYS -> CLUSTER.partition("sin", "usw");
        case TOWARDS_HOME -> CLUSTER.partitionOneWay("usw", "sin");
        case FROM_HOME -> CLUSTER.partitionOneWay("sin", "usw");
      }
      long cutNanos = workload.getNanoTime();
      keys.parallelStream().forEach(IndexFaultsIT::assertUploadIsRefused);
      waitUntil("the overwrite", () -> CLUSTER.putObject("sin", keys.getFirst(), toBytes("later")));
      waitUntil("the delete", () -> deleteKey(BUCKET, keys.getLast()));
      waitUntil(
          "a nearby write to end during the partition",
          () ->
              assertThat(workload.getHistory())
                  .anyMatch(each -> isNearbyWriteAfter(each, cutNanos)));
      long healNanos = workload.getNanoTime();
      CLUSTER.heal();

      waitUntil("an upload", () -> CLUSTER.putObject("usw", "after-healing", toBytes("x")));
      workload.awaitAcknowledgedWrites(30);
      WorkloadResult result = workload.finish();

      result.assertConsistent();
      assertThat(result.operations())
          .filteredOn(each -> isNearbyWriteAfter(each, cutNanos) && each.endNanos() < healNanos)
          .isNotEmpty()
          .noneMatch(each -> each.outcome() == Operation.Outcome.OK);
    }
    for (String region : List.of("sin", "usw")) {
      assertThat(CLUSTER.getObject(region, keys.getFirst())).isEqualTo(toBytes("later"));
      assertThatThrownBy(() -> CLUSTER.getObject(region, keys.getLast()))
          .isInstanceOf(NoSuchKeyException.class);
    }
  }

  @Test
  void leadersWithSkewedClocksGiveNoWrongAnswer() {
    try (CheckedWorkload workload = startWorkload()) {
      for (String nodeName : List.of("sin-1", "sin-2", "sin-3")) {
        CLUSTER.pause(nodeName);
        workload.awaitAcknowledgedWrites(40);
        CLUSTER.resume(nodeName);
        workload.awaitAcknowledgedWrites(20);
      }
      workload.stopLoad();
      CLUSTER.waitForDrain();

      workload.finish().assertConsistent();
    }
  }

  /** The deletion starts ever later, from before the upload's commit arrives until after it. */
  @Test
  void uploadAndBucketDeletionNeverBothSucceed() {
    int uploadedCount = 0;
    for (int round = 0; round < BUCKET_RACE_COUNT || uploadedCount == 0; round++) {
      assertThat(round).as("rounds without a successful upload").isLessThan(5 * BUCKET_RACE_COUNT);
      String bucket = createBucket();
      waitUntil(
          "usw to know the bucket",
          () -> CLUSTER.getClient("usw").headBucket(request -> request.bucket(bucket)));
      CompletableFuture<Boolean> deletion =
          CompletableFuture.supplyAsync(
              () -> succeeds(() -> deleteBucket(CLUSTER.getClientWithoutRetries("sin"), bucket)),
              CompletableFuture.delayedExecutor(round * 12L, TimeUnit.MILLISECONDS));

      boolean isUploaded =
          succeeds(() -> putKey(CLUSTER.getClientWithoutRetries("usw"), bucket, "key"));

      boolean isDeleted = deletion.join();
      if (isUploaded) {
        uploadedCount++;
        assertThat(isDeleted).as("deletion of bucket=%s", bucket).isFalse();
        waitUntil(
            "the object to be readable",
            () ->
                CLUSTER.getClient("sin").headObject(request -> request.bucket(bucket).key("key")));
      }
    }
  }

  @Test
  void gatewayWithOldMapCannotWriteToDeletedBucket() {
    String bucket = createBucket();
    S3Client nearby = CLUSTER.getClient("usw");
    waitUntil("an upload", () -> putKey(nearby, bucket, "key"));
    assertErrorCode("BucketNotEmpty", () -> deleteBucket(nearby, bucket));
    waitUntil("the delete", () -> deleteKey(bucket, "key"));

    CLUSTER.partition("sin", "usw");
    assertErrorCode(
        "NoSuchBucket",
        () -> {
          deleteBucket(CLUSTER.getClient("sin"), bucket);
          CLUSTER.getClient("sin").listObjectsV2(request -> request.bucket(bucket));
        });
    CLUSTER.heal();

    var answer = new AtomicInteger();
    waitUntil(
        "a definite answer",
        () -> {
          S3Exception refusal =
              catchThrowableOfType(S3Exception.class, () -> putKey(nearby, bucket, "late"));
          answer.set(refusal == null ? 200 : refusal.statusCode());
          assertThat(answer.get()).isNotEqualTo(503);
        });
    assertThat(answer.get()).isEqualTo(404);
    createBucket(bucket);
    assertThat(nearby.listObjectsV2(request -> request.bucket(bucket)).contents()).isEmpty();
  }

  private static boolean isNearbyWriteAfter(Operation operation, long nanos) {
    return operation.isWrite()
        && operation.region().equals("usw")
        && operation.startNanos() > nanos;
  }

  private static CheckedWorkload startWorkload() {
    var target = BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve(ClusterFile.NAME));
    var workload = CheckedWorkload.start(target, WorkloadOptions.DEFAULTS.withRate(20));
    workload.awaitAcknowledgedWrites(20);
    return workload;
  }

  private static void assertUploadIsRefused(String key) {
    long startNanos = System.nanoTime();
    assertThatThrownBy(() -> putKey(CLUSTER.getClientWithoutRetries("usw"), BUCKET, key))
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(503));
    System.out.printf(
        "key=%s was refused after %d ms%n",
        key, Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
  }

  /** Repeats {@code request} until it fails with {@code errorCode}, as it may first get a 503. */
  private static void assertErrorCode(String errorCode, Runnable request) {
    waitUntil(
        errorCode,
        () ->
            assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                    S3Exception.class,
                    e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo(errorCode)));
  }

  private static boolean succeeds(Runnable request) {
    return catchThrowableOfType(S3Exception.class, request::run) == null;
  }

  private static String createBucket() {
    return createBucket("bucket-" + UUID.randomUUID());
  }

  private static String createBucket(String bucket) {
    S3Client home = CLUSTER.getClient("sin");
    assertErrorCode(
        "BucketAlreadyOwnedByYou", () -> home.createBucket(request -> request.bucket(bucket)));
    return bucket;
  }

  private static void deleteBucket(S3Client client, String bucket) {
    client.deleteBucket(request -> request.bucket(bucket));
  }

  private static void putKey(S3Client client, String bucket, String key) {
    client.putObject(request -> request.bucket(bucket).key(key), RequestBody.fromString("earlier"));
  }

  private static void deleteKey(String bucket, String key) {
    CLUSTER.getClient("sin").deleteObject(request -> request.bucket(bucket).key(key));
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }
}

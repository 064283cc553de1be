package io.homeward.cluster;

import static io.homeward.cluster.testing.TestMaps.BUCKET_ID;
import static io.homeward.cluster.testing.TestMaps.BUCKET_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Deadlines;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A change of a bucket is refused within 5 s (P3). Node 6 is outside the home region. */
class BucketDeadlineTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(TestMaps.createMap(5, 4, "sin", "usw"), 1);

  @BeforeEach
  void waitForLeaders() {
    cluster.scheduler.runFor(Duration.ofSeconds(10));
  }

  @Test
  void refusesInTimeIfAShardDoesNotConfirmTheChange() {
    cluster.shards.unreachableShardIds.add(1);

    assertRefusedInTime(startRequest(buckets -> buckets.setCors(BUCKET_NAME, "<cors/>")));
  }

  @Test
  void finishesAChangeThatAShardConfirmsLateWhileHomeAnswers() {
    setLinkDelay(Duration.ofMillis(250));
    cluster.shards.unreachableShardIds.add(1);
    cluster.scheduler.schedule(Duration.ofSeconds(6), cluster.shards.unreachableShardIds::clear);

    var change = startRequest(buckets -> buckets.setCors(BUCKET_NAME, "<cors/>"));
    cluster.scheduler.runFor(Duration.ofSeconds(20));

    assertThat(change).isCompleted();
  }

  @Test
  void refusesInTimeIfHomeIsLostBeforeItConfirmsTheChange() {
    cluster.shards.unreachableShardIds.add(1);
    cluster.scheduler.schedule(Duration.ofMillis(500), () -> setLinkDelay(Duration.ofMinutes(1)));

    assertRefusedInTime(startRequest(buckets -> buckets.setCors(BUCKET_NAME, "<cors/>")));
  }

  @Test
  void refusesInTimeBehindAnotherChangeAndNeverProposesIt() {
    setLinkDelay(Duration.ofSeconds(6));
    var _ = startRequest(buckets -> buckets.createBucket("first", ""));
    cluster.scheduler.runFor(Duration.ofMillis(100));
    cluster.scheduler.schedule(Deadlines.GIVE_UP, () -> setLinkDelay(Duration.ZERO));

    assertRefusedInTime(startRequest(buckets -> buckets.createBucket("second", "")));
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getSnapshot(1).findBucket("second")).isEmpty();
  }

  static IntStream getCutMillis() {
    return IntStream.range(0, 20).map(index -> 100 * index);
  }

  @ParameterizedTest
  @MethodSource("getCutMillis")
  void deletesNothingAfterItsRefusal(int cutMillis) {
    setLinkDelay(Duration.ofMillis(100));
    cluster.scheduler.schedule(
        Duration.ofMillis(cutMillis), () -> setLinkDelay(Duration.ofSeconds(7)));

    var deletion = startRequest(buckets -> buckets.deleteBucket(BUCKET_NAME));
    cluster.scheduler.runUntil(deletion::isDone, Deadlines.REFUSAL.plusMillis(cutMillis));
    boolean wasDeleted = cluster.getSnapshot(1).findBucket(BUCKET_ID).isEmpty();
    setLinkDelay(Duration.ZERO);
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getSnapshot(1).findBucket(BUCKET_ID).isEmpty()).isEqualTo(wasDeleted);
    assertThat(wasDeleted || !cluster.shards.isClosedAnywhere(BUCKET_ID)).isTrue();
  }

  @Test
  void finishesADeletionThatOutlastsTheDeadlineWhileHomeAnswers() {
    setLinkDelay(Duration.ofMillis(500));
    long startNanos = cluster.scheduler.getNanoTime();

    cluster.scheduler.await(startRequest(buckets -> buckets.deleteBucket(BUCKET_NAME)));

    assertThat(Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos))
        .isGreaterThan(Deadlines.GIVE_UP);
  }

  private <T> CompletableFuture<T> startRequest(
      Function<BucketClient, CompletableFuture<T>> request) {
    return cluster.getBuckets(6).runWithin(Deadlines.GIVE_UP, request);
  }

  private void setLinkDelay(Duration delay) {
    cluster.network.setExtraDelay(
        message ->
            (message.sourceNodeId() <= 5) == (message.targetNodeId() <= 5) ? Duration.ZERO : delay);
  }

  private void assertRefusedInTime(CompletableFuture<?> request) {
    cluster.scheduler.runFor(Deadlines.REFUSAL);

    assertThat(request).as("answer within 5 s").isDone();
    assertThat(cluster.awaitFailure(request)).isEqualTo(Reason.UNAVAILABLE);
  }
}

package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexQueue;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deadlines and overload between a gateway and the index, in virtual time. */
class OverloadFeedbackTest {
  private static final ListQuery FIRST_PAGE = ListQuery.newBuilder().setMaxEntryCount(10).build();

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final SimulatedIndex.Client client = cluster.new Client(6);

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 2000, 3000, 4000})
  void refusesCommitWithinFiveSecondsOfLastByteHoweverLongTheSyncTook(int syncMillis) {
    client.put("key", "old");
    SimulatedIndex.HOME_NODE_IDS.forEach(nodeId -> cluster.network.block(nodeId, client.nodeId));
    scheduler.runFor(Duration.ofMillis(syncMillis));
    var answer = startPut(Duration.ofMillis(syncMillis));

    scheduler.runFor(Duration.ofMillis(Math.max(0, 3400 - syncMillis)));
    assertThat(answer).as("an election may still end").isNotDone();
    scheduler.runFor(Duration.ofMillis(4800 - Math.max(3400, syncMillis)));

    assertThat(answer).as("200 ms are left for the answer to arrive").isDone();
    cluster.assertStatus(answer, IndexStatus.INDEX_STATUS_UNAVAILABLE);
  }

  @Test
  void endsEveryKindOfCallAtTheDeadlineOfItsRequest() {
    client.put("key", "old");
    SimulatedIndex.HOME_NODE_IDS.forEach(nodeId -> cluster.network.block(nodeId, client.nodeId));
    var bucket =
        new BucketRef(
            SimulatedIndex.BUCKET.bucketId(),
            "sin",
            SimulatedIndex.BUCKET.mapVersion(),
            SimulatedIndex.BUCKET.principalId(),
            OptionalLong.of(
                client.router.getScheduler().getNanoTime() + Duration.ofSeconds(1).toNanos()));
    List<CompletableFuture<?>> calls =
        List.of(
            client
                .index
                .putObject(client.sessionId, bucket, client.createPut("key", "new").build())
                .answer(),
            client.index.abortUpload(client.sessionId, bucket, "key", "upload"),
            client.index.lookUpObject(bucket, LookupRequest.newBuilder().setKey("key").build()),
            client.index.listParts(bucket, ListPartsRequest.newBuilder().setKey("key").build()),
            client.index.listObjects(bucket, FIRST_PAGE));

    scheduler.runFor(Duration.ofMillis(990));
    assertThat(calls).noneMatch(CompletableFuture::isDone);
    scheduler.runFor(Duration.ofMillis(20));
    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void commitsAfterVerySlowSyncWhileHomeAnswers() {
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(scheduler.await(startPut(Duration.ofSeconds(30))).getVersion()).isPositive();
  }

  @Test
  void reportsDelayOfSlowReplicationButNotOfTheLink() {
    client.put("key", "value");
    assertThat(getDelayMillis(IndexQueue.WRITES)).isLessThan(10);

    var answer = startPut(Duration.ZERO);
    scheduler.runFor(SimulatedIndex.ROUND_TRIP.dividedBy(2).plusNanos(1));
    cluster
        .processes
        .get(cluster.consensus.getLeaderNodeId(cluster.getShardId("key")))
        .pause(Duration.ofMillis(40));
    scheduler.await(answer);
    assertThat(getDelayMillis(IndexQueue.WRITES)).isBetween(25L, 45L);

    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(getDelayMillis(IndexQueue.WRITES)).isZero();
  }

  @Test
  void boundsScansOfListingStormAndRefusesTheExcessAsOverloaded() {
    // Each merge takes 200 ms, so a storm of 4,000 cannot be served in time.
    var scanCount = new AtomicInteger();
    cluster.network.setExtraDelay(
        message -> {
          if (message.body() instanceof ShardRequest request && request.getQuery().hasScan()) {
            scanCount.incrementAndGet();
            return Duration.ofMillis(200);
          }
          return Duration.ZERO;
        });
    List<CompletableFuture<IndexStatus>> statuses =
        Stream.generate(this::startListing).limit(4000).toList();

    scheduler.runFor(Duration.ofMillis(250));
    assertThat(scanCount.get()).isLessThan(300);
    scheduler.runFor(Duration.ofMillis(700));
    assertThat(getDelayMillis(IndexQueue.LISTINGS)).isGreaterThan(100);

    assertThat(Set.copyOf(scheduler.await(Futures.collectAll(statuses))))
        .containsExactlyInAnyOrder(
            IndexStatus.INDEX_STATUS_OK, IndexStatus.INDEX_STATUS_OVERLOADED);
  }

  @Test
  void stopsScanningAtDeadlineOfListing() {
    cluster.consensus.setAvailable(2, false);
    startListing();
    var scanCount = new AtomicInteger();
    scheduler.runFor(Deadlines.INDEX_REQUEST.plus(SimulatedIndex.ROUND_TRIP));
    cluster.network.setDropFilter(
        message ->
            message.body() instanceof ShardRequest request
                && request.getQuery().hasScan()
                && scanCount.incrementAndGet() < 0);

    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(scanCount).hasValue(0);
  }

  private CompletableFuture<IndexStatus> startListing() {
    return client
        .index
        .listObjects(SimulatedIndex.BUCKET, FIRST_PAGE)
        .handle(
            (_, failure) ->
                failure == null
                    ? IndexStatus.INDEX_STATUS_OK
                    : ((IndexException) Futures.unwrap(failure)).getStatus());
  }

  private CompletableFuture<ObjectInfo> startPut(Duration elapsed) {
    return client
        .index
        .putObject(
            client.sessionId,
            SimulatedIndex.BUCKET,
            client.createPut("key", "new").build(),
            elapsed)
        .answer();
  }

  private long getDelayMillis(IndexQueue queue) {
    return client.index.getQueueDelayNanos("sin", queue) / 1_000_000;
  }
}

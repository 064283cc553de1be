package io.homeward.shard.leader;

import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_BUCKET_CLOSED;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_NOT_DURABLE;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_NO_SUCH_KEY;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_SESSION_FENCED;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_STALE_MAP;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_UNAVAILABLE;
import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static io.homeward.shard.leader.SimulatedIndex.HOME_NODE_IDS;
import static io.homeward.shard.leader.SimulatedIndex.ROUND_TRIP;
import static io.homeward.shard.leader.SimulatedIndex.hash;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.ShardControl;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.RecentRevocations;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.client.PendingWrite;
import io.homeward.shard.client.PendingWrite.Resolution;
import io.homeward.testkit.KnownBug;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are virtual, so they count round trips and do not depend on the machine. */
class CommitProtocolTest {
  private static final Duration ONE_ROUND_TRIP = ROUND_TRIP.plusMillis(10);

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final SimulatedIndex.Client client = cluster.new Client(6);
  private final int shardId = cluster.getShardId("key");

  @Test
  void commitsInOneRoundTripAfterIdling() {
    scheduler.runFor(Duration.ofMinutes(10));

    assertThat(timePut()).isLessThan(ONE_ROUND_TRIP);
  }

  @Test
  void commitsInOneRoundTripRightAfterLeaderChange() {
    cluster.consensus.electLeader(shardId, 5);
    scheduler.runFor(Duration.ofMillis(1));

    assertThat(timePut()).isLessThan(ONE_ROUND_TRIP);
  }

  @Test
  void commitsSoonAfterLeaderIsKilled() {
    cluster.killIndexNode(cluster.consensus.getLeaderNodeId(shardId));

    assertThat(timePut()).isLessThan(ROUND_TRIP.plusMillis(600));
  }

  @Test
  void commitsSoonAfterLeaderIsPaused() {
    cluster.processes.get(cluster.consensus.getLeaderNodeId(shardId)).pause(Duration.ofMinutes(1));
    scheduler.schedule(Duration.ofMillis(600), () -> cluster.consensus.electLeader(shardId, 5));

    assertThat(timePut()).isLessThan(ROUND_TRIP.plusMillis(700));
  }

  /**
   * Like a killed process, the leader drops datagrams, and has a successor after 150 ms. A hedge
   * that arrives after later writes of its key needs another check of its connection.
   */
  @ParameterizedTest
  @CsvSource({"false, 2", "true, 3"})
  void commitsWithinFewRoundTripsAndTheHedgeMarginAfterLeaderFailsUnderLoad(
      boolean usesOneKey, int roundTripCount) {
    assertCommitsAfterLeaderFails(usesOneKey, roundTripCount);
  }

  @Test
  @KnownBug(failureMessage = "the longest wait")
  void commitsToOneKeyWithinTwoRoundTripsAndTheHedgeMarginAfterLeaderFails() {
    assertCommitsAfterLeaderFails(/* usesOneKey= */ true, 2);
  }

  private void assertCommitsAfterLeaderFails(boolean usesOneKey, int roundTripCount) {
    int leaderNodeId = cluster.consensus.getLeaderNodeId(shardId);
    scheduler.schedule(
        Duration.ofMillis(500),
        () -> cluster.processes.get(leaderNodeId).pause(Duration.ofMinutes(1)));
    scheduler.schedule(Duration.ofMillis(650), () -> cluster.consensus.electLeader(shardId, 5));

    List<CompletableFuture<Duration>> waits = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      long startNanos = scheduler.getNanoTime();
      waits.add(
          client
              .startPut(
                  client.createPut(usesOneKey ? "key" : cluster.createKeyOfShard(shardId), "value"))
              .answer()
              .thenApply(_ -> Duration.ofNanos(scheduler.getNanoTime() - startNanos)));
      scheduler.runFor(Duration.ofMillis(1));
    }

    assertThat(Collections.max(scheduler.await(Futures.collectAll(waits))))
        .as("the longest wait")
        .isLessThan(ROUND_TRIP.multipliedBy(roundTripCount).plusMillis(70));
  }

  @Test
  void commitsSoonAfterEachOfSeveralLeaderPauses() {
    for (int i = 0; i < 6; i++) {
      assertThat(timePutsDuringLeaderPause(Duration.ofMillis(2800)))
          .isLessThan(Duration.ofMillis(1500));
    }
  }

  @Test
  void commitsDuringLeaderPauseAfterSlowAnswersHaveRaisedTheHedgeDelay() {
    HOME_NODE_IDS.forEach(id -> cluster.processes.get(id).pause(Duration.ofMillis(2800)));
    timeConcurrentPuts();

    assertThat(timePutsDuringLeaderPause(Duration.ofSeconds(10))).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void appliesEachWriteOnceDespiteLossDuplicationAndElections() {
    cluster.network.setFaults(0.05, 0.3, Duration.ofMillis(50));
    scheduler.scheduleRepeatedly(
        Duration.ofMillis(700),
        () -> cluster.consensus.electLeader(shardId, 1 + cluster.random.nextInt(5)));
    var ifAbsent = WriteCondition.newBuilder().setIfAbsent(true);

    List<PendingWrite<ObjectInfo>> writes =
        IntStream.range(0, 300)
            .mapToObj(
                index -> {
                  scheduler.runFor(Duration.ofMillis(20));
                  return client.startPut(
                      client.createPut("key" + index, "x").setCondition(ifAbsent));
                })
            .toList();

    // A second application would fail its own condition.
    scheduler.await(Futures.collectAll(writes.stream().map(PendingWrite::answer).toList()));
    assertThat(client.awaitReleasedBytes()).isZero();
  }

  @Test
  void sendsEachCommitOnceDespiteSchedulingStalls() {
    int leaderNodeId = cluster.consensus.getLeaderNodeId(shardId);
    cluster.network.setExtraDelay(
        message ->
            message.sourceNodeId() == client.nodeId
                    && message.targetNodeId() == leaderNodeId
                    && cluster.random.nextInt(10) == 0
                ? Duration.ofMillis(40)
                : Duration.ZERO);
    IntStream.range(0, 500).forEach(_ -> timePut());
    var writeCount = new AtomicInteger();
    cluster.network.setDropFilter(
        message -> {
          if (message.body() instanceof ShardRequest request && request.getCommand().hasWrite()) {
            writeCount.incrementAndGet();
          }
          return false;
        });
    IntStream.range(0, 100).forEach(_ -> timePut());
    assertThat(writeCount).hasValue(100);
  }

  @Test
  void rarelyHedgesCommitsToLeaderWithGrowingQueue() {
    long startNanos = scheduler.getNanoTime();
    var sentCount = new AtomicInteger();
    cluster.network.setExtraDelay(
        message -> {
          if (message.sourceNodeId() == client.nodeId
              && message.body() instanceof ShardRequest request
              && request.getCommand().hasWrite()) {
            sentCount.incrementAndGet();
          }
          return message.targetNodeId() == client.nodeId
              ? Duration.ofNanos(scheduler.getNanoTime() - startNanos)
              : Duration.ZERO;
        });

    for (int i = 0; i < 2000; i++) {
      client.startPut(client.createPut("key", "value"));
      scheduler.runFor(Duration.ofMillis(1));
    }
    scheduler.runFor(Duration.ofSeconds(4));

    assertThat(sentCount.get()).isLessThan(2400);
  }

  @Test
  void sendsCommitsAboutTwiceWhileTheShardIsSilent() {
    var sentCount = new AtomicInteger();
    cluster.network.setExtraDelay(
        message -> {
          if (message.sourceNodeId() == client.nodeId
              && message.body() instanceof ShardRequest request
              && request.getCommand().hasWrite()) {
            sentCount.incrementAndGet();
          }
          return Duration.ZERO;
        });
    cluster.processes.get(cluster.consensus.getLeaderNodeId(shardId)).pause(Duration.ofSeconds(2));

    var answers = startPutsEveryMillisecond(1000);

    scheduler.await(answers);
    assertThat(sentCount.get()).isLessThan(2300);
  }

  @Test
  void commitsUnderLoadAfterLeaderAndFirstRelayArePaused() {
    int leaderIndex = HOME_NODE_IDS.indexOf(cluster.consensus.getLeaderNodeId(shardId));
    List<Integer> rotation = new ArrayList<>(HOME_NODE_IDS);
    Collections.rotate(rotation, -leaderIndex);
    rotation.subList(0, 2).forEach(id -> cluster.processes.get(id).pause(Duration.ofMinutes(1)));
    scheduler.schedule(
        Duration.ofMillis(600), () -> cluster.consensus.electLeader(shardId, rotation.get(3)));

    var answers = startPutsEveryMillisecond(1000);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(answers).isCompleted();
  }

  private CompletableFuture<List<ObjectInfo>> startPutsEveryMillisecond(int putCount) {
    List<CompletableFuture<ObjectInfo>> answers = new ArrayList<>();
    for (int i = 0; i < putCount; i++) {
      answers.add(client.startPut(client.createPut("key", "value")).answer());
      scheduler.runFor(Duration.ofMillis(1));
    }
    return Futures.collectAll(answers);
  }

  /** After a resume a leader does not log this refusal, so the first copy could still pass. */
  @Test
  void reportsEndedSessionOnlyAfterTheDeadlineWhileAnotherCopyIsUnanswered() {
    scheduler.await(client.router.fenceSession(shardId, client.sessionId));
    var copyCount = new AtomicInteger();
    cluster.network.setDropFilter(
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().hasWrite()
                && copyCount.getAndIncrement() == 0);
    long startNanos = scheduler.getNanoTime();

    cluster.assertStatus(
        client.startPut(client.createPut("key", "value")).answer(), INDEX_STATUS_SESSION_FENCED);

    assertThat(Duration.ofNanos(scheduler.getNanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Deadlines.INDEX_REQUEST);
  }

  @Test
  void reportsEndedSessionOnlyAfterTheDeadlineWhileAFollowersOtherCopyIsUnanswered() {
    client.put("key", "first");
    scheduler.await(client.router.fenceSession(shardId, client.sessionId));
    List<Integer> followerIds =
        HOME_NODE_IDS.stream()
            .filter(id -> id != cluster.consensus.getLeaderNodeId(shardId))
            .toList();
    cluster.consensus.electLeader(shardId, followerIds.getFirst());
    var forwardedCount = new AtomicInteger();
    cluster.network.setDropFilter(
        message -> {
          boolean isFirstForwardedCopy =
              message.body() instanceof ShardRequest request
                  && request.getIsForwarded()
                  && request.getCommand().hasWrite()
                  && forwardedCount.getAndIncrement() == 0;
          if (isFirstForwardedCopy) {
            scheduler.execute(() -> cluster.consensus.electLeader(shardId, followerIds.getLast()));
          }
          return isFirstForwardedCopy;
        });
    long startNanos = scheduler.getNanoTime();

    cluster.assertStatus(
        client.startPut(client.createPut("key", "value")).answer(), INDEX_STATUS_SESSION_FENCED);

    assertThat(forwardedCount).hasValueGreaterThan(1);
    assertThat(Duration.ofNanos(scheduler.getNanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Deadlines.INDEX_REQUEST);
  }

  @Test
  void refusedWriteNeverOvertakesLaterWrite() {
    SimulatedIndex.Client other = cluster.new Client(7);
    cluster.network.setDelay(
        (source, _) -> source == client.nodeId ? Duration.ofSeconds(6) : Duration.ofMillis(1));
    PendingWrite<ObjectInfo> delayed = client.startPut(client.createPut("key", "old"));
    cluster.assertStatus(delayed.answer(), INDEX_STATUS_UNAVAILABLE);

    other.put("key", "new");
    scheduler.runFor(Duration.ofSeconds(10));
    cluster.network.setDelay((_, _) -> Duration.ofMillis(1));

    assertThat(scheduler.await(delayed.resolution())).isEqualTo(Resolution.REJECTED);
    assertThat(other.getMd5("key")).isEqualTo(hash("new"));
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 3300, 3600, 3900, 4200})
  void servesRequestsAfterPauseOfHomeThatEndsWithinTheirDeadline(int pauseMillis) {
    client.put("other", "value");
    HOME_NODE_IDS.forEach(id -> cluster.processes.get(id).pause(Duration.ofMillis(pauseMillis)));
    BucketRef bucket = createBucketWithDeadline();
    var put =
        client
            .createPut("key", "value")
            .setCondition(WriteCondition.newBuilder().setIfAbsent(true));

    var write = client.index.putObject(client.sessionId, bucket, put.build());
    var lookup =
        client.index.lookUpObject(bucket, LookupRequest.newBuilder().setKey("other").build());

    assertThat(scheduler.await(write.answer()).getMd5()).isEqualTo(hash("value"));
    assertThat(scheduler.await(lookup).message().getInfo().getMd5()).isEqualTo(hash("value"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4300, 4750, 6000})
  void neverAppliesWriteAfterRefusalAtTheDeadlineOfItsRequest(int delayMillis) {
    cluster.network.setDelay(
        (source, _) -> Duration.ofMillis(source == client.nodeId ? delayMillis : 1));
    var write =
        client.index.putObject(
            client.sessionId, createBucketWithDeadline(), client.createPut("key", "x").build());

    scheduler.runFor(Deadlines.GIVE_UP);

    assertThat(write.answer()).isCompletedExceptionally();
    cluster.network.setDelay((_, _) -> Duration.ofMillis(1));
    scheduler.runFor(Duration.ofSeconds(10));
    cluster.assertStatus(client.startLookup("key"), INDEX_STATUS_NO_SUCH_KEY);
  }

  @Test
  void servesListingAfterPauseOfOtherLeadersThatEndsWithinItsDeadline() {
    client.put("key", "value");
    HOME_NODE_IDS.stream()
        .skip(1)
        .forEach(id -> cluster.processes.get(id).pause(Duration.ofMillis(3300)));
    var query = ListQuery.newBuilder().setMaxEntryCount(10).build();

    var page = client.index.listObjects(createBucketWithDeadline(), query);

    assertThat(scheduler.await(page).getObjectsList()).hasSize(1);
  }

  private BucketRef createBucketWithDeadline() {
    long deadlineNanos = client.router.getScheduler().getNanoTime() + Deadlines.GIVE_UP.toNanos();
    return new BucketRef(
        BUCKET.bucketId(), BUCKET.homeRegion(), 1, 0, OptionalLong.of(deadlineNanos));
  }

  @Test
  void resolvesWriteWithLostReplyAsAccepted() {
    HOME_NODE_IDS.forEach(nodeId -> cluster.network.block(nodeId, client.nodeId));
    PendingWrite<ObjectInfo> write = client.startPut(client.createPut("key", "value"));
    cluster.assertStatus(write.answer(), INDEX_STATUS_UNAVAILABLE);
    assertThat(write.resolution()).isNotDone();

    cluster.network.heal();

    assertThat(scheduler.await(write.resolution())).isEqualTo(Resolution.ACCEPTED);
    assertThat(client.getMd5("key")).isEqualTo(hash("value"));
  }

  @Test
  void abortTrafficDoesNotGrowWithUnresolvedWrites() {
    HOME_NODE_IDS.forEach(nodeId -> cluster.network.block(client.nodeId, nodeId));
    List<PendingWrite<ObjectInfo>> writes =
        IntStream.range(0, 2000)
            .mapToObj(index -> client.startPut(client.createPut("key" + index, "x")))
            .toList();
    scheduler.runFor(Duration.ofSeconds(5));
    var messageCount = new AtomicInteger();
    cluster.network.setDropFilter(
        message -> message.sourceNodeId() == client.nodeId && messageCount.incrementAndGet() < 0);

    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(messageCount.get()).isLessThan(200);
    assertThat(client.index.isReachable("sin")).isFalse();

    cluster.network.heal();
    writes.forEach(
        write -> assertThat(scheduler.await(write.resolution())).isEqualTo(Resolution.REJECTED));
  }

  @ParameterizedTest
  @CsvSource({"sin, true", "usw, false"})
  void endsSessionOnlyInItsHomeRegion(String homeRegion, boolean expectsUnknown) {
    HOME_NODE_IDS.forEach(nodeId -> cluster.network.block(client.nodeId, nodeId));
    List<CompletableFuture<Resolution>> resolutions =
        IntStream.range(0, 300)
            .mapToObj(_ -> client.startPut(client.createPut("key", "x")).resolution())
            .toList();
    scheduler.runFor(Duration.ofSeconds(6));

    client.index.endSession(homeRegion, client.sessionId);
    cluster.network.heal();

    assertThat(scheduler.await(Futures.collectAll(resolutions)).contains(Resolution.UNKNOWN))
        .isEqualTo(expectsUnknown);
  }

  @Test
  void refusesWritesOfFencedSession() {
    scheduler.await(client.router.fenceSession(shardId, client.sessionId));

    PendingWrite<ObjectInfo> write = client.startPut(client.createPut("key", "value"));

    cluster.assertStatus(write.answer(), INDEX_STATUS_SESSION_FENCED);
    assertThat(write.resolution()).isCompletedWithValue(Resolution.UNKNOWN);
    cluster.assertStatus(client.startLookup("key"), INDEX_STATUS_NO_SUCH_KEY);
  }

  @Test
  void keepsFencesAcrossRestarts() {
    scheduler.await(client.router.getShardControl().closeBucket(shardId, BUCKET.bucketId(), 1));
    for (int nodeId : HOME_NODE_IDS) {
      cluster.killIndexNode(nodeId);
      cluster.startIndexNode(nodeId);
    }

    cluster.assertStatus(client.startLookup("key"), INDEX_STATUS_BUCKET_CLOSED);
  }

  @Test
  void refusesOldBytesWithTooFewCopies() {
    cluster.health.setDown(8, Duration.ofSeconds(1));

    PendingWrite<ObjectInfo> write =
        client.startPut(client.createPut("key", "value").setVerifyDurability(true));

    cluster.assertStatus(write.answer(), INDEX_STATUS_NOT_DURABLE);
    assertThat(write.resolution()).isCompletedWithValue(Resolution.REJECTED);
  }

  @Test
  void refusesMapsFromBeforeRevocation() {
    scheduler.await(
        client
            .router
            .getShardControl()
            .raiseMinimumMapVersion(shardId, 2, RecentRevocations.getDefaultInstance()));

    cluster.assertStatus(client.startLookup("key"), INDEX_STATUS_STALE_MAP);
    cluster.assertStatus(
        client.startPut(client.createPut("key", "value")).answer(), INDEX_STATUS_STALE_MAP);
  }

  @Test
  void refusesAnOlderMapOnlyForTheWithdrawnPrincipal() {
    ShardControl control = client.router.getShardControl();
    var recent = RecentRevocations.newBuilder();
    recent.addEntriesBuilder().setMapVersion(2).setPrincipalId(7);
    scheduler.await(control.raiseMinimumMapVersion(shardId, 2, recent.build()));

    startRequestsAs(8).forEach(scheduler::await);
    startRequestsAs(7).forEach(request -> cluster.assertStatus(request, INDEX_STATUS_STALE_MAP));
    startRequestsAs(0).forEach(request -> cluster.assertStatus(request, INDEX_STATUS_STALE_MAP));

    scheduler.await(
        control.raiseMinimumMapVersion(shardId, 3, RecentRevocations.getDefaultInstance()));
    startRequestsAs(8).forEach(request -> cluster.assertStatus(request, INDEX_STATUS_STALE_MAP));
  }

  @Test
  void aLaterWithdrawalKeepsRefusingTheMapsThatAResumeHasFenced() {
    ShardControl control = client.router.getShardControl();
    scheduler.await(
        control.raiseMinimumMapVersion(shardId, 2, RecentRevocations.getDefaultInstance()));
    var recent = RecentRevocations.newBuilder();

    for (long version = 3; version <= 4; version++) {
      recent.addEntriesBuilder().setMapVersion(version).setPrincipalId(7);
      scheduler.await(control.raiseMinimumMapVersion(shardId, version, recent.build()));

      startRequestsAs(8).forEach(request -> cluster.assertStatus(request, INDEX_STATUS_STALE_MAP));
    }
  }

  @Test
  void aResumeFencesEveryPrincipalAfterAWithdrawalOfTheSameVersion() {
    ShardControl control = client.router.getShardControl();
    var recent = RecentRevocations.newBuilder();
    recent.addEntriesBuilder().setMapVersion(2).setPrincipalId(7);
    scheduler.await(control.raiseMinimumMapVersion(shardId, 2, recent.build()));

    scheduler.await(
        control.raiseMinimumMapVersion(shardId, 2, RecentRevocations.getDefaultInstance()));

    startRequestsAs(8).forEach(request -> cluster.assertStatus(request, INDEX_STATUS_STALE_MAP));
  }

  private List<CompletableFuture<?>> startRequestsAs(long principalId) {
    var bucket =
        new BucketRef(BUCKET.bucketId(), BUCKET.homeRegion(), 1, principalId, OptionalLong.empty());
    return List.of(
        client
            .index
            .putObject(client.sessionId, bucket, client.createPut("key", "value").build())
            .answer(),
        client.index.listObjects(bucket, ListQuery.newBuilder().setMaxEntryCount(1).build()));
  }

  @Test
  void ignoresLateCloseAndOlderReopen() {
    ShardControl control = client.router.getShardControl();
    long bucketId = BUCKET.bucketId();
    assertThat(scheduler.await(control.isBucketEmpty(shardId, bucketId))).isTrue();
    scheduler.await(control.reopenBucket(shardId, bucketId, 1));
    scheduler.await(control.closeBucket(shardId, bucketId, 1));
    client.put("key", "value");

    scheduler.await(control.closeBucket(shardId, bucketId, 2));
    scheduler.await(control.reopenBucket(shardId, bucketId, 1));

    assertThat(scheduler.await(control.isBucketEmpty(shardId, bucketId))).isFalse();
    cluster.assertStatus(
        client.startPut(client.createPut("key", "other")).answer(), INDEX_STATUS_BUCKET_CLOSED);
  }

  /** Returns after the paused node has resumed and answered its requests. */
  private Duration timePutsDuringLeaderPause(Duration pause) {
    int leaderNodeId = cluster.consensus.getLeaderNodeId(shardId);
    cluster.processes.get(leaderNodeId).pause(pause);
    scheduler.schedule(
        Duration.ofMillis(600), () -> cluster.consensus.electLeader(shardId, leaderNodeId % 5 + 1));
    Duration elapsed = timeConcurrentPuts();
    scheduler.runFor(pause);
    return elapsed;
  }

  private Duration timeConcurrentPuts() {
    long startNanos = scheduler.getNanoTime();
    scheduler.await(
        Futures.collectAll(
            IntStream.range(0, 20)
                .mapToObj(_ -> client.startPut(client.createPut("key", "value")).answer())
                .toList()));
    return Duration.ofNanos(scheduler.getNanoTime() - startNanos);
  }

  private Duration timePut() {
    long startNanos = scheduler.getNanoTime();
    client.put("key", "value");
    return Duration.ofNanos(scheduler.getNanoTime() - startNanos);
  }
}

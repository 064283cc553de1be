package io.homeward.shard.leader;

import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static io.homeward.shard.leader.SimulatedIndex.HOME_NODE_IDS;
import static io.homeward.shard.leader.SimulatedIndex.ROUND_TRIP;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The faults and loads of {@link CommitProtocolTest} and {@link WriteBacklogTest}, from gateways
 * that take turns at one key. Their writes need second checks, and each must still be applied once.
 */
class BusyKeyTest {
  private static final Duration PUT_INTERVAL = Duration.ofMillis(1);

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final List<Client> clients =
      List.of(cluster.new Client(6), cluster.new Client(7), cluster.new Client(11));
  private final int shardId = cluster.getShardId("key");
  private final int leaderNodeId = cluster.consensus.getLeaderNodeId(shardId);
  private final List<CompletableFuture<ObjectInfo>> answers = new ArrayList<>();
  private int sentCount;
  private long longestWaitNanos;

  @BeforeEach
  void countSentWrites() {
    cluster.network.setDropFilter(
        message -> {
          if (!HOME_NODE_IDS.contains(message.sourceNodeId())
              && message.body() instanceof ShardRequest request
              && request.getCommand().hasWrite()) {
            sentCount++;
          }
          return false;
        });
  }

  @Test
  void commitsAfterLeaderFailsUnderLoad() {
    scheduler.schedule(Duration.ofMillis(500), () -> pauseNode(leaderNodeId, Duration.ofHours(1)));
    scheduler.schedule(Duration.ofMillis(650), () -> cluster.consensus.electLeader(shardId, 5));

    startPuts(1000, PUT_INTERVAL);

    assertEachPutAppliesOnce();
    // Each leader asks for a check, and the first one's last request waits for its hedge.
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(ROUND_TRIP.multipliedBy(5));
  }

  @Test
  void commitsAfterLeaderAndFirstRelayArePaused() {
    pauseNode(leaderNodeId, Duration.ofHours(1));
    pauseNode(leaderNodeId % 5 + 1, Duration.ofHours(1));
    scheduler.schedule(
        Duration.ofMillis(600),
        () -> cluster.consensus.electLeader(shardId, (leaderNodeId + 1) % 5 + 1));

    startPuts(1000, PUT_INTERVAL);

    assertEachPutAppliesOnce();
  }

  @Test
  void sendsCommitsAboutThreeTimesWhileTheShardIsSilent() {
    pauseNode(leaderNodeId, Duration.ofSeconds(2));

    startPuts(1000, PUT_INTERVAL);

    assertEachPutAppliesOnce();
    assertThat(sentCount).isLessThan(3300);
  }

  @Test
  void commitsWhileANewLeaderAnswersItsBacklog() {
    cluster.killIndexNode(leaderNodeId);
    cluster.consensus.electLeader(shardId, 5);
    var answerCount = new AtomicInteger();
    cluster.network.setExtraDelay(
        message ->
            Duration.ofMillis(
                clients.stream().anyMatch(client -> client.nodeId == message.targetNodeId())
                    ? answerCount.incrementAndGet()
                    : 0));

    startPuts(1000, Duration.ZERO);

    assertEachPutAppliesOnce();
    // To the dead leader, to the new one, with the check, and about one hedge.
    assertThat(sentCount).isLessThan(4500);
  }

  @Test
  void commitsBurstBeyondTheLeadersLimit() {
    startPuts(36_000, Duration.ZERO);

    assertEachPutAppliesOnce();
  }

  private void pauseNode(int nodeId, Duration duration) {
    cluster.processes.get(nodeId).pause(duration);
  }

  /** Each put has the deadline of a client's request. */
  private void startPuts(int putCount, Duration interval) {
    for (int index = 0; index < putCount; index++) {
      Client sender = clients.get(index % clients.size());
      long startNanos = scheduler.getNanoTime();
      var deadline =
          OptionalLong.of(sender.router.getScheduler().getNanoTime() + Deadlines.GIVE_UP.toNanos());
      var bucket =
          new BucketRef(BUCKET.bucketId(), BUCKET.homeRegion(), BUCKET.mapVersion(), 0, deadline);
      answers.add(
          sender
              .index
              .putObject(sender.sessionId, bucket, sender.createPut("key", "x").build())
              .answer()
              .whenComplete(
                  (_, _) ->
                      longestWaitNanos =
                          Math.max(longestWaitNanos, scheduler.getNanoTime() - startNanos)));
      if (interval.isPositive()) {
        scheduler.runFor(interval);
      }
    }
  }

  private void assertEachPutAppliesOnce() {
    List<ObjectInfo> versions = scheduler.await(Futures.collectAll(answers));
    assertThat(versions.stream().map(ObjectInfo::getVersion).distinct().count())
        .isEqualTo(answers.size());
  }
}

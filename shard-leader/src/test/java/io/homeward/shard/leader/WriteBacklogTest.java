package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A leader that is behind must not be given more work for that reason. */
class WriteBacklogTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final SimulatedIndex.Client client = cluster.new Client(6);
  private final int shardId = cluster.getShardId("key");
  private final List<CompletableFuture<ObjectInfo>> answers = new ArrayList<>();

  @Test
  void rarelyRepeatsWritesWhileANewLeaderAnswersItsBacklog() {
    cluster.killIndexNode(cluster.consensus.getLeaderNodeId(shardId));
    cluster.consensus.electLeader(shardId, 5);
    var sentCount = new AtomicInteger();
    var answerCount = new AtomicInteger();
    cluster.network.setExtraDelay(
        message -> {
          if (message.sourceNodeId() == client.nodeId
              && message.targetNodeId() != shardId
              && message.body() instanceof ShardRequest request
              && request.getCommand().hasWrite()) {
            sentCount.incrementAndGet();
          }
          return message.targetNodeId() == client.nodeId
              ? Duration.ofMillis(answerCount.incrementAndGet())
              : Duration.ZERO;
        });

    startPuts(client, 1000);
    scheduler.await(Futures.collectAll(answers));

    assertThat(sentCount.get()).isBetween(1000, 1200);
  }

  @Test
  void defersTheWritesBeyondItsLimitAndAppliesEachOnce() {
    for (var each : List.of(client, cluster.new Client(7), cluster.new Client(11))) {
      startPuts(each, 12_000);
    }

    scheduler.runFor(SimulatedIndex.ROUND_TRIP.plusMillis(40));
    assertThat(answers).filteredOn(CompletableFuture::isDone).hasSize(8192);
    assertThat(
            scheduler.await(Futures.collectAll(answers)).stream()
                .map(ObjectInfo::getVersion)
                .distinct()
                .count())
        .isEqualTo(36_000);
  }

  @Test
  void repeatsRefusedWritesOnlyAtTheLeaderAndReportsTheOverload() {
    client.put("key", "warm-up");
    int leaderNodeId = cluster.consensus.getLeaderNodeId(shardId);
    var relayedCount = new AtomicInteger();
    cluster.network.setExtraDelay(
        message -> {
          if (message.body() instanceof ShardRequest request
              && request.getCommand().hasWrite()
              && message.targetNodeId() != leaderNodeId) {
            relayedCount.incrementAndGet();
          }
          return Duration.ZERO;
        });

    startPuts(client, 16_000);
    scheduler.runFor(SimulatedIndex.ROUND_TRIP.plusMillis(40));
    assertThat(client.index.getWriteDelayNanos(shardId))
        .isGreaterThan(Duration.ofMillis(300).toNanos());
    scheduler.await(Futures.collectAll(answers));

    assertThat(relayedCount).hasValue(0);
  }

  @Test
  void takesSmallWritesAheadOfLargeOnesBeyondItsWindow() {
    client.put("key", "warm-up");
    for (int index = 0; index < 1000; index++) {
      PutObject.Builder put = client.createPut("key", "x");
      put.getInfoBuilder().getMetadataBuilder().setContentType("t".repeat(8000));
      answers.add(client.startPut(put).answer());
    }
    CompletableFuture<ObjectInfo> small = client.startPut(client.createPut("key", "x")).answer();

    List<ObjectInfo> large = scheduler.await(Futures.collectAll(answers));

    assertThat(large)
        .filteredOn(each -> each.getVersion() > small.resultNow().getVersion())
        .hasSizeGreaterThan(400);
  }

  private void startPuts(SimulatedIndex.Client sender, int count) {
    for (int index = 0; index < count; index++) {
      answers.add(sender.startPut(sender.createPut("key", "x")).answer());
    }
  }
}

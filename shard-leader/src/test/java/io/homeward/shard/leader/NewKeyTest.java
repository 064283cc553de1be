package io.homeward.shard.leader;

import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static io.homeward.shard.leader.SimulatedIndex.hash;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** A key that a pending write creates must not count as new, although it has no row yet. */
class NewKeyTest {
  private static final WriteCondition IF_ABSENT =
      WriteCondition.newBuilder().setIfAbsent(true).build();

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final SimulatedIndex.Client client = cluster.new Client(6);

  @Test
  void concurrentPutsOfNewKeysReleaseAllVersionsButOneDespiteElections() {
    scheduler.scheduleRepeatedly(
        Duration.ofMillis(101),
        () ->
            cluster.consensus.electLeader(
                1 + cluster.random.nextInt(SimulatedIndex.SHARD_COUNT),
                1 + cluster.random.nextInt(5)));
    List<CompletableFuture<ObjectInfo>> answers = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      answers.add(client.startPut(client.createPut("key" + index / 3, "x")).answer());
      scheduler.runFor(Duration.ofNanos(cluster.random.nextInt(1_000_000)));
    }
    scheduler.await(Futures.collectAll(answers));

    assertThat(client.countOwnedBytes()).isEqualTo(1000);
    assertThat(client.awaitReleasedBytes()).isEqualTo(2000);
  }

  @Test
  void conditionalPutSeesPendingPut() {
    client.startPut(client.createPut("key", "first"));

    cluster.assertStatus(putIfAbsent("key"), IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
  }

  @Test
  void onlyOneOfAConditionalCompletionAndAConditionalPutSucceeds() {
    for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 250) {
      String key = "key" + delayMicros;
      CompletableFuture<ObjectInfo> completion = completeIfAbsent(key);
      // The leader logs the completion after a round trip to the replicas of its part.
      scheduler.runFor(SimulatedIndex.ROUND_TRIP.plusNanos(1000L * delayMicros));
      CompletableFuture<ObjectInfo> put = putIfAbsent(key);
      scheduler.runFor(Duration.ofSeconds(1));

      assertThat(List.of(completion.state(), put.state()))
          .containsExactlyInAnyOrder(Future.State.SUCCESS, Future.State.FAILED);
    }
  }

  private CompletableFuture<ObjectInfo> putIfAbsent(String key) {
    return client.startPut(client.createPut(key, "second").setCondition(IF_ABSENT)).answer();
  }

  private CompletableFuture<ObjectInfo> completeIfAbsent(String key) {
    var upload = UploadInfo.newBuilder().setKey(key).build();
    String uploadId =
        scheduler.await(client.index.createUpload(client.sessionId, BUCKET, upload)).getUploadId();
    var part = PartInfo.newBuilder().setPartNumber(1).setSize(1).setMd5(hash("part"));
    var put = PutPart.newBuilder().setKey(key).setUploadId(uploadId).setPart(part);
    put.addFragments(client.allocateFragment(1));
    scheduler.await(client.index.putPart(client.sessionId, BUCKET, put.build()).answer());
    var completion = UploadCompletion.newBuilder().setUploadId(uploadId).setCondition(IF_ABSENT);
    completion.addPartsBuilder().setPartNumber(1).setMd5(part.getMd5());
    return client.index.completeUpload(client.sessionId, BUCKET, key, completion.build());
  }
}

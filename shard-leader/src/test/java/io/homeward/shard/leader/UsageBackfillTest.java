package io.homeward.shard.leader;

import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static io.homeward.shard.leader.SimulatedIndex.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.protocol.index.BucketUsage;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ShardUsage;
import io.homeward.protocol.index.UsageRequest;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.shard.state.ShardQueries;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The count of the objects from before feature version 4. */
class UsageBackfillTest {
  private static final int KEY_COUNT = 12_000;

  private final SimulatedIndex cluster =
      new SimulatedIndex(map -> map.setFeatureVersion(FeatureVersion.V3));
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final Client client = cluster.new Client(6);

  @Test
  void countsEachObjectOnceDespiteWritesAndElections() {
    scheduler.await(
        Futures.collectAll(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> client.startPut(client.createPut("key" + index, "old")).answer())
                .toList()));
    assertThat(readShards())
        .as("below feature version 4")
        .containsOnly(ShardUsage.newBuilder().setFirstUncountedBucketId(0).build());

    List<CompletableFuture<?>> writes = new ArrayList<>();
    int concurrentWriteCount = 0;
    for (int step = 0; step < 3000; step++) {
      if (step == 500) {
        cluster.view.update(map -> map.setFeatureVersion(FeatureVersion.V4));
      } else if (step > 500 && step < 600 && step % 20 == 0) {
        cluster.consensus.electLeader(1 + step / 20 % SHARD_COUNT, 5);
      }
      writes.add(startRandomWrite());
      scheduler.runFor(Duration.ofMillis(1));
      concurrentWriteCount += readShards().getFirst().getFirstUncountedBucketId() == 0 ? 0 : 1;
    }
    writes.forEach(scheduler::await);

    assertThat(concurrentWriteCount).isPositive();
    assertThat(readShards()).noneMatch(ShardUsage::hasFirstUncountedBucketId);
    List<BucketUsage> usages =
        readShards().stream()
            .map(shard -> shard.getUsagesByBucketIdOrThrow(BUCKET.bucketId()))
            .toList();
    List<ListedObject> objects = listObjects();
    assertThat(usages.stream().mapToLong(BucketUsage::getObjectCount).sum())
        .isEqualTo(objects.size());
    assertThat(usages.stream().mapToLong(BucketUsage::getBytes).sum())
        .isEqualTo(objects.stream().mapToLong(object -> object.getInfo().getSize()).sum());
  }

  private CompletableFuture<?> startRandomWrite() {
    String key = "key" + cluster.random.nextInt(KEY_COUNT * 2);
    return cluster.random.nextBoolean()
        ? client.startPut(client.createPut(key, "x".repeat(cluster.random.nextInt(1, 9)))).answer()
        : client.index.deleteObjects(
            client.sessionId, BUCKET, List.of(DeleteObject.newBuilder().setKey(key).build()));
  }

  private List<ShardUsage> readShards() {
    Query query = Query.newBuilder().setUsage(UsageRequest.getDefaultInstance()).build();
    return IntStream.rangeClosed(1, SHARD_COUNT)
        .mapToObj(
            id -> ShardQueries.runQuery(cluster.consensus.getLatestState(id), query).getUsage())
        .toList();
  }

  private List<ListedObject> listObjects() {
    List<ListedObject> objects = new ArrayList<>();
    var query = ListQuery.newBuilder().setMaxEntryCount(1000);
    ListPage page;
    do {
      page = scheduler.await(client.index.listObjects(BUCKET, query.build()));
      objects.addAll(page.getObjectsList());
      query.setStartAfter(page.getNextStartAfter());
    } while (page.getTruncated());
    return objects;
  }
}

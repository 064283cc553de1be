package io.homeward.shard.leader;

import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.shard.state.ShardQueries;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the leaders of several shards add to the versions in each shard. */
class VersionedBucketTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;

  @Test
  void shardThatMissedTheChangeLogsItFromTheMap() {
    Client client = cluster.new Client(6);
    int shardId = cluster.getShardId("key");
    cluster.consensus.setAvailable(shardId, false);
    cluster.view.update(VersionedBucketTest::enableVersioning);
    scheduler.runFor(Duration.ofSeconds(2));
    cluster.consensus.setAvailable(shardId, true);
    scheduler.runFor(Duration.ofSeconds(5));

    client.put("key", "first");
    client.put("key", "second");

    assertThat(client.awaitReleasedBytes()).isZero();
  }

  @Test
  void resumedShardLogsSettingsThatItsMapCopyLacksBeforeItEndsTheResume() {
    cluster.view.updateOnRefresh(VersionedBucketTest::enableVersioning);

    cluster.consensus.resumeGroup(1, cluster.consensus.getCommitCount(1), true);
    scheduler.runUntil(
        () -> {
          var header = ShardQueries.readHeader(cluster.consensus.getLatestState(1));
          return header.getResumeNumber() != 0 && !header.getIsResuming();
        },
        Duration.ofMinutes(1));

    assertThat(
            ShardQueries.readBucketSettings(cluster.consensus.getLatestState(1), BUCKET.bucketId())
                .getVersioning())
        .isEqualTo(VersioningState.VERSIONING_STATE_ENABLED);
  }

  /** One key has far more than its shard's expected share, so the merge needs a second round. */
  @ParameterizedTest
  @ValueSource(ints = {7, 100, 1000})
  void listsEachKeysVersionsNewestFirstAcrossShards(int pageSize) {
    cluster.view.update(VersionedBucketTest::enableVersioning);
    Client client = cluster.new Client(6);
    List<String> expected = new ArrayList<>();
    for (char key = 'a'; key <= 'j'; key++) {
      List<CompletableFuture<ObjectInfo>> puts = new ArrayList<>();
      for (int index = 0; index < (key == 'c' ? 400 : 3); index++) {
        puts.add(client.startPut(client.createPut(String.valueOf(key), "x")).answer());
      }
      for (long version :
          puts.stream()
              .map(put -> scheduler.await(put).getVersion())
              .sorted()
              .toList()
              .reversed()) {
        expected.add(key + "@" + version);
      }
    }

    List<String> listed = new ArrayList<>();
    var query = ListQuery.newBuilder().setMaxEntryCount(pageSize);
    ListPage page;
    do {
      var list = ScanRequest.newBuilder().setListsVersions(true).setQuery(query);
      var request =
          Query.newBuilder()
              .setBucketId(BUCKET.bucketId())
              .setMapVersion(BUCKET.mapVersion())
              .setList(list);
      page = scheduler.await(client.router.runQuery(1, request)).getPage();
      page.getObjectsList()
          .forEach(object -> listed.add(object.getKey() + "@" + object.getInfo().getVersion()));
      query
          .setStartAfter(page.getNextStartAfter())
          .setStartAfterVersion(page.getNextStartAfterVersion());
    } while (page.getTruncated());

    assertThat(listed).isEqualTo(expected);
  }

  private static void enableVersioning(ClusterMap.Builder map) {
    map.getBucketsBuilder(0)
        .getSettingsBuilder()
        .setGeneration(map.getVersion())
        .setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
  }
}

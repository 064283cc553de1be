package io.homeward.shard.leader;

import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.VersionId;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.shard.state.ShardQueries;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the leaders of several shards add to the versions in each shard. */
class VersionedBucketTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;

  /** The key has 400 or 401 versions at every moment, which is more than a first scan returns. */
  @Test
  void takesTheVersionsOfAKeyFromOneScan() {
    cluster.view.update(VersionedBucketTest::enableVersioning);
    Client client = cluster.new Client(6);
    scheduler.runFor(Duration.ofSeconds(2));
    Deque<Long> versions = new ArrayDeque<>();
    for (int index = 0; index < 400; index++) {
      versions.add(client.put("key", "x").getVersion());
    }
    cluster.network.setExtraDelay(
        message ->
            Duration.ofMillis(
                message.body() instanceof ShardRequest request && request.getQuery().hasScan()
                    ? 1000
                    : 0));

    var listing = listVersions(client, ListQuery.newBuilder().setMaxEntryCount(1000));
    scheduler.runFor(Duration.ofMillis(1300));
    long newestVersion = client.put("key", "x").getVersion();
    var oldest =
        DeleteObject.newBuilder()
            .setKey("key")
            .setVersionId(VersionId.newBuilder().setNumber(versions.remove()));
    scheduler.await(client.index.submitDeletes(client.sessionId, BUCKET, List.of(oldest.build())));

    assertThat(scheduler.await(listing).getObjectsList())
        .hasSize(400)
        .anyMatch(object -> object.getInfo().getVersion() == newestVersion);
  }

  /** The index nodes' clocks are 1 to 5 minutes ahead, and the gateway's is behind. */
  @Test
  void aListingOfVersionsHasTheTimeOfTheHome() {
    cluster.view.update(FeatureVersion::setLatest);
    Client client = cluster.new Client(6);

    long startMillis = scheduler.getEpochMillis();
    ListPage page =
        scheduler.await(listVersions(client, ListQuery.newBuilder().setMaxEntryCount(1)));

    assertThat(page.getNowMillis())
        .isBetween(startMillis + 60_000, scheduler.getEpochMillis() + 300_000);
  }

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
      page = scheduler.await(listVersions(client, query));
      page.getObjectsList()
          .forEach(object -> listed.add(object.getKey() + "@" + object.getInfo().getVersion()));
      query
          .setStartAfter(page.getNextStartAfter())
          .setStartAfterVersion(page.getNextStartAfterVersion());
    } while (page.getTruncated());

    assertThat(listed).isEqualTo(expected);
  }

  private static CompletableFuture<ListPage> listVersions(Client client, ListQuery.Builder query) {
    var request =
        Query.newBuilder()
            .setBucketId(BUCKET.bucketId())
            .setMapVersion(BUCKET.mapVersion())
            .setList(ScanRequest.newBuilder().setListsVersions(true).setQuery(query));
    return client.router.runQuery(2, request).thenApply(QueryResult::getPage);
  }

  private static void enableVersioning(ClusterMap.Builder map) {
    map.getBucketsBuilder(0)
        .getSettingsBuilder()
        .setGeneration(map.getVersion())
        .setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
  }
}

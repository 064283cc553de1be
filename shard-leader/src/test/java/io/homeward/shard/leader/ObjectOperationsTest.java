package io.homeward.shard.leader;

import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_NO_SUCH_KEY;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_OK;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_PRECONDITION_FAILED;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_VERSION_CHANGED;
import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static io.homeward.shard.leader.SimulatedIndex.hash;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.PendingWrite.Resolution;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObjectOperationsTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final SimulatedIndex.Client client = cluster.new Client(6);

  @Test
  void overwriteReleasesOldVersion() {
    ObjectInfo first = client.put("key", "first");
    ObjectInfo second = client.put("key", "second version");

    assertThat(second.getVersion()).isGreaterThan(first.getVersion());
    assertThat(scheduler.await(client.startLookup("key")).getInfo()).isEqualTo(second);
    assertThat(client.awaitReleasedBytes()).isEqualTo(first.getSize());
    assertThat(client.countOwnedBytes()).isEqualTo(second.getSize());
  }

  @Test
  void deliversReleasesAfterCatalogOutageAndLeaderChange() {
    int catalogShardId = ExtentIds.getShardId(client.extentId);
    String key = cluster.getShardId("a") == catalogShardId ? "b" : "a";
    assertThat(cluster.getShardId(key)).isNotEqualTo(catalogShardId);
    cluster.consensus.setAvailable(catalogShardId, false);
    client.put(key, "first");
    client.put(key, "second");
    scheduler.runFor(Duration.ofSeconds(10));
    cluster.killIndexNode(cluster.consensus.getLeaderNodeId(cluster.getShardId(key)));

    cluster.consensus.setAvailable(catalogShardId, true);

    assertThat(client.awaitReleasedBytes()).isEqualTo("first".length());
  }

  @Test
  void evaluatesConditionsAtCommit() {
    var ifMatch = matchEtagOf("first");
    var missing = client.startPut(client.createPut("key", "x").setCondition(ifMatch));
    cluster.assertStatus(missing.answer(), INDEX_STATUS_NO_SUCH_KEY);
    assertThat(missing.resolution()).isCompletedWithValue(Resolution.REJECTED);
    client.put("key", "first");

    var ifAbsent = WriteCondition.newBuilder().setIfAbsent(true);
    cluster.assertStatus(
        client.startPut(client.createPut("key", "x").setCondition(ifAbsent)).answer(),
        INDEX_STATUS_PRECONDITION_FAILED);
    var winner = client.startPut(client.createPut("key", "winner").setCondition(ifMatch));
    var loser = client.startPut(client.createPut("key", "loser").setCondition(ifMatch));

    cluster.assertStatus(loser.answer(), INDEX_STATUS_PRECONDITION_FAILED);
    assertThat(scheduler.await(winner.resolution())).isEqualTo(Resolution.ACCEPTED);
    assertThat(client.countOwnedBytes()).isEqualTo("winner".length());
  }

  @Test
  void requiredVersionDetectsOverwriteWithSameEtag() {
    var first =
        WriteCondition.newBuilder().setRequiredVersion(client.put("key", "same").getVersion());
    var second =
        WriteCondition.newBuilder().setRequiredVersion(client.put("key", "same").getVersion());

    cluster.assertStatus(
        client.startPut(client.createPut("key", "x").setCondition(first)).answer(),
        INDEX_STATUS_PRECONDITION_FAILED);
    cluster.assertStatus(
        client.startPut(client.createPut("missing", "x").setCondition(second)).answer(),
        INDEX_STATUS_NO_SUCH_KEY);
    scheduler.await(client.startPut(client.createPut("key", "x").setCondition(second)).answer());
    assertThat(client.getMd5("key")).isEqualTo(hash("x"));
  }

  @Test
  void batchDeleteReportsEachKey() {
    List.of("a", "b", "c").forEach(key -> client.put(key, key));
    List<DeleteObject> deletes =
        List.of(
            DeleteObject.newBuilder().setKey("a").build(),
            DeleteObject.newBuilder().setKey("b").setCondition(matchEtagOf("other")).build(),
            DeleteObject.newBuilder().setKey("missing").build(),
            DeleteObject.newBuilder().setKey("c").setCondition(matchEtagOf("c")).build());

    assertThat(scheduler.await(client.index.deleteObjects(client.sessionId, BUCKET, deletes)))
        .containsExactly(
            INDEX_STATUS_OK, INDEX_STATUS_PRECONDITION_FAILED, INDEX_STATUS_OK, INDEX_STATUS_OK);
    cluster.assertStatus(client.startLookup("a"), INDEX_STATUS_NO_SUCH_KEY);
    assertThat(client.awaitReleasedBytes()).isEqualTo(2);
  }

  @Test
  void mapsRangesOfLargeObjectToFragments() {
    long size = putFragments(10_000, 10);

    LookupResult middle =
        client.lookUp(
            createLookup().setRange(ByteRange.newBuilder().setOffset(2555).setLength(20)));
    assertThat(middle.getFragmentsList())
        .extracting(Fragment::getLength)
        .containsExactly(5L, 10L, 5L);
    assertThat(middle.getFragments(0).getOffset()).isEqualTo(2555);
    assertThat(middle.getLocationsList())
        .extracting(ExtentLocation::getExtentId)
        .containsExactly(client.extentId);
    assertThat(client.lookUp(createLookup().setSuffixLength(3)).getFragments(0).getOffset())
        .isEqualTo(size - 3);
    assertThat(client.lookUp(createLookup().setSuffixLength(Long.MAX_VALUE)).getRange().getLength())
        .isEqualTo(size);
    var pastEnd = ByteRange.newBuilder().setOffset(size).setLength(Long.MAX_VALUE);
    assertThat(client.lookUp(createLookup().setRange(pastEnd)).hasRange()).isFalse();
  }

  @Test
  void neverSplicesTwoVersions() {
    long size = putFragments(10_000, 10);
    LookupResult firstPage = client.lookUp(createLookup());
    assertThat(firstPage.getFragmentsCount()).isLessThan(10_000);

    client.put("key", "new");

    var nextPage = createLookup().setRequiredVersion(firstPage.getInfo().getVersion()).build();
    cluster.assertStatus(client.index.lookUpObject(BUCKET, nextPage), INDEX_STATUS_VERSION_CHANGED);
    assertThat(client.awaitReleasedBytes()).isEqualTo(size);
  }

  @Test
  void returnsFirstBytesOnlyFromHomeAndUnlessCached() {
    SimulatedIndex.Client homeWriter = cluster.new Client(7, "sin", List.of(1, 2, 3));
    client.put("key", "pending");
    assertThat(countInlineBytes(createLookup())).isZero();

    ObjectInfo info = homeWriter.put("key", "at home");

    assertThat(countInlineBytes(createLookup())).isEqualTo(4);
    assertThat(countInlineBytes(createLookup().setCachedVersion(info.getVersion()))).isZero();
  }

  @Test
  void answersLookupWithoutBytesWhileLargeResponsesQueue() {
    cluster.new Client(7, "sin", List.of(1, 2, 3)).put("key", "at home");
    cluster.network.setDropFilter(
        message ->
            message.body() instanceof ShardRequest request
                && request.getQuery().getLookup().getMaxInlineBytes() > 0);

    assertThat(countInlineBytes(createLookup())).isZero();
  }

  @Test
  void findsKeysOfExtent() {
    client.put("key", "value");
    var request = FindKeysRequest.newBuilder().addExtentIds(client.extentId).build();

    var found = scheduler.await(client.router.findKeys(cluster.getShardId("key"), request));

    assertThat(found.getKeysList()).extracting(FoundKey::getKey).containsExactly("key");
    assertThat(found.getNextCursor()).isEmpty();
  }

  private int countInlineBytes(LookupRequest.Builder request) {
    return scheduler
        .await(client.index.lookUpObject(BUCKET, request.setMaxInlineBytes(4).build()))
        .payload()
        .readableBytes();
  }

  private long putFragments(int fragmentCount, long fragmentLength) {
    var put = PutObject.newBuilder().setKey("key");
    put.getInfoBuilder().setSize(fragmentCount * fragmentLength);
    for (int i = 0; i < fragmentCount; i++) {
      put.addFragments(client.allocateFragment(fragmentLength));
    }
    return scheduler.await(client.startPut(put).answer()).getSize();
  }

  private static LookupRequest.Builder createLookup() {
    return LookupRequest.newBuilder().setKey("key").setIncludeFragments(true);
  }

  private static WriteCondition matchEtagOf(String content) {
    return WriteCondition.newBuilder()
        .addIfMatchEtags(HexFormat.of().formatHex(hash(content).toByteArray()))
        .build();
  }
}

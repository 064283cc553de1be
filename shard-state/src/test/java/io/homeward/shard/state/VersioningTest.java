package io.homeward.shard.state;

import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_ENABLED;
import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_SUSPENDED;
import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_UNVERSIONED;
import static io.homeward.shard.state.TestShard.BUCKET_ID;
import static io.homeward.shard.state.TestShard.createVersionDelete;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.object.NoncurrentPeriod;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.SourceVersion;
import io.homeward.protocol.object.Tag;
import io.homeward.protocol.object.VersionId;
import io.homeward.protocol.object.WriteCondition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cases of versioning that {@link VersionModelTest} does not generate. */
class VersioningTest {
  private final TestShard shard = new TestShard();

  @Test
  void refusesACopyWhoseNoncurrentNullSourceIsReplaced() {
    var source = SourceVersion.newBuilder().setNumber(shard.putObject("key", 1).getVersion());
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    shard.putObject("key", 2);
    assertThat(putCopy(source)).isEqualTo(IndexStatus.INDEX_STATUS_OK);
    shard.setVersioning(VERSIONING_STATE_SUSPENDED);
    long expectedVersion = shard.putObject("key", 3).getVersion();

    assertThat(putCopy(source)).isEqualTo(IndexStatus.INDEX_STATUS_SOURCE_CHANGED);
    assertThat(getCurrent().getVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void refusesACopyWhoseSourceHasOtherTags() {
    var source =
        SourceVersion.newBuilder()
            .setNumber(shard.putObject("key", 1).getVersion())
            .setComparesTags(true);
    var tag = Tag.newBuilder().setKey("state").setValue("keep");
    shard.applyWrite(
        shard.createWrite(BUCKET_ID).setPutTags(PutTags.newBuilder().setKey("key").addTags(tag)));

    assertThat(putCopy(source)).isEqualTo(IndexStatus.INDEX_STATUS_SOURCE_CHANGED);
    assertThat(putCopy(source.addTags(tag))).isEqualTo(IndexStatus.INDEX_STATUS_OK);
  }

  @Test
  void ignoresSettingsOfAnOlderGeneration() {
    shard.setVersioning(VERSIONING_STATE_ENABLED, 9);
    shard.setVersioning(VERSIONING_STATE_SUSPENDED, 8);

    assertThat(shard.putObject("key", 1).getHasVersionId()).isTrue();
  }

  @Test
  void keepsVersionsIfLaterSettingsLackVersioning() {
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    long first = shard.putObject("key", 1).getVersion();
    shard.setVersioning(VERSIONING_STATE_UNVERSIONED);
    shard.putObject("key", 1);
    shard.deleteObject(createVersionDelete("key", 0));

    assertThat(getCurrent().getVersion()).isEqualTo(first);
  }

  @Test
  void ignoresNewKeyMarkAfterDeletedMarkerRestoredTheKey() {
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    long first = shard.putObject("key", 1).getVersion();
    shard.deleteObject(createVersionDelete("key", addMarker()));

    var write = shard.createWrite(BUCKET_ID).setPutObject(shard.createPut("key", 1));
    long second =
        shard.applyCommand(Command.newBuilder().setWrite(write).setIsNewKey(true)).getVersion();
    shard.deleteObject(createVersionDelete("key", second));

    assertThat(getCurrent().getVersion()).isEqualTo(first);
  }

  @Test
  void refusesDeleteThatRequiresUnversionedBucket() {
    var delete = createVersionDelete("key", 0).setRequiresUnversionedBucket(true);
    assertThat(applyDelete(delete)).isEqualTo(IndexStatus.INDEX_STATUS_OK);
    long version = shard.putObject("key", 1).getVersion();
    shard.setVersioning(VERSIONING_STATE_SUSPENDED);

    assertThat(applyDelete(delete)).isEqualTo(IndexStatus.INDEX_STATUS_BUCKET_VERSIONED);
    assertThat(getCurrent().getVersion()).isEqualTo(version);
  }

  @Test
  void conditionsTakeKeyBelowMarkerAsAbsent() {
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    long first = shard.putObject("key", 1).getVersion();
    long marker = addMarker();

    assertThat(putIf(WriteCondition.newBuilder().addIfMatchEtags("*")))
        .isEqualTo(IndexStatus.INDEX_STATUS_NO_SUCH_KEY);
    assertThat(putIf(WriteCondition.newBuilder().setRequiredNewestVersion(first)))
        .isEqualTo(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
    assertThat(
            putIf(WriteCondition.newBuilder().setIfAbsent(true).setRequiredNewestVersion(marker)))
        .isEqualTo(IndexStatus.INDEX_STATUS_OK);
    assertThat(putIf(WriteCondition.newBuilder().setIfAbsent(true)))
        .isEqualTo(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
  }

  @Test
  void conditionOfVersionDeleteSeesThatVersion() {
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    PutObject.Builder put = shard.createPut("key", 1);
    put.getInfoBuilder().setMd5(ByteString.fromHex("aa"));
    long first = shard.putObject(put).getVersion();
    long second = shard.putObject("key", 1).getVersion();
    long marker = addMarker();

    assertThat(deleteIfMatch(second, "aa")).isEqualTo(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
    assertThat(deleteIfMatch(marker, "*")).isEqualTo(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
    assertThat(deleteIfMatch(first, "aa")).isEqualTo(IndexStatus.INDEX_STATUS_OK);
    assertThat(deleteIfMatch(first, "aa")).isEqualTo(IndexStatus.INDEX_STATUS_NO_SUCH_VERSION);
  }

  @Test
  void readContinuesUntilItsVersionIsDestroyed() {
    long version = shard.putObject("key", 20).getVersion();
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    shard.putObject("key", 1);
    var page =
        LookupRequest.newBuilder()
            .setKey("key")
            .setRequiredVersion(version)
            .setIncludeFragments(true);

    assertThat(shard.lookUp(page).getLookup().getFragmentsList()).hasSize(20);
    shard.deleteObject(createVersionDelete("key", 0));
    assertThat(shard.lookUp(page).getStatus()).isEqualTo(IndexStatus.INDEX_STATUS_VERSION_CHANGED);
  }

  @Test
  void restoredVersionBoundsTheDatesOfDestroyedOnes() {
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    long firstMillis = shard.putObject("key", 1).getModifiedMillis();
    long sameSecond = shard.putObject("key", 1).getVersion();
    shard.nowMillis += 60_000;
    long lastMillis = shard.nowMillis;
    long last = shard.putObject("key", 1).getVersion();
    shard.nowMillis -= 30_000;
    shard.deleteObject(createVersionDelete("key", sameSecond));
    shard.deleteObject(createVersionDelete("key", last));

    assertThat(getCurrent().getLastModifiedMillis()).isEqualTo(firstMillis);
    assertThat(getCurrent().getIsDateAmbiguous()).isTrue();
    assertThat(getCurrent().getRestoredMillis()).isEqualTo(lastMillis);
    assertThat(shard.putObject("key", 1).getModifiedMillis()).isEqualTo(lastMillis);
  }

  @Test
  void boundedNoncurrentPeriodsCoverEveryDestroyedSuccessor() {
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    shard.putObject("key", 1);
    List<Long> noncurrentMillis = new ArrayList<>();

    for (int round = 0; round < 40; round++) {
      shard.nowMillis += 1000;
      noncurrentMillis.add(shard.nowMillis);
      long version = shard.putObject("key", 1).getVersion();
      shard.nowMillis += 1000;
      var write = shard.createWrite(BUCKET_ID).setFeatureVersion(FeatureVersion.V5);
      write.getDeleteObjectsBuilder().addObjects(createVersionDelete("key", version));
      shard.applyWrite(write);
    }

    List<NoncurrentPeriod> periods = getCurrent().getNoncurrentPeriodsList();
    assertThat(periods).hasSize(16).noneMatch(NoncurrentPeriod::getHasOnlyMarkers);
    assertThat(noncurrentMillis)
        .allMatch(
            millis ->
                periods.stream()
                    .anyMatch(
                        each -> each.getStartMillis() <= millis && millis < each.getEndMillis()));
  }

  @Test
  void listingContinuesWithVersionThatBecameCurrent() {
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    long first = shard.putObject("key", 1).getVersion();
    long second = shard.putObject("key", 1).getVersion();
    shard.deleteObject(createVersionDelete("key", second));
    var scan = ScanRequest.newBuilder().setListsVersions(true);
    scan.getQueryBuilder()
        .setMaxEntryCount(10)
        .setStartAfter("key")
        .setStartAfterVersion(VersionId.newBuilder().setNumber(second));

    assertThat(
            shard
                .runQuery(Query.newBuilder().setBucketId(BUCKET_ID).setScan(scan))
                .getScan()
                .getEntriesList())
        .extracting(entry -> entry.getObject().getVersion())
        .containsExactly(first);
  }

  @Test
  void scansOfTheWholeShardFindNoncurrentVersions() {
    PutObject.Builder put = shard.createPut("key", 1);
    shard.putObject(put);
    shard.setVersioning(VERSIONING_STATE_ENABLED);
    long current = shard.putObject("key", 1).getVersion();
    var key = FoundKey.newBuilder().setBucketId(BUCKET_ID).setKey("key");
    List<FoundKey> expected =
        List.of(
            key.setVersionId(VersionId.newBuilder().setNumber(current)).build(),
            key.setVersionId(VersionId.getDefaultInstance()).setIsNoncurrent(true).build());
    var request = FindKeysRequest.newBuilder().addExtentIds(put.getFragments(0).getExtentId());
    List<FoundKey> paged = new ArrayList<>();
    ByteString cursor = ByteString.EMPTY;
    do {
      cursor =
          StoredVersion.scanPage(shard.store, cursor, 1, each -> paged.add(each.key()) ? 1 : 0);
    } while (!cursor.isEmpty());

    assertThat(paged).isEqualTo(expected);
    assertThat(shard.runQuery(Query.newBuilder().setFindKeys(request)).getFoundKeys().getKeysList())
        .isEqualTo(expected);
    assertThat(ObjectFragments.readPage(shard.store, ByteString.EMPTY).versions())
        .hasSize(2)
        .allMatch(version -> version.exists(shard.store));
  }

  private long addMarker() {
    return shard
        .deleteObject(DeleteObject.newBuilder().setKey("key"))
        .getDeleteResults(0)
        .getVersion();
  }

  private IndexStatus putIf(WriteCondition.Builder condition) {
    return shard.putObject(shard.createPut("key", 1).setCondition(condition)).getStatus();
  }

  private IndexStatus deleteIfMatch(long version, String etag) {
    return applyDelete(
        createVersionDelete("key", version)
            .setCondition(WriteCondition.newBuilder().addIfMatchEtags(etag)));
  }

  private IndexStatus putCopy(SourceVersion.Builder source) {
    var condition = WriteCondition.newBuilder().setRequiredSource(source);
    return shard.putObject(shard.createPut("key", 1).setCondition(condition)).getStatus();
  }

  private IndexStatus applyDelete(DeleteObject.Builder delete) {
    return shard.deleteObject(delete).getDeleteStatuses(0);
  }

  private ObjectInfo getCurrent() {
    return shard.lookUp(LookupRequest.newBuilder().setKey("key")).getLookup().getInfo();
  }

  @Test
  void refusesTagsForAKeyWhoseNewestVersionIsAMarker() {
    shard.setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
    shard.putObject("marked", 1);
    shard.deleteObject(DeleteObject.newBuilder().setKey("marked"));
    var write = shard.createWrite(TestShard.BUCKET_ID).setFeatureVersion(FeatureVersion.V5);
    write.getPutTagsBuilder().setKey("marked");

    assertThat(shard.applyWrite(write).getStatus())
        .isEqualTo(IndexStatus.INDEX_STATUS_VERSION_IS_DELETE_MARKER);
  }
}

package io.homeward.shard.state;

import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_ENABLED;
import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_SUSPENDED;
import static io.homeward.shard.state.TestShard.BUCKET_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.BucketUsage;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CompleteUpload;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.ExpireObjects;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ScanEntry;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.ScannedObject;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.Tag;
import io.homeward.protocol.object.UploadInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final Tag RAW = Tag.newBuilder().setKey("raw").build();

  private final TestShard shard = new TestShard();
  private final BucketSettings.Builder settings = BucketSettings.newBuilder();

  @Test
  void roundsTheExpiryUpToMidnight() {
    setTime("2027-03-05T22:00:00Z");
    shard.putObject("k", 1);
    setRules(createRule().setExpirationDays(1));

    setTime("2027-03-06T23:59:59Z");
    assertThat(runScan()).isZero();
    setTime("2027-03-07T00:00:00Z");
    assertThat(runScan()).isOne();

    assertThat(shard.readUsage(BUCKET_ID)).isEqualTo(BucketUsage.getDefaultInstance());
    assertThat(shard.countRows(RowKeys.OWNER)).isZero();
  }

  @Test
  void countsTheAgeOfANoncurrentVersionFromItsSuccessor() {
    setVersioning(VERSIONING_STATE_ENABLED);
    setTime("2027-01-01T00:00:00Z");
    shard.putObject("k", 1);
    setTime("2027-03-05T22:00:00Z");
    long current = shard.putObject("k", 1).getVersion();
    setRules(createRule().setNoncurrentDays(2));

    setTime("2027-03-07T23:59:59Z");
    assertThat(runScan()).isZero();
    setTime("2027-03-08T00:00:00Z");
    runScan();

    assertThat(listVersions()).containsExactly(current);
  }

  @Test
  void selectsByEveryConditionOfOverlappingRules() {
    List.of("a/1", "a/b/1", "ab", "c/1", "d/1").forEach(key -> shard.putObject(key, 3));
    List.of("a/b/small", "c/small").forEach(key -> shard.putObject(key, 2));
    shard.putObject("c/large", 4);
    List.of("a/1", "ab").forEach(key -> setTags(key, RAW));
    setRules(
        createRule().setPrefix("a/").addTags(RAW).setExpirationDays(1),
        createRule().setPrefix("a/b/").setSizeLessThan(3).setExpirationDays(1),
        createRule()
            .setPrefix("c/")
            .setSizeGreaterThan(2)
            .setSizeLessThan(4)
            .setExpirationDateMillis(0),
        createRule().setIsEnabled(false).setExpirationDays(1));

    addDays(2);
    runScan();

    assertThat(listEntries())
        .extracting(entry -> entry.getKey().toStringUtf8())
        .containsExactly("a/b/1", "ab", "c/large", "c/small", "d/1");
  }

  @Test
  void addsAMarkerAndRemovesItOnlyAfterItsVersions() {
    setVersioning(VERSIONING_STATE_ENABLED);
    shard.putObject("k", 1);
    setRules(createRule().setExpirationDays(1).setNoncurrentDays(5));

    addDays(2);
    runScan();
    addDays(3);
    runScan();
    assertThat(shard.readUsage(BUCKET_ID))
        .isEqualTo(
            BucketUsage.newBuilder()
                .setVersionCount(1)
                .setBytes(1)
                .setDeleteMarkerCount(1)
                .build());

    addDays(3);
    runScan();
    addDays(1);
    runScan();
    assertThat(listVersions()).isEmpty();
    assertThat(shard.countRows(RowKeys.VERSION_HEAD)).isZero();
  }

  @Test
  void keepsVersionsWithIdsWhileVersioningIsSuspended() {
    setVersioning(VERSIONING_STATE_ENABLED);
    long kept = shard.putObject("k", 1).getVersion();
    setVersioning(VERSIONING_STATE_SUSPENDED);
    long replaced = shard.putObject("k", 1).getVersion();
    setRules(createRule().setExpirationDateMillis(0));

    runScan();

    assertThat(listVersions()).hasSize(2).contains(kept).doesNotContain(replaced);
  }

  @Test
  void retainsTheNewestVersionsOfEachKeyAcrossPagesAndLeaders() {
    setVersioning(VERSIONING_STATE_ENABLED);
    List<Long> expected = new ArrayList<>();
    for (String key : List.of("a", "b")) {
      List<Long> versions =
          Stream.generate(() -> shard.putObject(key, 1).getVersion())
              .limit(9)
              .collect(Collectors.toCollection(ArrayList::new));
      expected.addAll(versions.subList(5, 9));
      shard.deleteObject(DeleteObject.newBuilder().setKey(key));
      expected.add(
          shard
              .deleteObject(DeleteObject.newBuilder().setKey(key))
              .getDeleteResults(0)
              .getVersion());
      expected.add(expected.getLast() - 1);
    }
    setRules(createRule().setNoncurrentDays(1).setRetainedVersionCount(4));

    addDays(2);
    runScan();

    assertThat(listVersions()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void sparesAnObjectThatChangesAfterTheScan() {
    List.of("overwritten", "retagged")
        .forEach(
            key -> {
              shard.putObject(key, 1);
              setTags(key, RAW);
            });
    setRules(createRule().addTags(RAW).setExpirationDateMillis(0));

    assertNoEffectAfter(
        2,
        () -> {
          shard.putObject("overwritten", 1);
          setTags("overwritten", RAW);
          setTags("retagged");
        });
  }

  @Test
  void sparesAVersionThatWasRestoredAfterTheScan() {
    setVersioning(VERSIONING_STATE_ENABLED);
    List.of("current", "replaced").forEach(key -> shard.putObject(key, 1));
    Map<String, Long> successors =
        Maps.toMap(List.of("current", "replaced"), key -> shard.putObject(key, 1).getVersion());
    setRules(createRule().setNoncurrentDays(1));

    assertNoEffectAfter(
        2,
        () -> {
          successors.forEach(
              (key, version) -> shard.deleteObject(TestShard.createVersionDelete(key, version)));
          shard.putObject("replaced", 1);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sparesAVersionThatHasTooFewNewerOnesAfterTheScan(int deletedIndex) {
    setVersioning(VERSIONING_STATE_ENABLED);
    List<Long> versions =
        Stream.generate(() -> shard.putObject("k", 1).getVersion()).limit(3).toList();
    setRules(createRule().setNoncurrentDays(1).setRetainedVersionCount(1));

    assertNoEffectAfter(
        1,
        () -> shard.deleteObject(TestShard.createVersionDelete("k", versions.get(deletedIndex))));
  }

  @Test
  void obeysNoRulesThatWereRemovedAfterTheScan() {
    shard.putObject("k", 1);
    setRules(createRule().setExpirationDays(1));

    assertNoEffectAfter(1, this::setRules);
  }

  @Test
  void abortsOnlyUnfinishedUploads() {
    String completedId = createUpload("a/completed");
    createUpload("a/abandoned");
    createUpload("b/other");
    setRules(createRule().setPrefix("a/").setAbortUploadDays(1));
    addDays(2);
    ExpireObjects page = scanPage(100).orElseThrow();
    var put =
        PutPart.newBuilder()
            .setKey("a/completed")
            .setUploadId(completedId)
            .setPart(PartInfo.newBuilder().setPartNumber(1));
    shard.applyWrite(shard.createWrite(BUCKET_ID).setPutPart(put));
    var complete = CompleteUpload.newBuilder().setKey("a/completed");
    complete.getCompletionBuilder().setUploadId(completedId).addPartsBuilder().setPartNumber(1);
    shard.applyWrite(shard.createWrite(BUCKET_ID).setCompleteUpload(complete));

    assertThat(applyPage(page)).isOne();
    assertThat(UploadTable.readUploads(shard.store, 0, 10))
        .extracting(upload -> upload.getInfo().getKey())
        .containsExactly("a/completed", "b/other");
  }

  @Test
  void scansOnceADayAndAfterAChangeOfTheRules() {
    setRules(createRule().setExpirationDays(5));
    runScan();
    setVersioning(VERSIONING_STATE_ENABLED);
    assertThat(scanPage(1)).isEmpty();

    setRules(createRule().setExpirationDays(1));
    assertThat(scanPage(1)).isPresent();
    runScan();
    addDays(1);
    assertThat(scanPage(1)).isPresent();
  }

  private void assertNoEffectAfter(int expectedExpiryCount, Runnable change) {
    addDays(2);
    ExpireObjects page = scanPage(100).orElseThrow();
    assertThat(page.getExpiriesCount()).isEqualTo(expectedExpiryCount);
    change.run();
    List<ScannedObject> expected = listEntries();

    assertThat(applyPage(page)).isZero();
    assertThat(listEntries()).isEqualTo(expected);
  }

  /** Each page continues from the logged progress alone, as a new leader does. */
  private int runScan() {
    int expiredCount = 0;
    for (Optional<ExpireObjects> page = scanPage(2); page.isPresent(); page = scanPage(2)) {
      expiredCount += applyPage(page.get());
      shard.restart();
    }
    return expiredCount;
  }

  private Optional<ExpireObjects> scanPage(int maxRowCount) {
    return new ExpiryScanner(BUCKET_ID, DAY_MILLIS, shard.nowMillis, maxRowCount, maxRowCount)
        .scanPage(shard.store, ExpireObjects.getDefaultInstance())
        .map(ExpiryScanner.Page::command);
  }

  private int applyPage(ExpireObjects page) {
    return shard.applyCommand(Command.newBuilder().setExpireObjects(page)).getExpiredCount();
  }

  private static LifecycleRule.Builder createRule() {
    return LifecycleRule.newBuilder().setIsEnabled(true);
  }

  private void setRules(LifecycleRule.Builder... rules) {
    Stream.of(rules).forEach(settings.getLifecycleBuilder().clearRules()::addRules);
    logSettings();
  }

  private void setVersioning(VersioningState state) {
    settings.setVersioning(state);
    logSettings();
  }

  private void logSettings() {
    settings.setGeneration(settings.getGeneration() + 1);
    shard.applyCommand(
        Command.newBuilder()
            .setSetBucketSettings(
                SetBucketSettings.newBuilder().setBucketId(BUCKET_ID).setSettings(settings)));
  }

  private void setTags(String key, Tag... tags) {
    shard.applyWrite(
        shard
            .createWrite(BUCKET_ID)
            .setPutTags(PutTags.newBuilder().setKey(key).addAllTags(List.of(tags))));
  }

  private String createUpload(String key) {
    return shard
        .applyWrite(
            shard.createWrite(BUCKET_ID).setCreateUpload(UploadInfo.newBuilder().setKey(key)))
        .getUploadId();
  }

  private void setTime(String time) {
    shard.nowMillis = Instant.parse(time).toEpochMilli();
  }

  private void addDays(int dayCount) {
    shard.nowMillis += dayCount * DAY_MILLIS;
  }

  private List<Long> listVersions() {
    return listEntries().stream().map(ScannedObject::getVersion).toList();
  }

  private List<ScannedObject> listEntries() {
    var scan =
        ScanRequest.newBuilder()
            .setListsVersions(true)
            .setQuery(ListQuery.newBuilder().setMaxEntryCount(1000));
    return shard
        .runQuery(Query.newBuilder().setBucketId(BUCKET_ID).setScan(scan))
        .getScan()
        .getEntriesList()
        .stream()
        .map(ScanEntry::getObject)
        .toList();
  }
}

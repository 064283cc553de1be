package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.homeward.protocol.cluster.Abandonment;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.protocol.index.VersionRecovery;
import io.homeward.protocol.index.VersionRepair;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.ExtentIds;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Repairs of a standby and recoveries from a former primary, with multipart objects and versions.
 */
@ParameterizedClass(name = "hasDisjointNumbers={0}")
@ValueSource(booleans = {true, false})
class VersionImportsTest {
  private static final long TARGET_ID = 5;

  private final TestShard standby = new TestShard();
  private final TestStream stream = new TestStream(standby, 1, 1);

  /** False for an abandonment that release 0.4.0 has written. */
  @Parameter boolean hasDisjointNumbers;

  @Test
  void awaitsOnlyTheDamagedPartsAgain() {
    stream.uploadInParts("parts", 3, 2);
    stream.source.putObject("segments", 20);
    stream.attach(1);
    stream.catchUp();
    // Each copy gets an extent of its own.
    List<Long> extentIds = new ArrayList<>();
    for (AwaitedRow row : TestStream.listAwaited(standby)) {
      PutObject.Builder put = TestStream.createCopy(standby, row);
      extentIds.add(ExtentIds.create(1, 100 + extentIds.size()));
      put.getFragmentsBuilderList().forEach(each -> each.setExtentId(extentIds.getLast()));
      TestStream.commitCopy(standby, put);
    }
    var repair =
        VersionRepair.newBuilder()
            .setAttachment(1)
            .addAllUpdates(stream.exportVersions())
            .addDamagedExtentIds(extentIds.get(1))
            .addDamagedExtentIds(extentIds.get(3));

    assertThat(applyCommand(StandbyCommand.newBuilder().setRepair(repair.clone().setAttachment(2))))
        .isEqualTo(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
    applyCommand(StandbyCommand.newBuilder().setRepair(repair));
    applyCommand(StandbyCommand.newBuilder().setRepair(repair));

    assertThat(TestStream.listAwaited(standby))
        .map(row -> row.getKey() + " " + row.getPartIndex())
        .containsExactly("parts 1", "segments 0");
    assertThat(standby.countRows(RowKeys.OWNER)).isEqualTo(4);
    TestStream.listAwaited(standby)
        .forEach(row -> TestStream.commitCopy(standby, TestStream.createCopy(standby, row)));
    assertThat(standby.countRows(RowKeys.OWNER)).isEqualTo(26);
    assertThat(standby.countRows(RowKeys.SEGMENT)).isEqualTo(4);
    assertThat(TestStream.listDigests(standby, TestStream.STANDBY_ID))
        .isEqualTo(TestStream.listDigests(stream.source, TestShard.BUCKET_ID));
  }

  @Test
  void replacesOnlyTheObsoleteAwaitedRows() {
    stream.uploadInParts("parts", 3, 2);
    stream.source.putObject("segments", 20);
    stream.attach(1);
    stream.catchUp();
    List<AwaitedRow> rows = TestStream.listAwaited(standby);
    var repair =
        VersionRepair.newBuilder()
            .setAttachment(1)
            .addAllUpdates(stream.exportVersions())
            .addObsoleteAwaitedNumbers(rows.get(1).getNumber())
            .addObsoleteAwaitedNumbers(rows.get(3).getNumber());

    applyCommand(StandbyCommand.newBuilder().setRepair(repair));
    List<AwaitedRow> repairedRows = TestStream.listAwaited(standby);
    applyCommand(StandbyCommand.newBuilder().setRepair(repair));

    assertThat(TestStream.listAwaited(standby))
        .isEqualTo(repairedRows)
        .map(row -> row.getKey() + " " + row.getPartIndex())
        .containsExactly("parts 0", "parts 2", "parts 1", "segments 0");
    // A transfer from the former source may have another secret.
    assertThat(TestStream.commitCopy(standby, TestStream.createCopy(standby, rows.get(3))))
        .isEqualTo(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
    repairedRows.forEach(
        row -> TestStream.commitCopy(standby, TestStream.createCopy(standby, row)));
    assertThat(TestStream.listAwaited(standby)).isEmpty();
    assertThat(TestStream.listDigests(standby, TestStream.STANDBY_ID))
        .isEqualTo(TestStream.listDigests(stream.source, TestShard.BUCKET_ID));
  }

  @Test
  void recoversVersionsBelowTheLaterOnes() {
    stream.changeSettings(
        settings -> settings.setVersioning(VersioningState.VERSIONING_STATE_ENABLED));
    List.of("hidden", "idle", "written").forEach(key -> stream.source.putObject(key, 1));
    stream.attach(1);
    stream.catchUp();
    stream.source.deleteObject(DeleteObject.newBuilder().setKey("hidden"));
    stream.uploadInParts("idle", 2, 1);
    long lostVersion = stream.source.putObject("written", 2).getVersion();
    var recovery =
        StandbyCommand.newBuilder()
            .setRecovery(VersionRecovery.newBuilder().addAllUpdates(stream.exportVersions()));
    assertThat(applyCommand(recovery)).isEqualTo(IndexStatus.INDEX_STATUS_BUCKET_CLOSED);
    promoteStandby();
    standby.applyWrite(
        standby.createWrite(TestStream.STANDBY_ID).setPutObject(standby.createPut("written", 3)));

    applyCommand(recovery);
    applyCommand(recovery);

    assertThat(readKey("hidden").findCurrent()).isNull();
    ObjectRow multipart = readKey("idle").findCurrent();
    assertThat(multipart.getInfo().getPartCount()).isEqualTo(2);
    assertThat(VersionCopies.lacksParts(standby.store, multipart)).isFalse();
    assertThat(readKey("idle").findPredecessor(multipart).getInfo().getSupersededMillis())
        .isEqualTo(multipart.getInfo().getLastModifiedMillis());
    assertThat(readKey("written").findCurrent().getInfo().getSize()).isEqualTo(3);
    assertThat(readKey("written").findByNumber(lostVersion).getInfo().getSize()).isEqualTo(2);
    assertThat(TestStream.listDigests(standby, TestStream.STANDBY_ID)).hasSize(7);
    Subscription events =
        ChangeQueues.findSubscription(
                standby.store, new SubscriptionId(TestStream.STANDBY_ID, TARGET_ID))
            .orElseThrow();
    assertThat(ChangeQueues.readChanges(standby.store, events, 0, 10))
        .map(row -> row.getKey() + " " + row.getEvent().getType())
        .containsExactlyInAnyOrder(
            "written EVENT_TYPE_PUT",
            "idle EVENT_TYPE_COMPLETE_UPLOAD",
            "hidden EVENT_TYPE_DELETE_MARKER");
  }

  @Test
  void recoveredObjectMatchesARuleForForms() {
    stream.attach(1);
    stream.catchUp();
    stream.source.putObject("form", 1);
    var recovery =
        VersionRecovery.newBuilder()
            .addAllUpdates(stream.exportVersions())
            .setMatchesAnyCreationRule(true);
    promoteStandby(EventType.EVENT_TYPE_POST);

    applyCommand(StandbyCommand.newBuilder().setRecovery(recovery));

    Subscription events = ChangeQueues.listSubscriptions(standby.store).getFirst();
    assertThat(ChangeQueues.readChanges(standby.store, events, 0, 10))
        .map(row -> row.getEvent().getType())
        .containsExactly(EventType.EVENT_TYPE_POST);
  }

  @Test
  void recoversNoVersionThatAClientHasDeletedByItsId() {
    assumeTrue(hasDisjointNumbers, "Only such an abandonment has tombstones");
    stream.changeSettings(
        settings -> settings.setVersioning(VersioningState.VERSIONING_STATE_ENABLED));
    long beforeRecovery = stream.source.putObject("key", 1).getVersion();
    long afterRecovery = stream.source.putObject("key", 2).getVersion();
    long kept = stream.source.putObject("key", 3).getVersion();
    var recovery =
        StandbyCommand.newBuilder()
            .setRecovery(VersionRecovery.newBuilder().addAllUpdates(stream.exportVersions()));
    promoteStandby();

    for (long version : List.of(beforeRecovery, afterRecovery)) {
      Write.Builder write = standby.createWrite(TestStream.STANDBY_ID);
      write
          .getDeleteObjectsBuilder()
          .addObjectsBuilder()
          .setKey("key")
          .getVersionIdBuilder()
          .setNumber(version);
      standby.applyWrite(write);
      applyCommand(recovery);
    }

    assertThat(TestStream.listDigests(standby, TestStream.STANDBY_ID))
        .map(VersionDigest::getVersion)
        .containsExactly(kept);
  }

  @Test
  void exportsTheLargestObjectsInPages() {
    stream.uploadInParts("key", 400, 200);

    List<KeyUpdate> updates = stream.exportVersions();

    assertThat(updates).hasSizeGreaterThan(1);
    promoteStandby();
    updates.forEach(
        update ->
            applyCommand(
                StandbyCommand.newBuilder()
                    .setRecovery(VersionRecovery.newBuilder().addUpdates(update))));
    assertThat(AwaitedBytes.readTotals(standby.store, TestStream.STANDBY_ID).getByteCount())
        .isEqualTo(400L * 200 * (5 << 20));
  }

  private void promoteStandby() {
    promoteStandby(EventType.EVENT_TYPE_PUT);
  }

  private void promoteStandby(EventType creationType) {
    var settings =
        BucketSettings.newBuilder()
            .setGeneration(100)
            .setMinimumNumber(1L << 51)
            .setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
    settings
        .getStandbyBuilder()
        .setAbandonment(Abandonment.newBuilder().setHasDisjointNumbers(hasDisjointNumbers));
    settings.addSubscribersBuilder().setId(TARGET_ID).getEventsBuilder();
    settings
        .addNotificationRulesBuilder()
        .setSubscriberId(TARGET_ID)
        .addEventTypes(creationType)
        .addEventTypes(EventType.EVENT_TYPE_COMPLETE_UPLOAD)
        .addEventTypes(EventType.EVENT_TYPE_DELETE_MARKER);
    standby.applyCommand(
        Command.newBuilder()
            .setSetBucketSettings(
                SetBucketSettings.newBuilder()
                    .setBucketId(TestStream.STANDBY_ID)
                    .setSettings(settings)));
  }

  private KeyRows readKey(String key) {
    return KeyRows.read(standby.store, TestStream.STANDBY_ID, key);
  }

  private IndexStatus applyCommand(StandbyCommand.Builder command) {
    return standby
        .applyCommand(Command.newBuilder().setStandby(command.setBucketId(TestStream.STANDBY_ID)))
        .getStatus();
  }
}

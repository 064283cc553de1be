package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.ChangeLogCommand;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.CompleteUpload;
import io.homeward.protocol.index.ExportedVersions;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.RowBatch;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.protocol.index.VersionRange;
import io.homeward.protocol.index.VersionRanges;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Carries the changes of a source shard to a standby shard, as the source's leader does. */
final class TestStream {
  static final long STANDBY_ID = 8;
  static final SubscriptionId ID = new SubscriptionId(TestShard.BUCKET_ID, STANDBY_ID);

  final TestShard source = new TestShard();
  private final TestShard standby;
  private final int sourceShardId;
  private final int sourceShardCount;
  private final BucketSettings.Builder settings = BucketSettings.newBuilder();

  TestStream(TestShard standby, int sourceShardId, int sourceShardCount) {
    this.standby = standby;
    this.sourceShardId = sourceShardId;
    this.sourceShardCount = sourceShardCount;
  }

  void attach(long attachment) {
    changeSettings(
        each ->
            each.clearSubscribers()
                .addSubscribersBuilder()
                .setId(STANDBY_ID)
                .setStandbyBucketId(STANDBY_ID)
                .setAttachment(attachment)
                .setRequestsBackfill(true));
  }

  void changeSettings(Consumer<BucketSettings.Builder> change) {
    change.accept(settings.setGeneration(settings.getGeneration() + 1));
    source.applyCommand(
        Command.newBuilder()
            .setSetBucketSettings(
                SetBucketSettings.newBuilder()
                    .setBucketId(TestShard.BUCKET_ID)
                    .setSettings(settings)));
  }

  Subscription getSubscription() {
    return ChangeQueues.findSubscription(source.store, ID).orElseThrow();
  }

  StandbySnapshot takeSnapshot() {
    return new StandbySnapshot(source.store, getSubscription());
  }

  void applyToLog(ChangeLogCommand.Builder command) {
    source.applyCommand(Command.newBuilder().setChangeLog(command));
  }

  /** Returns the batches for up to {@code maxChangeCount} unacknowledged changes. */
  List<RowBatch> readBatches(int maxChangeCount) {
    long previousSequence = getSubscription().getAcknowledgedSequence();
    List<ChangeRow> changes =
        ChangeQueues.readChanges(source.store, getSubscription(), previousSequence, maxChangeCount);
    List<RowBatch> batches = new ArrayList<>();
    List<StandbySnapshot.ChangedVersion> remaining = StandbySnapshot.listChangedVersions(changes);
    while (!changes.isEmpty() && (batches.isEmpty() || !remaining.isEmpty())) {
      StandbySnapshot.Page page =
          takeSnapshot().readPage(remaining, previousSequence, Long.MAX_VALUE);
      remaining = page.remaining();
      batches.add(
          takeSnapshot()
              .createBatch(previousSequence, remaining.isEmpty() ? changes : List.of())
              .setSourceShardId(sourceShardId)
              .setSourceShardCount(sourceShardCount)
              .addAllUpdates(page.updates())
              .build());
    }
    return batches;
  }

  CommandResult applyBatch(RowBatch batch) {
    return standby.applyCommand(
        Command.newBuilder()
            .setStandby(StandbyCommand.newBuilder().setBucketId(STANDBY_ID).setBatch(batch)));
  }

  void acknowledge(RowBatch batch) {
    applyToLog(ID.createCommand().setAcknowledgedSequence(batch.getPosition().getSequence()));
  }

  /** Finishes the backfill, and delivers and acknowledges every change. */
  void catchUp() {
    applyToLog(ID.createCommand().setBackfillRowCount(100_000));
    for (RowBatch batch : readBatches(100_000)) {
      assertThat(applyBatch(batch).getMessage()).isEmpty();
      acknowledge(batch);
    }
    applyToLog(ID.createCommand().setAcknowledgedSequence(0));
  }

  /** Completes an upload whose parts have {@code fragmentCount} fragments each. */
  void uploadInParts(String key, int partCount, int fragmentCount) {
    String uploadId =
        source
            .applyWrite(
                source
                    .createWrite(TestShard.BUCKET_ID)
                    .setCreateUpload(UploadInfo.newBuilder().setKey(key)))
            .getUploadId();
    var completion = UploadCompletion.newBuilder().setUploadId(uploadId);
    for (int number = 1; number <= partCount; number++) {
      var part = PutPart.newBuilder().setKey(key).setUploadId(uploadId);
      source
          .createPut(key, fragmentCount)
          .getFragmentsList()
          .forEach(fragment -> part.addFragments(fragment.toBuilder().setLength(5 << 20)));
      part.getPartBuilder()
          .setPartNumber(number)
          .setSize(fragmentCount * (5L << 20))
          .setMd5(ByteString.copyFrom(new byte[16]));
      source.applyWrite(source.createWrite(TestShard.BUCKET_ID).setPutPart(part));
      completion.addPartsBuilder().setPartNumber(number).setMd5(part.getPart().getMd5());
    }
    assertThat(
            source
                .applyWrite(
                    source
                        .createWrite(TestShard.BUCKET_ID)
                        .setCompleteUpload(
                            CompleteUpload.newBuilder().setKey(key).setCompletion(completion)))
                .getMessage())
        .isEmpty();
  }

  static List<AwaitedRow> listAwaited(TestShard standby) {
    return AwaitedBytes.readPage(
            standby.store,
            STANDBY_ID,
            AwaitedPageRequest.newBuilder().setMaxRowCount(100_000).build())
        .getRowsList();
  }

  /** Returns the put of a copier that has stored the bytes of {@code row} in as many fragments. */
  static PutObject.Builder createCopy(TestShard standby, AwaitedRow row) {
    PutObject.Builder put =
        standby.createPut(row.getKey(), row.getFragmentsCount()).setAwaitedNumber(row.getNumber());
    for (int index = 0; index < row.getFragmentsCount(); index++) {
      put.getFragmentsBuilder(index).setLength(row.getFragments(index).getLength());
    }
    put.getInfoBuilder().setSize(AwaitedBytes.getLength(row));
    return put;
  }

  static IndexStatus commitCopy(TestShard standby, PutObject.Builder put) {
    return standby.applyWrite(standby.createWrite(STANDBY_ID).setPutObject(put)).getStatus();
  }

  static List<VersionDigest> listDigests(TestShard shard, long bucketId) {
    return StandbyQueries.runQuery(
            shard.store,
            StandbyQuery.newBuilder().setBucketId(bucketId).setScanCursor(ByteString.EMPTY).build())
        .getDigests()
        .getVersionsList();
  }

  /** Returns all versions of the source. */
  List<KeyUpdate> exportVersions() {
    List<KeyUpdate> updates = new ArrayList<>();
    List<VersionRange> ranges =
        listDigests(source, TestShard.BUCKET_ID).stream()
            .map(
                each ->
                    VersionRange.newBuilder()
                        .setKey(each.getKey())
                        .setVersion(each.getVersion())
                        .build())
            .toList();
    while (!ranges.isEmpty()) {
      ExportedVersions page =
          StandbyQueries.runQuery(
                  source.store,
                  StandbyQuery.newBuilder()
                      .setBucketId(TestShard.BUCKET_ID)
                      .setExportVersions(VersionRanges.newBuilder().addAllRanges(ranges))
                      .build())
              .getExported();
      updates.addAll(page.getUpdatesList());
      ranges = page.getRemainingList();
    }
    return updates;
  }
}

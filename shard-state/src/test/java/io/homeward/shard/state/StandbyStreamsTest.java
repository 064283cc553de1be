package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.RowBatch;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.index.SourceStateRequest;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.UploadInfo;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StandbyStreamsTest {
  private static final ContentSecret SECRET =
      ContentSecret.newBuilder().setValue(ByteString.copyFromUtf8("secret")).build();

  private final TestShard standby = new TestShard();
  private final TestStream stream = new TestStream(standby, 1, 1);
  private final TestShard source = stream.source;

  @BeforeEach
  void attachStandby() {
    stream.attach(1);
    stream.catchUp();
  }

  @Test
  void namesTheUnfinishedBackfillsOfEventsAtAFailover() {
    var shard = new TestShard();
    shard.changeSettings(
        settings -> {
          settings.getStandbyBuilder().setFailoverAttempt(1);
          settings.addSubscribersBuilder().setId(1).setRequestsBackfill(true).getEventsBuilder();
          settings.addSubscribersBuilder().setId(2).getEventsBuilder();
        });

    var query =
        StandbyQuery.newBuilder()
            .setBucketId(TestShard.BUCKET_ID)
            .setSourceState(SourceStateRequest.getDefaultInstance());
    assertThat(
            StandbyQueries.runQuery(shard.store, query.build())
                .getSourceState()
                .getBackfillingSubscriberIdsList())
        .containsExactly(1L);
  }

  @Test
  void keepsAMultipartUploadEndedAfterAFailback() {
    var shard = new TestShard();
    UploadInfo upload = UploadInfo.newBuilder().setKey("key").build();
    String endedId =
        shard
            .applyWrite(shard.createWrite(TestShard.BUCKET_ID).setCreateUpload(upload))
            .getUploadId();
    shard.changeSettings(settings -> settings.setMinimumNumber(1000));
    String openId =
        shard
            .applyWrite(shard.createWrite(TestShard.BUCKET_ID).setCreateUpload(upload))
            .getUploadId();

    var scan =
        ScanRequest.newBuilder()
            .setListsUploads(true)
            .setQuery(ListQuery.newBuilder().setMaxEntryCount(10));
    assertThat(
            shard
                .runQuery(Query.newBuilder().setBucketId(TestShard.BUCKET_ID).setScan(scan))
                .getScan()
                .getEntriesList())
        .map(entry -> entry.getUpload().getUploadId())
        .containsExactly(openId);
    assertThat(
            shard
                .applyWrite(
                    shard
                        .createWrite(TestShard.BUCKET_ID)
                        .setPutPart(PutPart.newBuilder().setKey("key").setUploadId(endedId)))
                .getStatus())
        .isEqualTo(IndexStatus.INDEX_STATUS_NO_SUCH_UPLOAD);
  }

  @Test
  void refusesABatchAfterAGap() {
    source.putObject("first", 1);
    stream.acknowledge(stream.readBatches(1).getFirst());
    source.putObject("second", 1);

    assertThat(stream.applyBatch(stream.readBatches(1).getFirst()).getMessage())
        .contains("lacks changes");
    assertThat(TestStream.listDigests(standby, TestStream.STANDBY_ID)).isEmpty();
  }

  @Test
  void sendsALargeObjectInPagesAndAdvancesOnlyWithTheLast() {
    stream.uploadInParts("large", 400, 200);
    List<RowBatch> batches = stream.readBatches(1);

    assertThat(batches)
        .hasSizeGreaterThan(2)
        .allMatch(batch -> batch.getSerializedSize() < 600 << 10);
    assertThat(batches.subList(0, batches.size() - 1))
        .allMatch(batch -> batch.getPosition().getSequence() == batch.getPreviousSequence());
    batches.forEach(stream::applyBatch);
    assertDigestsAreEqual();
    assertThat(AwaitedBytes.readTotals(standby.store, TestStream.STANDBY_ID).getByteCount())
        .isEqualTo(400 * 200 * (5L << 20));
  }

  @Test
  void sendsThePartsOfANewestVersionWhoseChangeComesLater() {
    source.putObject("key", 1);
    stream.uploadInParts("key", 2, 1);

    stream.readBatches(1).forEach(stream::applyBatch);

    assertDigestsAreEqual();
  }

  @Test
  void failsTheLookupOfAnObjectThatIsPromotedWithoutAllParts() {
    stream.uploadInParts("large", 400, 200);
    stream.applyBatch(stream.readBatches(1).getFirst());
    standby.applyCommand(
        Command.newBuilder()
            .setSetBucketSettings(
                SetBucketSettings.newBuilder()
                    .setBucketId(TestStream.STANDBY_ID)
                    .setSettings(BucketSettings.newBuilder().setGeneration(100))));

    var lookup = LookupRequest.newBuilder().setKey("large").setIncludeFragments(true);
    assertThat(
            standby
                .runQuery(Query.newBuilder().setBucketId(TestStream.STANDBY_ID).setLookup(lookup))
                .getStatus())
        .isEqualTo(IndexStatus.INDEX_STATUS_UNAVAILABLE);
    assertThat(ObjectFragments.readPage(standby.store, ByteString.EMPTY).versions())
        .singleElement()
        .matches(StoredVersion::lacksParts);
  }

  @Test
  void keepsTheSourcesSecretAndRefusesAnother() {
    source.putObject(source.createPut("key", 1).setSecret(SECRET));
    stream.catchUp();
    AwaitedRow awaited = TestStream.listAwaited(standby).getFirst();

    assertThat(awaited.getIsEncrypted()).isTrue();
    assertThat(
            TestStream.commitCopy(
                standby, TestStream.createCopy(standby, awaited).setSecret(SECRET)))
        .isEqualTo(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
    assertThat(TestStream.commitCopy(standby, TestStream.createCopy(standby, awaited)))
        .isEqualTo(IndexStatus.INDEX_STATUS_OK);
    assertThat(getCurrentRow().getSecret()).isEqualTo(SECRET);
  }

  @Test
  void keepsLocalBytesAndSecretThroughAnotherBackfill() {
    source.putObject("key", 20);
    stream.catchUp();
    TestStream.commitCopy(
        standby,
        TestStream.createCopy(standby, TestStream.listAwaited(standby).getFirst())
            .setSecret(SECRET));
    ObjectRow copied = getCurrentRow();

    stream.attach(2);
    stream.catchUp();

    assertThat(copied.getSecret()).isEqualTo(SECRET);
    assertThat(getCurrentRow()).isEqualTo(copied.toBuilder().setAttachment(2).build());
    assertThat(TestStream.listAwaited(standby)).isEmpty();
    assertDigestsAreEqual();
  }

  @Test
  void holdsOnlyItsOwnBucketsReleasesUntilADetachment() {
    for (long bucketId : List.of(TestShard.BUCKET_ID, TestShard.BUCKET_ID, 9L, 9L)) {
      source.applyWrite(source.createWrite(bucketId).setPutObject(source.createPut("key", 1)));
    }
    assertThat(source.countRows(RowKeys.RELEASE)).isEqualTo(1);

    stream.applyToLog(TestStream.ID.createCommand().setDetachmentReason("test"));
    stream.applyToLog(TestStream.ID.createCommand().setAcknowledgedSequence(0));

    assertThat(source.countRows(RowKeys.RELEASE)).isEqualTo(2);
    assertThat(source.countRows(RowKeys.HELD_RELEASE)).isZero();
  }

  private ObjectRow getCurrentRow() {
    return KeyRows.read(standby.store, TestStream.STANDBY_ID, "key").findCurrent();
  }

  private void assertDigestsAreEqual() {
    assertThat(TestStream.listDigests(standby, TestStream.STANDBY_ID))
        .isNotEmpty()
        .isEqualTo(TestStream.listDigests(source, TestShard.BUCKET_ID));
  }
}

package io.homeward.shard.leader;

import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_INVALID_PART;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_INVALID_PART_ORDER;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_NO_SUCH_UPLOAD;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_PART_TOO_SMALL;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_PRECONDITION_FAILED;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_SIZE_MISMATCH;
import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static io.homeward.shard.leader.SimulatedIndex.hash;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.UploadRow;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.client.PendingWrite;
import io.homeward.shard.client.PendingWrite.Resolution;
import io.homeward.shard.state.UploadTable;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MultipartTest {
  private static final long PART_SIZE = 5 << 20;
  private static final ObjectMetadata METADATA =
      ObjectMetadata.newBuilder().setContentType("video/mp4").build();

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final SimulatedIndex.Client client = cluster.new Client(6);
  private final String uploadId =
      scheduler
          .await(
              client.index.createUpload(
                  client.sessionId,
                  BUCKET,
                  UploadInfo.newBuilder().setKey("key").setMetadata(METADATA).build()))
          .getUploadId();

  @Test
  void uploadExpiresOnlyWhileTheClocksAgree() {
    putPart(1, 10);
    scheduler.setClocksAgree(false);
    scheduler.runFor(SimulatedIndex.MULTIPART_EXPIRY.plusMinutes(2));
    assertThat(client.awaitReleasedBytes()).isZero();

    scheduler.setClocksAgree(true);
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(client.awaitReleasedBytes()).isEqualTo(10);
  }

  @Test
  void completionKeepsNamedPartsAndReleasesTheRest() {
    putPart(1, 7);
    putPart(1, PART_SIZE);
    putPart(2, 11);
    putPart(5, 100);

    ObjectInfo info = scheduler.await(complete(createCompletion(1, 5)));

    assertThat(info.getSize()).isEqualTo(PART_SIZE + 100);
    assertThat(info.getPartCount()).isEqualTo(2);
    assertThat(client.awaitReleasedBytes()).isEqualTo(7 + 11);
    assertThat(client.countOwnedBytes()).isEqualTo(info.getSize());
    LookupResult lastPart =
        client.lookUp(
            LookupRequest.newBuilder().setKey("key").setPartNumber(2).setIncludeFragments(true));
    assertThat(lastPart.getInfo().getMetadata()).isEqualTo(METADATA);
    assertThat(lastPart.getRange().getOffset()).isEqualTo(PART_SIZE);
    assertThat(lastPart.getFragments(0).getLength()).isEqualTo(100);
    var attributes = LookupRequest.newBuilder().setKey("key").setMaxPartCount(5);
    assertThat(client.lookUp(attributes.setPartNumberMarker(1)).getPartsList())
        .extracting(PartInfo::getPartNumber)
        .containsExactly(5);
  }

  @Test
  void repeatedCompletionDoesNotRewriteKey() {
    putPart(1, 10);
    ObjectInfo info = scheduler.await(complete(createCompletion(1)));
    client.put("key", "newer");

    assertThat(scheduler.await(complete(createCompletion(1)))).isEqualTo(info);
    assertThat(client.getMd5("key")).isEqualTo(hash("newer"));
    cluster.assertStatus(complete(createCompletion(1, 2)), INDEX_STATUS_NO_SUCH_UPLOAD);
    assertThat(client.awaitReleasedBytes()).isEqualTo(10);
  }

  @Test
  void refusedCompletionKeepsUploadOpen() {
    putPart(1, 10);
    putPart(2, 10);
    client.put("key", "existing");

    cluster.assertStatus(complete(createCompletion(1, 2)), INDEX_STATUS_PART_TOO_SMALL);
    cluster.assertStatus(complete(createCompletion(2, 1)), INDEX_STATUS_INVALID_PART_ORDER);
    cluster.assertStatus(complete(createCompletion(3)), INDEX_STATUS_INVALID_PART);
    cluster.assertStatus(complete(createCompletion()), INDEX_STATUS_INVALID_PART);
    cluster.assertStatus(
        complete(createCompletion(1).setExpectedSize(9)), INDEX_STATUS_SIZE_MISMATCH);
    cluster.assertStatus(
        complete(createCompletion(1).setCondition(WriteCondition.newBuilder().setIfAbsent(true))),
        INDEX_STATUS_PRECONDITION_FAILED);

    PartPage page = scheduler.await(listParts(uploadId));
    assertThat(page.getPartsList()).extracting(PartInfo::getPartNumber).containsExactly(1);
    assertThat(page.getTruncated()).isTrue();
    assertThat(client.awaitReleasedBytes()).isZero();
  }

  @Test
  void abortReleasesPartsAndRejectsLateOnes() {
    putPart(1, 10);

    scheduler.await(client.index.abortUpload(client.sessionId, BUCKET, "key", uploadId));

    PendingWrite<PartInfo> late = startPart(2, 20);
    cluster.assertStatus(late.answer(), INDEX_STATUS_NO_SUCH_UPLOAD);
    assertThat(late.resolution()).isCompletedWithValue(Resolution.REJECTED);
    assertThat(client.awaitReleasedBytes()).isEqualTo(10);
  }

  @Test
  void theScanOfLostKeysFindsAnUnfinishedUpload() {
    putPart(1, 10);
    putPart(2, 10);
    assertThat(client.countOwnedBytes()).isEqualTo(20);

    assertThat(findKeys(client.extentId, /* scansUploads= */ true))
        .as("owners of the extent")
        .containsExactly(
            FoundKey.newBuilder()
                .setBucketId(BUCKET.bucketId())
                .setKey("key")
                .setUploadId(uploadId)
                .build());
    assertThat(findKeys(client.extentId, /* scansUploads= */ false)).isEmpty();
    assertThat(findKeys(client.extentId + 1, /* scansUploads= */ true)).isEmpty();

    scheduler.await(client.index.abortUpload(client.sessionId, BUCKET, "key", uploadId));
    assertThat(findKeys(client.extentId, /* scansUploads= */ true)).isEmpty();
  }

  private List<FoundKey> findKeys(long extentId, boolean scansUploads) {
    var request =
        FindKeysRequest.newBuilder().addExtentIds(extentId).setScansUploads(scansUploads).build();
    return scheduler
        .await(client.router.findKeys(cluster.getShardId("key"), request))
        .getKeysList();
  }

  @Test
  void abandonedUploadExpires() {
    putPart(1, 10);
    scheduler.runFor(SimulatedIndex.MULTIPART_EXPIRY.minusMinutes(1));
    assertThat(client.awaitReleasedBytes()).isZero();

    scheduler.runFor(Duration.ofMinutes(2));

    cluster.assertStatus(listParts(uploadId), INDEX_STATUS_NO_SUCH_UPLOAD);
    assertThat(client.awaitReleasedBytes()).isEqualTo(10);
  }

  @Test
  void recordOfACompletionEndsWithItsObjectBeforeTheEraseDeadline() {
    SharedSettings.Builder settings =
        SharedSettings.newBuilder()
            .setGracePeriodMillis(10_000)
            .setEraseDeadlineMillis(60_000)
            .setRepairDelayMillis(30_000)
            .setSessionTimeoutMillis(30_000)
            .setMultipartExpiryMillis(SimulatedIndex.MULTIPART_EXPIRY.toMillis());
    cluster.view.update(map -> map.setSharedSettings(settings));
    putPart(1, 10);
    scheduler.await(complete(createCompletion(1)));
    scheduler.runFor(Duration.ofMinutes(1));
    assertThat(listUploadRows()).hasSize(1);

    client.put("key", "replacement");
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(listUploadRows()).isEmpty();
  }

  private List<UploadRow> listUploadRows() {
    return UploadTable.readUploads(
        cluster.consensus.getLatestState(cluster.getShardId("key")), 0, 10);
  }

  @Test
  void uploadsOfDeletedBucketAreReleased() {
    putPart(1, 10);

    cluster.view.update(map -> map.clearBuckets());
    scheduler.runFor(Duration.ofSeconds(40));

    assertThat(client.awaitReleasedBytes()).isEqualTo(10);
  }

  @Test
  void malformedUploadIdIsUnknown() {
    for (String malformed : new String[] {"", "-1", "zz", "0" + uploadId, "f".repeat(40), "é"}) {
      cluster.assertStatus(listParts(malformed), INDEX_STATUS_NO_SUCH_UPLOAD);
    }
  }

  private CompletableFuture<PartPage> listParts(String id) {
    return client.index.listParts(
        BUCKET,
        ListPartsRequest.newBuilder().setKey("key").setUploadId(id).setMaxPartCount(1).build());
  }

  private PendingWrite<PartInfo> startPart(int partNumber, long size) {
    var part =
        PartInfo.newBuilder()
            .setPartNumber(partNumber)
            .setSize(size)
            .setMd5(hash("p" + partNumber));
    var put = PutPart.newBuilder().setKey("key").setUploadId(uploadId).setPart(part);
    return client.index.putPart(
        client.sessionId, BUCKET, put.addFragments(client.allocateFragment(size)).build());
  }

  private void putPart(int partNumber, long size) {
    scheduler.await(startPart(partNumber, size).answer());
  }

  private UploadCompletion.Builder createCompletion(int... partNumbers) {
    var completion = UploadCompletion.newBuilder().setUploadId(uploadId);
    for (int number : partNumbers) {
      completion.addParts(
          CompletedPart.newBuilder().setPartNumber(number).setMd5(hash("p" + number)));
    }
    return completion;
  }

  private CompletableFuture<ObjectInfo> complete(UploadCompletion.Builder completion) {
    return client.index.completeUpload(client.sessionId, BUCKET, "key", completion.build());
  }
}

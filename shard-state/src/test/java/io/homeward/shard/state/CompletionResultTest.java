package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.index.UploadRow;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.Tag;
import org.junit.jupiter.api.Test;

/** What the rows keep of a completion, whose request slot no later write uses. */
class CompletionResultTest {
  private static final Tag TAG =
      Tag.newBuilder().setKey("owner").setValue("owner@example.com").build();
  private static final ByteString MD5 = ByteString.copyFrom(new byte[16]);

  private final TestShard shard = new TestShard();
  private Write.Builder completion;

  @Test
  void answersACopyOfTheWriteAndItsAbortAsTheOriginal() {
    CommandResult expected = completeUpload(FeatureVersion.V5);

    assertThat(expected.getCompletedObject().getMetadata().getTagsList()).containsExactly(TAG);
    assertThat(shard.applyWrite(completion)).isEqualTo(expected);
    assertThat(shard.applyWrite(completion.clearMutation())).isEqualTo(expected);
  }

  @Test
  void keepsNoTagThatTheObjectHasLost() {
    completeUpload(FeatureVersion.V5);

    removeTags();

    assertThat(hasRowWithTag()).isFalse();
    assertThat(ShardQueries.hasDeletedData(shard.store, readRecord())).isFalse();
  }

  @Test
  void erasesTheTagsThatFeatureVersion4HasStored() {
    completeUpload(FeatureVersion.V4);
    assertThat(ShardQueries.hasDeletedData(shard.store, readRecord())).isFalse();
    removeTags();
    assertThat(ShardQueries.hasDeletedData(shard.store, readRecord())).isTrue();
    assertThat(ShardQueries.hasCompletionResults(shard.store)).isTrue();

    shard.applyCommand(
        Command.newBuilder().setExpireUploadNumber(UploadTable.getNumber(readRecord())));
    shard.applyCommand(Command.newBuilder().setEraseCompletionResults(true));

    assertThat(hasRowWithTag()).isFalse();
    assertThat(ShardQueries.hasCompletionResults(shard.store)).isFalse();
    assertThat(shard.applyWrite(completion).getStatus())
        .isEqualTo(IndexStatus.INDEX_STATUS_UNAVAILABLE);
  }

  @Test
  void aCopyOfTheWriteCreatesNoObjectOnceTheRecordIsErased() {
    completeUpload(FeatureVersion.V5);
    shard.deleteObject(DeleteObject.newBuilder().setKey("key"));
    shard.applyCommand(
        Command.newBuilder().setExpireUploadNumber(UploadTable.getNumber(readRecord())));

    assertThat(shard.applyWrite(completion).getStatus())
        .isEqualTo(IndexStatus.INDEX_STATUS_UNAVAILABLE);
    assertThat(hasRowWithTag()).isFalse();
  }

  private CommandResult completeUpload(int featureVersion) {
    Write.Builder creation = shard.createWrite(TestShard.BUCKET_ID);
    creation.getCreateUploadBuilder().setKey("key").getMetadataBuilder().addTags(TAG);
    String uploadId = shard.applyWrite(creation).getUploadId();
    Write.Builder part = shard.createWrite(TestShard.BUCKET_ID);
    part.getPutPartBuilder()
        .setKey("key")
        .setUploadId(uploadId)
        .getPartBuilder()
        .setPartNumber(1)
        .setMd5(MD5);
    shard.applyWrite(part);
    completion =
        shard.createWrite(TestShard.BUCKET_ID).setRequestSlot(1).setFeatureVersion(featureVersion);
    completion
        .getCompleteUploadBuilder()
        .setKey("key")
        .getCompletionBuilder()
        .setUploadId(uploadId)
        .addPartsBuilder()
        .setPartNumber(1)
        .setMd5(MD5);
    return shard.applyWrite(completion);
  }

  private void removeTags() {
    shard.applyWrite(
        shard.createWrite(TestShard.BUCKET_ID).setPutTags(PutTags.newBuilder().setKey("key")));
  }

  private UploadRow readRecord() {
    return UploadTable.readUploads(shard.store, 0, 1).getFirst();
  }

  private boolean hasRowWithTag() {
    try (var cursor = shard.store.openCursor(new byte[1], new byte[] {(byte) 0xFF})) {
      for (; cursor.isValid(); cursor.next()) {
        if (Bytes.indexOf(cursor.getValue(), TAG.getValueBytes().toByteArray()) >= 0) {
          return true;
        }
      }
    }
    return false;
  }
}

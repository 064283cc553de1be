package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.encryption.MasterKeyIds;
import io.homeward.protocol.index.CompleteUpload;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissingMasterKeyTest {
  private static final ContentSecret SECRET =
      ContentSecret.newBuilder()
          .setValue(ByteString.copyFrom(new byte[32]))
          .setMasterKeyId(7)
          .build();
  private static final ByteString MD5 = ByteString.copyFrom(new byte[16]);

  private final TestShard shard = new TestShard();

  @Test
  void findsANoncurrentVersionThatNeedsAnotherKey() {
    shard.setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
    shard.putObject(shard.createPut("key", 1).setSecret(SECRET));
    shard.putObject("key", 1);

    assertThat(findKeys(/* scansUploads= */ false, 8))
        .singleElement()
        .matches(FoundKey::getIsNoncurrent);
    assertThat(findKeys(/* scansUploads= */ false, 7)).isEmpty();
  }

  @Test
  void findsAPartThatNeedsAnotherKeyAndRefusesItsCompletion() {
    String uploadId =
        shard
            .applyWrite(createWrite().setCreateUpload(UploadInfo.newBuilder().setKey("key")))
            .getUploadId();
    shard.applyWrite(
        createWrite()
            .setPutPart(
                PutPart.newBuilder()
                    .setKey("key")
                    .setUploadId(uploadId)
                    .setSecret(SECRET)
                    .addAllFragments(shard.createPut("key", 1).getFragmentsList())
                    .setPart(PartInfo.newBuilder().setPartNumber(1).setSize(1).setMd5(MD5))));

    assertThat(findKeys(/* scansUploads= */ true, 8)).hasSize(1);
    assertThat(completeUpload(uploadId, 8)).isEqualTo(IndexStatus.INDEX_STATUS_MASTER_KEY_MISSING);
    assertThat(completeUpload(uploadId, 7)).isEqualTo(IndexStatus.INDEX_STATUS_OK);
    assertThat(findKeys(/* scansUploads= */ false, 8)).hasSize(1);
  }

  private IndexStatus completeUpload(String uploadId, long loadedKeyId) {
    var complete = CompleteUpload.newBuilder().setKey("key");
    complete
        .getCompletionBuilder()
        .setUploadId(uploadId)
        .addParts(CompletedPart.newBuilder().setPartNumber(1).setMd5(MD5))
        .setLoadedMasterKeys(MasterKeyIds.newBuilder().addIds(loadedKeyId));
    return shard.applyWrite(createWrite().setCompleteUpload(complete)).getStatus();
  }

  private List<FoundKey> findKeys(boolean scansUploads, long loadedKeyId) {
    var request =
        FindKeysRequest.newBuilder()
            .setScansUploads(scansUploads)
            .setLoadedMasterKeys(MasterKeyIds.newBuilder().addIds(loadedKeyId));
    return shard.runQuery(Query.newBuilder().setFindKeys(request)).getFoundKeys().getKeysList();
  }

  private Write.Builder createWrite() {
    return shard.createWrite(TestShard.BUCKET_ID);
  }
}

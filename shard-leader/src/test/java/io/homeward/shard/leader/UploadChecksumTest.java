package io.homeward.shard.leader;

import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_CHECKSUM_MISMATCH;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_INVALID_PART;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_NO_SUCH_UPLOAD;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_SIZE_MISMATCH;
import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static io.homeward.shard.leader.SimulatedIndex.hash;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ChecksumType;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The ids and checksums of multipart uploads. */
class UploadChecksumTest {
  private static final Checksum CRC32 =
      Checksum.newBuilder()
          .setAlgorithm(ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC32)
          .setValue(ByteString.fromHex("01020304"))
          .build();

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedIndex.Client client = cluster.new Client(6);

  @Test
  void refusesPartWithoutDeclaredChecksumUntilItIsReplaced() {
    String uploadId = createUpload();
    putPart(uploadId, Checksum.getDefaultInstance());
    cluster.assertStatus(complete(startCompletion(uploadId)), INDEX_STATUS_INVALID_PART);

    putPart(uploadId, CRC32);

    assertThat(awaitCompletion(startCompletion(uploadId)).getChecksum()).isEqualTo(CRC32);
  }

  @Test
  void comparesExpectedValuesInFirstAndRepeatedCompletion() {
    String uploadId = createUpload();
    putPart(uploadId, CRC32);
    var composite =
        startCompletion(uploadId).setExpectedChecksumType(ChecksumType.CHECKSUM_TYPE_COMPOSITE);
    cluster.assertStatus(complete(composite), INDEX_STATUS_CHECKSUM_MISMATCH);

    awaitCompletion(startCompletion(uploadId).setExpectedChecksum(CRC32));

    cluster.assertStatus(
        complete(startCompletion(uploadId).setExpectedSize(11)), INDEX_STATUS_SIZE_MISMATCH);
    assertThat(awaitCompletion(startCompletion(uploadId).setExpectedSize(10)).getSize())
        .isEqualTo(10);
  }

  @Test
  void findsUploadOnlyByItsWholeId() {
    String uploadId = createUpload();
    putPart(uploadId, CRC32);

    assertThat(uploadId).matches("[0-9a-f]{16}-crc32");
    for (String suffix : new String[] {"", "-none"}) {
      cluster.assertStatus(
          complete(startCompletion(uploadId.replace("-crc32", suffix))),
          INDEX_STATUS_NO_SUCH_UPLOAD);
    }
  }

  @Test
  void completesAnUploadWhoseIdHasNoSuffix() {
    // Release 0.1.0 created such ids.
    String uploadId = createUpload("");

    putPart(uploadId, CRC32);

    assertThat(uploadId).matches("[0-9a-f]{16}");
    assertThat(awaitCompletion(startCompletion(uploadId)).getChecksum()).isEqualTo(CRC32);
  }

  private String createUpload() {
    return createUpload("-crc32");
  }

  private String createUpload(String idSuffix) {
    var upload =
        UploadInfo.newBuilder()
            .setKey("key")
            .setChecksumAlgorithm(CRC32.getAlgorithm())
            .setUploadIdSuffix(idSuffix);
    return cluster
        .scheduler
        .await(client.index.createUpload(client.sessionId, BUCKET, upload.build()))
        .getUploadId();
  }

  private void putPart(String uploadId, Checksum checksum) {
    var part =
        PartInfo.newBuilder().setPartNumber(1).setSize(10).setMd5(hash("p")).setChecksum(checksum);
    var put = PutPart.newBuilder().setKey("key").setUploadId(uploadId).setPart(part);
    put.addFragments(client.allocateFragment(10));
    cluster.scheduler.await(client.index.putPart(client.sessionId, BUCKET, put.build()).answer());
  }

  private static UploadCompletion.Builder startCompletion(String uploadId) {
    return UploadCompletion.newBuilder()
        .setUploadId(uploadId)
        .addParts(CompletedPart.newBuilder().setPartNumber(1).setMd5(hash("p")));
  }

  private ObjectInfo awaitCompletion(UploadCompletion.Builder completion) {
    return cluster.scheduler.await(complete(completion));
  }

  private CompletableFuture<ObjectInfo> complete(UploadCompletion.Builder completion) {
    return client.index.completeUpload(client.sessionId, BUCKET, "key", completion.build());
  }
}

package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.homeward.protocol.index.BucketAttempt;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.CompleteUpload;
import io.homeward.protocol.index.PurgeObjects;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Replicas of two releases apply the same log during an upgrade, so commands of feature version 3
 * must give the results and rows that they give in release 0.3.0.
 */
class ReleasedLogTest {
  /** Computed with the state machine of release 0.3.0. Never update it. */
  private static final String EXPECTED_DIGEST =
      "1b89dc1fe41d624a8a25a90194b0bd4431f42f1902528450bd5c7eca0e27a7fd";

  private final TestShard shard = new TestShard();
  private final Random random = new Random(1);
  private final Hasher digest = Hashing.sha256().newHasher();

  @Test
  void givesResultsAndRowsOfRelease030() {
    assertThat(computeDigest()).isEqualTo(EXPECTED_DIGEST);
  }

  private String computeDigest() {
    for (int step = 0; step < 3000; step++) {
      shard.nowMillis += random.nextInt(-500, 1000);
      applyRandomWrite();
    }
    var attempt = BucketAttempt.newBuilder().setBucketId(1).setAttempt(1);
    applyCommand(Command.newBuilder().setCloseBucket(attempt));
    var purge = PurgeObjects.newBuilder().setBucketId(1);
    for (int index = 0; index < 10; index++) {
      purge.addKeys("key" + index);
    }
    applyCommand(Command.newBuilder().setPurgeObjects(purge));
    try (var cursor = shard.store.openPrefixCursor(new byte[0])) {
      for (; cursor.isValid(); cursor.next()) {
        digest.putBytes(cursor.getKey()).putBytes(cursor.getValue());
      }
    }
    return digest.hash().toString();
  }

  private void applyRandomWrite() {
    long bucketId = 1L + random.nextInt(2);
    String key = "key" + random.nextInt(20);
    var condition = WriteCondition.newBuilder().setIfAbsent(random.nextInt(8) == 0);
    if (random.nextInt(8) == 0) {
      condition.addIfMatchEtags(random.nextBoolean() ? "*" : "other");
    }
    int choice = random.nextInt(10);
    if (choice < 5) {
      var put = shard.createPut(key, random.nextInt(12)).setCondition(condition);
      applyWrite(shard.createWrite(bucketId).setPutObject(put));
    } else if (choice < 8) {
      Write.Builder write = shard.createWrite(bucketId);
      write.getDeleteObjectsBuilder().addObjectsBuilder().setKey(key).setCondition(condition);
      write.getDeleteObjectsBuilder().addObjectsBuilder().setKey("key" + random.nextInt(20));
      applyWrite(write);
    } else {
      uploadOnePart(bucketId, key, condition.build());
    }
  }

  private void uploadOnePart(long bucketId, String key, WriteCondition condition) {
    var upload = UploadInfo.newBuilder().setKey(key);
    String uploadId = applyWrite(shard.createWrite(bucketId).setCreateUpload(upload)).getUploadId();
    var md5 = ByteString.copyFrom(new byte[16]);
    var put = PutPart.newBuilder().setKey(key).setUploadId(uploadId);
    put.getPartBuilder().setPartNumber(1).setSize(3).setMd5(md5);
    put.addAllFragments(shard.createPut(key, 3).getFragmentsList());
    applyWrite(shard.createWrite(bucketId).setPutPart(put));
    var complete = CompleteUpload.newBuilder().setKey(key);
    complete.getCompletionBuilder().setUploadId(uploadId).setCondition(condition);
    complete.getCompletionBuilder().addPartsBuilder().setPartNumber(1).setMd5(md5);
    applyWrite(shard.createWrite(bucketId).setCompleteUpload(complete));
  }

  private CommandResult applyWrite(Write.Builder write) {
    return applyCommand(Command.newBuilder().setWrite(write.setTracksDates(random.nextInt(4) > 0)));
  }

  private CommandResult applyCommand(Command.Builder command) {
    CommandResult result = shard.applyCommand(command);
    digest.putBytes(result.toByteArray());
    return result;
  }
}

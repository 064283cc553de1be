package io.homeward.shard.state;

import static io.homeward.shard.state.TestShard.BUCKET_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.AbortUpload;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.UploadInfo;
import org.junit.jupiter.api.Test;

class CommandCostsTest {
  private final TestShard shard = new TestShard();

  @Test
  void countsARowPerKeyAndSubscriber() {
    shard.changeSettings(
        settings -> {
          for (int id = 1; id <= 100; id++) {
            settings.addSubscribersBuilder().setId(id).getEventsBuilder();
          }
        });

    assertThat(estimateWrite(createDeletes("a", "b", "c"))).isEqualTo(300);
    assertThat(estimateWrite(createDeletes("a").setBucketId(BUCKET_ID + 1))).isZero();
  }

  @Test
  void countsTheFragmentsOfADeletedOrOverwrittenObject() {
    shard.putObject("large", 5000);
    shard.putObject("small", 1);

    assertThat(estimateWrite(createDeletes("large"))).isBetween(5000L, 5500L);
    assertThat(
            estimateWrite(shard.createWrite(BUCKET_ID).setPutObject(shard.createPut("large", 1))))
        .isBetween(5000L, 5500L);
    assertThat(estimateWrite(createDeletes("small"))).isZero();
  }

  @Test
  void countsThePartsAndFragmentsOfAnAbortedUpload() {
    String uploadId =
        shard
            .applyWrite(
                shard.createWrite(BUCKET_ID).setCreateUpload(UploadInfo.newBuilder().setKey("key")))
            .getUploadId();
    for (int partNumber = 1; partNumber <= 10; partNumber++) {
      var put = PutPart.newBuilder().setKey("key").setUploadId(uploadId);
      put.addAllFragments(shard.createPut("key", 4).getFragmentsList())
          .getPartBuilder()
          .setPartNumber(partNumber);
      shard.applyWrite(shard.createWrite(BUCKET_ID).setPutPart(put));
    }

    var abort = AbortUpload.newBuilder().setKey("key").setUploadId(uploadId);
    assertThat(estimateWrite(shard.createWrite(BUCKET_ID).setAbortUpload(abort))).isEqualTo(50);
    assertThat(
            shard.estimateRowCount(
                Command.newBuilder().setExpireUploadNumber(UploadTable.parseUploadId(uploadId))))
        .isEqualTo(50);
  }

  private Write.Builder createDeletes(String... keys) {
    Write.Builder write = shard.createWrite(BUCKET_ID);
    for (String key : keys) {
      write.getDeleteObjectsBuilder().addObjectsBuilder().setKey(key);
    }
    return write;
  }

  private long estimateWrite(Write.Builder write) {
    return shard.estimateRowCount(Command.newBuilder().setWrite(write));
  }
}

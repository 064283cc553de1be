package io.homeward.gateway.upload;

import io.homeward.gateway.encryption.ContentKey;
import io.homeward.gateway.upload.Upload.Committer;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.client.PendingWrite;

/** The index writes that make an upload's content an object or a part. */
public final class Committers {
  private Committers() {}

  public static Committer<ObjectInfo> forObject(
      IndexClient index, String key, ObjectMetadata metadata, WriteCondition condition) {
    return (sessionId, bucket, content) -> {
      PutObject.Builder put = createPut(key, content).setCondition(condition);
      put.getInfoBuilder().setMetadata(metadata);
      PendingWrite<ObjectInfo> write =
          index.putObject(sessionId, bucket, put.build(), content.sinceLastByte());
      return new PendingWrite<>(
          write.answer().thenApply(stored -> VersionNames.addName(bucket.bucketId(), key, stored)),
          write.resolution());
    };
  }

  public static PutObject.Builder createPut(String key, Upload.Content content) {
    var info =
        ObjectInfo.newBuilder()
            .setSize(content.size())
            .setMd5(content.md5())
            .setEncryption(ContentKey.getKind(content.secret()));
    if (isPresent(content.checksum())) {
      info.setChecksum(content.checksum());
    }
    var put =
        PutObject.newBuilder()
            .setKey(key)
            .setInfo(info)
            .addAllFragments(content.fragments())
            .setVerifyDurability(content.isOld())
            .addAllInspectedReplicas(content.inspectedReplicas());
    return content.secret() == null ? put : put.setSecret(content.secret());
  }

  public static Committer<PartInfo> forPart(
      IndexClient index, String key, String uploadId, int partNumber) {
    return (sessionId, bucket, content) -> {
      var part =
          PartInfo.newBuilder()
              .setPartNumber(partNumber)
              .setSize(content.size())
              .setEncryption(ContentKey.getKind(content.secret()))
              .setMd5(content.md5());
      if (isPresent(content.checksum())) {
        part.setChecksum(content.checksum());
      }
      var put =
          PutPart.newBuilder()
              .setKey(key)
              .setUploadId(uploadId)
              .setPart(part)
              .addAllFragments(content.fragments())
              .setVerifyDurability(content.isOld())
              .addAllInspectedReplicas(content.inspectedReplicas());
      if (content.secret() != null) {
        put.setSecret(content.secret());
      }
      return index.putPart(sessionId, bucket, put.build(), content.sinceLastByte());
    };
  }

  private static boolean isPresent(Checksum checksum) {
    return !checksum.getValue().isEmpty();
  }
}

package io.homeward.gateway.upload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.VersionAccess;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.Tag;
import io.homeward.shard.client.IndexClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Changes the tags of stored versions. */
public record TagService(GatewayContext context, IndexClient index, UploadService uploads) {
  public CompletableFuture<ObjectInfo> setTags(
      BucketAccess access, String key, String versionName, List<Tag> tags) {
    // Removing tags frees space, so it stays possible on full index disks.
    CompletableFuture<?> spaceCheck =
        tags.isEmpty() ? completedFuture(null) : uploads.checkIndexSpace(access);
    return spaceCheck.thenCompose(
        _ ->
            uploads.callInSession(
                access,
                (sessionId, bucket) -> {
                  PutTags.Builder put = PutTags.newBuilder().setKey(key).addAllTags(tags);
                  VersionAccess.resolveName(bucket, key, versionName).ifPresent(put::setVersionId);
                  return index
                      .putTags(sessionId, bucket, put.build())
                      .thenApply(info -> VersionNames.addName(bucket.bucketId(), key, info));
                }));
  }
}

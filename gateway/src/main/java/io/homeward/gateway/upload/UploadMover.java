package io.homeward.gateway.upload;

import io.homeward.common.load.FlowId;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.read.SourceReader;
import io.homeward.gateway.upload.Upload.Committer;
import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.shard.api.BucketRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Repeats an upload in its bucket's new home, after the former one has logged its refusal. An
 * extent belongs to one home, so the stored bytes are copied into new ones within their region. An
 * upload is also repeated if its bucket has begun to require encryption or storage at home.
 */
record UploadMover(UploadService uploads, SourceReader sources, RegionSelector regions) {

  /** The caller keeps the ranges of {@code stored} until the result is done. */
  <T> CompletableFuture<T> moveUpload(
      BucketAccess access,
      String key,
      BucketRef moved,
      Upload.Content stored,
      List<ExtentLocation> locations,
      Committer<T> committer) {
    Bucket bucket = moved.mapEntry();
    return Failures.translate(
        committer
            .checkTarget(moved)
            .thenCompose(
                _ ->
                    uploads.beginTransfer(
                        access.withBucket(bucket),
                        key,
                        () -> regions.selectRegion(bucket),
                        stored.size(),
                        /* isCiphertext= */ stored.secret() != null,
                        ContentKeys::createKey,
                        committer))
            .thenCompose(
                upload -> {
                  upload.inheritSecret(stored.secret());
                  return upload
                      .writeStream(
                          sources.openStream(stored.fragments(), locations, FlowId.INTERNAL))
                      .thenCompose(_ -> upload.commit(stored.md5(), stored.checksum()));
                }));
  }
}

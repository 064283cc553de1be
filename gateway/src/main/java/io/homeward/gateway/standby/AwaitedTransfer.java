package io.homeward.gateway.standby;

import com.google.protobuf.ByteString;
import io.homeward.common.Futures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.gateway.read.SourceReader;
import io.homeward.gateway.upload.Committers;
import io.homeward.gateway.upload.Upload;
import io.homeward.gateway.upload.UploadService;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.shard.client.IndexClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the bytes of one put or part from the primary's extents to the standby's, like an upload.
 * Ciphertext stays as it is. Plaintext is encrypted with a new secret, but no master key.
 */
record AwaitedTransfer(
    GatewayContext context,
    IndexClient index,
    RegionSelector regions,
    UploadService uploads,
    SourceReader sources) {

  /** Returns whether the version was destroyed meanwhile, or another copier was first. */
  static boolean isObsolete(Throwable failure) {
    return Futures.unwrap(failure) instanceof ObjectStoreException e
        && e.getReason() == ObjectStoreException.Reason.PRECONDITION_FAILED;
  }

  CompletableFuture<?> copyBytes(Bucket standby, AwaitedRow row, List<ExtentLocation> locations) {
    var access =
        new BucketAccess(
            standby,
            /* accessKey= */ null,
            new RequestDeadline(context.getScheduler()),
            _ -> true,
            /* needsCurrentMap= */ false);
    return uploads
        .beginTransfer(
            access,
            row.getKey(),
            () -> regions.getRegion(standby.getHomeRegion()),
            FragmentCursor.sumLengths(row.getFragmentsList()),
            row.getIsEncrypted(),
            ContentKeys::createCopyKey,
            (sessionId, bucket, content) ->
                index.putObject(
                    sessionId,
                    bucket,
                    Committers.createPut(row.getKey(), content)
                        .setAwaitedNumber(row.getNumber())
                        .build()))
        .thenCompose(
            upload ->
                writeBytes(upload, row, locations)
                    .thenCompose(
                        _ -> upload.commit(ByteString.EMPTY, Checksum.getDefaultInstance())));
  }

  private CompletableFuture<Void> writeBytes(
      Upload<?> upload, AwaitedRow row, List<ExtentLocation> locations) {
    // Without its home prefix, a pending extent is read nearby, which spares the home's links.
    List<ExtentLocation> nearbyLocations =
        locations.stream().map(location -> location.toBuilder().clearHomePrefix().build()).toList();
    return upload.writeStream(
        sources.openBackgroundStream(row.getFragmentsList(), nearbyLocations));
  }
}

package io.homeward.gateway.read;

import io.homeward.gateway.common.VersionAccess;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.rpc.Envelope;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.client.IndexClient;
import java.util.concurrent.CompletableFuture;

/**
 * Looks up the version that a read names, and fails if it is a delete marker or may not be read.
 */
record VersionLookup(IndexClient index) {

  /** A bucket policy makes only current versions public, since a delete must end their exposure. */
  CompletableFuture<Envelope<LookupResult>> lookUpVersion(
      BucketAccess access, BucketRef bucket, String versionName, LookupRequest.Builder request) {
    boolean isPublic = access.accessKey() == null;
    if (isPublic && VersionNames.isNumbered(versionName)) {
      return CompletableFuture.failedFuture(createPublicDenial());
    }
    try {
      VersionAccess.resolveName(bucket, request.getKey(), versionName)
          .ifPresent(request::setVersionId);
    } catch (ObjectStoreException e) {
      return CompletableFuture.failedFuture(e);
    }
    return index
        .lookUpObject(bucket, request.setReturnsDeleteMarker(true).build())
        .thenApply(
            response -> {
              if (isPublic && response.message().getInfo().getIsNoncurrent()) {
                response.payload().release();
                throw createPublicDenial();
              }
              return describeVersion(bucket, request.getKey(), versionName, response);
            });
  }

  private static Envelope<LookupResult> describeVersion(
      BucketRef bucket, String key, String versionName, Envelope<LookupResult> response) {
    ObjectInfo stored = response.message().getInfo();
    boolean isNamed = !versionName.equals(VersionNames.CURRENT);
    if (!isNamed && !stored.getHasVersionId() && !stored.getIsDeleteMarker()) {
      return response;
    }
    ObjectInfo info = VersionNames.addName(bucket.bucketId(), key, stored);
    if (info.getIsDeleteMarker()) {
      throw isNamed
          ? ObjectStoreException.createForDeleteMarker(
              Reason.VERSION_IS_DELETE_MARKER,
              "versionId=%s is a delete marker.".formatted(versionName),
              info)
          : ObjectStoreException.createForDeleteMarker(
              Reason.NO_SUCH_KEY, "The key's newest version is a delete marker.", info);
    }
    LookupResult.Builder lookup = response.message().toBuilder().setInfo(info);
    if (VersionNames.isNumbered(versionName)) {
      // An id always selects the same bytes, whatever the key's other versions were.
      lookup.getInfoBuilder().clearRestoredMillis().clearIsDateAmbiguous();
    }
    return new Envelope<>(lookup.build(), response.payload());
  }

  private static ObjectStoreException createPublicDenial() {
    return new ObjectStoreException(
        Reason.ACCESS_DENIED, "A bucket policy allows reads only without a versionId.");
  }
}

package io.homeward.gateway.common;

import io.homeward.cluster.ClusterException;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.rpc.RpcException;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.client.SessionExpiredException;
import io.homeward.storage.LinkOverloadException;
import io.homeward.storage.StorageException;
import java.util.concurrent.CompletableFuture;

/** Turns the failures of other modules into those of an {@code ObjectStore}. */
public final class Failures {
  private Failures() {}

  public static ObjectStoreException createUnavailable(String message) {
    return new ObjectStoreException(Reason.UNAVAILABLE, message);
  }

  /** Names the whole region if none of its shards answers. */
  public static ObjectStoreException createShardUnreachable(
      IndexClient index, String homeRegion, int shardId) {
    return createUnavailable(
        index.hasAnyShardAnsweredWithin(homeRegion, Deadlines.MAX_START_WAIT)
            ? "Index shard %d in the bucket's home region %s is unavailable."
                .formatted(shardId, homeRegion)
            : "The bucket's home region %s is unreachable.".formatted(homeRegion));
  }

  public static ObjectStoreException createHomeLost(String homeRegion) {
    return createUnavailable(
        "The bucket's home region %s was removed as lost. The bucket can only be deleted."
            .formatted(homeRegion));
  }

  public static ObjectStoreException createDisksFull(String region, double fillRatio) {
    return new ObjectStoreException(
        Reason.SLOW_DOWN,
        "The disks in region %s are %d%% full. Reduce the upload rate."
            .formatted(region, Math.round(100 * fillRatio)));
  }

  public static ObjectStoreException createIndexFull(String homeRegion) {
    return new ObjectStoreException(
        Reason.SLOW_DOWN,
        "The index disks in the bucket's home region %s are full.".formatted(homeRegion));
  }

  public static ObjectStoreException createLinkOverloaded() {
    return new ObjectStoreException(
        Reason.SLOW_DOWN,
        "The link to another region is overloaded, and this access key is above its share.");
  }

  public static ObjectStoreException createRelayOverloaded() {
    return new ObjectStoreException(
        Reason.SLOW_DOWN, "The region that stores the source of the copy has too many copies.");
  }

  public static ObjectStoreException createFragmentListBudgetFull() {
    return new ObjectStoreException(
        Reason.SLOW_DOWN, "The gateway's memory for reads of large objects is full.");
  }

  public static ObjectStoreException createObjectChanged() {
    return createUnavailable("The object was replaced or deleted during the read.");
  }

  public static ObjectStoreException createSourceUnreachable() {
    return createUnavailable("The source of the copy is unreachable.");
  }

  public static ObjectStoreException createSessionEnded() {
    return createUnavailable("The gateway's lease ended during the upload.");
  }

  public static boolean hasStatus(Throwable failure, IndexStatus status) {
    return Futures.unwrap(failure) instanceof IndexException e && e.getStatus() == status;
  }

  /** Returns {@code source} with its failure translated. */
  public static <T> CompletableFuture<T> translate(CompletableFuture<T> source) {
    return source.exceptionallyCompose(
        failure -> CompletableFuture.failedFuture(translate(failure)));
  }

  /** Returns a failure of an unknown type, which is a defect, unchanged. */
  public static Throwable translate(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return switch (cause) {
      case IndexException e ->
          new ObjectStoreException(getReason(e.getStatus()), String.valueOf(e.getMessage()));
      case ClusterException e ->
          new ObjectStoreException(getReason(e.getReason()), String.valueOf(e.getMessage()));
      case LinkOverloadException _ -> createLinkOverloaded();
      case StorageException _ ->
          new ObjectStoreException(
              Reason.UNAVAILABLE, "No good copy of the object's bytes is reachable.", cause);
      case RpcException _, SessionExpiredException _ ->
          new ObjectStoreException(Reason.UNAVAILABLE, "A node did not answer in time.", cause);
      default -> cause;
    };
  }

  private static Reason getReason(IndexStatus status) {
    return switch (status) {
      case INDEX_STATUS_OVERLOADED -> Reason.SLOW_DOWN;
      case INDEX_STATUS_NO_SUCH_KEY -> Reason.NO_SUCH_KEY;
      case INDEX_STATUS_NO_SUCH_VERSION -> Reason.NO_SUCH_VERSION;
      case INDEX_STATUS_VERSION_IS_DELETE_MARKER -> Reason.VERSION_IS_DELETE_MARKER;
      case INDEX_STATUS_BUCKET_VERSIONED -> Reason.ACCESS_DENIED;
      case INDEX_STATUS_PRECONDITION_FAILED -> Reason.PRECONDITION_FAILED;
      case INDEX_STATUS_SOURCE_CHANGED -> Reason.SOURCE_CHANGED;
      case INDEX_STATUS_NO_SUCH_UPLOAD -> Reason.NO_SUCH_UPLOAD;
      case INDEX_STATUS_INVALID_PART -> Reason.INVALID_PART;
      case INDEX_STATUS_INVALID_PART_ORDER -> Reason.INVALID_PART_ORDER;
      case INDEX_STATUS_PART_TOO_SMALL -> Reason.PART_TOO_SMALL;
      case INDEX_STATUS_CHECKSUM_MISMATCH -> Reason.CHECKSUM_MISMATCH;
      case INDEX_STATUS_SIZE_MISMATCH -> Reason.INVALID_REQUEST;
      default -> Reason.UNAVAILABLE;
    };
  }

  private static Reason getReason(ClusterException.Reason reason) {
    return switch (reason) {
      case UNAVAILABLE -> Reason.UNAVAILABLE;
      case NOT_FOUND -> Reason.NO_SUCH_BUCKET;
      case ALREADY_EXISTS -> Reason.BUCKET_EXISTS;
      case BUCKET_NOT_EMPTY -> Reason.BUCKET_NOT_EMPTY;
      case ACCESS_DENIED -> Reason.ACCESS_DENIED;
      case INVALID_ARGUMENT, LIMIT_EXCEEDED -> Reason.INVALID_REQUEST;
    };
  }
}

package io.homeward.gateway.common;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Revocations;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs an index request under the current cluster map. When a shard refuses that map or has closed
 * the bucket, the request had no effect: it is authorized again with a fresh map, and repeated. So
 * is a write whose bytes still wait for repair.
 */
public final class IndexAccess {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** A shard waits 3 s for repair. A repetition gets the rest of the request's deadline. */
  private static final int MAX_REPAIR_ATTEMPT_COUNT = 3;

  /** How long a running repair restarts a write's deadline. Clients time out after 60 s. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(45);

  /** The wait for a deletion attempt, which reopens a bucket that is not empty, to end. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final GatewayContext context;
  private final FailoverWaits failoverWaits;

  public IndexAccess(GatewayContext context) {
    this.context = context;
    failoverWaits = new FailoverWaits(context);
  }

  public static ObjectStoreException createNoSuchBucket(String name) {
    return new ObjectStoreException(
        Reason.NO_SUCH_BUCKET, "The bucket %s does not exist.".formatted(name));
  }

  /** Returns a map with every change that completed before this call. */
  public CompletableFuture<ClusterSnapshot> refreshMap() {
    return Failures.translate(
        Futures.completeOn(context.getScheduler(), context.clusterView().refresh()));
  }

  public <T> CompletableFuture<T> call(
      BucketAccess access, Function<BucketRef, CompletableFuture<T>> request) {
    long repairDeadlineNanos = context.getNanoTime() + REPAIR_TIMEOUT.toNanos();
    return attemptCall(access, request, repairDeadlineNanos, 1, /* isMapRefreshed= */ false);
  }

  private <T> CompletableFuture<T> attemptCall(
      BucketAccess access,
      Function<BucketRef, CompletableFuture<T>> request,
      long repairDeadlineNanos,
      int attemptNumber,
      boolean isMapRefreshed) {
    CompletableFuture<T> response;
    BucketRef bucket;
    try {
      bucket = authorizeAccess(access, context.clusterView().getSnapshot(), isMapRefreshed);
      response = request.apply(bucket);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
    return response
        .whenComplete((_, _) -> access.deadline().endWait())
        .exceptionallyCompose(
            failure -> {
              if (Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_EXPIRED)) {
                // The index client aborts the write of a client that has disconnected.
                access.deadline().checkClientConnected();
              }
              if (Futures.unwrap(failure) instanceof IndexException refusal
                  && refusal.isRepairing()
                  && context.getNanoTime() - repairDeadlineNanos < 0) {
                access.deadline().restart();
                return attemptCall(
                    access, request, repairDeadlineNanos, attemptNumber, isMapRefreshed);
              }
              if (Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_NOT_DURABLE)
                  && attemptNumber < MAX_REPAIR_ATTEMPT_COUNT) {
                return attemptCall(
                    access, request, repairDeadlineNanos, attemptNumber + 1, isMapRefreshed);
              }
              boolean needsNewMap =
                  Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_STALE_MAP)
                      || Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_BUCKET_CLOSED);
              // A failover lasts longer than these attempts, so only the deadline limits its wait.
              boolean mayBeFailingOver =
                  Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_BUCKET_CLOSED)
                      && context
                          .clusterView()
                          .getSnapshot()
                          .findBucket(access.bucket().getName())
                          .filter(Standbys::hasStandby)
                          .isPresent();
              if (mayBeFailingOver) {
                return access
                    .deadline()
                    .limitRead(failoverWaits.awaitEnd(bucket.bucketId()))
                    .thenCompose(
                        _ ->
                            attemptCall(
                                access,
                                request,
                                repairDeadlineNanos,
                                attemptNumber,
                                isMapRefreshed));
              }
              if (!needsNewMap || attemptNumber == MAX_ATTEMPT_COUNT) {
                return CompletableFuture.failedFuture(Failures.translate(failure));
              }
              CompletableFuture<ClusterSnapshot> refresh =
                  Futures.sleep(context.getScheduler(), RETRY_DELAY.multipliedBy(attemptNumber - 1))
                      .thenCompose(_ -> refreshMap());
              return access
                  .deadline()
                  .limitRead(refresh)
                  .thenCompose(
                      _ ->
                          attemptCall(
                              access,
                              request,
                              repairDeadlineNanos,
                              attemptNumber + 1,
                              /* isMapRefreshed= */ true));
            });
  }

  /**
   * The map is no older than the one that authorized the request, so a bucket that it lacks was
   * deleted while the request ran, or was found deleted by a linearizable read.
   */
  private BucketRef authorizeAccess(
      BucketAccess access, ClusterSnapshot snapshot, boolean isMapRefreshed) {
    String name = access.bucket().getName();
    Bucket bucket = snapshot.findBucket(name).orElseThrow(() -> createNoSuchBucket(name));
    if (access.bucket().getSettings().getIsStandby()) {
      // A copier's write belongs to one home, whichever role that has by now.
      bucket =
          Standbys.streamCopies(bucket)
              .filter(copy -> copy.getId() == access.bucket().getId())
              .findAny()
              .orElseThrow(() -> createNoSuchBucket(name));
    }
    if (!bucket.getHomeRegion().equals(access.bucket().getHomeRegion())
        && !Standbys.isSameBucket(bucket.getId(), access.bucket().getId())) {
      throw Failures.createUnavailable(
          "The bucket %s was created again in another region.".formatted(name));
    }
    AccessKey key = access.accessKey();
    boolean isGranted =
        key == null
            ? access.allowsPublicRead().test(bucket)
            : snapshot
                .findValidAccessKey(key.getId(), context.getScheduler().getEpochMillis())
                .filter(now -> grantsSame(now, key))
                .isPresent();
    if (!isGranted) {
      throw new ObjectStoreException(
          Reason.ACCESS_WITHDRAWN, "Access was withdrawn while the request ran.");
    }
    if (snapshot.isRegionLost(bucket.getHomeRegion())) {
      throw Failures.createHomeLost(bucket.getHomeRegion());
    }
    long principalId =
        key == null ? Revocations.getPrincipalId(bucket) : Revocations.getPrincipalId(key);
    // Without a principal, a shard refuses every map below its minimum version.
    boolean sendsPrincipal = !access.needsCurrentMap() || isMapRefreshed;
    return new BucketRef(
        bucket.getId(),
        bucket.getHomeRegion(),
        snapshot.getVersion(),
        sendsPrincipal ? principalId : 0,
        OptionalLong.of(access.deadline().startWait()),
        bucket,
        access.describeRequester().apply(bucket),
        access.deadline()::isClientConnected);
  }

  private static boolean grantsSame(AccessKey current, AccessKey original) {
    return current.getIsAdmin() == original.getIsAdmin()
        && current.getSecretBytes().equals(original.getSecretBytes())
        && current.getSecretDigest().equals(original.getSecretDigest())
        && current.getGrantsList().equals(original.getGrantsList());
  }
}

package io.homeward.cluster.bucket;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.HomeNumbers;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.Abandonment;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.StandbyBucket;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which copies of a bucket are its primary and its standby after a rollback of their shards.
 *
 * @param bucket as the map has it
 * @param isFrozen the standby may have versions that the primary lacks
 */
record CopyRoles(
    Bucket bucket, BucketCopy primary, @Nullable BucketCopy standby, boolean isFrozen) {
  private static final Logger LOG = LoggerFactory.getLogger(CopyRoles.class);

  /**
   * Returns nothing if the map is right.
   *
   * @param current the map's primary
   * @param others the map's standby, and then removed copies
   */
  static Optional<CopyRoles> assignRoles(
      Bucket bucket, BucketCopy current, List<BucketCopy> others) {
    List<BucketCopy> copies =
        Stream.concat(Stream.of(current), others.stream())
            .filter(copy -> !copy.shards().isEmpty() && !copy.isClosed())
            .toList();
    if (current.shards().isEmpty()) {
      // Its home is lost. A removed standby is outdated, so it takes over only with consent.
      return copies.stream()
          .filter(BucketCopy::wasPrimary)
          .max(BucketCopy.BY_COMPLETENESS)
          .map(restored -> new CopyRoles(bucket, restored, null, /* isFrozen= */ false))
          .or(
              () ->
                  findStandby(copies, current, BucketCopy::hasRows)
                      .map(
                          restored ->
                              new CopyRoles(bucket, current, restored, /* isFrozen= */ false)));
    }
    if (!current.hasMissedFailover()) {
      // A restore may have made the primary await bytes from a removed copy again.
      return findStandby(
              copies, current, copy -> current.awaitsBytesAfterRollback() && copy.hasRows())
          .map(source -> new CopyRoles(bucket, current, source, !source.wasFollowing()));
    }
    // Of equal copies, the first one stays.
    BucketCopy best =
        current.isPartlyRolledBack()
            ? current
            : copies.stream().max(BucketCopy.BY_COMPLETENESS).orElse(current);
    CopyRoles roles = selectStandby(bucket, copies, best);
    // A former primary in a lost home stays, as the record of what the forced failover has lost.
    StandbyBucket former = bucket.getSettings().getStandby();
    if (roles.standby() == null && best.id() == current.id() && former.hasAbandonment()) {
      BucketCopy formerCopy = others.getFirst();
      if (formerCopy.shards().isEmpty()) {
        return Optional.of(new CopyRoles(bucket, best, formerCopy, /* isFrozen= */ false));
      }
    }
    return Optional.of(roles);
  }

  private static CopyRoles selectStandby(Bucket bucket, List<BucketCopy> copies, BucketCopy best) {
    boolean isComplete = best.wasPrimary() && !best.isPartlyRolledBack();
    long standbyId = bucket.getSettings().getStandby().getId();
    Predicate<BucketCopy> isLive = copy -> copy.id() == bucket.getId() || copy.id() == standbyId;
    // A copy from after the backup may have followed another home, whose positions tell nothing.
    Optional<BucketCopy> frozen =
        findStandby(
                copies,
                best,
                copy ->
                    copy.hasRows()
                        && isLive.test(copy)
                        && copy.getGeneration() > best.getGeneration())
            .or(
                () ->
                    findStandby(
                        copies,
                        best,
                        copy ->
                            copy.hasRows()
                                && (!isComplete || (isLive.test(copy) && !copy.wasFollowing()))));
    BucketCopy standby =
        frozen
            .or(() -> findStandby(copies, best, copy -> copy.id() == standbyId))
            .or(() -> findStandby(copies, best, isLive.and(_ -> Standbys.hasStandby(bucket))))
            .orElse(null);
    return new CopyRoles(bucket, best, standby, frozen.isPresent());
  }

  private static Optional<BucketCopy> findStandby(
      List<BucketCopy> copies, BucketCopy primary, Predicate<BucketCopy> condition) {
    return copies.stream()
        .filter(copy -> !copy.region().equals(primary.region()))
        .filter(condition)
        .max(BucketCopy.BY_COMPLETENESS);
  }

  void applyTo(ClusterMap.Builder map, Bucket.Builder changed) {
    updateRemovals(map);
    BucketSettings.Builder settings = changed.getSettingsBuilder();
    StandbyBucket former = settings.getStandby();
    boolean changesHome = primary.id() != bucket.getId();
    changed.setId(primary.id()).setHomeRegion(primary.region());
    Standbys.removeSubscriber(settings.clearStandby()).setReconciledVersion(map.getVersion());
    if (changesHome) {
      // A later backup may have the other copy as a complete primary.
      settings.setFailoverGeneration(map.getVersion());
    }
    if (changesHome || isFrozen) {
      long nextNumber =
          Math.max(primary.getNextNumber(), standby == null ? 0 : standby.getNextNumber());
      if (changesHome) {
        // A surviving copy may have numbers of the map's primary, which neither counter has
        // reached.
        nextNumber =
            StandbyFailover.computeMinimumNumber(map, bucket, nextNumber).orElse(nextNumber);
      } else {
        // The counters may be from before the skip that ends the home's resume.
        long reachedNumber = HomeNumbers.getReachedNumber(map, primary.region());
        nextNumber = Math.max(nextNumber, reachedNumber + 2 * HomeNumbers.MIN_SKIP);
      }
      settings.setMinimumNumber(Math.max(settings.getMinimumNumber(), nextNumber));
      HomeNumbers.recordNumber(map, primary.region(), settings.getMinimumNumber());
    }
    if (standby == null) {
      replaceStandby(map, changed);
      return;
    }
    StandbyBucket.Builder next =
        !changesHome && standby.id() == former.getId()
            ? former.toBuilder()
            : StandbyBucket.newBuilder()
                .setId(standby.id())
                .setHomeRegion(standby.region())
                .setIsLeaving(
                    !isFrozen
                        && !Standbys.hasStandby(bucket)
                        && primary.awaitsBytesAfterRollback());
    if (isFrozen && !next.hasAbandonment()) {
      next.setAbandonment(
          Abandonment.newBuilder()
              .setHasDisjointNumbers(true)
              .setIsOutdated(standby.getGeneration() < primary.getGeneration()));
    }
    settings.setStandby(next);
    if (!next.hasAbandonment()) {
      StandbyService.attachStandby(settings, map);
    }
  }

  /** A bucket keeps a standby, although the restored disks have only a purged copy for it. */
  private void replaceStandby(ClusterMap.Builder map, Bucket.Builder changed) {
    var snapshot = new ClusterSnapshot(map.build());
    Standbys.streamCopies(bucket)
        .map(Bucket::getHomeRegion)
        .filter(region -> Standbys.hasStandby(bucket) && !region.equals(primary.region()))
        .filter(region -> !snapshot.isRegionLost(region))
        .findFirst()
        .ifPresent(
            region ->
                StandbyService.createStandby(
                    map, changed, region, new SplittableRandom(map.getVersion())));
  }

  void logChange() {
    LOG.warn(
        "After a comparison of its copies, bucket={} has its primary in region={}, and isStandbyFrozen={}",
        bucket.getName(),
        primary.region(),
        isFrozen);
  }

  private void updateRemovals(ClusterMap.Builder map) {
    Predicate<Long> isKept = id -> id == primary.id() || (standby != null && id == standby.id());
    for (int index = map.getDeletedBucketsCount() - 1; index >= 0; index--) {
      if (isKept.test(map.getDeletedBuckets(index).getId())) {
        map.removeDeletedBuckets(index);
      }
    }
    Standbys.streamCopies(bucket)
        .filter(copy -> !isKept.test(copy.getId()))
        .forEach(
            copy ->
                StandbyService.recordRemoval(
                    map, bucket, copy.getId(), copy.getHomeRegion(), /* acceptsLoss= */ false));
  }
}

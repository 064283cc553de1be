package io.homeward.cluster.bucket;

import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.index.CopyState;
import io.homeward.protocol.index.LoggedRole;
import java.util.Comparator;
import java.util.List;

/**
 * What the shards of one home have of a bucket's primary, standby or removed copy. The past tense
 * refers to the state before they met a failover that they had missed.
 *
 * @param shards empty if the home is lost
 */
record BucketCopy(long id, String region, List<CopyState> shards) {
  /** A copy that took writes precedes a seeded standby, and that any other. Then the later wins. */
  static final Comparator<BucketCopy> BY_COMPLETENESS =
      Comparator.comparing(BucketCopy::wasPrimary)
          .thenComparing(copy -> copy.wasPrimary() || copy.isSeeded())
          .thenComparingLong(
              copy -> copy.wasPrimary() || copy.hasRows() ? copy.getGeneration() : -1);

  boolean hasRows() {
    return shards.stream().anyMatch(CopyState::getHasRows);
  }

  private boolean isSeeded() {
    return hasRows() && shards.stream().noneMatch(CopyState::getIsSeeding);
  }

  /** Returns whether its purge has begun. */
  boolean isClosed() {
    return shards.stream().anyMatch(CopyState::getIsClosed);
  }

  boolean hasForcedResume() {
    return shards.stream().anyMatch(shard -> shard.getRole().getHasForcedResume());
  }

  boolean awaitsBytesAfterRollback() {
    return shards.stream().anyMatch(Standbys::awaitsBytesAfterRollback);
  }

  long getNextNumber() {
    return shards.stream().mapToLong(CopyState::getNextNumber).max().orElse(0);
  }

  boolean hasLogged(long generation) {
    return shards.stream().allMatch(shard -> shard.getRole().getGeneration() >= generation);
  }

  boolean hasLoggedUnlessSuspended(long generation) {
    return shards.stream()
        .map(CopyState::getRole)
        .allMatch(role -> role.getGeneration() >= generation || role.getIsSuspended());
  }

  boolean isSuspended() {
    return shards.stream().allMatch(shard -> shard.getRole().getIsSuspended());
  }

  boolean hasMissedFailover() {
    return shards.stream().anyMatch(shard -> shard.getRole().hasMissedFailover());
  }

  /** Returns whether only some of its shards were rolled back, while the others serve clients. */
  boolean isPartlyRolledBack() {
    return hasMissedFailover()
        && !shards.stream().allMatch(shard -> shard.getRole().hasMissedFailover());
  }

  /** A bucket that was never configured has no generation. */
  boolean wasPrimary() {
    return shards.stream().noneMatch(shard -> wasStandby(shard.getRole()))
        && (getGeneration() > 0 || hasRows());
  }

  /** Returns whether a primary can tell from its positions if it has lost any of its rows. */
  boolean wasFollowing() {
    return shards.stream().allMatch(shard -> !shard.getHasRows() || shard.getHasStream());
  }

  long getGeneration() {
    return shards.stream()
        .map(CopyState::getRole)
        .mapToLong(
            role ->
                role.hasMissedFailover()
                    ? role.getMissedFailover().getPreviousGeneration()
                    : role.getGeneration())
        .max()
        .orElse(0);
  }

  private static boolean wasStandby(LoggedRole role) {
    return role.hasMissedFailover()
        ? role.getMissedFailover().getWasStandby()
        : role.getIsStandby();
  }
}

package io.homeward.shard.state;

import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import java.util.Optional;

/**
 * Stands in for {@link MissedFailovers} while a bucket's last failover has no generation, as below
 * feature version 5. The map's settings would open the restored copy, and erase the evidence of
 * what it was. So the leader logs the previous settings with an attempt that never ends, which
 * closes the copy on replicas of release 0.4.0 too.
 */
public final class Suspensions {
  private static final long ENDLESS_ATTEMPT = Long.MAX_VALUE;

  private Suspensions() {}

  /** Returns whether a leader in {@code term} must not log the map's settings {@code next}. */
  public static boolean withholdsSettings(
      KeyValueReader store, long term, long bucketId, BucketSettings next) {
    if (next.getFailoverGeneration() != 0 || next.getMinimumNumber() == 0) {
      return false;
    }
    BucketSettings previous = BucketSettingsTable.readSettings(store, bucketId);
    if (next.getGeneration() <= previous.getGeneration()) {
      return false;
    }
    if (isSuspended(previous)) {
      return true;
    }
    // Every failover changes minimum_number, and promotes a copy that has logged is_standby.
    return previous.getIsStandby()
        ? Terms.isLastResumeForced(term) && Fences.isRecovering(Fences.readHeader(store), term)
        : previous.getMinimumNumber() != next.getMinimumNumber();
  }

  /** Returns the settings that suspend the copy, unless it is suspended. */
  public static Optional<BucketSettings> createSettings(KeyValueReader store, long bucketId) {
    BucketSettings previous = BucketSettingsTable.readSettings(store, bucketId);
    if (isSuspended(previous)) {
      return Optional.empty();
    }
    // A copy that the backup lacks must not count as a former primary.
    boolean isAbsent = previous.getGeneration() == 0 && ShardQueries.isEmpty(store, bucketId);
    BucketSettings.Builder suspended =
        previous.toBuilder()
            .setGeneration(previous.getGeneration() + 1)
            .setIsStandby(previous.getIsStandby() || isAbsent);
    suspended.getStandbyBuilder().setFailoverAttempt(ENDLESS_ATTEMPT);
    return Optional.of(suspended.build());
  }

  public static boolean isSuspended(BucketSettings logged) {
    return logged.getStandby().getFailoverAttempt() == ENDLESS_ATTEMPT;
  }
}

package io.homeward.cluster.bucket;

import io.homeward.cluster.view.StandbyDifferences;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.Abandonment;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates a bucket whose last failover preceded feature version 5. A restore since then went
 * unnoticed, and may have left either copy without rows. Clients have used the primary meanwhile,
 * so it stays the primary, and a copy that may have more is frozen for a recovery.
 *
 * @param formerCopies the removed ones, if the primary may have been restored
 */
record UnrecordedFailover(Bucket bucket, BucketCopy primary, List<BucketCopy> formerCopies) {
  private static final Logger LOG = LoggerFactory.getLogger(UnrecordedFailover.class);

  void applyTo(ClusterMap.Builder map, Bucket.Builder changed) {
    BucketSettings.Builder settings = changed.getSettingsBuilder();
    // A copy becomes a standby before its removal, so only a restore has made it a primary again.
    Optional<BucketCopy> restored =
        formerCopies.stream()
            .filter(copy -> !copy.region().equals(primary.region()))
            .filter(copy -> copy.wasPrimary() && copy.hasRows() && !copy.isClosed())
            .filter(BucketCopy::hasForcedResume)
            .max(BucketCopy.BY_COMPLETENESS);
    if (restored.isPresent() && !settings.getStandby().hasAbandonment()) {
      var roles = new CopyRoles(bucket, primary, restored.get(), /* isFrozen= */ true);
      roles.applyTo(map, changed);
      roles.logChange();
      // The primary's generation is from the map, and says nothing about its rows.
      settings.getStandbyBuilder().getAbandonmentBuilder().clearIsOutdated();
    } else if (Standbys.hasStandby(bucket) && !settings.getStandby().hasAbandonment()) {
      settings.getStandbyBuilder().setNeedsComparison(true);
    } else if (settings.getStandby().hasAbandonment()) {
      settings.getStandbyBuilder().getAbandonmentBuilder().setHasLateTombstones(true);
    }
    settings.setFailoverGeneration(bucket.getSettings().getGeneration());
  }

  /**
   * Seeds the standby again if that destroys nothing which the primary may have lost, and otherwise
   * freezes it. Equal numbers for different writes remain in a backfill, so they freeze it too.
   */
  static void applyComparison(
      ClusterMap.Builder map,
      Bucket.Builder changed,
      StandbyDifferences differences,
      boolean mayHaveLostCommits) {
    BucketSettings.Builder settings = changed.getSettingsBuilder();
    settings.getStandbyBuilder().clearNeedsComparison();
    if (differences.getTotalCount() == 0) {
      return;
    }
    boolean isFrozen =
        differences.conflictCount() > 0 || (differences.extraCount() > 0 && mayHaveLostCommits);
    LOG.warn(
        "The standby of bucket={} has {}, and isFrozen={}",
        changed.getName(),
        differences,
        isFrozen);
    if (isFrozen) {
      Standbys.removeSubscriber(settings)
          .getStandbyBuilder()
          .clearIsLeaving()
          .setAbandonment(
              Abandonment.newBuilder()
                  .setHasDisjointNumbers(differences.conflictCount() == 0)
                  .setHasLateTombstones(true)
                  .setIsOutdated(!mayHaveLostCommits));
    } else {
      StandbyService.attachStandby(settings, map);
    }
  }
}

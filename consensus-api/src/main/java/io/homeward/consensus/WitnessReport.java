package io.homeward.consensus;

import com.google.common.collect.Sets;
import io.homeward.protocol.consensus.LogPosition;
import java.util.Set;

/**
 * What the nodes outside a group know about its log.
 *
 * @param lastCommit the last commit that a node which answered has seen, or the default
 * @param isSufficient whether the answers from other regions suffice, or the cluster has none. The
 *     disks of the group's own region may all be rolled back.
 * @param hasDivergedCommit whether a node has seen a commit from the other side of an earlier
 *     rollback, whose position need not be beyond the log
 * @param commits the last commit of each node that answered, to compare with the best log's lineage
 */
public record WitnessReport(
    LogPosition lastCommit,
    boolean isSufficient,
    boolean hasDivergedCommit,
    Set<LogPosition> commits) {
  /** The report for a group that needs no witness. */
  public static final WitnessReport NOT_NEEDED =
      new WitnessReport(LogPosition.getDefaultInstance(), true);

  public WitnessReport(LogPosition lastCommit, boolean isSufficient) {
    this(lastCommit, isSufficient, /* hasDivergedCommit= */ false, Set.of());
  }

  /** Keeps the commits of this report, because their witnesses may not have answered again. */
  public WitnessReport mergeLaterReport(WitnessReport later) {
    return new WitnessReport(
        LogPositions.getLater(lastCommit, later.lastCommit),
        later.isSufficient,
        hasDivergedCommit || later.hasDivergedCommit,
        Set.copyOf(Sets.union(commits, later.commits)));
  }
}

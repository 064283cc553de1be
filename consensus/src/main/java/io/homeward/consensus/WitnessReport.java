package io.homeward.consensus;

import io.homeward.protocol.consensus.LogPosition;

/**
 * What the nodes outside a group know about its log.
 *
 * @param lastCommit the last commit that a node which answered has seen, or the default
 * @param isSufficient whether the answers from other regions suffice, or the cluster has none. The
 *     disks of the group's own region may all be rolled back.
 * @param hasDivergedCommit whether a node has seen a commit from the other side of an earlier
 *     rollback, whose position need not be beyond the log
 */
public record WitnessReport(
    LogPosition lastCommit, boolean isSufficient, boolean hasDivergedCommit) {
  /** The report for a group that needs no witness. */
  public static final WitnessReport NOT_NEEDED =
      new WitnessReport(LogPosition.getDefaultInstance(), true);

  public WitnessReport(LogPosition lastCommit, boolean isSufficient) {
    this(lastCommit, isSufficient, /* hasDivergedCommit= */ false);
  }
}

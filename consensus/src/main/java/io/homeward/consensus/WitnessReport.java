package io.homeward.consensus;

import io.homeward.protocol.consensus.LogPosition;

/**
 * What the nodes outside a group know about its log.
 *
 * @param lastCommit the last commit that a node which answered has seen, or the default
 * @param isSufficient whether a node of another region answered, or the cluster has no such node.
 *     The disks of the group's own region may all be rolled back.
 */
public record WitnessReport(LogPosition lastCommit, boolean isSufficient) {
  /** The report for a group that needs no witness. */
  public static final WitnessReport NOT_NEEDED =
      new WitnessReport(LogPosition.getDefaultInstance(), true);
}

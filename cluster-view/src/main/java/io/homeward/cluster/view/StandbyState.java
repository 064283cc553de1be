package io.homeward.cluster.view;

/** How a standby relates to its primary. Where several apply, the first one is reported. */
public enum StandbyState {
  /** A shard of the standby's home does not answer. */
  UNREACHABLE,
  /** A shard of the primary's home does not answer. */
  PRIMARY_UNREACHABLE,
  /** The primary has lost commits that the standby has. Their stream waits for consent. */
  FROZEN,
  /** A stream has a gap, which only another backfill closes. */
  DETACHED,
  /** Both homes answer, but the standby has taken no batch of a source shard for some seconds. */
  STALLED,
  /** A backfill runs, or the sweep that follows a repeated one. */
  SEEDING,
  /** It has the rows, but is still searching them for bytes that its home has lost. */
  REPAIRING,
  FOLLOWING
}

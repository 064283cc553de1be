package io.homeward.consensus.membership;

/** The loss that an operator has accepted for a resume. */
public enum ResumeConsent {
  NONE,
  /** The commits that a majority of the voters lacks. */
  LOST_COMMITS,
  /** Those, or all commits if every voter answers without a log. */
  LOST_LOG
}

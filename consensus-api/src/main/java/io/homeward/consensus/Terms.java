package io.homeward.consensus;

/**
 * The high 32 bits of a term count forced resumes, the next 16 bits other resumes, and the low 16
 * bits elections. An overflow of the elections counts as a resume, which is always safe.
 */
public final class Terms {
  private static final int ELECTION_BITS = 16;

  private Terms() {}

  public static int getForcedResumeCount(long term) {
    return (int) (term >>> Integer.SIZE);
  }

  /** Returns a number that grows with every resume, forced or not. It is 0 in a new group. */
  public static long getResumeNumber(long term) {
    return term >>> ELECTION_BITS;
  }

  /** {@code resumeNumber} is from {@link #getResumeNumber}. */
  public static boolean followsForcedResume(long resumeNumber) {
    return hasForcedResumeBetween(0, resumeNumber);
  }

  /** Both arguments are from {@link #getResumeNumber}. */
  public static boolean hasForcedResumeBetween(long earlierNumber, long laterNumber) {
    return getForcedResumeCount(laterNumber << ELECTION_BITS)
        > getForcedResumeCount(earlierNumber << ELECTION_BITS);
  }

  public static boolean isLastResumeForced(long term) {
    return getForcedResumeCount(term) > 0 && (int) term >>> ELECTION_BITS == 0;
  }

  public static long getTermAfterResume(long term) {
    return (getResumeNumber(term) + 1) << ELECTION_BITS;
  }

  /** Returns a term above any that an absent voter can have reached since {@code term}. */
  public static long getTermAfterForcedResume(long term) {
    return (getForcedResumeCount(term) + 1L) << Integer.SIZE;
  }
}

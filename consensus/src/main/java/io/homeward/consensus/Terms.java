package io.homeward.consensus;

/** The high 32 bits of a term count forced resumes, and the low 32 bits count elections. */
public final class Terms {
  private Terms() {}

  public static int getForcedResumeCount(long term) {
    return (int) (term >>> Integer.SIZE);
  }

  /** Returns a term above any that an absent voter can have reached since {@code term}. */
  public static long getTermAfterForcedResume(long term) {
    return (getForcedResumeCount(term) + 1L) << Integer.SIZE;
  }
}

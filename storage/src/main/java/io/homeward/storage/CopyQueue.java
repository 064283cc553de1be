package io.homeward.storage;

/** One copier's running copies from one region. They share a window of bytes in flight. */
public interface CopyQueue {
  /**
   * Returns whether the running copies are too few, or too close to their end, to fill the window.
   */
  boolean needsMoreCopies();

  /** {@code listener} runs whenever progress leaves {@link #needsMoreCopies} true. */
  void setDemandListener(Runnable listener);

  long getWindowBytes();

  /** Returns the bytes that are requested and not yet synced. */
  long getInFlightBytes();

  /** Returns the source bytes that targets have synced, including those of unfinished copies. */
  long getSyncedBytes();

  /**
   * Returns the finished source bytes of the running copies, except repairs. Any thread may call.
   */
  long getCopiedBytes();
}

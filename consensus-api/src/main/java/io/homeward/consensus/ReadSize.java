package io.homeward.consensus;

/** Selects the threads of a background read, so that long scans never delay point reads. */
public enum ReadSize {
  FEW_ROWS,
  MANY_ROWS
}

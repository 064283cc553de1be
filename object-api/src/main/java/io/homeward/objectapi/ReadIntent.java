package io.homeward.objectapi;

/** What the caller will do with an opened object, and so how much the lookup should bring. */
public enum ReadIntent {
  /** Only the info and the span are used. The reader cannot be read. */
  INFO_ONLY,
  /** The bytes may be read, perhaps by a node closer to them. */
  LOCATE,
  /** The bytes will be read here, so the lookup should fetch them. */
  PREFETCH,
  /** The bytes will be read here only if the client's copy is outdated. */
  REVALIDATE;

  public boolean isDownload() {
    return this == PREFETCH || this == REVALIDATE;
  }
}

package io.homeward.storage;

import io.homeward.protocol.storage.WritePurpose;

/**
 * How much of a disk's headroom a write may fill, in ascending order. At home, only a write that
 * frees as much as it takes may fill more than half, so that deletes can always free space.
 */
public enum HeadroomShare {
  NONE(0),
  HALF(2),
  THREE_QUARTERS(3),
  ALL(4);

  private final int quarterCount;

  HeadroomShare(int quarterCount) {
    this.quarterCount = quarterCount;
  }

  /**
   * Returns the share of a new replica.
   *
   * @param isReplacement its node holds a replica of the same extent that is at least as long
   */
  public static HeadroomShare of(WritePurpose purpose, boolean isReplacement) {
    return switch (purpose) {
      case WRITE_PURPOSE_UPLOAD, WRITE_PURPOSE_RELOCATION, UNRECOGNIZED -> NONE;
      case WRITE_PURPOSE_HOME_REPAIR -> isReplacement ? ALL : HALF;
      case WRITE_PURPOSE_COMPACTION -> isReplacement ? ALL : THREE_QUARTERS;
      case WRITE_PURPOSE_MAINTENANCE -> ALL;
    };
  }

  public long getBytes(long headroomBytes) {
    return headroomBytes * quarterCount / 4;
  }
}

package io.homeward.storage;

import io.homeward.protocol.storage.WritePurpose;

/**
 * How much of a disk's headroom a write may fill, in ascending order. At home, only a write that
 * frees as much as it takes may fill more than half, so that deletes can always free space.
 */
public enum HeadroomShare {
  NONE(0),
  HALF(4),
  THREE_QUARTERS(6),
  ALL(8),
  /** An eighth more, for a headroom that repairs have filled before feature version 3. */
  OVERCOMMITTED(9);

  private final int eighthCount;

  HeadroomShare(int eighthCount) {
    this.eighthCount = eighthCount;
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
      case WRITE_PURPOSE_COMPACTION -> isReplacement ? OVERCOMMITTED : THREE_QUARTERS;
      case WRITE_PURPOSE_MAINTENANCE -> ALL;
    };
  }

  public long getBytes(long headroomBytes) {
    return headroomBytes * eighthCount / 8;
  }
}

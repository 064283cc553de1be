package io.homeward.storage.node;

import io.homeward.storage.HeadroomShare;

/**
 * Reserves disk space before it is written. The capacity is divided into the journal, the read
 * cache, headroom that only maintenance may use, and the rest. The device's own free space bounds
 * reservations too, since other programs may fill it.
 */
final class SpaceReservations {
  private static final long MAX_HEADROOM_BYTES = 4L << 30;
  private static final long MAX_CACHE_BYTES = 64L << 30;
  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  private final boolean followsDevice;
  private final int journalSegmentBytes;
  private final long cacheBytes;
  private long capacityBytes;
  private long usedBytes;
  private long deviceFreeBytes;

  /** With {@code capacityBytes=0}, the capacity is the most that the device has offered. */
  SpaceReservations(long capacityBytes, long usedBytes, long deviceFreeBytes) {
    followsDevice = capacityBytes == 0;
    this.capacityBytes = followsDevice ? usedBytes + deviceFreeBytes : capacityBytes;
    journalSegmentBytes = (int) Math.min(MAX_SEGMENT_BYTES, this.capacityBytes / 128);
    cacheBytes = Math.min(MAX_CACHE_BYTES, this.capacityBytes / 16);
    this.usedBytes = usedBytes;
    this.deviceFreeBytes = deviceFreeBytes;
  }

  int getJournalSegmentBytes() {
    return journalSegmentBytes;
  }

  long getCacheBytes() {
    return cacheBytes;
  }

  private long getHeadroomBytes() {
    return Math.min(MAX_HEADROOM_BYTES, capacityBytes / 8);
  }

  /** Returns how much uploads and relocations may fill on an otherwise empty device. */
  long getUploadCapacityBytes() {
    long journalBytes = (long) Journal.MAX_SEGMENT_COUNT * getJournalSegmentBytes();
    return capacityBytes - journalBytes - getCacheBytes() - getHeadroomBytes();
  }

  /** Returns how much more uploads and relocations may reserve. It is negative in the headroom. */
  long getFreeBytes() {
    // Even maintenance leaves a quarter of the headroom on the device.
    return Math.min(
        getUploadCapacityBytes() - usedBytes, deviceFreeBytes - getHeadroomBytes() * 5 / 4);
  }

  /** Returns whether the device has room for the read cache to grow. */
  boolean hasCacheSpace() {
    return deviceFreeBytes > 2 * getHeadroomBytes();
  }

  float getFillRatio() {
    long freeBytes = getFreeBytes();
    return freeBytes <= 0 ? 1 : (float) usedBytes / (usedBytes + freeBytes);
  }

  boolean tryReserve(long bytes, HeadroomShare share) {
    if (bytes > getFreeBytes() + share.getBytes(getHeadroomBytes())) {
      return false;
    }
    adjustUsedBytes(bytes);
    return true;
  }

  void adjustUsedBytes(long changeBytes) {
    usedBytes += changeBytes;
    deviceFreeBytes -= changeBytes;
  }

  void setDeviceFreeBytes(long bytes) {
    deviceFreeBytes = bytes;
    if (followsDevice) {
      capacityBytes = Math.max(capacityBytes, usedBytes + bytes);
    }
  }
}

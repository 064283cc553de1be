package io.homeward.gateway.session;

import io.homeward.rpc.TrafficClass;
import io.homeward.storage.StorageClient;

/** A kind of chunk. Each kind has its own extents, so that none waits behind another. */
public enum ChunkKind {
  /** A whole upload of at most 1 MiB. */
  SMALL(TrafficClass.SMALL_WRITE, 1),
  /** Such uploads at a high rate, whose batches are stored under a Reed-Solomon code. */
  SMALL_CODED(TrafficClass.SMALL_WRITE, 1),
  /** A chunk of a larger upload, stored as three copies. */
  LARGE(TrafficClass.WRITE, StorageClient.MAX_LARGE_UPLOAD_FILL_RATIO),
  /** A chunk of a larger upload, stored under a Reed-Solomon code. */
  CODED(TrafficClass.WRITE, StorageClient.MAX_LARGE_UPLOAD_FILL_RATIO),
  /** A chunk of a copy, which a relay reads in the source's region. */
  COPY(TrafficClass.WRITE, StorageClient.MAX_LARGE_UPLOAD_FILL_RATIO);

  private final TrafficClass trafficClass;
  private final double maxFillRatio;

  ChunkKind(TrafficClass trafficClass, double maxFillRatio) {
    this.trafficClass = trafficClass;
    this.maxFillRatio = maxFillRatio;
  }

  boolean isSmall() {
    return this == SMALL || this == SMALL_CODED;
  }

  boolean isCoded() {
    return this == CODED || this == SMALL_CODED;
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  /** Returns how far this kind may fill a disk. The rest is kept for small uploads. */
  double getMaxFillRatio() {
    return maxFillRatio;
  }
}

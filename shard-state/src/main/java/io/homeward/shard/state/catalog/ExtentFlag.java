package io.homeward.shard.state.catalog;

import io.homeward.protocol.extents.ExtentRow;
import io.homeward.shard.api.ExtentRows;

/** A condition by which extents are indexed and counted. The order is a stored format. */
public enum ExtentFlag {
  OPEN,
  LEASED,
  DAMAGED,
  EVICTING,
  LOST;

  boolean isSet(ExtentRow row) {
    return switch (this) {
      case OPEN -> !row.getSealed();
      case LEASED -> row.hasLease() || row.hasDisplacedLease();
      case DAMAGED -> ExtentRows.hasReadableBytes(row) && row.getDamagedReplicaIdsCount() > 0;
      case EVICTING -> ExtentRows.hasLiveBytes(row) && row.getEvictedReplicaIdsCount() > 0;
      case LOST -> ExtentRows.findLostOffset(row).isPresent() && !ExtentRows.isFullyReleased(row);
    };
  }
}

package io.homeward.storage;

import io.homeward.protocol.storage.ExtentLocation;

/** The location that a running copy reads, whose replicas a repair may replace meanwhile. */
public final class CopySource {
  private ExtentLocation location;

  public CopySource(ExtentLocation location) {
    this.location = location;
  }

  public ExtentLocation getLocation() {
    return location;
  }

  /**
   * Takes the placement of {@code repaired} if that is a later one of this extent in the same
   * region. It does not take the home prefix, which may be the copy's own target.
   */
  public void updateReplicas(ExtentLocation repaired) {
    if (repaired.getExtentId() == location.getExtentId()
        && repaired.getNonce() == location.getNonce()
        && repaired.getRegion().equals(location.getRegion())
        && repaired.getEpoch() > location.getEpoch()) {
      location =
          location.toBuilder()
              .setEpoch(repaired.getEpoch())
              .setPlacement(repaired.getPlacement())
              .build();
    }
  }
}

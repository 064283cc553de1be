package io.homeward.gateway.placement;

import io.homeward.gateway.common.GatewayContext;
import io.homeward.protocol.cluster.Bucket;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Chooses the region that receives an upload's bytes. */
public final class RegionSelector {
  private static final Duration UNKNOWN_ROUND_TRIP_TIME = Duration.ofHours(1);

  private final GatewayContext context;
  private final Map<String, RegionStatus> regionsByName = new HashMap<>();

  public RegionSelector(GatewayContext context) {
    this.context = context;
  }

  public RegionStatus getRegion(String name) {
    RegionStatus region = regionsByName.get(name);
    if (region == null) {
      region = new RegionStatus(context, name);
      regionsByName.put(name, region);
    }
    region.refreshIfDue(context.getNanoTime());
    return region;
  }

  public RegionStatus selectRegion(Bucket bucket) {
    return bucket.getShipHomeFirst() ? getRegion(bucket.getHomeRegion()) : selectNearestRegion();
  }

  /**
   * Returns the nearest region with three live storage nodes, or this region if there is none. Full
   * disks never move uploads elsewhere: that would load a link that is already saturated.
   */
  public RegionStatus selectNearestRegion() {
    RegionStatus local = getRegion(context.region());
    if (local.canHoldExtents()) {
      return local;
    }
    return context.clusterView().getSnapshot().getRegionNames().stream()
        .map(this::getRegion)
        .filter(RegionStatus::canHoldExtents)
        .min(
            Comparator.comparing(
                region ->
                    context
                        .health()
                        .findRoundTripTime(region.getName())
                        .orElse(UNKNOWN_ROUND_TRIP_TIME)))
        .orElse(local);
  }
}

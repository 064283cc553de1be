package io.homeward.gateway.upload;

import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.Placements;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Divides the source of a copy by the region in which each of its fragments is copied. */
record CopyPlan(List<Segment> segments) {
  /** Adjacent fragments that relays of {@code region} copy, or this gateway if that is local. */
  record Segment(RegionStatus region, List<Fragment> fragments) {}

  /** A fragment without a location in {@code lookup} is copied where its predecessor is. */
  static CopyPlan create(
      LookupResult lookup, Bucket target, RegionSelector regions, RegionStatus localRegion) {
    Map<Long, ExtentLocation> locationsByExtentId = new HashMap<>();
    lookup.getLocationsList().forEach(each -> locationsByExtentId.put(each.getExtentId(), each));
    List<Segment> segments = new ArrayList<>();
    RegionStatus region = localRegion;
    for (Fragment fragment : lookup.getFragmentsList()) {
      ExtentLocation location = locationsByExtentId.get(fragment.getExtentId());
      if (location != null) {
        // The home prefix of an extent that is in this region serves only a bucket that needs home.
        boolean isNearby =
            location.getRegion().equals(localRegion.getName()) && !target.getShipHomeFirst();
        RegionStatus source =
            isNearby
                ? localRegion
                : regions.getRegion(
                    Placements.preferHomePrefix(location, Placements.getFragmentEnd(fragment))
                        .getRegion());
        region = canRelay(source, target) ? source : localRegion;
      }
      if (segments.isEmpty() || !segments.getLast().region().equals(region)) {
        segments.add(new Segment(region, new ArrayList<>()));
      }
      segments.getLast().fragments().add(fragment);
    }
    return new CopyPlan(segments);
  }

  /** Returns the other regions that take part. */
  List<RegionStatus> listRelayRegions() {
    return segments.stream()
        .map(Segment::region)
        .filter(region -> !region.isLocal())
        .distinct()
        .toList();
  }

  /** Returns the region with the most bytes. */
  RegionStatus findMainRegion() {
    Map<RegionStatus, Long> lengthsByRegion = new LinkedHashMap<>();
    for (Segment segment : segments) {
      lengthsByRegion.merge(
          segment.region(), FragmentCursor.sumLengths(segment.fragments()), Long::sum);
    }
    return Collections.max(lengthsByRegion.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  long countBytesOutside(RegionStatus region) {
    return segments.stream()
        .filter(segment -> !segment.region().equals(region))
        .mapToLong(segment -> FragmentCursor.sumLengths(segment.fragments()))
        .sum();
  }

  private static boolean canRelay(RegionStatus region, Bucket target) {
    return (!target.getShipHomeFirst() || region.getName().equals(target.getHomeRegion()))
        && region.canHoldExtents()
        && !region.getGatewayNodes().isEmpty();
  }
}

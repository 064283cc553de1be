package io.homeward.gateway;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The extents of one session in one region. A lane normally appends to one extent. While a node of
 * that extent is late the lane uses another, and it returns once the node has caught up.
 */
final class RegionExtents {
  private static final Layout CODED_LAYOUT = Placements.createWriterLayout(4, 2);

  /** The code's width, and spare nodes for the repair of two losses. */
  private static final int MIN_CODING_NODE_COUNT = 8;

  private static final int MAX_EXTENTS_PER_LANE = 4;

  /** Open extents cannot drain, so each may take only this fraction of a disk. */
  private static final int MIN_EXTENTS_PER_DISK = 32;

  private final GatewaySettings settings;
  private final Session session;
  private final RegionStatus region;
  private final StorageClient storage;
  private final StandbyExtents replicatedStandbys;
  private final StandbyExtents codedStandbys;
  private final Map<Lane, List<OpenExtent>> extentsByLane = new EnumMap<>(Lane.class);

  RegionExtents(
      GatewaySettings settings,
      GatewayContext context,
      Session session,
      RegionStatus region,
      Runnable onRegistered) {
    this.settings = settings;
    this.session = session;
    this.region = region;
    storage = new StorageClient(context.rpc());
    replicatedStandbys =
        new StandbyExtents(context, session, region, Placements.REPLICATED, onRegistered);
    codedStandbys = new StandbyExtents(context, session, region, CODED_LAYOUT, onRegistered);
  }

  boolean hasStandby() {
    return !replicatedStandbys.isEmpty();
  }

  /** At home, relocation applies a wider code to full copies, so those are written there. */
  boolean isCodingEnabled() {
    return settings.nearbyCoding()
        && !region.getName().equals(session.getHomeRegion())
        && region.getStorageNodes().size() >= MIN_CODING_NODE_COUNT;
  }

  /** Returns an extent that can take a chunk now, or null. */
  @Nullable OpenExtent selectExtent(Lane lane, boolean allowsLateNodes, long nowNanos) {
    Predicate<NodeStatus> isAcceptable =
        node ->
            node.isWritable(lane.getMaxFillRatio(), nowNanos)
                && (allowsLateNodes || !node.isLate());
    List<OpenExtent> extents = extentsByLane.computeIfAbsent(lane, _ -> new ArrayList<>());
    long maxLength = getMaxExtentLength();
    for (OpenExtent extent : extents) {
      if (extent.getLength() >= maxLength) {
        extent.close();
      }
      if (!extent.isClosed() && extent.hasOnlyNodes(isAcceptable)) {
        return extent;
      }
    }
    extents.removeIf(OpenExtent::isClosed);
    if (extents.size() >= MAX_EXTENTS_PER_LANE && !allowsLateNodes) {
      return null;
    }
    StandbyExtents standbys = lane == Lane.CODED ? codedStandbys : replicatedStandbys;
    ExtentLocation location = standbys.takeExtent(isAcceptable);
    if (location == null) {
      return null;
    }
    if (extents.size() >= MAX_EXTENTS_PER_LANE) {
      extents.removeFirst().close();
    }
    List<NodeStatus> nodes =
        location.getPlacement().getReplicasList().stream()
            .map(replica -> region.getNode(replica.getNodeId()))
            .toList();
    NodeStatus relay = region.isLocal() ? null : selectRelay(nodes, isAcceptable);
    var extent = new OpenExtent(session, storage, location, nodes, relay, nowNanos);
    extents.add(extent);
    return extent;
  }

  /** Seals the extents that are old or idle, and tops up the standby extents. */
  void maintainExtents(long nowNanos) {
    closeMatching(extent -> extent.isExpired(settings, nowNanos));
    replicatedStandbys.refill();
    if (isCodingEnabled()) {
      codedStandbys.refill();
    } else {
      codedStandbys.dropAll();
    }
  }

  void closeAll() {
    closeMatching(_ -> true);
    replicatedStandbys.dropAll();
    codedStandbys.dropAll();
  }

  private void closeMatching(Predicate<OpenExtent> condition) {
    for (List<OpenExtent> extents : extentsByLane.values()) {
      extents.stream().filter(condition).forEach(OpenExtent::close);
      extents.removeIf(OpenExtent::isClosed);
    }
  }

  private long getMaxExtentLength() {
    long capacityBytes = region.getCapacityBytes();
    if (capacityBytes == 0) {
      return settings.maxExtentBytes();
    }
    long diskShare = capacityBytes / region.getStorageNodes().size() / MIN_EXTENTS_PER_DISK;
    return Math.clamp(diskShare, 1 << 20, settings.maxExtentBytes());
  }

  /** Prefers a node that holds a replica. Without a relay, each copy crosses the link. */
  private @Nullable NodeStatus selectRelay(
      List<NodeStatus> replicaNodes, Predicate<NodeStatus> isAcceptable) {
    List<NodeStatus> gateways = region.getGatewayNodes();
    return Stream.concat(replicaNodes.stream().filter(gateways::contains), gateways.stream())
        .filter(isAcceptable)
        .findFirst()
        .orElse(null);
  }
}

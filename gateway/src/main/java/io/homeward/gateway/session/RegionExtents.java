package io.homeward.gateway.session;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.cluster.FeatureVersion;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.placement.NodeStatus;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.storage.Placements;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The extents of one session in one region. Each kind of chunk normally goes to one extent. While a
 * node of that extent is late or slow the kind uses another.
 */
public final class RegionExtents {
  private static final Layout CODED_LAYOUT = Placements.createWriterLayout(4, 2);

  /** The code's width, and spare nodes for the repair of two losses. */
  private static final int MIN_CODING_NODE_COUNT = 8;

  private static final int MAX_EXTENTS_PER_KIND = 4;

  /** Open extents cannot drain, so each may take only this fraction of a disk. */
  private static final int MIN_EXTENTS_PER_DISK = 32;

  private final GatewaySettings settings;
  private final Session session;
  private final RegionStatus region;
  private final GatewayContext context;
  private final StandbyExtents replicatedStandbys;
  private final StandbyExtents codedStandbys;
  private final Map<ChunkKind, List<OpenExtent>> extentsByKind = new EnumMap<>(ChunkKind.class);

  RegionExtents(
      GatewaySettings settings,
      GatewayContext context,
      Session session,
      RegionStatus region,
      Runnable onRegistered) {
    this.settings = settings;
    this.session = session;
    this.region = region;
    this.context = context;
    replicatedStandbys =
        new StandbyExtents(context, session, region, Placements.REPLICATED, onRegistered);
    codedStandbys = new StandbyExtents(context, session, region, CODED_LAYOUT, onRegistered);
  }

  public boolean hasStandby() {
    return !replicatedStandbys.isEmpty();
  }

  boolean isCodingEnabled() {
    return settings.nearbyCoding()
        && region.getStorageNodes().size() >= MIN_CODING_NODE_COUNT
        && (!region.getName().equals(session.getHomeRegion()) || isHomeCoded());
  }

  /** Before feature version 2, relocation would not widen the code of an extent written at home. */
  private boolean isHomeCoded() {
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    return snapshot.featureVersion() >= FeatureVersion.V2
        && snapshot.findSharedSettings().map(shared -> shared.getMinCodedBytes() > 0).orElse(true);
  }

  /** Returns an extent that can take a chunk now, or null. */
  @Nullable OpenExtent selectExtent(ChunkKind kind, boolean allowsLateNodes, long nowNanos) {
    Predicate<NodeStatus> isAcceptable =
        node ->
            node.isWritable(kind.getMaxFillRatio(), nowNanos)
                && (allowsLateNodes || !node.isLate());
    OpenExtent extent = null;
    if (kind == ChunkKind.SMALL && !allowsLateNodes) {
      extent =
          findExtent(
              kind,
              isAcceptable.and(node -> !node.isSlow(nowNanos)),
              /* mayClose= */ false,
              nowNanos);
    }
    if (extent == null) {
      extent = findExtent(kind, isAcceptable, /* mayClose= */ allowsLateNodes, nowNanos);
    }
    if (extent == null) {
      getStandbys(kind).refill();
    }
    return extent;
  }

  private StandbyExtents getStandbys(ChunkKind kind) {
    return kind == ChunkKind.CODED ? codedStandbys : replicatedStandbys;
  }

  /** With {@code mayClose}, the oldest extent makes room if the kind has too many. */
  private @Nullable OpenExtent findExtent(
      ChunkKind kind, Predicate<NodeStatus> isAcceptable, boolean mayClose, long nowNanos) {
    List<OpenExtent> extents = extentsByKind.computeIfAbsent(kind, _ -> new ArrayList<>());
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
    if (extents.size() >= MAX_EXTENTS_PER_KIND && !mayClose) {
      return null;
    }
    ExtentLocation location = getStandbys(kind).takeExtent(isAcceptable);
    if (location == null) {
      return null;
    }
    if (extents.size() >= MAX_EXTENTS_PER_KIND) {
      extents.removeFirst().close();
    }
    List<NodeStatus> nodes =
        location.getPlacement().getReplicasList().stream()
            .map(replica -> region.getNode(replica.getNodeId()))
            .toList();
    NodeStatus relay = region.isLocal() ? null : selectRelay(nodes, isAcceptable);
    var extent = new OpenExtent(session, context, settings, location, nodes, relay, nowNanos);
    extents.add(extent);
    return extent;
  }

  /**
   * Seals the extents that are old or idle, reports the others, and tops up the standby extents.
   */
  public void maintainExtents(long nowNanos) {
    closeMatching(extent -> extent.isExpired(settings, nowNanos));
    if (!region.getName().equals(session.getHomeRegion())) {
      session.reportOpenExtents(
          extentsByKind.values().stream()
              .flatMap(List::stream)
              .flatMap(extent -> extent.createReport(nowNanos).stream())
              .toList());
    }
    replicatedStandbys.keepConnected();
    codedStandbys.keepConnected();
    replicatedStandbys.refill();
    if (isCodingEnabled()) {
      codedStandbys.refill();
    } else {
      codedStandbys.dropAll();
    }
  }

  public void closeAll() {
    closeMatching(_ -> true);
    replicatedStandbys.dropAll();
    codedStandbys.dropAll();
  }

  private void closeMatching(Predicate<OpenExtent> condition) {
    for (List<OpenExtent> extents : extentsByKind.values()) {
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

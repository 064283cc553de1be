package io.homeward.gateway.session;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.gateway.common.ByteRate;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.placement.NodeLatency;
import io.homeward.gateway.placement.NodeStatus;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The extents of one session in one region. Each kind of chunk normally goes to one extent. While a
 * node of that extent is late the kind uses another. Small chunks also move to any extent whose
 * nodes are significantly faster.
 */
public final class RegionExtents {
  private static final Layout CODED_LAYOUT = Placements.createWriterLayout(4, 2);

  /** The code's width, and spare nodes for the repair of two losses. */
  private static final int MIN_CODING_NODE_COUNT = 8;

  /** Small chunks stay coded down to this share of the rate at which their coding starts. */
  private static final double CODING_END_RATIO = 0.75;

  /** A writer with less of that rate would pad most of its batches. */
  private static final double MIN_CODING_WRITER_SHARE = 1.0 / 3;

  private static final int MAX_EXTENTS_PER_KIND = 4;

  /** Each extent costs a registration and a relocation, so speed alone closes no younger one. */
  private static final long MIN_REPLACED_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * With less, jitter alone opens an extent every second. See journal/decisions/nearby-latency.md.
   */
  private static final int MIN_NEW_EXTENT_SPEEDUP = 2;

  /** Open extents cannot drain, so each may take only this fraction of a disk. */
  private static final int MIN_EXTENTS_PER_DISK = 32;

  /** The overflow extent may grow to this multiple of an extent's usual maximum. */
  private static final int MAX_OVERFLOW_FACTOR = 4;

  /**
   * What a chunk asks of an extent.
   *
   * @param requiredNode must hold a replica, unless it is null
   */
  private record Criteria(
      ChunkKind kind, boolean allowsLateNodes, @Nullable NodeStatus requiredNode, long nowNanos) {
    boolean acceptsNode(NodeStatus node) {
      return node.isWritable(kind.getMaxFillRatio(), nowNanos)
          && (allowsLateNodes || !node.isLate());
    }

    boolean acceptsNodes(List<NodeStatus> nodes) {
      return (requiredNode == null || nodes.contains(requiredNode))
          && NodeStatus.areAll(nodes, this::acceptsNode);
    }

    /** Like three copies, coded small chunks survive the loss of any two failure domains. */
    boolean acceptsStandby(List<NodeStatus> nodes) {
      return acceptsNodes(nodes)
          && (kind != ChunkKind.SMALL_CODED
              || NodeStatus.countFailureDomains(nodes) == nodes.size());
    }

    boolean acceptsExtent(OpenExtent extent) {
      NodeStatus relay = extent.getRelay();
      return acceptsNodes(extent.getNodes()) && (relay == null || acceptsNode(relay));
    }
  }

  private final GatewaySettings settings;
  private final Session session;
  private final RegionStatus region;
  private final GatewayContext context;
  private final PreallocatedExtents replicatedStandbys;
  private final PreallocatedExtents codedStandbys;
  private final OutboundPath outboundPath;
  private final NodeStatus localNode;
  private final Map<ChunkKind, List<OpenExtent>> extentsByKind = new EnumMap<>(ChunkKind.class);

  private final ByteRate smallChunks = new ByteRate();
  private boolean hasHighSmallChunkRate;

  /** The last extent that filled up. It stays open until home has registered another. */
  private @Nullable OpenExtent overflowExtent;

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
    outboundPath = new OutboundPath(context.getNanoTime());
    localNode = region.getNode(context.nodeId());
    replicatedStandbys =
        new PreallocatedExtents(context, session, region, Placements.REPLICATED, onRegistered);
    codedStandbys = new PreallocatedExtents(context, session, region, CODED_LAYOUT, onRegistered);
  }

  public boolean hasStandby() {
    return !replicatedStandbys.isEmpty();
  }

  boolean isCodingEnabled() {
    return settings.nearbyCoding()
        && region.getStorageNodes().size() >= MIN_CODING_NODE_COUNT
        && (!region.getName().equals(session.getHomeRegion()) || isHomeCoded());
  }

  void recordSmallChunk(int length, long nowNanos) {
    double nodeRate = context.linkState().nearbySmallChunks().addBytes(length, nowNanos);
    double ownRate = smallChunks.addBytes(length, nowNanos);
    double minRate =
        settings.smallCodingBytesPerSecond() * (hasHighSmallChunkRate ? CODING_END_RATIO : 1);
    hasHighSmallChunkRate = nodeRate >= minRate && ownRate >= minRate * MIN_CODING_WRITER_SHARE;
  }

  /** At home, the objects would stay in short cells, and each read would take several nodes. */
  boolean codesSmallChunks() {
    return hasHighSmallChunkRate
        && !region.getName().equals(session.getHomeRegion())
        && region.getFailureDomainCount() >= MIN_CODING_NODE_COUNT
        && isCodingEnabled()
        && context.clusterView().getSnapshot().featureVersion() >= FeatureVersion.V5;
  }

  private boolean isHomeCoded() {
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    return snapshot.findSharedSettings().map(shared -> shared.getMinCodedBytes() > 0).orElse(true);
  }

  /** Returns an extent that can take a chunk now, or null. */
  @Nullable OpenExtent selectExtent(ChunkKind kind, boolean allowsLateNodes, long nowNanos) {
    List<OpenExtent> extents = listWritableExtents(kind);
    OpenExtent extent = null;
    if (region.isLocal() && !isLocalNodeSlow(nowNanos)) {
      extent = selectAmong(extents, new Criteria(kind, allowsLateNodes, localNode, nowNanos));
    }
    if (extent == null) {
      extent = selectAmong(extents, new Criteria(kind, allowsLateNodes, null, nowNanos));
    }
    if (extent == null) {
      getStandbys(kind).refillIfDue(nowNanos);
    } else if (kind.isSmall()) {
      Collections.swap(extents, 0, extents.indexOf(extent));
    }
    return extent;
  }

  private @Nullable OpenExtent selectAmong(List<OpenExtent> extents, Criteria criteria) {
    OpenExtent extent = findOpenExtent(extents, criteria);
    if (extent != null) {
      return criteria.kind().isSmall() ? replaceIfSlow(extent, extents, criteria) : extent;
    }
    // Three copies stand in for the code of a large upload, so no such extent needs to make room.
    return criteria.kind() != ChunkKind.CODED || extents.size() < MAX_EXTENTS_PER_KIND
        ? openStandby(extents, criteria, _ -> true)
        : null;
  }

  /**
   * A replica on this node saves a transfer, which only a disk far slower than others outweighs.
   */
  private boolean isLocalNodeSlow(long nowNanos) {
    long latencyNanos = localNode.getLatency().getMeanNanos(nowNanos);
    return NodeLatency.isSignificantlySlower(latencyNanos, NodeLatency.MIN_NANOS)
        && NodeLatency.isSignificantlySlower(
            latencyNanos, replicatedStandbys.getLeastLatencyWithout(localNode, nowNanos));
  }

  /** Returns the overflow extent if it can take a chunk of a large upload now, or null. */
  @Nullable OpenExtent selectOverflowExtent(long nowNanos) {
    OpenExtent extent = overflowExtent;
    return extent != null
            && !extent.isClosed()
            && extent.getLength() < MAX_OVERFLOW_FACTOR * getMaxExtentLength()
            && extent.hasOnlyNodes(
                node -> node.isWritable(ChunkKind.LARGE.getMaxFillRatio(), nowNanos))
        ? extent
        : null;
  }

  private void replaceOverflowExtent(@Nullable OpenExtent extent) {
    if (overflowExtent != null) {
      overflowExtent.close();
    }
    overflowExtent = extent;
  }

  private PreallocatedExtents getStandbys(ChunkKind kind) {
    return kind.isCoded() ? codedStandbys : replicatedStandbys;
  }

  /** Returns the mutable list of the extents that have room, with the preferred one first. */
  private List<OpenExtent> listWritableExtents(ChunkKind kind) {
    List<OpenExtent> extents = extentsByKind.computeIfAbsent(kind, _ -> new ArrayList<>());
    long maxLength = getMaxExtentLength();
    for (OpenExtent extent : extents) {
      if (extent.getLength() >= maxLength) {
        if (kind == ChunkKind.LARGE && !hasStandby() && session.isRegistering()) {
          replaceOverflowExtent(extent);
        } else {
          extent.close();
        }
      }
    }
    extents.removeIf(extent -> extent.isClosed() || extent.getLength() >= maxLength);
    return extents;
  }

  private static @Nullable OpenExtent findOpenExtent(List<OpenExtent> extents, Criteria criteria) {
    OpenExtent best = null;
    long bestNanos = 0;
    for (OpenExtent extent : extents) {
      if (criteria.acceptsExtent(extent)) {
        long latencyNanos =
            criteria.kind().isSmall() ? extent.getExpectedLatencyNanos(criteria.nowNanos()) : 0;
        if (best == null || NodeLatency.isSignificantlySlower(bestNanos, latencyNanos)) {
          best = extent;
          bestNanos = latencyNanos;
        }
      }
    }
    return best;
  }

  /** Returns a new extent on much faster nodes, or else {@code extent}. */
  private OpenExtent replaceIfSlow(OpenExtent extent, List<OpenExtent> extents, Criteria criteria) {
    long nowNanos = criteria.nowNanos();
    long latencyNanos = extent.getExpectedLatencyNanos(nowNanos);
    LongPredicate isFaster = nanos -> MIN_NEW_EXTENT_SPEEDUP * nanos < latencyNanos;
    if (!isFaster.test(NodeLatency.MIN_NANOS)
        || (extents.size() >= MAX_EXTENTS_PER_KIND
            && findSlowest(extents, nowNanos).getAgeNanos(nowNanos) < MIN_REPLACED_AGE_NANOS)) {
      return extent;
    }
    return Objects.requireNonNullElse(openStandby(extents, criteria, isFaster), extent);
  }

  private static OpenExtent findSlowest(List<OpenExtent> extents, long nowNanos) {
    return Collections.max(
        extents, Comparator.comparingLong(extent -> extent.getExpectedLatencyNanos(nowNanos)));
  }

  /** Adds a standby extent to {@code extents}, in place of the slowest if there are too many. */
  private @Nullable OpenExtent openStandby(
      List<OpenExtent> extents, Criteria criteria, LongPredicate isLatencyAcceptable) {
    long nowNanos = criteria.nowNanos();
    ExtentLocation location =
        getStandbys(criteria.kind())
            .takeExtent(criteria::acceptsStandby, isLatencyAcceptable, nowNanos);
    if (location == null) {
      return null;
    }
    if (extents.size() >= MAX_EXTENTS_PER_KIND) {
      OpenExtent slowest = findSlowest(extents, nowNanos);
      extents.remove(slowest);
      slowest.close();
    }
    List<NodeStatus> nodes =
        location.getPlacement().getReplicasList().stream()
            .map(replica -> region.getNode(replica.getNodeId()))
            .toList();
    NodeStatus relay = region.isLocal() ? null : selectRelay(nodes, criteria::acceptsNode);
    var extent =
        new OpenExtent(
            session,
            context,
            settings,
            criteria.kind(),
            location,
            nodes,
            relay,
            outboundPath,
            nowNanos);
    extents.add(extent);
    return extent;
  }

  /**
   * Seals the extents that are old or idle, reports the others, and tops up the standby extents.
   */
  public void maintainExtents(long nowNanos) {
    // Without home, no seal is logged, and no standby extent that a chunk takes is replaced.
    if (!session.isRegistrationLate(nowNanos)) {
      closeMatching(extent -> extent.isExpired(settings, nowNanos));
    }
    if (hasStandby() || !session.isRegistering()) {
      replaceOverflowExtent(null);
    }
    if (!region.getName().equals(session.getHomeRegion())) {
      session.reportOpenExtents(
          extentsByKind.values().stream()
              .flatMap(List::stream)
              .flatMap(extent -> extent.createReport(nowNanos).stream())
              .toList(),
          ids -> closeMatching(extent -> ids.contains(extent.getLocation().getExtentId())));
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
    replaceOverflowExtent(null);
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

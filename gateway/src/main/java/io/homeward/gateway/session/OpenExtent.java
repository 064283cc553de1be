package io.homeward.gateway.session;

import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.placement.NodeStatus;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An extent from its first append until it is settled. It accounts for every range that it hands
 * out: a range is <i>pending</i> until it is either discarded or stored, and a stored range is
 * later either committed or released.
 *
 * <p>Once the extent is closed and no range is pending, it is sealed at the prefix that every
 * replica acknowledged. Once no range is merely stored either, it is settled.
 */
public final class OpenExtent {
  private static final Duration MIN_REPORTED_GROWTH = Duration.ofSeconds(1);

  /** Only a sealed extent is repaired, and a commit of its old bytes may be waiting for that. */
  private static final long LATE_NODE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Session session;
  private final StorageClient storage;
  private final AppendQueue queue;
  private final ChunkKind kind;
  private final ExtentLocation location;
  private final List<NodeStatus> nodes;
  private final @Nullable NodeStatus relay;
  private final OutboundPath outboundPath;
  private final long firstWriteNanos;

  /** Ranges to release, once the sealed length shows which of them exist. */
  private final List<Fragment> unusedRanges = new ArrayList<>();

  private long lastWriteNanos;
  private long lastSyncNanos;
  private long nextOffset;
  private long acknowledgedLength;
  private int pendingRangeCount;
  private int storedRangeCount;
  private boolean isClosed;
  private boolean isSealed;

  OpenExtent(
      Session session,
      GatewayContext context,
      GatewaySettings settings,
      ChunkKind kind,
      ExtentLocation location,
      List<NodeStatus> nodes,
      @Nullable NodeStatus relay,
      OutboundPath outboundPath,
      long nowNanos) {
    this.session = session;
    this.kind = kind;
    storage = new StorageClient(context.rpc());
    queue = new AppendQueue(context, this, settings.appendInterval(), nowNanos);
    this.location = location;
    this.nodes = nodes;
    this.relay = relay;
    this.outboundPath = outboundPath;
    firstWriteNanos = nowNanos;
    lastWriteNanos = nowNanos;
    lastSyncNanos = nowNanos;
  }

  public ExtentLocation getLocation() {
    return location;
  }

  ChunkKind getKind() {
    return kind;
  }

  /** Returns the replicas' nodes, in the placement's order. */
  List<NodeStatus> getNodes() {
    return nodes;
  }

  /** Returns the gateway through which appends reach another region's replicas. */
  @Nullable NodeStatus getRelay() {
    return relay;
  }

  OutboundPath getOutboundPath() {
    return outboundPath;
  }

  AppendQueue getQueue() {
    return queue;
  }

  public long getLength() {
    return nextOffset;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean hasOnlyNodes(Predicate<NodeStatus> condition) {
    return NodeStatus.areAll(nodes, condition) && (relay == null || condition.test(relay));
  }

  long getExpectedLatencyNanos(long nowNanos) {
    return NodeStatus.getExpectedLatencyNanos(nodes, nowNanos);
  }

  long getAgeNanos(long nowNanos) {
    return nowNanos - firstWriteNanos;
  }

  boolean isExpired(GatewaySettings settings, long nowNanos) {
    return nowNanos - firstWriteNanos >= settings.maxExtentAge().toNanos()
        || nowNanos - lastWriteNanos >= settings.extentIdleTimeout().toNanos()
        || (nowNanos - lastSyncNanos >= LATE_NODE_TIMEOUT_NANOS
            && nodes.stream().anyMatch(NodeStatus::isLate));
  }

  /** Describes an extent that has been growing for a while. A single upload's is sealed soon. */
  Optional<OpenExtentReport> createReport(long nowNanos) {
    if (acknowledgedLength == 0
        || lastWriteNanos - firstWriteNanos < MIN_REPORTED_GROWTH.toNanos()) {
      return Optional.empty();
    }
    return Optional.of(
        OpenExtentReport.newBuilder()
            .setExtentId(location.getExtentId())
            .setLength(acknowledgedLength)
            .setBytesPerSecond(
                acknowledgedLength * 1000 / Duration.ofNanos(nowNanos - firstWriteNanos).toMillis())
            .build());
  }

  /** Returns the offset of a new pending range. */
  long allocateRange(int length, long nowNanos) {
    long offset = nextOffset;
    nextOffset += length;
    lastWriteNanos = nowNanos;
    pendingRangeCount++;
    return offset;
  }

  /** Leaves the rest of the last stripe unused, since its zeros are about to be sent. */
  void padLastStripe() {
    long endOffset = Placements.getPaddedLength(location.getPlacement().getLayout(), nextOffset);
    if (endOffset > nextOffset) {
      unusedRanges.add(createFragment(nextOffset, endOffset - nextOffset));
      nextOffset = endOffset;
    }
  }

  /** Records that every replica has synced all stripes up to the end of a pending range. */
  void storeRange(long offset, int length, long nowNanos) {
    lastSyncNanos = nowNanos;
    long endOffset =
        Placements.getPaddedLength(location.getPlacement().getLayout(), offset + length);
    acknowledgedLength = Math.max(acknowledgedLength, endOffset);
    pendingRangeCount--;
    storedRangeCount++;
    sealIfDrained();
  }

  /** Gives up a pending range, whatever its replicas may still answer. */
  void discardRange(long offset, int length) {
    unusedRanges.add(createFragment(offset, length));
    pendingRangeCount--;
    sealIfDrained();
  }

  /** Records that the index owns a stored range. */
  public void commitRange() {
    storedRangeCount--;
    settleIfResolved();
  }

  /** Frees a stored range for which no commit was accepted or can still be accepted. */
  public void releaseRange(long offset, int length) {
    if (isSealed) {
      session.releaseRange(createFragment(offset, length));
    } else {
      unusedRanges.add(createFragment(offset, length));
    }
    storedRangeCount--;
    settleIfResolved();
  }

  /** Ends the appends. A second call has no effect. */
  void close() {
    isClosed = true;
    sealIfDrained();
  }

  private void sealIfDrained() {
    if (!isClosed || isSealed || pendingRangeCount > 0) {
      return;
    }
    isSealed = true;
    for (Fragment range : unusedRanges) {
      if (range.getOffset() < acknowledgedLength) {
        long length = Math.min(range.getLength(), acknowledgedLength - range.getOffset());
        session.releaseRange(createFragment(range.getOffset(), length));
      }
    }
    unusedRanges.clear();
    session.sealExtent(location.getExtentId(), acknowledgedLength, nextOffset - acknowledgedLength);
    storage.seal(location);
    settleIfResolved();
  }

  private void settleIfResolved() {
    if (isSealed && storedRangeCount == 0 && acknowledgedLength > 0) {
      session.settleExtent(location.getExtentId());
    }
  }

  private Fragment createFragment(long offset, long length) {
    return Fragment.newBuilder()
        .setExtentId(location.getExtentId())
        .setOffset(offset)
        .setLength(length)
        .build();
  }
}

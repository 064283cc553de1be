package io.homeward.cluster.health;

import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.NodeResource;
import io.homeward.protocol.cluster.ResourceDelay;
import io.homeward.protocol.cluster.Role;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's gateway sends its clients to the other gateways of its region,
 * because their uploads wait far less. Only gateways with uploads are compared, since clients may
 * not know the others. It runs on the scheduler of {@link SlownessDetector}, but any thread may
 * call the public methods. See journal/decisions/slow-gateways.md.
 */
public final class GatewayWithdrawal {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayWithdrawal.class);

  /** A shorter delay is never worth new connections. */
  private static final long MIN_SLOW_NANOS = Duration.ofMillis(25).toNanos();

  /** The smallest ratio of a slow gateway's delay to the median of its peers. */
  private static final int MIN_RATIO = 4;

  /** Peers with a longer median delay have no room for more clients. */
  private static final long MAX_PEER_DELAY_NANOS = Duration.ofMillis(150).toNanos();

  private static final int MIN_PEER_COUNT = 2;

  /** At most one in this many gateways is withdrawn, or a single one in a smaller region. */
  private static final int GATEWAYS_PER_WITHDRAWAL = 5;

  /** A withdrawn gateway stays so until its delay is this many times below the threshold. */
  private static final int HYSTERESIS_FACTOR = 2;

  /** The delay is the median of this many windows. */
  private static final int WINDOW_COUNT = 3;

  /** Outlasts a single pause, and lets peers that became slow together learn of each other. */
  private static final int MIN_SLOW_WINDOW_COUNT = 3;

  /** A gateway takes no part after this time without uploads, unless it is withdrawn. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(3).toNanos();

  // Without clients, a gateway cannot tell whether its network has recovered. So it returns after
  // a hold time, which doubles if it is slow again within the probation.
  private static final long MIN_HOLD_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long MAX_HOLD_NANOS = Duration.ofMinutes(4).toNanos();
  private static final long PROBATION_NANOS = Duration.ofMinutes(1).toNanos();

  /** Every node computes the same order, in the microseconds that heartbeats carry. */
  private static final Comparator<GatewayReport> RANKING =
      Comparator.<GatewayReport>comparingLong(
              report -> report.delayNanos() / 1000 * (report.isWithdrawn() ? HYSTERESIS_FACTOR : 1))
          .thenComparingInt(GatewayReport::nodeId);

  private record GatewayReport(int nodeId, long delayNanos, boolean isWithdrawn) {}

  /** {@code delayNanos} stays in the reports, so that the ranking of slow gateways is stable. */
  private record Withdrawal(long startNanos, long delayNanos, String description) {}

  private final int nodeId;
  private final String region;
  private final ClusterView view;
  private final HealthTable health;
  private final Scheduler scheduler;
  private final Deque<Long> windowDelaysNanos = new ArrayDeque<>();
  private volatile Supplier<OptionalLong> pollUploadDelayNanos = OptionalLong::empty;
  private volatile @Nullable Withdrawal withdrawal;
  private long activeEndNanos;
  private long probationEndNanos;

  /** A gateway that returns early does not withdraw again before this time. */
  private long holdEndNanos;

  private long holdNanos = MIN_HOLD_NANOS;
  private int slowWindowCount;

  GatewayWithdrawal(
      int nodeId, String region, ClusterView view, HealthTable health, Scheduler scheduler) {
    this.nodeId = nodeId;
    this.region = region;
    this.view = view;
    this.health = health;
    this.scheduler = scheduler;
    activeEndNanos = scheduler.getNanoTime();
    probationEndNanos = activeEndNanos;
    holdEndNanos = activeEndNanos;
  }

  /** {@code pollNanos} returns the uploads' mean delay since its last call, if there were any. */
  public void monitorUploads(Supplier<OptionalLong> pollNanos) {
    pollUploadDelayNanos = pollNanos;
  }

  public boolean isWithdrawn() {
    return withdrawal != null;
  }

  /** Returns for how long the gateway has been withdrawn, if it is. */
  public OptionalLong findWithdrawnNanos() {
    Withdrawal current = withdrawal;
    return current == null
        ? OptionalLong.empty()
        : OptionalLong.of(scheduler.getNanoTime() - current.startNanos());
  }

  Optional<String> describeWithdrawal() {
    return Optional.ofNullable(withdrawal).map(Withdrawal::description);
  }

  /**
   * Returns the report for this node's heartbeats. {@code latenessNanos} is the process's delay,
   * which requests spend unseen in their sockets.
   */
  Optional<ResourceDelay> endWindow(long latenessNanos, long nowNanos) {
    OptionalLong uploadNanos = pollUploadDelayNanos.get();
    if (uploadNanos.isPresent()) {
      activeEndNanos = nowNanos + MAX_IDLE_NANOS;
    }
    windowDelaysNanos.add(latenessNanos + uploadNanos.orElse(0));
    if (windowDelaysNanos.size() > WINDOW_COUNT) {
      windowDelaysNanos.remove();
    }
    boolean isActive = nowNanos - activeEndNanos < 0;
    if (view.getSnapshot().featureVersion() < FeatureVersion.V5 || !(isActive || isWithdrawn())) {
      slowWindowCount = 0;
      return Optional.empty();
    }
    long delayNanos = findMedian(windowDelaysNanos.stream().mapToLong(Long::longValue));
    Withdrawal previous = withdrawal;
    if (previous == null) {
      withdrawIfSlow(delayNanos, nowNanos);
    } else if (!needsToStayWithdrawn(previous, delayNanos, nowNanos)) {
      LOG.info("This gateway accepts clients again");
      withdrawal = null;
      probationEndNanos = nowNanos + Math.max(0, holdEndNanos - nowNanos) + PROBATION_NANOS;
    }
    Withdrawal current = withdrawal;
    return Optional.of(
        ResourceDelay.newBuilder()
            .setResource(NodeResource.NODE_RESOURCE_GATEWAY)
            .setDelayMicros(
                TimeUnit.NANOSECONDS.toMicros(current == null ? delayNanos : current.delayNanos()))
            .setIsSlow(current != null)
            .build());
  }

  private void withdrawIfSlow(long delayNanos, long nowNanos) {
    List<GatewayReport> peers = delayNanos < MIN_SLOW_NANOS ? List.of() : listPeers();
    OptionalLong peerNanos = findDelayOfPeersWithRoom(peers);
    boolean isSlow = peerNanos.isPresent() && delayNanos >= getThreshold(peerNanos.getAsLong());
    slowWindowCount = isSlow ? slowWindowCount + 1 : 0;
    if (slowWindowCount < MIN_SLOW_WINDOW_COUNT
        || nowNanos - holdEndNanos < 0
        || !isAmongSlowest(new GatewayReport(nodeId, delayNanos, false), peers)) {
      return;
    }
    slowWindowCount = 0;
    holdNanos =
        nowNanos - probationEndNanos < 0 ? Math.min(2 * holdNanos, MAX_HOLD_NANOS) : MIN_HOLD_NANOS;
    holdEndNanos = nowNanos + holdNanos;
    String description =
        "its gateway delayed uploads by %d ms, against %d ms on its peers, and sends clients to them"
            .formatted(delayNanos / 1_000_000, peerNanos.getAsLong() / 1_000_000);
    LOG.warn("This node is slow: {}", description);
    withdrawal = new Withdrawal(nowNanos, delayNanos, description);
  }

  private boolean needsToStayWithdrawn(Withdrawal current, long delayNanos, long nowNanos) {
    List<GatewayReport> peers = listPeers();
    OptionalLong peerNanos = findDelayOfPeersWithRoom(peers);
    return peerNanos.isPresent()
        && (nowNanos - holdEndNanos < 0
            || HYSTERESIS_FACTOR * delayNanos >= getThreshold(peerNanos.getAsLong()))
        && isAmongSlowest(new GatewayReport(nodeId, current.delayNanos(), true), peers);
  }

  /** A withdrawn gateway gives way only to one that has withdrawn too. */
  private static boolean isAmongSlowest(GatewayReport own, List<GatewayReport> peers) {
    long slowerCount =
        peers.stream()
            .filter(peer -> peer.isWithdrawn() || !own.isWithdrawn())
            .filter(peer -> RANKING.compare(peer, own) > 0)
            .count();
    return slowerCount < Math.max(1, (peers.size() + 1) / GATEWAYS_PER_WITHDRAWAL);
  }

  private static long getThreshold(long peerNanos) {
    return Math.max(MIN_SLOW_NANOS, MIN_RATIO * peerNanos);
  }

  private static OptionalLong findDelayOfPeersWithRoom(List<GatewayReport> peers) {
    List<GatewayReport> servingPeers = peers.stream().filter(peer -> !peer.isWithdrawn()).toList();
    if (servingPeers.size() < MIN_PEER_COUNT) {
      return OptionalLong.empty();
    }
    long medianNanos = findMedian(servingPeers.stream().mapToLong(GatewayReport::delayNanos));
    return medianNanos <= MAX_PEER_DELAY_NANOS
        ? OptionalLong.of(medianNanos)
        : OptionalLong.empty();
  }

  private static long findMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted[sorted.length / 2];
  }

  /** Omits the gateways that are unready anyway, since they can take no clients. */
  private List<GatewayReport> listPeers() {
    return view.getSnapshot().getActiveNodes(region, Role.ROLE_GATEWAY).stream()
        .filter(node -> node.getId() != nodeId && !node.getIsRestartImminent())
        .flatMap(
            node ->
                health.getDelays(node.getId()).stream()
                    .filter(delay -> delay.getResource() == NodeResource.NODE_RESOURCE_GATEWAY)
                    .map(
                        delay ->
                            new GatewayReport(
                                node.getId(),
                                TimeUnit.MICROSECONDS.toNanos(delay.getDelayMicros()),
                                delay.getIsSlow())))
        .toList();
  }
}

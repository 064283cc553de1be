package io.homeward.cluster.health;

import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.NodeResource;
import io.homeward.protocol.cluster.ResourceDelay;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node's process or disks are much slower than those of its region. Each
 * node measures itself, and heartbeats carry the results. A busy or slow region has no slow node,
 * since only the ratio to the peers counts. Runs on one scheduler, but any thread may read the
 * results. See journal/decisions/slow-nodes.md.
 */
public final class SlownessDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlownessDetector.class);

  /** The lateness of this timer is the delay of the process. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final Duration MIN_WINDOW = Duration.ofMillis(750);

  /** The smallest ratio of a slow resource's delay to the median of the peers. */
  private static final int MIN_RATIO = 8;

  private static final int MIN_PEER_COUNT = 2;

  /** A resource counts as slow for this long after its last slow window. */
  private static final Duration RETENTION = Duration.ofSeconds(30);

  private final int nodeId;
  private final String region;
  private final ClusterView view;
  private final HealthTable health;
  private final Scheduler scheduler;
  private final Map<NodeResource, MonitoredResource> resources = new ConcurrentSkipListMap<>();
  private final MonitoredResource process =
      new MonitoredResource(NodeResource.NODE_RESOURCE_PROCESS);
  private final GatewayWithdrawal gatewayWithdrawal;
  private volatile Cancellable timer = () -> {};
  private volatile boolean isStopped;
  private volatile List<ResourceDelay> delays = List.of();
  private Runnable slowLeaderListener = () -> {};
  private long windowStartNanos;
  private long windowLatenessNanos;
  private int windowTickCount;

  public SlownessDetector(
      int nodeId, String region, ClusterView view, HealthTable health, Scheduler scheduler) {
    this.nodeId = nodeId;
    this.region = region;
    this.view = view;
    this.health = health;
    this.scheduler = scheduler;
    resources.put(NodeResource.NODE_RESOURCE_PROCESS, process);
    gatewayWithdrawal = new GatewayWithdrawal(nodeId, region, view, health, scheduler);
  }

  public GatewayWithdrawal getGatewayWithdrawal() {
    return gatewayWithdrawal;
  }

  /** {@code listener} runs on the scheduler when {@link #isSlowLeaderNow} becomes true. */
  public Cancellable start(Runnable listener) {
    scheduler.execute(
        () -> {
          slowLeaderListener = listener;
          windowStartNanos = scheduler.getNanoTime();
          scheduleTick();
        });
    return () -> {
      isStopped = true;
      timer.cancel();
    };
  }

  /**
   * Takes the delay of {@code disk} from the slowest of {@code syncTimers}. Any thread may call.
   */
  public void addDisk(NodeResource disk, List<Timer> syncTimers) {
    var resource = new MonitoredResource(disk);
    resource.syncMeans = syncTimers.stream().map(IntervalMean::new).toList();
    resources.put(disk, resource);
  }

  /** Call it after {@link #addDisk}. */
  public void registerGauges(MeterRegistry meters) {
    resources.forEach((kind, resource) -> registerGauge(meters, kind, () -> resource.isSlow));
    registerGauge(meters, NodeResource.NODE_RESOURCE_GATEWAY, gatewayWithdrawal::isWithdrawn);
  }

  private static void registerGauge(
      MeterRegistry meters, NodeResource kind, BooleanSupplier isSlow) {
    Gauge.builder("homeward.node.slow", () -> isSlow.getAsBoolean() ? 1 : 0)
        .description("1 if the resource is much slower than those of the region's other nodes")
        .tag("resource", getName(kind))
        .register(meters);
  }

  /** Returns the recent delay of each resource that has one. */
  public List<ResourceDelay> getDelays() {
    return delays;
  }

  /** Says for each slow resource what was measured. */
  public List<String> describeSlowResources() {
    return Stream.concat(
            resources.values().stream()
                .filter(resource -> resource.isSlow)
                .map(resource -> resource.description),
            gatewayWithdrawal.describeWithdrawal().stream())
        .toList();
  }

  /** Unlike {@link #isSlowLeader}, this ends with the slowness. Call it on the scheduler. */
  public boolean isSlowLeaderNow() {
    return resources.values().stream()
        .anyMatch(resource -> resource.isSlowNow && affectsLeaders(resource.kind));
  }

  private static boolean affectsLeaders(NodeResource kind) {
    return kind == NodeResource.NODE_RESOURCE_PROCESS
        || kind == NodeResource.NODE_RESOURCE_INDEX_DISK;
  }

  /** Returns whether a node with {@code nodeDelays} would slow down the groups that it leads. */
  public static boolean isSlowLeader(List<ResourceDelay> nodeDelays) {
    return nodeDelays.stream()
        .anyMatch(delay -> delay.getIsSlow() && affectsLeaders(delay.getResource()));
  }

  private void scheduleTick() {
    long dueNanos = scheduler.getNanoTime() + TICK_INTERVAL.toNanos();
    if (!isStopped) {
      timer = scheduler.schedule(TICK_INTERVAL, () -> handleTick(dueNanos));
    }
  }

  private void handleTick(long dueNanos) {
    long nowNanos = scheduler.getNanoTime();
    scheduleTick();
    windowLatenessNanos += Math.max(0, nowNanos - dueNanos);
    windowTickCount++;
    if (nowNanos - windowStartNanos >= MIN_WINDOW.toNanos()) {
      endWindow(nowNanos);
      windowStartNanos = nowNanos;
      windowLatenessNanos = 0;
      windowTickCount = 0;
    }
  }

  private void endWindow(long nowNanos) {
    boolean wasSlowLeader = isSlowLeaderNow();
    long latenessNanos = windowLatenessNanos / windowTickCount;
    process.history.addWindow(latenessNanos, nowNanos);
    for (MonitoredResource resource : resources.values()) {
      // A stall of the process also lengthens the syncs that it interrupts.
      resource.syncMeans.stream()
          .flatMapToLong(mean -> mean.pollNanos().stream())
          .max()
          .ifPresent(
              nanos ->
                  resource.history.addWindow(Math.max(0, nanos - windowLatenessNanos), nowNanos));
      resource.compareWithPeers(nowNanos);
    }
    delays =
        Stream.concat(
                resources.values().stream()
                    .filter(resource -> resource.isSlow || !resource.history.isEmpty())
                    .map(MonitoredResource::createReport),
                gatewayWithdrawal.endWindow(latenessNanos, nowNanos).stream())
            .toList();
    if (!wasSlowLeader && isSlowLeaderNow()) {
      slowLeaderListener.run();
    }
  }

  private OptionalLong findMedianOfPeersNanos(NodeResource kind) {
    long[] micros =
        view.getSnapshot().getNodes(region).stream()
            .filter(node -> node.getId() != nodeId)
            .flatMap(node -> health.getDelays(node.getId()).stream())
            .filter(delay -> delay.getResource() == kind)
            .mapToLong(ResourceDelay::getDelayMicros)
            .sorted()
            .toArray();
    return micros.length < MIN_PEER_COUNT
        ? OptionalLong.empty()
        : OptionalLong.of(TimeUnit.MICROSECONDS.toNanos(micros[micros.length / 2]));
  }

  private static String getName(NodeResource kind) {
    return kind.name().replace("NODE_RESOURCE_", "").toLowerCase(Locale.ROOT);
  }

  /** Returns the delay below which {@code kind} is never slow. */
  private static Duration getMinSlowDelay(NodeResource kind) {
    return switch (kind) {
      // Stalls of a fifth of the time.
      case NODE_RESOURCE_PROCESS -> TICK_INTERVAL.dividedBy(4);
      case NODE_RESOURCE_INDEX_DISK -> Duration.ofMillis(50);
      // Includes the queue of large appends, which the nodes receive unevenly.
      default -> Duration.ofMillis(200);
    };
  }

  private final class MonitoredResource {
    final NodeResource kind;
    final DelayHistory history = new DelayHistory();
    List<IntervalMean> syncMeans = List.of();
    volatile boolean isSlow;
    volatile String description = "";
    boolean isSlowNow;
    long lastSlowNanos;

    MonitoredResource(NodeResource kind) {
      this.kind = kind;
    }

    void compareWithPeers(long nowNanos) {
      history.removeExpiredWindows(nowNanos);
      long ownNanos = history.getSustainedNanos();
      OptionalLong peerNanos =
          ownNanos < getMinSlowDelay(kind).toNanos()
              ? OptionalLong.empty()
              : findMedianOfPeersNanos(kind);
      isSlowNow = peerNanos.isPresent() && ownNanos >= MIN_RATIO * peerNanos.getAsLong();
      if (isSlowNow) {
        description = describeDelay(ownNanos, peerNanos.getAsLong());
        if (!isSlow) {
          LOG.warn("This node is slow: {}", description);
        }
        isSlow = true;
        lastSlowNanos = nowNanos;
      } else if (isSlow && nowNanos - lastSlowNanos > RETENTION.toNanos()) {
        LOG.info("resource={} is no longer slow", getName(kind));
        isSlow = false;
      }
    }

    String describeDelay(long ownNanos, long peerNanos) {
      String subject =
          switch (kind) {
            case NODE_RESOURCE_PROCESS -> "its process stalls, and runs a task late by";
            case NODE_RESOURCE_INDEX_DISK -> "a sync of its index log takes";
            default -> "a sync of its storage disks takes";
          };
      return "%s %d ms, against %d ms on its peers"
          .formatted(subject, ownNanos / 1_000_000, peerNanos / 1_000_000);
    }

    ResourceDelay createReport() {
      return ResourceDelay.newBuilder()
          .setResource(kind)
          .setDelayMicros(TimeUnit.NANOSECONDS.toMicros(history.getPeakNanos()))
          .setIsSlow(isSlow)
          .build();
    }
  }

  /** The mean of a timer's samples between two polls. */
  private static final class IntervalMean {
    private final Timer timer;
    private long polledCount;
    private double polledNanos;

    IntervalMean(Timer timer) {
      this.timer = timer;
    }

    OptionalLong pollNanos() {
      long sampleCount = timer.count() - polledCount;
      if (sampleCount == 0) {
        return OptionalLong.empty();
      }
      double nanos = timer.totalTime(TimeUnit.NANOSECONDS) - polledNanos;
      polledCount += sampleCount;
      polledNanos += nanos;
      return OptionalLong.of((long) (nanos / sampleCount));
    }
  }
}

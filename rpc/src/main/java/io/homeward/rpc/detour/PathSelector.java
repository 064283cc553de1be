package io.homeward.rpc.detour;

import com.google.common.collect.EvictingQueue;
import com.google.common.hash.Hashing;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.rpc.Peer;
import io.homeward.rpc.TrafficClass;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects one node's {@link Route} to one other region. The active path changes in two cases:
 *
 * <ul>
 *   <li>Another path answers a probe while the active one delivers nothing. So neither a failed
 *       region nor a failed forwarder moves calls off a working path.
 *   <li>The direct link has answered every probe for {@link #RECOVERY_TIME}.
 * </ul>
 *
 * <p>A congested link looks like a cut one for a second. So copies, which can wait and cost
 * transfer fees, stay on the direct link until it has delivered nothing for much longer.
 *
 * <p>Any thread may call the public methods. See journal/decisions/detours.md.
 */
public final class PathSelector implements Cancellable {
  /** 1 while a detour is active, with the tags target_region and transit_region. */
  public static final String DETOUR_GAUGE_NAME = "homeward.link.detour";

  private static final Logger LOG = LoggerFactory.getLogger(PathSelector.class);
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  /** While nothing has failed, or the search for a forwarder keeps failing. */
  private static final long IDLE_PROBE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MAX_SILENT_TICKS_FOR_COPIES = 8;
  private static final int MAX_PROMPT_SEARCH_COUNT = 5;

  /** The searches that start without waiting for a timeout, while no path answers. */
  private static final int MAX_URGENT_SEARCH_COUNT = 3;

  private static final long MIN_PROBE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long INITIAL_ROUND_TRIP_NANOS = Duration.ofMillis(200).toNanos();
  private static final int ROUND_TRIP_SAMPLE_COUNT = 8;

  /** A probe that exceeds its path's round trip by more has met an outage. */
  private static final long MAX_PROBE_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private final DetourContext context;
  private final Scheduler scheduler;
  private final String region;
  private final SilenceDetector silence;
  private final PathProber prober;
  private final Map<NetworkPath, Queue<Long>> roundTripSamples = new HashMap<>();
  private final Set<String> measuredRegions = new HashSet<>();
  private final AtomicBoolean isProbeRequested = new AtomicBoolean();
  private final Cancellable timer;
  private volatile Route route = Route.DIRECT;
  private volatile Route copyRoute = Route.DIRECT;

  /** Whether the direct link has delivered bytes since the last tick, while a detour is active. */
  private volatile boolean hasDirectRead;

  /** A node that only serves the region needs no route to it. */
  private volatile boolean hasRequests;

  private volatile boolean isMonitoring;
  private OptionalLong directRecoveryNanos = OptionalLong.empty();
  private long probedNanos;
  private long switchedNanos;
  private int directSilentTickCount;
  private int silentRoundCount;
  private int searchCount;
  private int failedSearchCount;
  private boolean isSearching;

  public PathSelector(DetourContext context, String region) {
    this.context = context;
    this.region = region;
    scheduler = context.scheduler();
    switchedNanos = scheduler.getNanoTime();
    probedNanos = switchedNanos - IDLE_PROBE_INTERVAL_NANOS;
    silence = new SilenceDetector(INITIAL_ROUND_TRIP_NANOS, switchedNanos, this::requestProbes);
    prober = new PathProber(context, region);
    timer = scheduler.scheduleRepeatedly(TICK_INTERVAL, this::runTick);
  }

  public Route getRoute(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.BULK ? copyRoute : route;
  }

  public long getActiveRoundTripNanos() {
    return silence.getRoundTripNanos();
  }

  /** Notes that a call to the region starts on the thread of {@code caller}. */
  public void recordRequest(Scheduler caller) {
    if (isMonitoring) {
      silence.recordRequest(caller);
    } else if (!hasRequests) {
      hasRequests = true;
    }
  }

  /** Notes that a connection which this node opened over {@code path} has received bytes. */
  public void recordRead(NetworkPath path, long nowNanos) {
    if (path.equals(route.active())) {
      silence.recordRead(nowNanos);
    } else if (path.isDirect()) {
      hasDirectRead = true;
    }
  }

  /** Like {@link #recordRead}, for the response to a call that was sent at {@code sentNanos}. */
  public void recordResponse(NetworkPath path, long sentNanos, long nowNanos) {
    // A late response says nothing of the forward direction since, as after a one-way cut.
    long latestNanos = sentNanos + silence.getTimeoutNanos();
    recordRead(path, nowNanos - latestNanos < 0 ? nowNanos : latestNanos);
  }

  /** Probes the paths now, because one of them may have failed. */
  public void requestProbes() {
    if (isMonitoring && isProbeRequested.compareAndSet(false, true)) {
      scheduler.execute(
          () -> {
            long waitNanos = probedNanos + MIN_PROBE_INTERVAL_NANOS - scheduler.getNanoTime();
            scheduler.schedule(
                Duration.ofNanos(Math.max(0, waitNanos)),
                () -> {
                  isProbeRequested.set(false);
                  probePaths();
                });
          });
    }
  }

  @Override
  public void cancel() {
    isMonitoring = false;
    timer.cancel();
  }

  private void runTick() {
    countDirectSilence();
    isMonitoring =
        hasRequests
            && context.isEnabled().getAsBoolean()
            && !(route.equals(Route.DIRECT) && listTransitRegions().isEmpty());
    boolean isSettled =
        route.active().isDirect()
            && !prober.hasSilentTarget()
            && (route.backup() != null || failedSearchCount >= MAX_PROMPT_SEARCH_COUNT);
    if (isMonitoring
        && (!isSettled || scheduler.getNanoTime() - probedNanos >= IDLE_PROBE_INTERVAL_NANOS)) {
      probePaths();
    }
  }

  /**
   * Counts only ticks in which the detour has delivered, so a stall or a partition counts for
   * nothing.
   */
  private void countDirectSilence() {
    if (hasDirectRead || route.active().isDirect()) {
      hasDirectRead = false;
      directSilentTickCount = 0;
    } else if (silence.hasReadSince(scheduler.getNanoTime() - TICK_INTERVAL.toNanos())) {
      directSilentTickCount++;
    }
    publishRoute(route);
  }

  private List<String> listTransitRegions() {
    return context.peers().listRegions().stream()
        .filter(name -> !name.equals(region) && !name.equals(context.region()))
        .toList();
  }

  private void probePaths() {
    long nowNanos = scheduler.getNanoTime();
    boolean isUrgent = false;
    if (silence.hasReadSince(probedNanos)) {
      silentRoundCount = 0;
    } else if (nowNanos - probedNanos > getRoundTripNanos(route.active())) {
      isUrgent = ++silentRoundCount <= MAX_URGENT_SEARCH_COUNT;
    }
    probedNanos = nowNanos;
    prober.updateTargets();
    Route probed = route;
    probePath(probed.active());
    if (!probed.includes(NetworkPath.DIRECT)) {
      probePath(NetworkPath.DIRECT);
    }
    if (probed.backup() != null) {
      probePath(probed.backup());
    }
    if (isUrgent || (probed.backup() == null && !isSearching)) {
      searchForwarder();
    }
  }

  /** Probes the next node of every other region. The first response shows the shortest detour. */
  private void searchForwarder() {
    isSearching = true;
    searchCount++;
    CompletableFuture.allOf(
            listTransitRegions().stream()
                .map(this::selectCandidate)
                .filter(path -> path != null)
                .map(this::probePath)
                .toArray(CompletableFuture[]::new))
        .thenRun(
            () -> {
              isSearching = false;
              failedSearchCount = route.backup() == null ? failedSearchCount + 1 : 0;
            });
  }

  /** Each node has its own order, so nodes that leave one forwarder spread over the others. */
  private @Nullable NetworkPath selectCandidate(String transitRegion) {
    List<Integer> nodeIds =
        context.peers().listPeers(transitRegion).stream()
            .map(Peer::nodeId)
            .filter(nodeId -> !route.includes(new NetworkPath(nodeId, transitRegion)))
            .sorted(
                Comparator.comparingInt(
                    nodeId -> Hashing.murmur3_32_fixed(context.nodeId()).hashInt(nodeId).asInt()))
            .toList();
    return nodeIds.isEmpty()
        ? null
        : new NetworkPath(nodeIds.get(Math.floorMod(searchCount, nodeIds.size())), transitRegion);
  }

  private CompletableFuture<Void> probePath(NetworkPath path) {
    long sentNanos = scheduler.getNanoTime();
    return prober
        .probePath(path)
        .thenAccept(
            isAnswered -> {
              if (isAnswered) {
                handleResponse(path, sentNanos);
              } else {
                handleFailure(path);
              }
            });
  }

  private void handleResponse(NetworkPath path, long sentNanos) {
    long nowNanos = scheduler.getNanoTime();
    roundTripSamples
        .computeIfAbsent(path, _ -> EvictingQueue.create(ROUND_TRIP_SAMPLE_COUNT))
        .add(nowNanos - sentNanos);
    if (path.equals(route.active())) {
      silence.recordProbeResponse(nowNanos);
      silence.setRoundTripNanos(getRoundTripNanos(path));
      return;
    }
    if (!silence.hasReadSince(sentNanos)) {
      scheduleFailover(path, sentNanos);
    }
    if (path.isDirect()) {
      recordDirectResponse(nowNanos - sentNanos - getRoundTripNanos(path));
    } else if (route.backup() == null) {
      publishRoute(new Route(route.active(), path));
    }
  }

  private void handleFailure(NetworkPath path) {
    if (path.isDirect()) {
      directRecoveryNanos = OptionalLong.empty();
    }
    if (path.equals(route.backup())) {
      publishRoute(new Route(route.active(), null));
      requestProbes();
    }
  }

  /** Gives the active path time to answer the probe that it was sent at {@code sentNanos}. */
  private void scheduleFailover(NetworkPath path, long sentNanos) {
    long elapsedNanos = scheduler.getNanoTime() - sentNanos;
    long timeoutNanos = getRoundTripNanos(route.active()) * 3 / 2;
    // Whatever has delayed this response, such as a paused process, may delay the other one too.
    long delayNanos = Math.min(elapsedNanos - getRoundTripNanos(path), MAX_PROBE_DELAY_NANOS);
    scheduler.schedule(
        Duration.ofNanos(Math.max(timeoutNanos - elapsedNanos, delayNanos)),
        () -> {
          if (sentNanos - switchedNanos >= 0 && !silence.hasReadSince(sentNanos)) {
            LOG.warn("Region={} is silent on {}; using {}", region, route.active(), path);
            switchRoute(new Route(path, path.equals(route.backup()) ? null : route.backup()));
          }
        });
  }

  private void recordDirectResponse(long delayNanos) {
    hasDirectRead = true;
    long nowNanos = scheduler.getNanoTime();
    if (directRecoveryNanos.isEmpty() || delayNanos > MAX_PROBE_DELAY_NANOS) {
      directRecoveryNanos = OptionalLong.of(nowNanos);
    }
    long healthyNanos = nowNanos - directRecoveryNanos.getAsLong();
    if (healthyNanos >= RECOVERY_TIME.toNanos()) {
      LOG.info("Region={} answers on the direct link again", region);
      switchRoute(new Route(NetworkPath.DIRECT, route.active()));
    } else if (healthyNanos >= RECOVERY_TIME.toNanos() / 2) {
      // Its connections then open before they are needed.
      publishRoute(new Route(route.active(), NetworkPath.DIRECT));
    }
  }

  private long getRoundTripNanos(NetworkPath path) {
    Queue<Long> samples = roundTripSamples.get(path);
    return samples == null ? INITIAL_ROUND_TRIP_NANOS : Collections.min(samples);
  }

  private void switchRoute(Route newRoute) {
    switchedNanos = scheduler.getNanoTime();
    directRecoveryNanos = OptionalLong.empty();
    silence.recordRead(switchedNanos);
    silence.setRoundTripNanos(getRoundTripNanos(newRoute.active()));
    publishRoute(newRoute);
  }

  private void publishRoute(Route newRoute) {
    Route newCopyRoute =
        newRoute.active().isDirect() || directSilentTickCount >= MAX_SILENT_TICKS_FOR_COPIES
            ? newRoute
            : new Route(NetworkPath.DIRECT, newRoute.active());
    if (newRoute.equals(route) && newCopyRoute.equals(copyRoute)) {
      return;
    }
    route = newRoute;
    copyRoute = newCopyRoute;
    roundTripSamples.keySet().removeIf(path -> !path.isDirect() && !newRoute.includes(path));
    listTransitRegions().stream().filter(measuredRegions::add).forEach(this::registerGauge);
    context.onRouteChange().run();
  }

  private void registerGauge(String transitRegion) {
    Gauge.builder(
            DETOUR_GAUGE_NAME, () -> route.active().transitRegion().equals(transitRegion) ? 1 : 0)
        .description("1 while this node's calls to the target region cross the transit region")
        .tags("target_region", region, "transit_region", transitRegion)
        .register(context.meters());
  }
}

package io.homeward.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.common.WallClock;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the reference of an index node's wall clock to the median of the system clocks of its
 * region's index nodes, or of all regions' if its own has fewer than three. So no single clock
 * expires an upload or a key, ends a grace period or delays an erasure. The clock is unconfirmed
 * until two peers have answered. Runs on the client's scheduler.
 */
public final class ClockSynchronizer {
  private static final Logger LOG = LoggerFactory.getLogger(ClockSynchronizer.class);
  private static final RpcMethod<Empty, Int64Value> READ_CORRECTED_CLOCK =
      new RpcMethod<>(
          239,
          "cluster.readCorrectedClock",
          Callers.INDEX_NODES,
          Empty.parser(),
          Int64Value.parser());
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration INITIAL_PERIOD = Duration.ofMillis(200);
  private static final Duration MAX_READING_AGE = Duration.ofSeconds(5);

  /** Bounds the error of a reading. */
  private static final Duration MAX_ROUND_TRIP_TIME = WallClock.TOLERANCE.dividedBy(2);

  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, MAX_ROUND_TRIP_TIME);

  /** The fewest clocks whose median one wrong clock cannot determine. */
  private static final int MIN_CLOCK_COUNT = 3;

  private record Reading(long epochMillis, long receivedNanos) {
    long extrapolateMillis(long nowNanos) {
      return epochMillis + TimeUnit.NANOSECONDS.toMillis(nowNanos - receivedNanos);
    }
  }

  private final Node self;
  private final Supplier<ClusterSnapshot> snapshots;
  private final WallClock clock;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final Map<Integer, Reading> readingsByNodeId = new HashMap<>();
  private boolean isSkewed;

  public ClockSynchronizer(
      Node self, Supplier<ClusterSnapshot> snapshots, WallClock clock, RpcClient client) {
    this.self = self;
    this.snapshots = snapshots;
    this.clock = clock;
    this.client = client;
    scheduler = client.getScheduler();
  }

  public Cancellable start(RpcServer server) {
    server.register(
        ClusterMethods.READ_SYSTEM_CLOCK,
        scheduler,
        (_, _) -> completedFuture(Int64Value.of(clock.getSystemMillis())));
    server.register(
        READ_CORRECTED_CLOCK,
        scheduler,
        (_, _) -> completedFuture(Int64Value.of(clock.getEpochMillis())));
    clock.requireReference();
    scheduler.execute(this::surveyUntilConfirmed);
    return scheduler.scheduleRepeatedly(PERIOD, this::requestReadings);
  }

  /** The node's replicas wait for the first reference. */
  private void surveyUntilConfirmed() {
    if (!clock.isConfirmed()) {
      requestReadings();
      scheduler.schedule(INITIAL_PERIOD, this::surveyUntilConfirmed);
    }
  }

  private void requestReadings() {
    listPeerIds().forEach(this::requestReading);
  }

  private List<Integer> listPeerIds() {
    List<Node> peers =
        snapshots.get().getIndexNodes().stream()
            .filter(node -> node.getId() != self.getId())
            .toList();
    List<Node> regionalPeers =
        peers.stream().filter(node -> node.getRegion().equals(self.getRegion())).toList();
    return (regionalPeers.size() + 1 < MIN_CLOCK_COUNT ? peers : regionalPeers)
        .stream().map(Node::getId).toList();
  }

  private void requestReading(int nodeId) {
    long sentNanos = scheduler.getNanoTime();
    // A starting node benefits from the clocks that its peers have read, and that may be down now.
    var method = clock.isConfirmed() ? ClusterMethods.READ_SYSTEM_CLOCK : READ_CORRECTED_CLOCK;
    client
        .call(nodeId, method, Empty.getDefaultInstance(), OPTIONS)
        .thenAccept(
            response -> {
              long nowNanos = scheduler.getNanoTime();
              // After a pause of this process, an answer can arrive ahead of its timeout.
              if (nowNanos - sentNanos <= MAX_ROUND_TRIP_TIME.toNanos()) {
                readingsByNodeId.put(nodeId, new Reading(response.getValue(), nowNanos));
                updateReference(nowNanos);
              }
            });
  }

  private void updateReference(long nowNanos) {
    readingsByNodeId
        .values()
        .removeIf(reading -> nowNanos - reading.receivedNanos() > MAX_READING_AGE.toNanos());
    long systemMillis = clock.getSystemMillis();
    long[] times =
        LongStream.concat(
                LongStream.of(systemMillis),
                readingsByNodeId.values().stream()
                    .mapToLong(reading -> reading.extrapolateMillis(nowNanos)))
            .sorted()
            .toArray();
    if (times.length < MIN_CLOCK_COUNT) {
      return;
    }
    long medianMillis = estimateMedianMillis(times);
    clock.setReference(medianMillis);
    boolean wasSkewed = isSkewed;
    isSkewed = Math.abs(systemMillis - medianMillis) > WallClock.TOLERANCE.toMillis();
    if (isSkewed && !wasSkewed) {
      LOG.warn(
          "The system clock differs by skewMillis={} from the median of the region's index nodes; using the median",
          systemMillis - medianMillis);
    }
  }

  /**
   * Returns the time nearest to this node's that may be the median of all clocks, whatever the
   * absent ones read. The first estimate has no earlier one to keep, so it ignores those.
   */
  private long estimateMedianMillis(long[] sortedTimes) {
    int clockCount =
        clock.isConfirmed()
            ? Math.max(sortedTimes.length, listPeerIds().size() + 1)
            : sortedTimes.length;
    int highIndex = clockCount / 2;
    return highIndex >= sortedTimes.length
        ? clock.getEpochMillis()
        : Math.clamp(
            clock.getEpochMillis(),
            sortedTimes[sortedTimes.length - 1 - highIndex],
            sortedTimes[highIndex]);
  }
}

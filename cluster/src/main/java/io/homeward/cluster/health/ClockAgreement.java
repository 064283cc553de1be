package io.homeward.cluster.health;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.common.WallClock;
import io.homeward.protocol.cluster.ClockReading;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the time by which an index node may delete data: that of the slowest clock among its
 * region's index nodes and some nodes of every region. While those differ by more than {@link
 * #MAX_SPREAD}, there is no such time. Nor is there one after a {@link ClockJump}. Runs on the
 * client's scheduler.
 */
public final class ClockAgreement {
  /** S3 refuses a signature from a clock that is further off. */
  private static final Duration MAX_SPREAD = Duration.ofMinutes(15);

  private static final Logger LOG = LoggerFactory.getLogger(ClockAgreement.class);
  private static final RpcMethod<Empty, ClockReading> READ_CLOCK =
      new RpcMethod<>(
          238, "cluster.readClock", Callers.INDEX_NODES, Empty.parser(), ClockReading.parser());
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final CallOptions OPTIONS = new CallOptions(TrafficClass.CONTROL, PERIOD);

  /** How long a starting node waits for the clocks that do not answer. */
  private static final Duration FIRST_READING_TIMEOUT = Duration.ofSeconds(10);

  /** Besides the region's own index nodes. */
  private static final int MAX_PEER_COUNT_PER_REGION = 5;

  private record Sample(long systemMillis, long receivedMillis) {}

  private record NodeTime(String nodeName, long epochMillis) {}

  private final Node self;
  private final Supplier<ClusterSnapshot> snapshots;
  private final WallClock clock;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final long startMillis;

  /** A silent node's sample stays, so a fault cannot leave only the wrong clocks to agree. */
  private final Map<Integer, Sample> samplesByNodeId = new HashMap<>();

  private final ClockJump jump;
  private final AgreedTimeFloor floor;
  private volatile String fault = "";

  public ClockAgreement(
      Node self,
      Supplier<ClusterSnapshot> snapshots,
      WallClock clock,
      RpcClient client,
      ClockJump.Store jumpStore,
      ClockJump.Store agreedTimeStore) {
    this.self = self;
    this.snapshots = snapshots;
    this.clock = clock;
    this.client = client;
    scheduler = client.getScheduler();
    startMillis = getMonotonicMillis();
    jump = new ClockJump(jumpStore, startMillis);
    floor = new AgreedTimeFloor(agreedTimeStore, startMillis);
  }

  /** A node without the index role only answers. */
  public Cancellable start(RpcServer server, MeterRegistry meters) {
    server.register(READ_CLOCK, scheduler, (_, _) -> completedFuture(readClock()));
    if (!self.getRolesList().contains(Role.ROLE_INDEX)) {
      return () -> {};
    }
    Gauge.builder("homeward.clock.expiry.suspended", () -> fault.isEmpty() ? 0 : 1)
        .description(
            "1 while nothing is deleted by time, because the clocks disagree or have jumped")
        .register(meters);
    scheduler.execute(this::surveyClocks);
    return scheduler.scheduleRepeatedly(PERIOD, this::surveyClocks);
  }

  /** Returns why the clocks allow no deletion, or an empty string. Any thread may call. */
  public String describeFault() {
    return fault;
  }

  private ClockReading readClock() {
    var reading = ClockReading.newBuilder().setSystemMillis(clock.getSystemMillis());
    if (clock.isConfirmed() && self.getRolesList().contains(Role.ROLE_INDEX)) {
      reading.setTrustedMillis(
          jump.advanceTrustedMillis(clock.getEpochMillis(), getMonotonicMillis()));
    }
    return reading.build();
  }

  private void addSample(Node peer, ClockReading reading) {
    samplesByNodeId.put(peer.getId(), new Sample(reading.getSystemMillis(), getMonotonicMillis()));
    // A node that restarted during a jump has not seen it.
    if (reading.hasTrustedMillis() && peer.getRegion().equals(self.getRegion())) {
      jump.adoptTrustedMillis(reading.getTrustedMillis(), getMonotonicMillis());
    }
  }

  private void surveyClocks() {
    List<Node> peers = listPeers(snapshots.get());
    samplesByNodeId.keySet().retainAll(peers.stream().map(Node::getId).toList());
    for (Node peer : peers) {
      client
          .call(peer.getId(), READ_CLOCK, Empty.getDefaultInstance(), OPTIONS)
          .thenAccept(reading -> addSample(peer, reading));
    }
    if (clock.isConfirmed()) {
      compareClocks(peers);
    }
  }

  private List<Node> listPeers(ClusterSnapshot snapshot) {
    if (snapshot.featureVersion() < FeatureVersion.V5) {
      return List.of();
    }
    Map<String, Integer> countsByRegion = new HashMap<>();
    List<Node> peers = new ArrayList<>();
    for (Node node : snapshot.getNodes()) {
      boolean isPeer =
          (node.getRegion().equals(self.getRegion())
                  && node.getRolesList().contains(Role.ROLE_INDEX))
              || countsByRegion.merge(node.getRegion(), 1, Integer::sum)
                  <= MAX_PEER_COUNT_PER_REGION;
      if (isPeer && node.getId() != self.getId()) {
        peers.add(node);
      }
    }
    return peers;
  }

  private void compareClocks(List<Node> peers) {
    long nowMillis = getMonotonicMillis();
    List<NodeTime> times = new ArrayList<>();
    times.add(new NodeTime(self.getName(), clock.getSystemMillis()));
    for (Node peer : peers) {
      Sample sample = samplesByNodeId.get(peer.getId());
      if (sample != null) {
        times.add(
            new NodeTime(
                peer.getName(), sample.systemMillis() + nowMillis - sample.receivedMillis()));
      }
    }
    long correctedMillis = clock.getEpochMillis();
    long trustedMillis = jump.advanceTrustedMillis(correctedMillis, nowMillis);
    long jumpMillis = correctedMillis - trustedMillis;
    jump.saveIfDue(jumpMillis > MAX_SPREAD.toMillis(), nowMillis);
    NodeTime slowest = Collections.min(times, comparingLong(NodeTime::epochMillis));
    NodeTime fastest = Collections.max(times, comparingLong(NodeTime::epochMillis));
    setFault(findFault(slowest, fastest, jumpMillis));
    boolean hasUnreadClock = times.size() <= peers.size();
    if (!fault.isEmpty()
        || (hasUnreadClock && nowMillis - startMillis < FIRST_READING_TIMEOUT.toMillis())) {
      clock.setAgreedMillis(OptionalLong.empty());
      return;
    }
    long agreedMillis = Math.min(slowest.epochMillis(), trustedMillis);
    long floorMillis = floor.advanceFloor(agreedMillis, hasUnreadClock, nowMillis);
    // A clock that this process has never read may be the only right one.
    clock.setAgreedMillis(
        OptionalLong.of(Math.min(agreedMillis, floorMillis + MAX_SPREAD.toMillis())));
  }

  private String findFault(NodeTime slowest, NodeTime fastest, long jumpMillis) {
    Duration spread = Duration.ofMillis(fastest.epochMillis() - slowest.epochMillis());
    if (spread.compareTo(MAX_SPREAD) > 0) {
      return "the clock of %s is %d minutes ahead of that of %s"
          .formatted(fastest.nodeName(), spread.toMinutes(), slowest.nodeName());
    }
    return jumpMillis > MAX_SPREAD.toMillis()
        ? "the clocks of region %s have jumped ahead, which is trusted after another %d minutes"
            .formatted(
                self.getRegion(), Duration.ofMillis(jumpMillis).minus(MAX_SPREAD).toMinutes())
        : "";
  }

  private void setFault(String newFault) {
    if (fault.isEmpty() && !newFault.isEmpty()) {
      LOG.warn("Nothing is deleted by time, because {}", newFault);
    } else if (!fault.isEmpty() && newFault.isEmpty()) {
      LOG.info("The clocks agree again, so deletions by time resume");
    }
    fault = newFault;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime());
  }
}

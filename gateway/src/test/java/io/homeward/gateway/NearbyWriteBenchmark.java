package io.homeward.gateway;

import com.google.common.math.Quantiles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Deadlines;
import io.homeward.common.load.FlowId;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewayMetrics;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.MemoryBudgets;
import io.homeward.gateway.common.SharedLinkState;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.gateway.encryption.MasterKeys;
import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.session.Chunk;
import io.homeward.gateway.session.ChunkKind;
import io.homeward.gateway.session.ChunkWriter;
import io.homeward.gateway.session.HomeSessions;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.Replica;
import io.homeward.rpc.Envelope;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageMethods;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Prints the latency and the traffic of small uploads' nearby writes in a region of {@link
 * NoisyMachine}s, in virtual time. The gateways' writers are real, and the storage nodes only
 * answer. Each argument is a seed. See journal/decisions/nearby-traffic.md.
 */
final class NearbyWriteBenchmark {
  private static final int NODE_COUNT = Integer.getInteger("nodes", 48);
  private static final int LOOP_COUNT = Integer.getInteger("loops", 2);
  private static final int UPLOADS_PER_NODE_SECOND = Integer.getInteger("rate", 1250);
  private static final int FIXED_SIZE = Integer.getInteger("size", 0);
  private static final int MEDIAN_STOLEN_PERCENT = Integer.getInteger("stolenPercent", 15);
  private static final boolean HAS_SLOW_DISKS = Boolean.getBoolean("slowDisks");
  private static final Duration WARM_UP = Duration.ofSeconds(4);
  private static final Duration DURATION = Duration.ofSeconds(Integer.getInteger("seconds", 12));

  /** Stands in for admission: a loop refuses uploads beyond one second's worth. */
  private static final int MAX_UPLOADS_PER_LOOP = UPLOADS_PER_NODE_SECOND / LOOP_COUNT;

  /** The share of the uploaded bytes that the link takes home during the burst. */
  private static final double COPIED_SHARE = 0.4;

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final InMemoryClusterView view =
      new InMemoryClusterView(TestMaps.createMap(NODE_COUNT, 1, "sin", "usw"));
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final GatewayMetrics metrics = GatewayMetrics.register(meters);
  private final Map<Integer, NoisyMachine> machines = new HashMap<>();
  private final List<Loop> loops = new ArrayList<>();
  private final SimulatedNetwork network;
  private Totals totals = new Totals();

  /** What has happened since the warm-up. */
  private static final class Totals {
    final ImmutableDoubleArray.Builder waitsMillis = ImmutableDoubleArray.builder();
    long refusedCount;
    long uploadedBytes;
    long replicaBytes;
    long remoteOnlyBytes;
    long appendCount;
    long extentCount;
    long codedBytes;
  }

  private NearbyWriteBenchmark(long seed) {
    var random = new SplittableRandom(seed);
    network = new SimulatedNetwork(scheduler, random.split());
    network.dropPayloadContents();
    network.setDelay((_, _) -> Duration.ofNanos(500_000));
    network.setTransport((message, _, byteCount, onSent) -> transmit(message, byteCount, onSent));
    for (int nodeId = NODE_COUNT + 1; nodeId <= 2 * NODE_COUNT; nodeId++) {
      double stolenShare = MEDIAN_STOLEN_PERCENT / 100.0 * Math.exp(0.7 * random.nextGaussian());
      var machine =
          new NoisyMachine(
              scheduler, random.split(), stolenShare, nodeId % 8 == 0 && HAS_SLOW_DISKS);
      machines.put(nodeId, machine);
      var endpoint = network.addNode(nodeId, machine.process);
      endpoint.registerWithPayload(
          StorageMethods.APPEND, machine.process, (_, _) -> answerAppend(machine));
      var linkState = new SharedLinkState();
      for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
        loops.add(new Loop(nodeId, loopIndex, endpoint, linkState, random.split()));
      }
    }
  }

  public static void main(String[] seeds) {
    for (String seed : seeds) {
      new NearbyWriteBenchmark(Long.parseLong(seed)).runLoad();
    }
  }

  private void runLoad() {
    scheduler.runFor(Duration.ofSeconds(2));
    loops.forEach(Loop::scheduleUpload);
    scheduler.runFor(WARM_UP);
    totals = new Totals();
    double initialHedgeCount = metrics.hedges().count();
    long initialReleaseCount = countReleases();
    scheduler.runFor(DURATION);
    double[] waitsMillis = totals.waitsMillis.build().toArray();
    Map<Integer, Double> permilles =
        Quantiles.scale(1000).indexes(500, 900, 990, 999).compute(waitsMillis);
    System.out.printf(
        "p50 %.1f, p90 %.1f, p99 %.1f, p99.9 %.0f ms; %.2f%% refused; %.2f replica bytes per byte; %.1f%% of"
            + " bytes without a local replica; %.1f%% hedged; %.2f appends per upload; %.2f"
            + " extents per loop and second; %.0f%% coded; %.3f releases per upload%n",
        permilles.get(500),
        permilles.get(900),
        permilles.get(990),
        permilles.get(999),
        100.0 * totals.refusedCount / (totals.refusedCount + waitsMillis.length),
        (double) totals.replicaBytes / totals.uploadedBytes,
        100.0 * totals.remoteOnlyBytes / totals.uploadedBytes,
        100 * (metrics.hedges().count() - initialHedgeCount) / waitsMillis.length,
        (double) totals.appendCount / waitsMillis.length,
        (double) totals.extentCount / loops.size() / DURATION.toSeconds(),
        100.0 * totals.codedBytes / totals.uploadedBytes,
        (double) (countReleases() - initialReleaseCount) / waitsMillis.length);
  }

  private long countReleases() {
    return loops.stream()
        .flatMap(loop -> loop.catalog.rows.values().stream())
        .mapToLong(row -> row.released.size())
        .sum();
  }

  private void transmit(SimulatedNetwork.Message message, int byteCount, Runnable onSent) {
    if (byteCount > 0) {
      totals.replicaBytes += byteCount;
      totals.appendCount++;
    }
    machines
        .get(message.sourceNodeId())
        .sendBytes(
            byteCount, () -> machines.get(message.targetNodeId()).receiveBytes(byteCount, onSent));
  }

  private static CompletableFuture<Envelope<AppendResponse>> answerAppend(NoisyMachine machine) {
    var response = AppendResponse.newBuilder().setStatus(AppendStatus.APPEND_STATUS_OK).build();
    var synced = new CompletableFuture<Envelope<AppendResponse>>();
    machine.syncDisk(() -> machine.process.execute(() -> synced.complete(Envelope.of(response))));
    return synced;
  }

  /** One event loop of a gateway, and its clients. */
  private final class Loop {
    private final int nodeId;
    private final NoisyMachine machine;
    private final RandomGenerator random;
    private final RegionSelector regions;
    private final HomeSessions sessions;
    private final FakeCatalog catalog = new FakeCatalog(scheduler);
    private int uploadCount;

    Loop(
        int nodeId,
        int loopIndex,
        SimulatedNetwork.Endpoint endpoint,
        SharedLinkState linkState,
        SplittableRandom seeds) {
      this.nodeId = nodeId;
      machine = machines.get(nodeId);
      random = seeds.split();
      GatewaySettings settings =
          GatewaySettings.DEFAULTS.withNearbyCoding(!Boolean.getBoolean("noCoding"));
      var context =
          new GatewayContext(
              nodeId,
              "usw",
              loopIndex,
              LOOP_COUNT,
              endpoint,
              view,
              new InMemoryClusterHealth(),
              seeds.split(),
              meters,
              linkState,
              MemoryBudgets.create(settings),
              new ContentKeys(view, /* encryptsByDefault= */ true, MasterKeys.NONE));
      var index = new FakeIndex(scheduler, catalog);
      regions = new RegionSelector(context);
      sessions =
          new HomeSessions(
              context,
              new ExtentCatalogClient(catalog, view, seeds.split()),
              index,
              session -> new ChunkWriter(settings, context, metrics, index, session));
      machine.process.scheduleRepeatedly(Deadlines.CHECK_INTERVAL, this::runMaintenance);
    }

    private void runMaintenance() {
      ChunkWriter writer = sessions.findWriter("sin");
      if (writer != null) {
        writer.getExtents(regions.getRegion("usw"));
      }
      sessions.maintainSessions();
    }

    void scheduleUpload() {
      double meanGapNanos = 1e9 * LOOP_COUNT / UPLOADS_PER_NODE_SECOND;
      scheduler.schedule(
          Duration.ofNanos((long) (meanGapNanos * random.nextExponential())),
          () -> {
            scheduleUpload();
            int size = drawSize();
            machine.receiveBytes(size, () -> machine.process.execute(() -> startUpload(size)));
          });
    }

    /** The load generator's "peak" mix, without the 0.5% of its bytes in large uploads. */
    private int drawSize() {
      return FIXED_SIZE > 0
          ? FIXED_SIZE
          : (int) Math.min(1 << 20, 20_000 + 16_500 * Math.exp(1.15 * random.nextGaussian()));
    }

    private void startUpload(int size) {
      if (uploadCount >= MAX_UPLOADS_PER_LOOP) {
        totals.refusedCount++;
        return;
      }
      uploadCount++;
      Objects.requireNonNull(sessions.findWriter("sin"))
          .writeChunk(
              new Chunk(
                  /* index= */ 0,
                  size,
                  SimulatedNetwork.createZeros(size),
                  /* source= */ null,
                  ChunkKind.SMALL,
                  () -> regions.getRegion("usw"),
                  new Upload()));
    }

    private final class Upload implements Chunk.Listener {
      private final long startNanos = scheduler.getNanoTime();

      @Override
      public void onStored(Chunk chunk, Chunk.StoredRange range) {
        uploadCount--;
        range.extent().commitRange();
        totals.waitsMillis.add((scheduler.getNanoTime() - startNanos) / 1e6);
        totals.uploadedBytes += chunk.length;
        totals.codedBytes +=
            Placements.isCoded(range.extent().getLocation().getPlacement().getLayout())
                ? chunk.length
                : 0;
        totals.extentCount += range.offset() == 0 ? 1 : 0;
        if (range.extent().getLocation().getPlacement().getReplicasList().stream()
            .noneMatch(replica -> replica.getNodeId() == nodeId)) {
          totals.remoteOnlyBytes += chunk.length;
        }
        // The commit and its answer, the response, and the copy home.
        machine.sendBytes(0, () -> machine.receiveBytes(0, () -> {}));
        machine.sendBytes(0, () -> {});
        if (random.nextDouble() < COPIED_SHARE) {
          List<Integer> sourceIds =
              range.extent().getLocation().getPlacement().getReplicasList().stream()
                  .filter(replica -> replica.getCodeIndex() < 4)
                  .map(Replica::getNodeId)
                  .toList();
          machines
              .get(sourceIds.get(random.nextInt(sourceIds.size())))
              .sendBytes(chunk.length, () -> {});
        }
      }

      @Override
      public void onFailed(Throwable failure) {
        throw new AssertionError(failure);
      }

      @Override
      public RequestDeadline getDeadline() {
        return new RequestDeadline(machine.process, () -> true);
      }

      @Override
      public boolean mayHaveSentLastByte() {
        return true;
      }

      @Override
      public boolean isAcceptingBytes() {
        return false;
      }

      @Override
      public FlowId getFlowId() {
        throw new UnsupportedOperationException();
      }

      @Override
      public void onRelayed(long delayNanos) {
        throw new UnsupportedOperationException();
      }
    }
  }
}

package io.homeward.linksimulator;

import static io.homeward.linksimulator.ModelCluster.toDuration;

import io.homeward.linksimulator.ModelCluster.Stalls;
import io.homeward.rpc.pacing.LinkPacer;
import io.homeward.rpc.pacing.PacedStream;
import io.homeward.rpc.pacing.SendBudget;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** A node of a {@link ModelCluster}: its pacer, a thread that writes, and a model of TCP. */
final class ModelNode {
  private static final int CONNECTIONS_PER_TRANSFER = 4;
  private static final long MAX_HELD_BYTES = 8 << 20;

  private final ModelCluster cluster;
  private final int nodeId;
  private final SimulatedScheduler pacerThread;
  private final SimulatedScheduler writerThread;
  private final LinkPacer pacer;
  private final Map<SimulatedScheduler, Long> pauseEndNanosByThread = new HashMap<>();

  ModelNode(ModelCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    Duration clockOffset = Duration.ofSeconds(cluster.random.nextInt(-1000, 1000));
    pacerThread = cluster.clock.createProcess(clockOffset);
    writerThread = cluster.clock.createProcess(clockOffset);
    SimulatedNetwork.Endpoint endpoint = cluster.network.addNode(nodeId, pacerThread);
    String region = cluster.findPeer(nodeId).orElseThrow().region();
    var options =
        new RpcNodeOptions(
            nodeId, region, null, Optional.empty(), null, cluster.fixedBitsPerSecond);
    pacer = new LinkPacer(options, cluster, endpoint, endpoint, new SimpleMeterRegistry());
    scheduleStall(() -> cluster.threadStalls, List.of(pacerThread));
    scheduleStall(() -> cluster.threadStalls, List.of(writerThread));
    scheduleStall(() -> cluster.processStalls, List.of(pacerThread, writerThread));
  }

  /** Sends {@code sizeBytes} to a random receiver, and then runs {@code onSent}. */
  void startTransfer(long sizeBytes, boolean isRead, Runnable onSent) {
    int targetId = cluster.senderCount + 1 + cluster.random.nextInt(ModelCluster.RECEIVER_COUNT);
    for (int i = 0; i < CONNECTIONS_PER_TRANSFER; i++) {
      var connection =
          new Connection(
              pacer.createBudget(ModelCluster.TARGET_REGION, targetId, isRead, writerThread),
              sizeBytes / CONNECTIONS_PER_TRANSFER,
              i == 0 ? onSent : () -> {});
      writerThread.execute(connection::requestTurns);
    }
  }

  void startBacklog(boolean isRead) {
    startTransfer(Long.MAX_VALUE / 1024, isRead, () -> {});
  }

  void pause(Duration duration) {
    extendPause(pacerThread, duration);
    extendPause(writerThread, duration);
  }

  void stallRepeatedly(Stalls stalls) {
    scheduleStall(() -> stalls, List.of(pacerThread, writerThread));
  }

  void stop() {
    pacerThread.stop();
    writerThread.stop();
    cluster.network.removeNode(nodeId);
  }

  private void scheduleStall(Supplier<Stalls> source, List<SimulatedScheduler> threads) {
    Stalls stalls = source.get();
    double gapSeconds = 0.1;
    if (stalls.timeFraction() > 0) {
      double meanSeconds = stalls.meanMillis() / 1000;
      double stallSeconds = cluster.random.nextExponential() * meanSeconds;
      threads.forEach(thread -> extendPause(thread, toDuration(stallSeconds)));
      gapSeconds =
          stallSeconds
              + cluster.random.nextExponential() * meanSeconds * (1 / stalls.timeFraction() - 1);
    }
    cluster.clock.schedule(toDuration(gapSeconds), () -> scheduleStall(source, threads));
  }

  private void extendPause(SimulatedScheduler thread, Duration duration) {
    long nowNanos = cluster.clock.getNanoTime();
    long endNanos = pauseEndNanosByThread.merge(thread, nowNanos + duration.toNanos(), Math::max);
    thread.pause(Duration.ofNanos(endNanos - nowNanos));
  }

  /** Resends lost bytes after a round trip, and accepts no more while too many are missing. */
  private final class Connection implements PacedStream {
    private final SendBudget budget;
    private final Runnable onSent;
    private long unsentBytes;
    private long missingBytes;

    Connection(SendBudget budget, long sizeBytes, Runnable onSent) {
      this.budget = budget;
      this.onSent = onSent;
      unsentBytes = sizeBytes;
    }

    void requestTurns() {
      if (getSendableBytes() > 0) {
        budget.offer(this);
      }
    }

    @Override
    public long getSendableBytes() {
      double windowBytes = cluster.link.bytesPerSecond * cluster.link.roundTripSeconds;
      boolean isWritable =
          missingBytes < windowBytes / CONNECTIONS_PER_TRANSFER / cluster.senderCount;
      return isWritable ? Math.min(unsentBytes, MAX_HELD_BYTES) : 0;
    }

    @Override
    public void send(int sizeBytes) {
      unsentBytes -= sizeBytes;
      transmit(sizeBytes);
      if (unsentBytes == 0) {
        onSent.run();
      }
    }

    private void transmit(int sizeBytes) {
      int lostBytes = cluster.transmit(nodeId, sizeBytes);
      if (lostBytes > 0) {
        missingBytes += lostBytes;
        cluster.clock.schedule(
            toDuration(cluster.link.roundTripSeconds * cluster.random.nextDouble(1, 1.25)),
            () -> {
              missingBytes -= lostBytes;
              budget.recordRetransmission(lostBytes);
              transmit(lostBytes);
              writerThread.execute(this::requestTurns);
            });
      }
    }
  }
}

package io.homeward.linksimulator;

import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The production pacers of a sending region and its receivers, on a {@link ModelLink} in virtual
 * time. Node ids start at 1, senders first. The same seed gives the same run.
 */
final class ModelCluster implements PeerDirectory {
  static final String SOURCE_REGION = "usw";
  static final String TARGET_REGION = "sin";
  static final int RECEIVER_COUNT = 5;
  private static final double LOCAL_DELAY_SECONDS = 0.0005;
  private static final int SMALL_PACKET_BYTES = 100;

  /**
   * One measured interval.
   *
   * @param utilization the delivered bytes over the link's capacity
   * @param p99QueueMillis what the link's queues add to a small packet of a random sender
   * @param dropFraction the share of bytes that a full queue dropped
   */
  record Score(double utilization, double p99QueueMillis, double dropFraction) {
    @Override
    public String toString() {
      return "%5.1f%% p99 %5.1f ms drop %6.3f%%"
          .formatted(100 * utilization, p99QueueMillis, 100 * dropFraction);
    }
  }

  /** Pauses of exponentially distributed length that cover {@code timeFraction} of the time. */
  record Stalls(double meanMillis, double timeFraction) {
    static final Stalls NONE = new Stalls(0, 0);
  }

  final SimulatedScheduler clock = new SimulatedScheduler();
  final ModelLink link = new ModelLink(clock);
  final SplittableRandom random;
  final SimulatedNetwork network;
  final int senderCount;
  final OptionalLong fixedBitsPerSecond;

  /** The mean of a random delay of each message, outside the link's queue. */
  double jitterMillis = 0.1;

  /** The most by which a sender's path is longer than its shortest, for about a second each. */
  double wanderMillis;

  /** The most by which all paths together are delayed, for 100 ms each, as by a stalled router. */
  double commonDelayMillis;

  /** Of each thread separately, as on saturated CPUs. */
  Stalls threadStalls = new Stalls(0.3, 0.02);

  /** Of all threads of a node at once, as in a collection or on a crowded hypervisor. */
  Stalls processStalls = Stalls.NONE;

  private final List<ModelNode> nodes = new ArrayList<>();
  private final Map<Integer, Long> lastArrivalNanosBySource = new HashMap<>();
  private final List<Double> queueMillis = new ArrayList<>();
  private final Map<Integer, Long> offeredBytesByNodeId = new HashMap<>();
  private double offeredBytes;
  private double droppedBytes;

  ModelCluster(int senderCount, long seed) {
    this(senderCount, seed, OptionalLong.empty());
  }

  ModelCluster(int senderCount, long seed, OptionalLong fixedBitsPerSecond) {
    this.fixedBitsPerSecond = fixedBitsPerSecond;
    this.senderCount = senderCount;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(clock, random);
    network.setDelay((_, _) -> Duration.ZERO);
    network.setExtraDelay(this::drawDelay);
    for (int nodeId = 1; nodeId <= senderCount + RECEIVER_COUNT; nodeId++) {
      nodes.add(new ModelNode(this, nodeId));
    }
    clock.scheduleRepeatedly(Duration.ofNanos(1_370_000), this::sampleQueue);
  }

  ModelNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  /** Gives every sender an endless backlog. */
  ModelCluster startBacklog() {
    for (int nodeId = 1; nodeId <= senderCount; nodeId++) {
      getNode(nodeId).startBacklog(/* isRead= */ false);
    }
    return this;
  }

  /** Runs {@code workerCount} loops that each copy one extent after another from random senders. */
  ModelCluster startExtentCopies(int workerCount) {
    IntStream.range(0, workerCount).forEach(_ -> copyNextExtent(workerCount));
    return this;
  }

  Score runFor(double seconds) {
    offeredBytes = 0;
    offeredBytesByNodeId.clear();
    droppedBytes = 0;
    queueMillis.clear();
    clock.runFor(toDuration(seconds));
    queueMillis.sort(null);
    return new Score(
        (offeredBytes - droppedBytes) / (link.bytesPerSecond * seconds),
        queueMillis.get(queueMillis.size() * 99 / 100),
        droppedBytes / Math.max(1, offeredBytes));
  }

  /** Returns a node's part of the bytes of the last {@link #runFor}. */
  double getSentFraction(int nodeId) {
    return offeredBytesByNodeId.getOrDefault(nodeId, 0L) / offeredBytes;
  }

  /** Puts bulk bytes on the link, and returns how many of them are lost. */
  int transmit(int nodeId, int sizeBytes) {
    double dropped = link.send(nodeId, sizeBytes).droppedBytes();
    offeredBytes += sizeBytes;
    offeredBytesByNodeId.merge(nodeId, (long) sizeBytes, Long::sum);
    droppedBytes += dropped;
    double packetCount = (sizeBytes - dropped) / 1500;
    return (int) dropped + 1500 * (int) (packetCount * link.lossFraction + random.nextDouble());
  }

  static Duration toDuration(double seconds) {
    return Duration.ofNanos((long) (seconds * 1e9));
  }

  private void copyNextExtent(int workerCount) {
    long sizeBytes = (long) (link.bytesPerSecond / workerCount * random.nextDouble(1, 5));
    getNode(1 + random.nextInt(senderCount))
        .startTransfer(
            sizeBytes,
            /* isRead= */ false,
            () ->
                clock.schedule(
                    toDuration(link.roundTripSeconds), () -> copyNextExtent(workerCount)));
  }

  private void sampleQueue() {
    queueMillis.add(1000 * link.send(1 + random.nextInt(senderCount), 0).queueSeconds());
  }

  private Duration drawDelay(SimulatedNetwork.Message message) {
    double seconds = random.nextExponential() * jitterMillis / 1000;
    boolean isFromSender = message.sourceNodeId() <= senderCount;
    if (isFromSender == (message.targetNodeId() <= senderCount)) {
      return toDuration(seconds + LOCAL_DELAY_SECONDS);
    }
    seconds += link.roundTripSeconds / 2;
    if (!isFromSender) {
      return toDuration(seconds);
    }
    ModelLink.Outcome outcome = link.send(message.sourceNodeId(), SMALL_PACKET_BYTES);
    long second = (clock.getNanoTime() + message.sourceNodeId() * 137_000_000L) / 1_000_000_000;
    double wander = new SplittableRandom(second * 1000 + message.sourceNodeId()).nextDouble();
    seconds += outcome.queueSeconds() + wander * wander * wanderMillis / 1000;
    double spike = new SplittableRandom(clock.getNanoTime() / 100_000_000).nextDouble();
    seconds += Math.pow(spike, 8) * commonDelayMillis / 1000;
    if (outcome.droppedBytes() > 0 || random.nextDouble() < link.lossFraction) {
      seconds += link.roundTripSeconds;
    }
    // TCP delivers in order, so a late message holds up those behind it.
    long nowNanos = clock.getNanoTime();
    long arrivalNanos =
        lastArrivalNanosBySource.merge(
            message.sourceNodeId(), nowNanos + (long) (seconds * 1e9), Math::max);
    return Duration.ofNanos(arrivalNanos - nowNanos);
  }

  @Override
  public Optional<Peer> findPeer(int nodeId) {
    return Optional.of(
        new Peer(nodeId, nodeId <= senderCount ? SOURCE_REGION : TARGET_REGION, "model", 0));
  }

  /** Returns the node that all senders select as coordinator while none has failed. */
  int getFirstCoordinatorId() {
    return IntStream.rangeClosed(1, senderCount)
        .boxed()
        .min(Comparator.comparingInt(id -> (id ^ TARGET_REGION.hashCode()) * 0x9E3779B9))
        .orElseThrow();
  }

  @Override
  public List<Peer> listPeers(String region) {
    return IntStream.rangeClosed(1, senderCount + RECEIVER_COUNT)
        .mapToObj(nodeId -> findPeer(nodeId).orElseThrow())
        .filter(peer -> peer.region().equals(region))
        .toList();
  }
}

package io.homeward.linksimulator;

import io.homeward.common.Scheduler;
import io.homeward.linksimulator.LinkTable.Direction;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * One direction of a link: a FIFO queue of 100 ms in front of a bandwidth cap and a delay, without
 * priorities. All machines share one queue, or each has its own. Where a router would drop packets
 * and TCP resend them, on a full queue or in a partition, the bytes wait in their sockets. A random
 * loss stalls its connection for a round trip. Datagrams are dropped in all three cases.
 *
 * <p>Any thread may call it. Its lock orders the departures, and also guards its flows' buffers.
 */
final class LinkQueue {
  private static final long QUEUE_DEPTH_NANOS = Duration.ofMillis(100).toNanos();
  private static final int PACKET_BYTES = 1500;
  private static final int MAX_SEGMENT_BYTES = 64 << 10;
  private static final int SHARED_BUFFER_ID = -1;

  /** The loss rate of a queue that TCP keeps full. */
  private static final double OVERFLOW_LOSS_FRACTION = 0.1;

  /** The queue of one machine or of all, and the connections that wait for room in it. */
  private static final class Buffer {
    final Set<Flow> waitingFlows = new LinkedHashSet<>();
    long idleNanos = Long.MIN_VALUE;
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final MachineShares shares;
  private final Map<Integer, Buffer> buffers = new HashMap<>();
  private final IdentityHashMap<Scheduler, DeliveryQueue> deliveryQueues = new IdentityHashMap<>();
  private final DeadlineTimer admissionTimer;

  /**
   * Hops of detours between this direction's regions, which its partition holds back. It is its own
   * lock, because other links add to it while they hold theirs.
   */
  private final Set<Flow> suspendedFlows = new LinkedHashSet<>();

  private volatile Direction settings;
  private PacketLoss loss;

  LinkQueue(Scheduler scheduler, RandomGenerator random, Direction settings) {
    this.scheduler = scheduler;
    this.random = random;
    this.settings = settings;
    admissionTimer = new DeadlineTimer(scheduler, this::admitWaitingFlows);
    shares = new MachineShares(scheduler.getNanoTime());
    loss = new PacketLoss(settings.resolveConditions(), random, scheduler.getNanoTime());
  }

  void configure(Direction newSettings) {
    synchronized (this) {
      if (!newSettings.resolveConditions().equals(settings.resolveConditions())) {
        loss = new PacketLoss(newSettings.resolveConditions(), random, scheduler.getNanoTime());
      }
      settings = newSettings;
      deliveryQueues.values().forEach(queue -> queue.setBlocked(newSettings.isBlocked()));
      admitWaitingFlows();
    }
    List<Flow> flows;
    synchronized (suspendedFlows) {
      flows = List.copyOf(suspendedFlows);
      suspendedFlows.clear();
    }
    flows.forEach(Flow::resume);
  }

  Duration getDelay() {
    return Duration.ofNanos(settings.delayNanos());
  }

  synchronized long getTransferredBytes() {
    return deliveryQueues.values().stream().mapToLong(DeliveryQueue::getDeliveredBytes).sum();
  }

  /** Notes that {@code flow} has bytes to send. */
  synchronized void offer(Flow flow) {
    getBuffer(flow.getMachineId()).waitingFlows.add(flow);
    admitWaitingFlows();
  }

  /**
   * Takes ownership of {@code bytes}, and passes them to {@code receiver} on {@code
   * receiverScheduler} unless they are lost.
   */
  synchronized void sendDatagram(
      int machineId, ByteBuf bytes, Scheduler receiverScheduler, Receiver receiver) {
    long nowNanos = scheduler.getNanoTime();
    Buffer buffer = getBuffer(machineId);
    boolean isOverflowing =
        buffer.waitingFlows.isEmpty()
            ? buffer.idleNanos >= nowNanos + QUEUE_DEPTH_NANOS
            : buffer.idleNanos >= nowNanos + 2 * QUEUE_DEPTH_NANOS
                || random.nextDouble() < OVERFLOW_LOSS_FRACTION;
    if (settings.isBlocked()
        || settings.resolveConditions().udpBlocked()
        || isOverflowing
        || loss.isAnyLost(1, nowNanos)) {
      bytes.release();
      return;
    }
    long dueNanos = transmit(buffer, machineId, bytes.readableBytes(), nowNanos);
    getDeliveryQueue(receiverScheduler).add(dueNanos, receiver, bytes, /* isDatagram= */ true);
  }

  /** Must not be called while the link is blocked, since a new queue starts unblocked. */
  private DeliveryQueue getDeliveryQueue(Scheduler receiverScheduler) {
    return deliveryQueues.computeIfAbsent(receiverScheduler, DeliveryQueue::new);
  }

  private Buffer getBuffer(int machineId) {
    return buffers.computeIfAbsent(
        settings.resolveConditions().perMachineShares() ? machineId : SHARED_BUFFER_ID,
        _ -> new Buffer());
  }

  private synchronized void admitWaitingFlows() {
    if (settings.isBlocked()) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    for (Buffer buffer : buffers.values()) {
      admitSegments(buffer, nowNanos);
      if (!buffer.waitingFlows.isEmpty()) {
        admissionTimer.requestRun(buffer.idleNanos - QUEUE_DEPTH_NANOS, nowNanos);
      }
    }
  }

  /** Returns whether {@code flow} has to wait for the end of this direction's partition. */
  private boolean suspendIfPartitioned(Flow flow) {
    synchronized (suspendedFlows) {
      boolean isPartitioned = settings.partitioned();
      if (isPartitioned) {
        suspendedFlows.add(flow);
      }
      return isPartitioned;
    }
  }

  private void admitSegments(Buffer buffer, long nowNanos) {
    int segmentBytes =
        Math.clamp(settings.bitsPerSecond() / 8 / 1000, PACKET_BYTES, MAX_SEGMENT_BYTES);
    while (!buffer.waitingFlows.isEmpty() && buffer.idleNanos < nowNanos + QUEUE_DEPTH_NANOS) {
      Flow flow = buffer.waitingFlows.iterator().next();
      buffer.waitingFlows.remove(flow);
      if (flow.getEndToEndLink().suspendIfPartitioned(flow)) {
        continue;
      }
      // A turn is counted in bytes, or a flow of small messages would get a smaller share.
      for (int turnBytes = segmentBytes; turnBytes > 0 && flow.hasSegment(); ) {
        ByteBuf bytes = flow.takeSegment(turnBytes);
        turnBytes -= bytes.readableBytes();
        long dueNanos = transmit(buffer, flow.getMachineId(), bytes.readableBytes(), nowNanos);
        if (loss.isAnyLost(Math.ceilDiv(bytes.readableBytes(), PACKET_BYTES), nowNanos)) {
          dueNanos += loss.drawRetransmissionCount() * 2L * settings.delayNanos();
        }
        getDeliveryQueue(flow.getScheduler())
            .add(flow.orderArrival(dueNanos), flow, bytes, /* isDatagram= */ false);
      }
      if (flow.hasSegment()) {
        buffer.waitingFlows.add(flow);
      }
    }
  }

  /** Appends {@code sizeBytes} to {@code buffer}, and returns when they reach the other end. */
  private long transmit(Buffer buffer, int machineId, int sizeBytes, long nowNanos) {
    double bytesPerSecond = settings.bitsPerSecond() / 8.0;
    if (settings.resolveConditions().perMachineShares()) {
      bytesPerSecond = shares.recordBytes(machineId, sizeBytes, bytesPerSecond, nowNanos);
    }
    buffer.idleNanos =
        Math.max(buffer.idleNanos, nowNanos) + (long) (sizeBytes * 1e9 / bytesPerSecond);
    return buffer.idleNanos + settings.delayNanos();
  }
}

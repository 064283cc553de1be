package io.homeward.linksimulator;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.linksimulator.LinkTable.Direction;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a link: a FIFO queue of 100 ms in front of a bandwidth cap and a delay, without
 * priorities. All machines share one queue, or each has its own. Where a router would drop packets
 * and TCP resend them, on a full queue or in a partition, the bytes wait in their sockets. A random
 * loss stalls its connection for a round trip. Datagrams are dropped in all three cases.
 */
final class LinkQueue {
  private static final long QUEUE_DEPTH_NANOS = Duration.ofMillis(100).toNanos();
  private static final int PACKET_BYTES = 1500;
  private static final int MAX_SEGMENT_BYTES = 64 << 10;
  private static final int SHARED_BUFFER_ID = -1;

  /** The loss rate of a queue that TCP keeps full. */
  private static final double OVERFLOW_LOSS_FRACTION = 0.1;

  /** Bounds the wake-ups of a busy link. */
  private static final long MIN_TIMER_NANOS = 200_000;

  private sealed interface Cargo {}

  /** An empty {@code bytes} is the end of the stream. */
  private record Segment(Flow flow, ByteBuf bytes) implements Cargo {}

  private record Datagram(ByteBuf bytes, Consumer<ByteBuf> receiver) implements Cargo {}

  private record Arrival(long dueNanos, long sequence, Cargo cargo) {}

  /** The queue of one machine or of all, and the connections that wait for room in it. */
  private static final class Buffer {
    final Set<Flow> waitingFlows = new LinkedHashSet<>();
    long idleNanos = Long.MIN_VALUE;
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final MachineShares shares;
  private final Map<Integer, Buffer> buffers = new HashMap<>();
  private final PriorityQueue<Arrival> arrivals =
      new PriorityQueue<>(
          Comparator.comparingLong(Arrival::dueNanos).thenComparingLong(Arrival::sequence));

  /** Hops of detours between this direction's regions, which its partition holds back. */
  private final Set<Flow> suspendedFlows = new LinkedHashSet<>();

  private Direction settings;
  private PacketLoss loss;
  private long nextSequence;
  private long transferredBytes;
  private @Nullable Cancellable timer;
  private long timerNanos;

  LinkQueue(Scheduler scheduler, RandomGenerator random, Direction settings) {
    this.scheduler = scheduler;
    this.random = random;
    this.settings = settings;
    shares = new MachineShares(scheduler.getNanoTime());
    loss = new PacketLoss(settings.resolveConditions(), random, scheduler.getNanoTime());
  }

  void configure(Direction newSettings) {
    if (!newSettings.resolveConditions().equals(settings.resolveConditions())) {
      loss = new PacketLoss(newSettings.resolveConditions(), random, scheduler.getNanoTime());
    }
    settings = newSettings;
    advance();
    List<Flow> flows = List.copyOf(suspendedFlows);
    suspendedFlows.clear();
    flows.forEach(Flow::resume);
  }

  Duration getDelay() {
    return Duration.ofNanos(settings.delayNanos());
  }

  long getTransferredBytes() {
    return transferredBytes;
  }

  /** Notes that {@code flow} has bytes to send. */
  void offer(Flow flow) {
    getBuffer(flow.getMachineId()).waitingFlows.add(flow);
    advance();
  }

  /** Takes ownership of {@code bytes}, and passes them to {@code receiver} unless they are lost. */
  void sendDatagram(int machineId, ByteBuf bytes, Consumer<ByteBuf> receiver) {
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
    arrivals.add(new Arrival(dueNanos, nextSequence++, new Datagram(bytes, receiver)));
    advance();
  }

  private Buffer getBuffer(int machineId) {
    return buffers.computeIfAbsent(
        settings.resolveConditions().perMachineShares() ? machineId : SHARED_BUFFER_ID,
        _ -> new Buffer());
  }

  private void advance() {
    if (settings.isBlocked()) {
      arrivals.removeIf(LinkQueue::discardIfDatagram);
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    long nextNanos = Long.MAX_VALUE;
    for (Buffer buffer : buffers.values()) {
      admitSegments(buffer, nowNanos);
      if (!buffer.waitingFlows.isEmpty()) {
        nextNanos = Math.min(nextNanos, buffer.idleNanos - QUEUE_DEPTH_NANOS);
      }
    }
    deliverArrivals(nowNanos);
    if (!arrivals.isEmpty()) {
      nextNanos = Math.min(nextNanos, arrivals.element().dueNanos());
    }
    if (nextNanos != Long.MAX_VALUE) {
      armTimer(Math.max(nextNanos, nowNanos + MIN_TIMER_NANOS), nowNanos);
    }
  }

  private static boolean discardIfDatagram(Arrival arrival) {
    if (arrival.cargo() instanceof Datagram datagram) {
      datagram.bytes().release();
      return true;
    }
    return false;
  }

  private void admitSegments(Buffer buffer, long nowNanos) {
    int segmentBytes =
        Math.clamp(settings.bitsPerSecond() / 8 / 1000, PACKET_BYTES, MAX_SEGMENT_BYTES);
    while (!buffer.waitingFlows.isEmpty() && buffer.idleNanos < nowNanos + QUEUE_DEPTH_NANOS) {
      Flow flow = buffer.waitingFlows.iterator().next();
      buffer.waitingFlows.remove(flow);
      LinkQueue endToEndLink = flow.getEndToEndLink();
      if (endToEndLink.settings.partitioned()) {
        endToEndLink.suspendedFlows.add(flow);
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
        arrivals.add(
            new Arrival(flow.orderArrival(dueNanos), nextSequence++, new Segment(flow, bytes)));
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

  private void deliverArrivals(long nowNanos) {
    Set<Flow> writtenFlows = new LinkedHashSet<>();
    while (!arrivals.isEmpty() && arrivals.element().dueNanos() <= nowNanos) {
      switch (arrivals.remove().cargo()) {
        case Segment(Flow flow, ByteBuf bytes) -> {
          transferredBytes += bytes.readableBytes();
          flow.deliver(bytes);
          writtenFlows.add(flow);
        }
        case Datagram(ByteBuf bytes, Consumer<ByteBuf> receiver) -> {
          transferredBytes += bytes.readableBytes();
          receiver.accept(bytes);
        }
      }
    }
    writtenFlows.forEach(Flow::flush);
  }

  private void armTimer(long dueNanos, long nowNanos) {
    if (timer != null) {
      if (timerNanos <= dueNanos) {
        return;
      }
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer =
        scheduler.schedule(
            Duration.ofNanos(dueNanos - nowNanos),
            () -> {
              timer = null;
              advance();
            });
  }
}

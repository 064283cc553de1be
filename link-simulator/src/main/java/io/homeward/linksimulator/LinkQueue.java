package io.homeward.linksimulator;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.linksimulator.LinkTable.Direction;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a link: a single FIFO queue of 100 ms in front of a bandwidth cap and a delay,
 * shared by all connections without priority. Where a router would drop packets and TCP resend
 * them, on a full queue or in a partition, this queue makes the bytes wait in their sockets.
 */
final class LinkQueue {
  private static final long QUEUE_DEPTH_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MIN_SEGMENT_BYTES = 1500;
  private static final int MAX_SEGMENT_BYTES = 64 << 10;

  /** Bounds the wake-ups of a busy link. */
  private static final long MIN_TIMER_NANOS = 200_000;

  /** An empty {@code bytes} is the end of the stream. */
  private record Segment(Flow flow, ByteBuf bytes, long arrivalNanos) {}

  private final Scheduler scheduler;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final Set<Flow> waitingFlows = new LinkedHashSet<>();
  private Direction settings;
  private long idleNanos;
  private long transferredBytes;
  private @Nullable Cancellable timer;
  private long timerNanos;

  LinkQueue(Scheduler scheduler, Direction settings) {
    this.scheduler = scheduler;
    this.settings = settings;
    idleNanos = scheduler.getNanoTime();
  }

  void configure(Direction newSettings) {
    settings = newSettings;
    advance();
  }

  Duration getDelay() {
    return Duration.ofNanos(settings.delayNanos());
  }

  long getTransferredBytes() {
    return transferredBytes;
  }

  /** Notes that {@code flow} has bytes to send. */
  void offer(Flow flow) {
    waitingFlows.add(flow);
    advance();
  }

  private void advance() {
    if (settings.partitioned()) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    admitSegments(nowNanos);
    deliverSegments(nowNanos);
    long nextNanos = segments.isEmpty() ? Long.MAX_VALUE : segments.element().arrivalNanos();
    if (!waitingFlows.isEmpty()) {
      nextNanos = Math.min(nextNanos, idleNanos - QUEUE_DEPTH_NANOS);
    }
    if (nextNanos != Long.MAX_VALUE) {
      armTimer(Math.max(nextNanos, nowNanos + MIN_TIMER_NANOS), nowNanos);
    }
  }

  private void admitSegments(long nowNanos) {
    idleNanos = Math.max(idleNanos, nowNanos);
    int segmentBytes =
        Math.clamp(settings.bitsPerSecond() / 8 / 1000, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    while (!waitingFlows.isEmpty() && idleNanos - nowNanos < QUEUE_DEPTH_NANOS) {
      Flow flow = waitingFlows.iterator().next();
      waitingFlows.remove(flow);
      // A turn is counted in bytes, or a flow of small messages would get a smaller share.
      for (int turnBytes = segmentBytes; turnBytes > 0 && flow.hasSegment(); ) {
        ByteBuf bytes = flow.takeSegment(turnBytes);
        turnBytes -= bytes.readableBytes();
        idleNanos += bytes.readableBytes() * 8_000_000_000L / settings.bitsPerSecond();
        segments.add(new Segment(flow, bytes, idleNanos + settings.delayNanos()));
      }
      if (flow.hasSegment()) {
        waitingFlows.add(flow);
      }
    }
  }

  private void deliverSegments(long nowNanos) {
    Set<Flow> writtenFlows = new LinkedHashSet<>();
    while (!segments.isEmpty() && segments.element().arrivalNanos() <= nowNanos) {
      Segment segment = segments.remove();
      transferredBytes += segment.bytes().readableBytes();
      segment.flow().deliver(segment.bytes());
      writtenFlows.add(segment.flow());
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

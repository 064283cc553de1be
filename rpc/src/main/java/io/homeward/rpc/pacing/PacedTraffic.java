package io.homeward.rpc.pacing;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One node's calls, reads or copies on one link. Each thread writes for its own connections when
 * their turn comes, so a stalled thread delays no other, and collects no permits for a burst.
 *
 * <p>Connections take turns in rotation. But many urgent frames that share a slow link would all
 * time out, so once one has waited, the later ones of all threads yield to it.
 */
final class PacedTraffic {
  /** A write takes this long at the node's rate. A small packet may have to wait for it. */
  private static final double WRITE_SECONDS = 0.002;

  /** Fits one packet. */
  private static final int MIN_WRITE_BYTES = 1400;

  /** A late thread makes up for this many writes. */
  private static final double MAX_BURST_WRITES = 3;

  /** The rate may change while a thread waits. */
  private static final double MAX_WAIT_SECONDS = 0.004;

  /** Later urgent frames yield to one that has waited this long. */
  private static final long MIN_PRIORITY_WAIT_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * A short frame does not yield to one that is older by less than this. Otherwise each would wait
   * for the next pass of its thread.
   */
  private static final long PRIORITY_TOLERANCE_NANOS = Duration.ofMillis(20).toNanos();

  private static final long MAX_SHORT_FRAME_WRITES = 4;

  /** No frame yields to a thread that has not looked at its streams for this long. */
  private static final long MAX_PRIORITY_AGE_NANOS = Duration.ofMillis(50).toNanos();

  /** When the oldest urgent frame of a thread was queued, as that thread last observed it. */
  private record Priority(long queuedNanos, long observedNanos) {}

  private final TokenBucket bucket;
  private final Runnable onDemand;
  private final Map<Scheduler, ThreadQueue> queues = new ConcurrentHashMap<>();
  private final AtomicLong sentBytes = new AtomicLong();
  private volatile int writeBytes = MIN_WRITE_BYTES;

  /** {@code onDemand} runs, on any thread, when bytes arrive while the rate is 0. */
  PacedTraffic(long nowNanos, Runnable onDemand) {
    bucket = new TokenBucket(nowNanos);
    this.onDemand = onDemand;
  }

  void setRate(double bytesPerSecond, long nowNanos) {
    writeBytes = (int) Math.max(MIN_WRITE_BYTES, bytesPerSecond * WRITE_SECONDS);
    bucket.setRate(bytesPerSecond, MAX_BURST_WRITES * bytesPerSecond * WRITE_SECONDS, nowNanos);
  }

  long getSentBytes() {
    return sentBytes.get();
  }

  /** Returns the bytes that the rate has yet to cover. */
  long getWaitingBytes(long nowNanos) {
    return bucket.getDebtBytes(nowNanos) + getUnreservedBytes();
  }

  long getUnreservedBytes() {
    return queues.values().stream().mapToLong(queue -> queue.unreservedBytes).sum();
  }

  boolean trySendNow(int sizeBytes, double maxDebtBytes, long nowNanos) {
    if (!bucket.tryOverdraw(sizeBytes, maxDebtBytes, nowNanos)) {
      return false;
    }
    sentBytes.addAndGet(sizeBytes);
    signalDemand();
    return true;
  }

  /** Counts bytes that have left without a turn, so that later ones wait for them. */
  void chargeBytes(long sizeBytes, long nowNanos) {
    bucket.reserve(sizeBytes, nowNanos);
    sentBytes.addAndGet(sizeBytes);
  }

  /** Must run on {@code thread}. */
  void offer(PacedStream stream, Scheduler thread) {
    queues.computeIfAbsent(thread, ThreadQueue::new).offer(stream);
    signalDemand();
  }

  private void signalDemand() {
    if (bucket.getBytesPerSecond() == 0) {
      onDemand.run();
    }
  }

  /** Serves one thread's streams in rotation, with one reservation at a time. */
  private final class ThreadQueue {
    private final Scheduler thread;
    private final Set<PacedStream> streams = new LinkedHashSet<>();
    private volatile long unreservedBytes;
    private volatile @Nullable Priority priority;

    /** Urgent frames that have waited less than this yield to another. */
    private long minUrgentWaitNanos;

    private int reservedBytes;
    private long position;
    private boolean isRunning;

    ThreadQueue(Scheduler thread) {
      this.thread = thread;
    }

    void offer(PacedStream stream) {
      streams.add(stream);
      countUnreservedBytes();
      if (!isRunning) {
        isRunning = true;
        thread.execute(this::sendDueBytes);
      }
    }

    private void sendDueBytes() {
      // One clock reading bounds the pass, so a high rate cannot occupy the thread.
      long nowNanos = thread.getNanoTime();
      updatePriority(nowNanos);
      while (reservedBytes > 0 || reserveNextWrite(nowNanos)) {
        double waitSeconds = Math.min(bucket.getWaitSeconds(position, nowNanos), MAX_WAIT_SECONDS);
        if (waitSeconds > 0) {
          scheduleNextPass(waitSeconds);
          return;
        }
        writeReservedBytes(nowNanos);
        updatePriority(nowNanos);
      }
      isRunning = !streams.isEmpty();
      if (isRunning) {
        scheduleNextPass(MAX_WAIT_SECONDS);
      }
    }

    private void scheduleNextPass(double waitSeconds) {
      thread.schedule(Duration.ofNanos(1 + (long) (waitSeconds * 1e9)), this::sendDueBytes);
    }

    private void updatePriority(long nowNanos) {
      long waitNanos = 0;
      for (PacedStream stream : streams) {
        if (stream.getSendableBytes() > 0) {
          waitNanos = Math.max(waitNanos, stream.getUrgentWaitNanos(nowNanos));
        }
      }
      priority =
          waitNanos < MIN_PRIORITY_WAIT_NANOS ? null : new Priority(nowNanos - waitNanos, nowNanos);
      minUrgentWaitNanos = 0;
      for (ThreadQueue queue : queues.values()) {
        Priority each = queue.priority;
        if (each != null && nowNanos - each.observedNanos() < MAX_PRIORITY_AGE_NANOS) {
          minUrgentWaitNanos = Math.max(minUrgentWaitNanos, nowNanos - each.queuedNanos());
        }
      }
    }

    /** Returns 0 for a stream that yields. */
    private long getEligibleBytes(PacedStream stream, long nowNanos) {
      if (minUrgentWaitNanos == 0) {
        return stream.getSendableBytes();
      }
      long waitNanos = stream.getUrgentWaitNanos(nowNanos);
      // A write must not begin the frame after it, which could then no longer be dropped.
      long frameBytes = stream.getNextFrameBytes();
      long toleranceNanos =
          frameBytes <= MAX_SHORT_FRAME_WRITES * writeBytes ? PRIORITY_TOLERANCE_NANOS : 0;
      return waitNanos > 0 && waitNanos < minUrgentWaitNanos - toleranceNanos ? 0 : frameBytes;
    }

    private boolean reserveNextWrite(long nowNanos) {
      long eligibleBytes = 0;
      for (PacedStream stream : streams) {
        eligibleBytes += getEligibleBytes(stream, nowNanos);
      }
      reservedBytes = (int) Math.min(eligibleBytes, writeBytes);
      countUnreservedBytes();
      if (reservedBytes > 0) {
        position = bucket.reserve(reservedBytes, nowNanos);
      }
      return reservedBytes > 0;
    }

    private void writeReservedBytes(long nowNanos) {
      int yieldingCount = 0;
      while (reservedBytes > 0 && yieldingCount < streams.size()) {
        PacedStream stream = streams.iterator().next();
        streams.remove(stream);
        if (stream.getSendableBytes() == 0) {
          continue;
        }
        streams.add(stream);
        int sizeBytes = (int) Math.min(reservedBytes, getEligibleBytes(stream, nowNanos));
        yieldingCount = sizeBytes == 0 ? yieldingCount + 1 : 0;
        if (sizeBytes > 0) {
          reservedBytes -= sizeBytes;
          sentBytes.addAndGet(sizeBytes);
          stream.send(sizeBytes);
        }
      }
      bucket.deposit(reservedBytes);
      reservedBytes = 0;
    }

    private long countUnreservedBytes() {
      streams.removeIf(stream -> stream.getSendableBytes() == 0);
      long sendableBytes = streams.stream().mapToLong(PacedStream::getSendableBytes).sum();
      long count = Math.max(0, sendableBytes - reservedBytes);
      unreservedBytes = count;
      return count;
    }
  }
}

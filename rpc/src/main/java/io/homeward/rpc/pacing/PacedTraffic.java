package io.homeward.rpc.pacing;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One node's reads, or its copies, on one link. Each thread writes for its own connections when
 * their turn comes, so a stalled thread delays no other, and collects no permits for a burst.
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
    return bucket.getDebtBytes(nowNanos)
        + queues.values().stream().mapToLong(queue -> queue.unreservedBytes).sum();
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
      while (reservedBytes > 0 || reserveNextWrite(nowNanos)) {
        double waitSeconds = Math.min(bucket.getWaitSeconds(position, nowNanos), MAX_WAIT_SECONDS);
        if (waitSeconds > 0) {
          thread.schedule(Duration.ofNanos(1 + (long) (waitSeconds * 1e9)), this::sendDueBytes);
          return;
        }
        writeReservedBytes();
      }
      isRunning = false;
    }

    private boolean reserveNextWrite(long nowNanos) {
      reservedBytes = (int) Math.min(countUnreservedBytes(), writeBytes);
      countUnreservedBytes();
      if (reservedBytes > 0) {
        position = bucket.reserve(reservedBytes, nowNanos);
      }
      return reservedBytes > 0;
    }

    private void writeReservedBytes() {
      while (reservedBytes > 0 && !streams.isEmpty()) {
        PacedStream stream = streams.iterator().next();
        streams.remove(stream);
        int sizeBytes = (int) Math.min(reservedBytes, stream.getSendableBytes());
        if (sizeBytes > 0) {
          reservedBytes -= sizeBytes;
          sentBytes.addAndGet(sizeBytes);
          streams.add(stream);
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

package io.homeward.common.load;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits the bytes that a node's background transfers of one kind have in flight on one link,
 * however many owners they have. The window settles at what the link delivers within a target
 * latency. Waiting owners take turns. Thread-safe.
 */
public final class SharedWindow {
  /** The bounds of a window. */
  public record Limits(long minBytes, long initialBytes, long maxBytes, Duration targetLatency) {}

  /** A node's windows with the same limits, by the region at the other end of the link. */
  public static final class Registry {
    private final Limits limits;
    private final Map<String, SharedWindow> windowsByRegion = new ConcurrentHashMap<>();

    public Registry(Limits limits) {
      this.limits = limits;
    }

    public SharedWindow getWindow(String region) {
      return windowsByRegion.computeIfAbsent(region, _ -> new SharedWindow(limits));
    }
  }

  /** One transfer's part of the window. Call one of the release methods, once. */
  public final class Permit {
    private final Scheduler scheduler;
    private final CompletableFuture<Permit> grant = new CompletableFuture<>();
    private long byteCount;
    private long maxBytes;
    private long startNanos;

    private Permit(long byteCount, Scheduler scheduler) {
      this.byteCount = byteCount;
      this.scheduler = scheduler;
    }

    /** Returns the most that a transfer counts as, and that one of variable size should send. */
    public long getMaxBytes() {
      return maxBytes;
    }

    /** Replaces the estimate with which the permit was requested. */
    public void setByteCount(long newByteCount) {
      update(
          () -> {
            inFlightBytes += newByteCount - byteCount;
            byteCount = newByteCount;
          });
    }

    /** Ends a transfer whose outcome says nothing about the link. */
    public void release() {
      update(() -> inFlightBytes -= byteCount);
    }

    /** Ends a transfer that may have failed because the link is congested. */
    public void releaseAfterFailure() {
      update(
          () -> {
            resizeWindow(-byteCount / 2);
            inFlightBytes -= byteCount;
          });
    }

    /** Ends a transfer of {@code transferredBytes}, which may exceed the permit's. */
    public void releaseAfterSuccess(long transferredBytes) {
      double latencyNanos =
          (double) (scheduler.getNanoTime() - startNanos)
              * byteCount
              / Math.max(1, Math.max(byteCount, transferredBytes));
      double targetNanos = (double) limits.targetLatency().toNanos();
      update(
          () -> {
            if (latencyNanos > 1.5 * targetNanos) {
              resizeWindow(-(long) (byteCount * (1 - targetNanos / latencyNanos)));
            } else if (latencyNanos < targetNanos && inFlightBytes >= windowBytes / 2) {
              resizeWindow(byteCount);
            }
            inFlightBytes -= byteCount;
          });
    }

    private void startTransfer() {
      startNanos = scheduler.getNanoTime();
      grant.complete(this);
    }
  }

  private final Limits limits;
  private final SequencedMap<Object, Queue<Permit>> waitingPermitsByOwner = new LinkedHashMap<>();
  private long windowBytes;
  private long inFlightBytes;

  public SharedWindow(Limits limits) {
    this.limits = limits;
    windowBytes = Math.min(limits.initialBytes(), limits.maxBytes());
  }

  /**
   * Completes on {@code scheduler}, the calling thread's, when a transfer of about {@code
   * byteCount} may start. The transfers of one {@code owner} start in order.
   */
  public CompletableFuture<Permit> acquirePermit(
      Object owner, long byteCount, Scheduler scheduler) {
    var permit = new Permit(byteCount, scheduler);
    update(() -> waitingPermitsByOwner.computeIfAbsent(owner, _ -> new ArrayDeque<>()).add(permit));
    return permit.grant;
  }

  /** Runs {@code change} under the lock, and then starts the transfers that fit. */
  private void update(Runnable change) {
    List<Permit> granted = new ArrayList<>();
    synchronized (this) {
      change.run();
      while (inFlightBytes < windowBytes && !waitingPermitsByOwner.isEmpty()) {
        Map.Entry<Object, Queue<Permit>> next = waitingPermitsByOwner.pollFirstEntry();
        Permit permit = next.getValue().remove();
        if (!next.getValue().isEmpty()) {
          waitingPermitsByOwner.putLast(next.getKey(), next.getValue());
        }
        // Two transfers always fit, so that the link is busy while one of them commits.
        permit.maxBytes = windowBytes / 2;
        permit.byteCount = Math.min(permit.byteCount, permit.maxBytes);
        inFlightBytes += permit.byteCount;
        granted.add(permit);
      }
    }
    granted.forEach(permit -> permit.scheduler.execute(permit::startTransfer));
  }

  private void resizeWindow(long changeBytes) {
    windowBytes =
        Math.min(limits.maxBytes(), Math.max(limits.minBytes(), windowBytes + changeBytes));
  }
}

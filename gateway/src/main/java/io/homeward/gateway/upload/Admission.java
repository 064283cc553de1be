package io.homeward.gateway.upload;

import io.homeward.common.Futures;
import io.homeward.common.load.FlowId;
import io.homeward.gateway.common.BufferBudget;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewayMetrics;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.LinkRequests;
import io.homeward.gateway.common.SharedLinkState;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides, before its body is read, whether an upload starts now, later or not at all.
 *
 * <p>Above the soft watermark, the admitted rate is proportional to the space left below the hard
 * watermark. The disks therefore settle at the level where that rate equals the drain's, which no
 * gateway needs to know. Uploads wait for their turn, and are refused if the wait is too long.
 */
final class Admission {
  private static final long MAX_SMALL_UPLOAD_BYTES = 256 << 10;

  /** The admitted rate would fill the remaining space in about this time. */
  private static final double FILL_HORIZON_SECONDS = 10;

  /**
   * Each priority has its own queue and its own limits, so a lower one cannot starve it. Smaller
   * uploads are slowed only once the larger ones have been stopped.
   */
  private enum Priority {
    NEW_UPLOAD(0, GatewaySettings.NEW_UPLOAD_WATERMARK, 0.875),
    LATER_PART(0, 0.94, 0.875),
    MEDIUM_UPLOAD(GatewaySettings.NEW_UPLOAD_WATERMARK, 0.94, 0.875),
    SMALL_UPLOAD(0.96, 0.995, 1);

    private final double minSoftWatermark;
    private final double hardWatermark;
    private final double maxBufferRatio;

    Priority(double minSoftWatermark, double hardWatermark, double maxBufferRatio) {
      this.minSoftWatermark = minSoftWatermark;
      this.hardWatermark = hardWatermark;
      this.maxBufferRatio = maxBufferRatio;
    }
  }

  private final GatewaySettings settings;
  private final GatewayContext context;
  private final GatewayMetrics metrics;
  private final BufferBudget buffers;
  private final Map<Priority, Long> nextStartNanos = new EnumMap<>(Priority.class);

  Admission(
      GatewaySettings settings,
      GatewayContext context,
      GatewayMetrics metrics,
      BufferBudget buffers) {
    this.settings = settings;
    this.context = context;
    this.metrics = metrics;
    this.buffers = buffers;
  }

  /** Completes when the upload may start, or fails with {@code SLOW_DOWN}. */
  CompletableFuture<Void> admitUpload(RegionStatus region, long size, boolean isLaterPart) {
    Priority priority = selectPriority(size, isLaterPart);
    if (buffers.getUsedRatio() >= priority.maxBufferRatio) {
      return refuseUpload(
          new ObjectStoreException(Reason.SLOW_DOWN, "The gateway's upload buffers are full."));
    }
    if (region.getFillRatio() <= getSoftWatermark(priority)) {
      return reserveSpace(region, priority, size);
    }
    long nowNanos = context.getNanoTime();
    long maxDelayNanos = settings.maxAdmissionDelay().toNanos();
    long delayNanos = Math.max(0, nextStartNanos.getOrDefault(priority, nowNanos) - nowNanos);
    if (region.getFillRatio() >= priority.hardWatermark || delayNanos > maxDelayNanos) {
      return refuseUpload(Failures.createDisksFull(region.getName(), region.getFillRatio()));
    }
    // A huge upload is held back by the disks once it runs, so it occupies the queue only briefly.
    long costNanos =
        (long) Math.min((double) maxDelayNanos, 1e9 * size / getBytesPerSecond(region, priority));
    nextStartNanos.put(priority, nowNanos + delayNanos + costNanos);
    if (delayNanos == 0) {
      return reserveSpace(region, priority, size);
    }
    metrics.delayedUploads().increment();
    return Futures.sleep(context.getScheduler(), Duration.ofNanos(delayNanos))
        .thenCompose(
            _ -> {
              region.refreshIfDue(context.getNanoTime());
              return reserveSpace(region, priority, size);
            });
  }

  /**
   * The queues of all event loops together can hold more than the space that is left, so an upload
   * starts only within its node's share. Below the soft watermark, one node may use all shares. An
   * upload reserves at most its first window, since it sees the fill ratio again before it sends
   * more.
   */
  private CompletableFuture<Void> reserveSpace(RegionStatus region, Priority priority, long size) {
    double maxReservedBytes =
        region.getFillRatio() <= getSoftWatermark(priority)
            ? getRemainingBytes(region, priority)
            : getNodeShareBytes(region, priority);
    boolean hasSpace =
        priority == Priority.SMALL_UPLOAD
            ? maxReservedBytes > 0
            : context
                .memory()
                .space()
                .tryReserveBytes(
                    region.getName(),
                    Math.min(size, UploadBody.LOCAL_WINDOW_BYTES),
                    maxReservedBytes,
                    context.getNanoTime());
    return hasSpace
        ? CompletableFuture.completedFuture(null)
        : refuseUpload(Failures.createDisksFull(region.getName(), region.getFillRatio()));
  }

  /**
   * Returns the open request of an upload that is relayed to {@code region}, or throws SlowDown.
   */
  LinkRequests.Request admitToLink(RegionStatus region, FlowId flowId) {
    SharedLinkState links = context.linkState();
    long nowNanos = context.getNanoTime();
    LinkRequests.Request request = links.uploads().openRequest(flowId, nowNanos);
    if (!request.hasCredit()
        && links
            .relayQueues()
            .getQueue(region.getName())
            .isBacklogged(flowId, request.getOtherRequestCount(), nowNanos)) {
      request.close();
      metrics.refusedUploads().increment();
      throw Failures.createLinkOverloaded();
    }
    return request;
  }

  private static Priority selectPriority(long size, boolean isLaterPart) {
    if (size <= UploadBody.CHUNK_BYTES) {
      return size <= MAX_SMALL_UPLOAD_BYTES ? Priority.SMALL_UPLOAD : Priority.MEDIUM_UPLOAD;
    }
    return isLaterPart ? Priority.LATER_PART : Priority.NEW_UPLOAD;
  }

  private double getSoftWatermark(Priority priority) {
    return Math.max(priority.minSoftWatermark, settings.softWatermark());
  }

  /** Returns this gateway's share: unlimited at the soft watermark, and 0 at the hard one. */
  private double getBytesPerSecond(RegionStatus region, Priority priority) {
    double progress =
        (region.getFillRatio() - getSoftWatermark(priority))
            / (priority.hardWatermark - getSoftWatermark(priority));
    return getNodeShareBytes(region, priority)
        / (FILL_HORIZON_SECONDS * progress)
        / context.loopCount();
  }

  private static double getNodeShareBytes(RegionStatus region, Priority priority) {
    return getRemainingBytes(region, priority) / Math.max(1, region.getGatewayNodes().size());
  }

  /** Returns the space below the hard watermark, which is unlimited until the nodes report. */
  private static double getRemainingBytes(RegionStatus region, Priority priority) {
    double remainingRatio = priority.hardWatermark - region.getFillRatio();
    return region.getCapacityBytes() == 0
        ? Double.POSITIVE_INFINITY
        : remainingRatio * region.getCapacityBytes() / RegionStatus.COPY_COUNT;
  }

  private CompletableFuture<Void> refuseUpload(ObjectStoreException failure) {
    metrics.refusedUploads().increment();
    return CompletableFuture.failedFuture(failure);
  }
}

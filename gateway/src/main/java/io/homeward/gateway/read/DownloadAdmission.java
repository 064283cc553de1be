package io.homeward.gateway.read;

import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.load.FlowId;
import io.homeward.common.load.LinkQueue;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.LinkRequests;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.ExtentReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a download, before its status is sent, if its bytes must cross a link on which its flow
 * is backlogged. It also tracks which links are too congested for pushes and for bytes in the
 * index's replies, since those bypass the links' queues.
 */
final class DownloadAdmission {
  private static final long INLINE_SUSPENSION_NANOS = Duration.ofSeconds(5).toNanos();

  // An idle link takes seconds to reach its rate, and the predicted wait is far too long until
  // then.
  // So a download that may wait is refused only if the prediction stays too long.
  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_RECHECK_COUNT = 10;

  /** One request's reads. */
  final class Download {
    private final FlowId flowId;
    private final RequestDeadline deadline;

    /** Empty unless the download's first fragment is in another region. */
    private String sourceRegion = "";

    private LinkRequests.@Nullable Request request;

    private Download(FlowId flowId, RequestDeadline deadline) {
      this.flowId = flowId;
      this.deadline = deadline;
    }

    FlowId getFlowId() {
      return flowId;
    }

    long getNanoTime() {
      return context.getNanoTime();
    }

    /**
     * Completes if the download may read {@code firstFragment} after its first {@code
     * skippedBytes}, or fails with SlowDown.
     */
    CompletableFuture<Void> requestAdmission(
        Fragment firstFragment, long skippedBytes, List<ExtentLocation> locations) {
      for (ExtentLocation extent : locations) {
        if (extent.getExtentId() == firstFragment.getExtentId()
            && !extent.getRegion().equals(context.region())) {
          sourceRegion = extent.getRegion();
          LinkRequests.Request opened =
              context.linkState().downloads().openRequest(flowId, context.getNanoTime());
          request = opened;
          if (!opened.hasCredit()) {
            Fragment remainder =
                firstFragment.toBuilder()
                    .setOffset(firstFragment.getOffset() + skippedBytes)
                    .setLength(firstFragment.getLength() - skippedBytes)
                    .build();
            Duration toleratedWait = selectToleratedWait(opened, firstFragment);
            return checkBacklog(
                    () ->
                        reader.isLinkBacklogged(
                            remainder,
                            extent,
                            flowId,
                            opened.getOtherRequestCount(),
                            toleratedWait),
                    toleratedWait.isZero() ? 0 : MAX_RECHECK_COUNT)
                .thenAccept(
                    isBacklogged -> {
                      if (isBacklogged) {
                        opened.recordRefusal(firstFragment.hashCode());
                        congestionNanosByRegion.put(sourceRegion, context.getNanoTime());
                        throw Failures.createLinkOverloaded();
                      }
                      opened.recordAdmission();
                    });
          }
          opened.recordAdmission();
          break;
        }
      }
      return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Boolean> checkBacklog(
        Supplier<CompletableFuture<Boolean>> check, int recheckCount) {
      return check
          .get()
          .thenCompose(
              isBacklogged ->
                  isBacklogged && recheckCount > 0 && deadline.isClientConnected()
                      ? Futures.sleep(context.getScheduler(), RECHECK_INTERVAL)
                          .thenCompose(_ -> checkBacklog(check, recheckCount - 1))
                      : CompletableFuture.completedFuture(isBacklogged));
    }

    /** Runs {@code onDisconnect} if the client leaves during {@code firstRead}. */
    void watchClient(CompletableFuture<?> firstRead, Runnable onDisconnect) {
      LinkRequests.Request watched = request;
      if (watched == null || firstRead.isDone()) {
        return;
      }
      Cancellable timer =
          context
              .getScheduler()
              .scheduleRepeatedly(
                  Deadlines.CHECK_INTERVAL,
                  () -> {
                    try {
                      deadline.checkClientConnected();
                    } catch (ObjectStoreException _) {
                      watched.recordAbandonment(context.getNanoTime());
                      onDisconnect.run();
                    }
                  });
      firstRead.whenComplete((_, _) -> timer.cancel());
    }

    /** Records a successful read that was called at {@code startNanos}. */
    void recordRead(long startNanos, boolean isLast) {
      if (request == null) {
        return;
      }
      long nowNanos = context.getNanoTime();
      request.recordDelay(nowNanos - startNanos);
      if (nowNanos - startNanos > LinkQueue.TARGET_LATENCY.toNanos()) {
        request.recordSlowRead(nowNanos);
      }
      recordLatency(sourceRegion, startNanos);
      if (isLast) {
        request.recordSuccess(nowNanos);
      }
    }

    void close() {
      if (request != null) {
        request.close();
      }
    }
  }

  private final GatewayContext context;
  private final ExtentReader reader;
  private final Map<String, Long> congestionNanosByRegion = new HashMap<>();

  DownloadAdmission(GatewayContext context, ExtentReader reader) {
    this.context = context;
    this.reader = reader;
  }

  Download createDownload(BucketAccess access, long byteCount) {
    return new Download(FlowId.create(access.getAccessKeyId(), byteCount), access.deadline());
  }

  boolean allowsInlineBytes(String homeRegion) {
    Long congestionNanos = congestionNanosByRegion.get(homeRegion);
    return congestionNanos == null
        || context.getNanoTime() - congestionNanos > INLINE_SUSPENSION_NANOS;
  }

  /** A push may come from any region. */
  boolean allowsPushes() {
    return congestionNanosByRegion.keySet().stream().allMatch(this::allowsInlineBytes);
  }

  /** Records that bytes have arrived from {@code region} for a call made at {@code startNanos}. */
  void recordLatency(String region, long startNanos) {
    long nowNanos = context.getNanoTime();
    if (nowNanos - startNanos > LinkQueue.TARGET_LATENCY.toNanos()) {
      congestionNanosByRegion.put(region, nowNanos);
    }
  }

  private Duration selectToleratedWait(LinkRequests.Request request, Fragment firstFragment) {
    return request.selectToleratedWait(firstFragment.hashCode(), context.getNanoTime());
  }
}

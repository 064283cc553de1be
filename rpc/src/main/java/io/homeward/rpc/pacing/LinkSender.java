package io.homeward.rpc.pacing;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.ShareRequest;
import io.homeward.protocol.rpc.ShareResponse;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Paces one node's bytes on one link. Every few milliseconds it probes the link, reports to the
 * coordinator and receives its rates. They hold until the next answer, so a stalled coordinator
 * does not stop the link.
 */
final class LinkSender {
  /** Frames up to this size, such as requests for bytes, are not worth pacing. */
  private static final int MAX_UNPACED_BYTES = 2 << 10;

  /** Reads may leave this far ahead of their rate. */
  private static final double OVERDRAFT_SECONDS = 0.004;

  private static final int MIN_OVERDRAFT_BYTES = 32 << 10;

  /** One machine may get only a small share of a fast link. */
  private static final int MAX_OVERDRAFT_BYTES = 512 << 10;

  private static final Duration REPORT_INTERVAL = Duration.ofMillis(20);

  private static final Duration READ_HORIZON = REPORT_INTERVAL.dividedBy(2);

  /** A sender that ran out of bytes before its next report would leave its share unused. */
  private static final Duration COPY_HORIZON = REPORT_INTERVAL;

  /** On a slow link, probes are this far apart in a sender's share, so that they take 1% of it. */
  private static final double MIN_BYTES_PER_PROBE = 10_000;

  /** An idle sender keeps probing for a while, so that it can tell a queue from the path. */
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(200);

  private static final long ACTIVE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long PROBING_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * Calls cannot wait for a first probe, and an overload of them fills the link's queue before a
   * new connection is ready. So their sender never stops probing.
   */
  private static final Duration DORMANT_INTERVAL = Duration.ofSeconds(1);

  /** A new coordinator needs this long to hear of all senders. */
  private static final long HANDOVER_NANOS = Duration.ofMillis(500).toNanos();

  /** The link's queue may be an outdated one, if no other sender reports. */
  private static final long MAX_FIRST_QUEUE_NANOS = Duration.ofSeconds(1).toNanos();

  private final String targetRegion;
  private final boolean isRateFixed;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final CoordinatorSelector selector;
  private final LinkProber prober;
  private final MachineLimit machineLimit;
  private final PacedTraffic calls;
  private final PacedTraffic reads;
  private final PacedTraffic copies;
  private final PacedTraffic forwardedCopies;
  private final Counter pacedBytes;
  private final AtomicLong resentBytes = new AtomicLong();
  private final AtomicBoolean isWakeRequested = new AtomicBoolean();
  private final AtomicBoolean hasCallConnection = new AtomicBoolean();
  private volatile boolean hasHadCalls;
  private volatile boolean isReporting;
  private volatile int receiverNodeId;
  private volatile double overdraftBytes = MIN_OVERDRAFT_BYTES;
  private volatile double queueSeconds;
  private ShareResponse share =
      ShareResponse.newBuilder()
          .setLinkBytesPerSecond(LinkCoordinator.INITIAL_BYTES_PER_SECOND)
          .build();
  private Cancellable timer = () -> {};
  private int coordinatorId;
  private double handoverBytesPerSecond;
  private long handoverEndNanos;
  private long reportSequence;
  private long reportedBytes;
  private long reportedCallBytes;
  private long reportedNanos;
  private long probedNanos;
  private long activeNanos;
  private long unmeasuredNanos;
  private boolean knowsPathDelay;

  LinkSender(
      RpcNodeOptions options,
      String targetRegion,
      PeerDirectory peers,
      RpcClient client,
      MeterRegistry metrics) {
    this.targetRegion = targetRegion;
    this.client = client;
    isRateFixed = options.fixedLinkBitsPerSecond().isPresent();
    scheduler = client.getScheduler();
    reportedNanos = scheduler.getNanoTime();
    handoverEndNanos = reportedNanos;
    probedNanos = reportedNanos;
    selector = new CoordinatorSelector(options, targetRegion, peers, client);
    prober = new LinkProber(client);
    machineLimit = new MachineLimit(reportedNanos);
    calls = new PacedTraffic(reportedNanos, this::requestWake);
    calls.setRate(
        (double)
            (isRateFixed
                ? LinkCoordinator.INITIAL_BYTES_PER_SECOND
                : LinkCoordinator.UNLIMITED_BYTES_PER_SECOND),
        reportedNanos);
    reads = new PacedTraffic(reportedNanos, this::requestWake);
    copies = new PacedTraffic(reportedNanos, this::requestWake);
    forwardedCopies = new PacedTraffic(reportedNanos, this::requestWake);
    pacedBytes =
        Counter.builder("homeward.link.paced.bytes")
            .description(
                "Bytes of copies, reads and large calls that this node has sent to another region")
            .tag(LinkPacer.REGION_TAG, targetRegion)
            .register(metrics);
    Gauge.builder("homeward.link.queue.seconds", this, sender -> sender.queueSeconds)
        .description("The queueing delay that this node's bytes meet on the way to another region")
        .tag(LinkPacer.REGION_TAG, targetRegion)
        .register(metrics);
  }

  SendBudget createBudget(int targetNodeId, boolean isRead, Scheduler thread) {
    return createTrafficBudget(targetNodeId, isRead ? reads : copies, thread);
  }

  SendBudget createForwardingBudget(int targetNodeId, Scheduler thread) {
    return createTrafficBudget(targetNodeId, forwardedCopies, thread);
  }

  /** Calls keep their rate while the sender is idle, so they wait only on a full link. */
  SendBudget createCallBudget(
      int targetNodeId, Scheduler thread, BooleanSupplier areCallsSheddable) {
    receiverNodeId = targetNodeId;
    if (!isRateFixed && hasCallConnection.compareAndSet(false, true)) {
      scheduler.execute(
          () ->
              scheduler.scheduleRepeatedly(
                  DORMANT_INTERVAL, () -> probeIfDormant(areCallsSheddable)));
    }
    return new SendBudget() {
      @Override
      public boolean isForCalls() {
        return true;
      }

      @Override
      public boolean trySendNow(int sizeBytes) {
        recordCall(targetNodeId);
        // The overdraft would let other connections' frames starve those that wait.
        return calls.getUnreservedBytes() == 0
            && calls.trySendNow(sizeBytes, overdraftBytes, thread.getNanoTime());
      }

      @Override
      public void offer(PacedStream stream) {
        // Other frames wait too, behind a full socket.
        if (areCallsSheddable.getAsBoolean()) {
          recordCall(targetNodeId);
        }
        calls.offer(stream, thread);
      }

      @Override
      public void recordRetransmission(long sizeBytes) {
        // The count may include hours of unpaced frames.
      }
    };
  }

  private void recordCall(int targetNodeId) {
    receiverNodeId = targetNodeId;
    hasHadCalls = true;
    if (!isReporting) {
      requestWake();
    }
  }

  private SendBudget createTrafficBudget(int targetNodeId, PacedTraffic traffic, Scheduler thread) {
    boolean isRead = traffic.equals(reads);
    return new SendBudget() {
      @Override
      public boolean trySendNow(int sizeBytes) {
        if (sizeBytes <= MAX_UNPACED_BYTES) {
          return true;
        }
        receiverNodeId = targetNodeId;
        return isRead && reads.trySendNow(sizeBytes, overdraftBytes, thread.getNanoTime());
      }

      @Override
      public void offer(PacedStream stream) {
        receiverNodeId = targetNodeId;
        traffic.offer(stream, thread);
      }

      @Override
      public void recordRetransmission(long sizeBytes) {
        resentBytes.addAndGet(sizeBytes);
        traffic.chargeBytes(sizeBytes, thread.getNanoTime());
      }
    };
  }

  long getLinkBytesPerSecond() {
    return share.getLinkBytesPerSecond();
  }

  /** Reports early, at most once per interval. */
  private void requestWake() {
    if (isWakeRequested.compareAndSet(false, true)) {
      scheduler.execute(
          () -> {
            activeNanos = scheduler.getNanoTime();
            timer.cancel();
            runInterval();
          });
    }
  }

  private void runInterval() {
    long nowNanos = scheduler.getNanoTime();
    if (calls.getUnreservedBytes() > 0) {
      prober.recordCallBacklog();
    }
    if (!isRateFixed && isProbeDue(nowNanos)) {
      probedNanos = nowNanos;
      prober.sendProbe(receiverNodeId, (double) share.getLinkBytesPerSecond());
    }
    ShareRequest request = createRequest(nowNanos);
    if (request.getSentBytes() > 0
        || calls.getWaitingBytes(nowNanos)
                + reads.getWaitingBytes(nowNanos)
                + copies.getWaitingBytes(nowNanos)
                + forwardedCopies.getWaitingBytes(nowNanos)
            > 0) {
      activeNanos = nowNanos;
    }
    Duration interval = IDLE_INTERVAL;
    isReporting = nowNanos - activeNanos < ACTIVE_NANOS;
    if (isReporting) {
      requestShare(request, nowNanos);
      interval = REPORT_INTERVAL;
    } else {
      // A rate of 0 makes the next bytes wake this sender.
      applyShare(
          share.toBuilder()
              .clearReadBytesPerSecond()
              .clearBulkBytesPerSecond()
              .clearForwardedBytesPerSecond()
              .build());
    }
    if (nowNanos - activeNanos < PROBING_NANOS) {
      timer =
          scheduler.schedule(
              interval,
              () -> {
                isWakeRequested.set(false);
                runInterval();
              });
    }
  }

  private void probeIfDormant(BooleanSupplier areCallsSheddable) {
    if (areCallsSheddable.getAsBoolean()
        && scheduler.getNanoTime() - probedNanos >= DORMANT_INTERVAL.toNanos()) {
      prober.sendProbe(receiverNodeId, (double) share.getLinkBytesPerSecond());
    }
  }

  private boolean isProbeDue(long nowNanos) {
    long gapNanos = nowNanos - probedNanos;
    return gapNanos >= IDLE_INTERVAL.toNanos()
        || gapNanos / 1e9 * share.getLinkBytesPerSecond()
            >= MIN_BYTES_PER_PROBE * share.getSenderCount();
  }

  private ShareRequest createRequest(long nowNanos) {
    double readDemand = getDemand(reads, READ_HORIZON, nowNanos);
    double bulkDemand =
        isRateFixed || prober.hasOutcome() ? getDemand(copies, COPY_HORIZON, nowNanos) : 0;
    double forwardedDemand =
        isRateFixed || prober.hasOutcome() ? getDemand(forwardedCopies, COPY_HORIZON, nowNanos) : 0;
    long intervalNanos = nowNanos - reportedNanos;
    long callByteCount = calls.getSentBytes() - reportedCallBytes;
    reportedCallBytes += callByteCount;
    // Calls seldom wait, so their demand includes what they have just sent.
    double callDemand =
        getDemand(calls, READ_HORIZON, nowNanos)
            + callByteCount * 1e9 / Math.max(intervalNanos, REPORT_INTERVAL.toNanos());
    long sentByteCount =
        reportedCallBytes
            + reads.getSentBytes()
            + copies.getSentBytes()
            + forwardedCopies.getSentBytes()
            - reportedBytes;
    long resentByteCount = resentBytes.getAndSet(0);
    machineLimit.recordTraffic(
        sentByteCount,
        share.getIsLossy() ? 0 : resentByteCount,
        callDemand + readDemand + bulkDemand + forwardedDemand,
        reportedNanos,
        nowNanos);
    reportedBytes += sentByteCount;
    reportedNanos = nowNanos;
    pacedBytes.increment((double) sentByteCount);
    Optional<QueueEstimate> queue = findQueue(nowNanos);
    queueSeconds = queue.map(QueueEstimate::queueSeconds).orElse(0.0);
    queue.ifPresent(own -> machineLimit.recordQueue(own.toSample(), share, nowNanos));

    double limit = getLimit(nowNanos);
    readDemand =
        Math.min(readDemand, Math.max(limit * LinkCoordinator.READ_SHARE, limit - bulkDemand));
    ShareRequest.Builder request =
        ShareRequest.newBuilder()
            .setTargetRegion(targetRegion)
            .setReadDemand((long) Math.ceil(readDemand))
            .setBulkDemand((long) Math.ceil(Math.min(bulkDemand, limit - readDemand)))
            .setForwardedDemand(
                (long)
                    Math.ceil(
                        Math.min(
                            forwardedDemand,
                            Math.max(
                                limit * LinkCoordinator.FORWARDED_SHARE,
                                limit - readDemand - bulkDemand))))
            .setSequence(++reportSequence)
            .setIntervalNanos(intervalNanos)
            .setSentBytes(sentByteCount)
            .setResentBytes(resentByteCount)
            .setKnownBytesPerSecond(share.getLinkBytesPerSecond());
    if (hasHadCalls) {
      request.setCallDemand((long) Math.ceil(callDemand));
    }
    queue.ifPresent(
        own ->
            request
                .setQueueSeconds(queueSeconds)
                .setDelaySeconds(own.delaySeconds())
                .setNoiseSeconds(own.noiseSeconds())
                .setQueueAgeNanos(nowNanos - own.sentNanos()));
    return request.build();
  }

  /** First probes that meet a queue take it for the path, so they count only after its end. */
  private Optional<QueueEstimate> findQueue(long nowNanos) {
    Optional<QueueEstimate> queue = prober.findQueue();
    if (queue.isEmpty()) {
      unmeasuredNanos = nowNanos;
    } else if (share.getQueueSeconds() < RateController.SHORT_QUEUE_SECONDS
        || nowNanos - unmeasuredNanos > MAX_FIRST_QUEUE_NANOS) {
      knowsPathDelay = true;
    }
    return knowsPathDelay ? queue : Optional.empty();
  }

  /** Returns the rate that sends all waiting bytes within {@code horizon}. */
  private static double getDemand(PacedTraffic traffic, Duration horizon, long nowNanos) {
    return traffic.getWaitingBytes(nowNanos) * 1e9 / horizon.toNanos();
  }

  private double getLimit(long nowNanos) {
    double limit = machineLimit.getBytesPerSecond(nowNanos);
    return nowNanos - handoverEndNanos < 0 ? Math.min(limit, handoverBytesPerSecond) : limit;
  }

  private void requestShare(ShareRequest request, long nowNanos) {
    int askedNodeId = selector.selectCoordinator();
    if (askedNodeId != coordinatorId) {
      coordinatorId = askedNodeId;
      if (share.getSenderCount() > 1) {
        handoverBytesPerSecond = (double) share.getLinkBytesPerSecond() / share.getSenderCount();
        handoverEndNanos = nowNanos + HANDOVER_NANOS;
        return;
      }
    }
    client
        .call(askedNodeId, LinkPacer.SHARE, request, CoordinatorSelector.CALL)
        .whenComplete(
            (response, failure) -> {
              if (askedNodeId != coordinatorId) {
                return;
              }
              if (failure == null) {
                applyShare(response);
              } else {
                selector.markFailed(askedNodeId);
              }
            });
  }

  private void applyShare(ShareResponse response) {
    share = response;
    long nowNanos = scheduler.getNanoTime();
    double linkRate = Math.min((double) response.getLinkBytesPerSecond(), getLimit(nowNanos));
    if (response.hasCallBytesPerSecond()) {
      calls.setRate((double) response.getCallBytesPerSecond(), nowNanos);
    }
    reads.setRate((double) response.getReadBytesPerSecond(), nowNanos);
    copies.setRate((double) response.getBulkBytesPerSecond(), nowNanos);
    forwardedCopies.setRate((double) response.getForwardedBytesPerSecond(), nowNanos);
    overdraftBytes =
        Math.clamp(linkRate * OVERDRAFT_SECONDS, MIN_OVERDRAFT_BYTES, MAX_OVERDRAFT_BYTES);
  }
}

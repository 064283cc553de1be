package io.homeward.shard.leader.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.DeliveryException.Kind;
import io.homeward.shard.leader.changes.EventDispatcher.Failure;
import io.homeward.shard.leader.changes.EventDispatcher.LaneKind;
import io.homeward.shard.leader.changes.EventDispatcher.Sender;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One node's requests to one target. It belongs to the executor of its {@link EventDispatcher}. */
final class TargetLanes {
  private static final int MAX_REQUEST_COUNT = 128;

  /** Leaves connections for new events even if all others hang. */
  private static final int MAX_RETRY_REQUEST_COUNT = 112;

  private static final int KAFKA_BATCH_SIZE = 1024;
  private static final int MIN_PAGE_ROW_COUNT = 512;

  /**
   * A target that fails this often in a row gets no halves of new batches until they are retried.
   */
  private static final int MAX_SPLITTING_FAILURE_COUNT = 32;

  /** Halves would be further requests for a target that limits them, so a batch first waits. */
  private static final int MAX_THROTTLE_COUNT = 12;

  private record Demand(Sender sender, int rowCount, long bytes) {}

  private record Request(Sender sender, List<PendingEvent> events, int throttleCount) {
    Request(Sender sender, List<PendingEvent> events) {
      this(sender, events, 0);
    }
  }

  private final EventDispatcher dispatcher;
  private final Scheduler scheduler;
  private final long targetId;
  private final Lane firstAttempts = new Lane(MAX_REQUEST_COUNT);
  private final Lane retries = new Lane(MAX_RETRY_REQUEST_COUNT);
  private int consecutiveFailureCount;
  private volatile @Nullable Failure outage;
  private volatile long lastSuccessMillis;

  TargetLanes(EventDispatcher dispatcher, long targetId) {
    this.dispatcher = dispatcher;
    this.targetId = targetId;
    scheduler = dispatcher.getScheduler();
  }

  void requestReservation(LaneKind kind, Sender sender, int rowCount, long bytes) {
    (kind == LaneKind.RETRY ? retries : firstAttempts)
        .demands.add(new Demand(sender, rowCount, bytes));
    advanceLanes();
  }

  /** Any thread may call it. */
  Optional<Failure> findOutage() {
    return Optional.ofNullable(outage);
  }

  /** Any thread may call it. */
  long getLastSuccessMillis() {
    return lastSuccessMillis;
  }

  long countBytesAbove(long guaranteedBytes) {
    return Math.max(0, firstAttempts.heldBytes - guaranteedBytes)
        + Math.max(0, retries.heldBytes - guaranteedBytes);
  }

  boolean isObsolete() {
    return countBytesAbove(0) == 0 && dispatcher.findTarget(targetId).isEmpty();
  }

  private void advanceLanes() {
    NotificationTarget target = dispatcher.findTarget(targetId).orElse(null);
    retries.advance(target);
    firstAttempts.advance(target);
  }

  private static DeliveryException convertFailure(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return cause instanceof DeliveryException classified
        ? classified
        : new DeliveryException(
            Kind.UNKNOWN, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  private static long sumBytes(List<PendingEvent> events) {
    long bytes = 0;
    for (PendingEvent event : events) {
      bytes += event.estimateBytes();
    }
    return bytes;
  }

  private final class Lane {
    private final Queue<Demand> demands = new ArrayDeque<>();
    private final Deque<Request> waiting = new ArrayDeque<>();
    private final RequestWindow window;
    private long heldBytes;
    private int reservedRequestCount;
    private int runningCount;
    private boolean isPaused;

    Lane(int maxRequestCount) {
      window = new RequestWindow(maxRequestCount);
    }

    void advance(@Nullable NotificationTarget target) {
      int batchSize = getBatchSize(target);
      while (!waiting.isEmpty()
          && !isPaused
          && runningCount < window.getSize()
          && firstAttempts.runningCount + retries.runningCount < MAX_REQUEST_COUNT) {
        Request request = waiting.removeFirst();
        if (request.sender().isCancelled()) {
          heldBytes -= sumBytes(request.events());
        } else if (request.events().size() > batchSize) {
          splitRequest(request, batchSize);
        } else {
          startRequest(target, request);
        }
      }
      grantReservations(batchSize);
    }

    private int getBatchSize(@Nullable NotificationTarget target) {
      return target != null && target.hasWebhook()
          ? Math.clamp(target.getWebhook().getBatchSize(), 1, window.getMaxEventCount())
          : KAFKA_BATCH_SIZE;
    }

    /** Reads ahead by two windows, since a page waits for its shard's loop, and maybe the disk. */
    private void grantReservations(int batchSize) {
      while (!demands.isEmpty() && waiting.size() + reservedRequestCount < 2 * window.getSize()) {
        Demand demand = demands.element();
        int rowCount =
            Math.min(
                Math.min(demand.rowCount(), Math.max(MIN_PAGE_ROW_COUNT, batchSize)),
                4 * window.getSize() * batchSize);
        long requestedBytes = Math.ceilDiv(demand.bytes(), demand.rowCount()) * rowCount;
        long guaranteedBytes = dispatcher.getGuaranteedBytes();
        long freeBytes = guaranteedBytes - heldBytes;
        if (freeBytes < requestedBytes && window.isResponsive()) {
          freeBytes += dispatcher.getBorrowableBytes(heldBytes);
        }
        if (freeBytes < Math.min(requestedBytes, guaranteedBytes / 2)) {
          return;
        }
        demands.remove();
        if (!demand.sender().isCancelled()) {
          var reservation =
              new Page(demand.sender(), rowCount, Math.min(requestedBytes, freeBytes), batchSize);
          heldBytes += reservation.bytes;
          reservedRequestCount += reservation.countRequests();
          demand.sender().handleReservation(reservation);
        }
      }
    }

    private void splitRequest(Request request, int eventCount) {
      for (List<PendingEvent> events : Lists.partition(request.events(), eventCount).reversed()) {
        waiting.addFirst(new Request(request.sender(), List.copyOf(events)));
      }
    }

    private void startRequest(@Nullable NotificationTarget target, Request request) {
      runningCount++;
      long epoch = window.getEpoch();
      long startNanos = scheduler.getNanoTime();
      completedFuture(null)
          .thenCompose(
              _ ->
                  dispatcher
                      .getPublisher()
                      .publishEvents(
                          Objects.requireNonNull(
                              target, "The cluster map of the shard's leader lacks the target"),
                          Lists.transform(request.events(), PendingEvent::event)))
          .whenCompleteAsync(
              (_, failure) -> {
                runningCount--;
                if (failure == null) {
                  handleSuccess(request, scheduler.getNanoTime() - startNanos);
                } else {
                  handleFailure(
                      request,
                      epoch,
                      target != null && target.hasWebhook(),
                      convertFailure(failure));
                }
                advanceLanes();
              },
              dispatcher.getExecutor());
    }

    private void handleSuccess(Request request, long latencyNanos) {
      consecutiveFailureCount = 0;
      outage = null;
      lastSuccessMillis = scheduler.getEpochMillis();
      window.recordSuccess(
          latencyNanos, request.events().size(), !waiting.isEmpty() || !demands.isEmpty());
      finishRequest(request, null);
    }

    private void handleFailure(
        Request request, long epoch, boolean isWebhook, DeliveryException failure) {
      Kind kind = failure.getKind();
      int eventCount = request.events().size();
      consecutiveFailureCount = Math.min(consecutiveFailureCount + 1, MAX_SPLITTING_FAILURE_COUNT);
      if (kind != Kind.REFUSED) {
        outage =
            new Failure(Objects.requireNonNull(failure.getMessage()), scheduler.getEpochMillis());
      }
      // A new event gets its attempt at once, however many bad ones precede it.
      if (this == retries || (kind != Kind.REFUSED && kind != Kind.UNKNOWN)) {
        pauseRequests(window.recordFailure(kind, epoch, eventCount));
      }
      if (kind == Kind.THROTTLED
          && eventCount > 1
          && request.throttleCount() < MAX_THROTTLE_COUNT) {
        request.sender().handleOutcome(List.of(), failure);
        waiting.addLast(
            new Request(request.sender(), request.events(), request.throttleCount() + 1));
        return;
      }
      if (isWebhook
          && eventCount > 1
          && kind != Kind.UNREACHABLE
          && (this == retries || consecutiveFailureCount < MAX_SPLITTING_FAILURE_COUNT)) {
        request.sender().handleOutcome(List.of(), failure);
        splitRequest(request, Math.ceilDiv(eventCount, 2));
        return;
      }
      finishPartly(request, failure);
      if (kind == Kind.UNREACHABLE && isPaused) {
        // Their rows need no memory while the target is down.
        while (!waiting.isEmpty()) {
          finishRequest(waiting.removeFirst(), failure);
        }
      }
    }

    private void finishPartly(Request request, DeliveryException failure) {
      List<PendingEvent> acknowledged = new ArrayList<>();
      List<PendingEvent> failed = new ArrayList<>();
      for (int index = 0; index < request.events().size(); index++) {
        (failure.getAcknowledgedIndexes().contains(index) ? acknowledged : failed)
            .add(request.events().get(index));
      }
      finishRequest(new Request(request.sender(), failed), failure);
      if (!acknowledged.isEmpty()) {
        lastSuccessMillis = scheduler.getEpochMillis();
        finishRequest(new Request(request.sender(), acknowledged), null);
      }
    }

    private void finishRequest(Request request, @Nullable DeliveryException failure) {
      heldBytes -= sumBytes(request.events());
      request.sender().handleOutcome(request.events(), failure);
    }

    private void pauseRequests(Duration pause) {
      if (pause.isZero() || isPaused) {
        return;
      }
      isPaused = true;
      scheduler.schedule(
          pause,
          () ->
              dispatcher
                  .getExecutor()
                  .execute(
                      () -> {
                        isPaused = false;
                        advanceLanes();
                      }));
    }

    private final class Page implements EventDispatcher.Reservation {
      private final Sender sender;
      private final int rowCount;
      private final long bytes;
      private final int batchSize;

      Page(Sender sender, int rowCount, long bytes, int batchSize) {
        this.sender = sender;
        this.rowCount = rowCount;
        this.bytes = bytes;
        this.batchSize = batchSize;
      }

      @Override
      public int getMaxRowCount() {
        return rowCount;
      }

      @Override
      public long getMaxBytes() {
        return bytes;
      }

      @Override
      public void sendEvents(List<PendingEvent> events) {
        dispatcher
            .getExecutor()
            .execute(
                () -> {
                  heldBytes += sumBytes(events) - bytes;
                  reservedRequestCount -= countRequests();
                  for (List<PendingEvent> batch : Lists.partition(events, batchSize)) {
                    waiting.add(new Request(sender, List.copyOf(batch)));
                  }
                  advanceLanes();
                });
      }

      int countRequests() {
        return Math.ceilDiv(rowCount, batchSize);
      }
    }
  }
}

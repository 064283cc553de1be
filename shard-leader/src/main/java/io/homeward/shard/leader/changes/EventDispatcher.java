package io.homeward.shard.leader.changes;

import com.google.common.util.concurrent.MoreExecutors;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.EventPublisher;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Passes the events of all shards that a node leads to their targets, within one budget of memory.
 * Half of the budget is divided among the targets, so that none depends on another. Those that
 * answer quickly borrow from the other half. Any thread may call it.
 */
public final class EventDispatcher {
  static final long BUDGET_BYTES = 64 << 20;
  private static final long MAX_BORROWED_BYTES_PER_LANE = BUDGET_BYTES / 8;

  /** Events that have failed before have a lane of their own, so that they delay no new one. */
  enum LaneKind {
    FIRST_ATTEMPT,
    RETRY
  }

  /** A queue's share of the requests of one lane. Its methods are called on any thread. */
  interface Sender {
    boolean isCancelled();

    /** The sender must call {@link Reservation#sendEvents} exactly once. */
    void handleReservation(Reservation reservation);

    void handleOutcome(List<PendingEvent> events, @Nullable DeliveryException failure);
  }

  /** Permits reading one page, which has at least one row whatever its size. */
  interface Reservation {
    int getMaxRowCount();

    long getMaxBytes();

    /** Also releases what {@code events} leave of the reservation. */
    void sendEvents(List<PendingEvent> events);
  }

  record Failure(String message, long epochMillis) {}

  /** Owns the state of the targets. It runs a task on a caller's thread, to save a hand-off. */
  private final Executor executor =
      MoreExecutors.newSequentialExecutor(MoreExecutors.directExecutor());

  private final Map<Long, TargetLanes> lanesByTargetId = new ConcurrentHashMap<>();
  private final EventPublisher publisher;
  private final Scheduler scheduler;
  private final ClusterView view;

  public EventDispatcher(EventPublisher publisher, Scheduler scheduler, ClusterView view) {
    this.publisher = publisher;
    this.scheduler = scheduler;
    this.view = view;
  }

  /** Gives {@code sender} a reservation for up to these rows and bytes, when its turn comes. */
  void requestReservation(long targetId, LaneKind kind, Sender sender, int rowCount, long bytes) {
    executor.execute(
        () -> {
          if (!lanesByTargetId.containsKey(targetId)) {
            lanesByTargetId.values().removeIf(TargetLanes::isObsolete);
          }
          lanesByTargetId
              .computeIfAbsent(targetId, id -> new TargetLanes(this, id))
              .requestReservation(kind, sender, rowCount, bytes);
        });
  }

  /** Returns why no request to the target succeeds, if that is so. */
  Optional<Failure> findOutage(long targetId) {
    return Optional.ofNullable(lanesByTargetId.get(targetId)).flatMap(TargetLanes::findOutage);
  }

  boolean hasSucceededSince(long targetId, long epochMillis) {
    TargetLanes lanes = lanesByTargetId.get(targetId);
    return lanes != null && lanes.getLastSuccessMillis() > epochMillis;
  }

  Optional<NotificationTarget> findTarget(long targetId) {
    return view.getSnapshot().findNotificationTarget(targetId);
  }

  /** Returns the bytes that each lane may hold, whatever the others do. */
  long getGuaranteedBytes() {
    int targetCount = Math.max(1, view.getSnapshot().getMap().getNotificationTargetsCount());
    return BUDGET_BYTES / 2 / targetCount / LaneKind.values().length;
  }

  /** Returns how many bytes beyond its guaranteed ones a lane with {@code heldBytes} may hold. */
  long getBorrowableBytes(long heldBytes) {
    long guaranteedBytes = getGuaranteedBytes();
    long freeBytes = BUDGET_BYTES / 2 + Math.max(0, heldBytes - guaranteedBytes);
    for (TargetLanes lanes : lanesByTargetId.values()) {
      freeBytes -= lanes.countBytesAbove(guaranteedBytes);
    }
    return Math.clamp(freeBytes, 0, MAX_BORROWED_BYTES_PER_LANE);
  }

  Executor getExecutor() {
    return executor;
  }

  EventPublisher getPublisher() {
    return publisher;
  }

  Scheduler getScheduler() {
    return scheduler;
  }
}

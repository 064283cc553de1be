package io.homeward.shard.leader.changes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.api.EventSource;
import io.homeward.shard.leader.changes.EventDispatcher.LaneKind;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** 100 targets with batches of 1,000, and 40 endless queues for each. */
class EventDispatcherTest {
  private static final int TARGET_COUNT = 100;
  private static final long HEALTHY_ID = 1;
  private static final PendingEvent EVENT =
      new PendingEvent(
          new Event(
              1,
              "clips",
              "sin",
              "sin",
              ChangeRow.newBuilder().setKey("k".repeat(800)).build(),
              new EventSource(
                  "cluster",
                  1,
                  1,
                  () -> CompletableFuture.completedFuture(null),
                  new CompletableFuture<>())),
          Range.openClosed(0L, 1L));

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final EventDispatcher dispatcher =
      new EventDispatcher(
          (target, _) -> answerRequest(target.getId()),
          scheduler,
          new InMemoryClusterView(createMap()));
  private boolean areOthersHanging;
  private long heldBytes;
  private long maxHeldBytes;
  private long healthyEventCount;

  @Test
  void targetsThatHangStayWithinTheBudgetAndLeaveAHealthyOneItsShare() {
    for (long targetId = TARGET_COUNT; targetId >= 1; targetId--) {
      for (int index = 0; index < 40; index++) {
        new EndlessQueue(targetId, LaneKind.values()[index % 2]).requestReservation();
      }
    }
    scheduler.runFor(Duration.ofSeconds(1));
    areOthersHanging = true;
    scheduler.runFor(Duration.ofSeconds(1));
    healthyEventCount = 0;

    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(maxHeldBytes)
        .isBetween(EventDispatcher.BUDGET_BYTES / 2, EventDispatcher.BUDGET_BYTES);
    assertThat(healthyEventCount).isGreaterThan(1000);
  }

  private CompletableFuture<?> answerRequest(long targetId) {
    return areOthersHanging && targetId != HEALTHY_ID
        ? new CompletableFuture<>()
        : Futures.sleep(scheduler, Duration.ofMillis(100));
  }

  private static ClusterMap createMap() {
    ClusterMap.Builder map = TestMaps.createMap(5, 1, "sin").toBuilder();
    for (int id = 1; id <= TARGET_COUNT; id++) {
      map.addNotificationTargetsBuilder().setId(id).getWebhookBuilder().setBatchSize(1000);
    }
    return map.build();
  }

  private final class EndlessQueue implements EventDispatcher.Sender {
    private final long targetId;
    private final LaneKind lane;

    EndlessQueue(long targetId, LaneKind lane) {
      this.targetId = targetId;
      this.lane = lane;
    }

    void requestReservation() {
      dispatcher.requestReservation(targetId, lane, this, 32_000, 32_000 * EVENT.estimateBytes());
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void handleReservation(EventDispatcher.Reservation reservation) {
      int rowCount =
          Math.clamp(
              reservation.getMaxBytes() / EVENT.estimateBytes(), 1, reservation.getMaxRowCount());
      heldBytes += rowCount * EVENT.estimateBytes();
      maxHeldBytes = Math.max(maxHeldBytes, heldBytes);
      reservation.sendEvents(Collections.nCopies(rowCount, EVENT));
      requestReservation();
    }

    @Override
    public void handleOutcome(List<PendingEvent> events, @Nullable DeliveryException failure) {
      heldBytes -= events.size() * EVENT.estimateBytes();
      healthyEventCount += targetId == HEALTHY_ID ? events.size() : 0;
    }
  }
}

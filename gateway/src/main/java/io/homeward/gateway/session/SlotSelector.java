package io.homeward.gateway.session;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Deadlines;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.client.IndexClient;
import java.time.Duration;
import java.util.List;

/**
 * Selects the slot for an event loop's new writes in one home region: the first one whose shard
 * answers.
 */
final class SlotSelector {
  /** After a start or a partition the shards answer one by one, which must not change the slot. */
  private static final long SWITCH_DELAY_NANOS = Duration.ofMillis(1500).toNanos();

  private final GatewayContext context;
  private final IndexClient index;
  private final List<SessionSlot> slots;
  private SessionSlot selectedSlot;

  /** When no other slot was last preferable to {@link #selectedSlot}. */
  private long confirmedNanos;

  /** {@code homeRegion} must have shards. */
  SlotSelector(GatewayContext context, IndexClient index, String homeRegion) {
    this.context = context;
    this.index = index;
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    slots =
        SessionIds.listSlots(
                snapshot, homeRegion, context.nodeId(), context.loopIndex(), context.loopCount())
            .stream()
            .map(
                number ->
                    new SessionSlot(
                        homeRegion, number, SessionIds.getShardId(snapshot, homeRegion, number)))
            .toList();
    selectedSlot = slots.getFirst();
    confirmedNanos = context.getNanoTime();
  }

  SessionSlot getSlot() {
    return selectedSlot;
  }

  /** Call it periodically. */
  void updateSelection() {
    SessionSlot preferredSlot =
        slots.stream().filter(this::isAnswering).findFirst().orElse(selectedSlot);
    long nowNanos = context.getNanoTime();
    if (preferredSlot.equals(selectedSlot) || nowNanos - confirmedNanos >= SWITCH_DELAY_NANOS) {
      selectedSlot = preferredSlot;
      confirmedNanos = nowNanos;
    }
  }

  private boolean isAnswering(SessionSlot slot) {
    return index.hasAnsweredWithin(
        slot.shardId(),
        slot.equals(selectedSlot) ? Deadlines.MAX_HOME_SILENCE : Deadlines.MAX_START_WAIT);
  }
}

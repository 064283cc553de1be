package io.homeward.storage.read;

import io.homeward.common.Cancellable;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Opens a reader's connections before reads need them. A read may go to any storage node, and a
 * handshake adds two round trips to it. See journal/decisions/read-latency.md.
 */
public final class ConnectionWarmer implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Spreads the CPU time of the handshakes. */
  private static final int MAX_NEW_COUNT_PER_PERIOD = 8;

  /** Until the first read, so that a large cluster without viewers has few sockets. */
  private static final int MAX_UNUSED_COUNT = 16;

  private final RpcClient rpc;
  private final Supplier<List<Integer>> listNodeIds;
  private final BooleanSupplier hasClientReads;
  private final Set<Integer> connectedNodeIds = new HashSet<>();
  private final Cancellable timer;

  /** Both functions run on the scheduler of {@code rpc}. */
  ConnectionWarmer(
      RpcClient rpc, Supplier<List<Integer>> listNodeIds, BooleanSupplier hasClientReads) {
    this.rpc = rpc;
    this.listNodeIds = listNodeIds;
    this.hasClientReads = hasClientReads;
    timer = rpc.getScheduler().scheduleRepeatedly(PERIOD, this::openConnections);
  }

  @Override
  public void close() {
    timer.cancel();
  }

  private void openConnections() {
    int newCount = MAX_NEW_COUNT_PER_PERIOD;
    if (!hasClientReads.getAsBoolean()) {
      newCount = Math.min(newCount, MAX_UNUSED_COUNT - connectedNodeIds.size());
    }
    if (newCount == 0) {
      return;
    }
    List<Integer> nodeIds =
        listNodeIds.get().stream()
            .filter(id -> !connectedNodeIds.contains(id))
            .limit(newCount)
            .toList();
    connectedNodeIds.addAll(nodeIds);
    for (int index = 0; index < nodeIds.size(); index++) {
      int nodeId = nodeIds.get(index);
      rpc.getScheduler()
          .schedule(
              PERIOD.multipliedBy(index).dividedBy(MAX_NEW_COUNT_PER_PERIOD),
              () -> rpc.keepConnected(nodeId, TrafficClass.READ));
    }
  }
}

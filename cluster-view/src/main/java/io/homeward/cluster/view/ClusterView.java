package io.homeward.cluster.view;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * This node's copy of the cluster map. The copy may lag, and its version never decreases. Any
 * thread may call. Futures complete on any thread, and fail with a {@link ClusterException}.
 */
public interface ClusterView extends PeerDirectory {
  /** Returns the current copy without waiting. */
  ClusterSnapshot getSnapshot();

  /** Invokes {@code listener} on {@code scheduler} with later snapshots. It may skip versions. */
  Cancellable addListener(Scheduler scheduler, Consumer<ClusterSnapshot> listener);

  /**
   * Returns a snapshot with every change that completed before this call. Concurrent calls share
   * requests. Fails with {@code UNAVAILABLE} within 4 s if the map group is unreachable.
   */
  CompletableFuture<ClusterSnapshot> refresh();

  /**
   * Returns whether the map's leader or a majority of its voters had no newer map within {@code
   * age}.
   */
  default boolean isConfirmedWithin(Duration age) {
    return false;
  }

  /** Returns false if this node's home may have been removed by force without its knowledge. */
  default boolean mayServeHome() {
    return true;
  }

  /** Returns the current copy if it has at least {@code version}, and otherwise refreshes it. */
  default CompletableFuture<ClusterSnapshot> refreshToVersion(long version) {
    ClusterSnapshot snapshot = getSnapshot();
    return snapshot.getVersion() >= version
        ? CompletableFuture.completedFuture(snapshot)
        : refresh();
  }

  @Override
  default Optional<Peer> findPeer(int nodeId) {
    return getSnapshot().findPeer(nodeId);
  }

  @Override
  default List<Peer> listPeers(String region) {
    return getSnapshot().listPeers(region);
  }
}

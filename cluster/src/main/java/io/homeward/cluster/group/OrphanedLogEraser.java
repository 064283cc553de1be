package io.homeward.cluster.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupStatus.State;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the Raft logs that this node's earlier data directories have left on the log's device,
 * since they hold the names of keys. The earlier disk may only be unmounted, so this waits until
 * the node is a voter again in each of its groups, which takes every commit of that group.
 */
public final class OrphanedLogEraser {
  private final int nodeId;
  private final ClusterView view;
  private final LocalGroups groups;
  private final GroupHost host;

  public OrphanedLogEraser(int nodeId, ClusterView view, LocalGroups groups, GroupHost host) {
    this.nodeId = nodeId;
    this.view = view;
    this.groups = groups;
    this.host = host;
  }

  public CompletableFuture<Void> eraseDueLogs() {
    ClusterSnapshot snapshot = view.getSnapshot();
    if (snapshot.findSharedSettings().isEmpty()) {
      return completedFuture(null);
    }
    // A log may already hold keys that were deleted half a deadline before its last write.
    Duration minAge =
        Duration.ofMillis(snapshot.findSharedSettings().get().getEraseDeadlineMillis() / 4);
    return host.deleteOrphanedLogs(snapshot.getMap().getHistoryId(), minAge, this::hasCaughtUp);
  }

  /** An old copy of the map may lack groups that this node has voted in. */
  private CompletableFuture<Boolean> hasCaughtUp() {
    return view.refresh()
        .thenCompose(
            snapshot ->
                Futures.collectAll(
                    snapshot.getGroupIds().stream()
                        .filter(
                            groupId ->
                                ClusterSnapshot.getHostNodeIds(
                                        snapshot.findPlacement(groupId).orElseThrow())
                                    .contains(nodeId))
                        .map(groups::getStatus)
                        .toList()))
        .thenApply(
            statuses ->
                statuses.stream()
                    .allMatch(
                        status ->
                            status.state() == State.LEADER || status.state() == State.FOLLOWER));
  }
}

package io.homeward.operations;

import io.homeward.cluster.ClusterNode;
import io.homeward.cluster.ClusterServices;
import io.homeward.cluster.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.extents.ShardRouter;
import io.homeward.index.IndexClient;
import io.homeward.operations.api.AdminException;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.RpcClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The clients with which the admin API reaches the cluster. {@code shardRouter} and {@code index}
 * belong to the scheduler of {@code rpc}.
 */
public record OperationsContext(
    ClusterNode cluster,
    ClusterServices services,
    RpcClient rpc,
    ShardRouter shardRouter,
    IndexClient index) {

  public ClusterSnapshot getSnapshot() {
    return cluster.getView().getSnapshot();
  }

  /** Starts {@code call} on the clients' scheduler. */
  public <T> CompletableFuture<T> startCall(Supplier<CompletableFuture<T>> call) {
    return Futures.startOn(rpc.getScheduler(), call);
  }

  /** Returns the node called {@code name} that is not removed, or fails with a 404. */
  public Node getNode(String name) {
    return getSnapshot()
        .findNode(name)
        .orElseThrow(
            () ->
                new AdminException(
                    AdminException.NOT_FOUND, "node=%s does not exist".formatted(name)));
  }

  public String getNodeName(int nodeId) {
    return getSnapshot().findNode(nodeId).map(Node::getName).orElse("node-" + nodeId);
  }
}

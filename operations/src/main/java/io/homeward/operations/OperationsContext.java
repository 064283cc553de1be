package io.homeward.operations;

import io.homeward.cluster.ClusterNode;
import io.homeward.cluster.ClusterServices;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.http.AdminForwarder;
import io.homeward.operations.http.AdminRouter;
import io.homeward.protocol.cluster.Node;
import io.homeward.relocation.ReplicationAdmin;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.standby.AwaitedScan;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The clients with which the admin API reaches the cluster. {@code router} and {@code index} belong
 * to the scheduler of {@code rpc}.
 */
public record OperationsContext(
    ClusterNode cluster,
    ClusterServices services,
    RpcClient rpc,
    IndexRouter router,
    IndexClient index) {

  /**
   * Returns the services for the request that this thread handles. None of their changes commits
   * after the revocation of its key, or after the node that forwarded it has answered with an
   * error.
   */
  @Override
  public ClusterServices services() {
    Runnable checkSender = AdminForwarder.getSenderCheck();
    return services.withPrecondition(
        AccessKeys.requireValidKey(AdminRouter.getCaller().getId(), rpc.getScheduler())
            .andThen(_ -> checkSender.run()));
  }

  public ClusterSnapshot getSnapshot() {
    return cluster.getView().getSnapshot();
  }

  /** Starts {@code call} on the clients' scheduler. */
  public <T> CompletableFuture<T> startCall(Supplier<CompletableFuture<T>> call) {
    return Futures.startOn(rpc.getScheduler(), call);
  }

  /** The client belongs to the scheduler of {@code rpc}. */
  public ExtentCatalogClient createCatalogClient() {
    return new ExtentCatalogClient(router, cluster.getView(), new SplittableRandom());
  }

  /** The scan belongs to the scheduler of {@code rpc}. */
  public AwaitedScan createAwaitedScan(ClusterSnapshot snapshot) {
    return new AwaitedScan(rpc, router, snapshot, cluster.getHealth());
  }

  /** Starts {@code call} on the extent side of the operator's commands. */
  public <T> CompletableFuture<T> callReplication(
      Function<ReplicationAdmin, CompletableFuture<T>> call) {
    return startCall(
        () ->
            call.apply(new ReplicationAdmin(rpc, router, cluster.getView(), cluster.getHealth())));
  }

  /** Returns the newest node called {@code name}, even a removed one, or fails with a 404. */
  public Node getNode(String name) {
    return getSnapshot().getMap().getNodesList().reversed().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new AdminException(
                    AdminException.NOT_FOUND, "node=%s does not exist".formatted(name)));
  }

  public String getNodeName(int nodeId) {
    return getSnapshot().findNode(nodeId).map(Node::getName).orElse("node-" + nodeId);
  }
}

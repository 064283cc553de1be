package io.homeward.server;

import io.homeward.cluster.ClusterNode;
import io.homeward.common.EventLoops;
import io.homeward.consensus.GroupHost;
import io.homeward.rpc.RpcServer;
import io.homeward.storage.StorageTopology;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;

/** What every node has, whatever its roles. */
record NodeServices(
    DataDirectory directory,
    EventLoops eventLoops,
    List<NodeLoop> loops,
    RpcServer rpcServer,
    GroupHost groupHost,
    ClusterNode cluster,
    StorageTopology topology,
    PrometheusMeterRegistry meters) {
  /** Returns the loop of the storage role. */
  NodeLoop getStorageLoop() {
    return loops.getFirst();
  }

  /** Returns the loop of heartbeats and consensus messages, away from bulk copies if possible. */
  NodeLoop getControlLoop() {
    return loops.getLast();
  }
}

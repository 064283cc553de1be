package io.homeward.server;

import io.homeward.cluster.ClusterNode;
import io.homeward.common.EventLoops;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import io.homeward.rpc.RpcServer;
import io.homeward.shard.leader.thread.ShardThreads;
import io.homeward.storage.StorageTopology;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Optional;

/**
 * What every node has, whatever its roles.
 *
 * @param replicaScheduler owns the replicas and the disks, and acknowledges appends
 * @param copyLoop runs relocations with their coding, and the read cache
 * @param shardThreads run only index shards, and are absent without the index role
 * @param listingLoop merges the listings of an index node
 */
record NodeServices(
    Optional<StorageDirectories> storageDirectories,
    EventLoops eventLoops,
    List<NodeLoop> loops,
    Scheduler replicaScheduler,
    NodeLoop copyLoop,
    Optional<ShardThreads> shardThreads,
    NodeLoop listingLoop,
    RpcServer rpcServer,
    GroupHost groupHost,
    ClusterNode cluster,
    StorageTopology topology,
    PrometheusMeterRegistry meters) {
  /** Returns the loop of heartbeats and the cluster map. */
  NodeLoop getControlLoop() {
    return loops.getLast();
  }
}

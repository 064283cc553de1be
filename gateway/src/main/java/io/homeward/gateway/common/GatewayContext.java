package io.homeward.gateway.common;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Scheduler;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.rpc.RpcClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.random.RandomGenerator;

/**
 * The node and the event loop on which a gateway runs.
 *
 * @param loopIndex distinguishes the {@code loopCount} gateways of one node
 * @param rpc belongs to the gateway's scheduler
 */
public record GatewayContext(
    int nodeId,
    String region,
    int loopIndex,
    int loopCount,
    RpcClient rpc,
    ClusterView clusterView,
    ClusterHealth health,
    RandomGenerator random,
    MeterRegistry meters,
    SharedLinkState linkState,
    MemoryBudgets memory,
    ContentKeys keys) {
  public Scheduler getScheduler() {
    return rpc.getScheduler();
  }

  public long getNanoTime() {
    return rpc.getScheduler().getNanoTime();
  }
}

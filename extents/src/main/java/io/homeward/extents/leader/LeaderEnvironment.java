package io.homeward.extents.leader;

import io.homeward.cluster.ClusterHealth;
import io.homeward.cluster.ClusterView;
import io.homeward.common.Scheduler;
import io.homeward.extents.ExtentSettings;
import io.homeward.extents.ShardRouter;
import io.homeward.rpc.RpcClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.random.RandomGenerator;

/** What a shard's leader uses. {@code rpc} and {@code router} belong to the shard's scheduler. */
public record LeaderEnvironment(
    RpcClient rpc,
    ShardRouter router,
    ClusterView view,
    ClusterHealth health,
    RandomGenerator random,
    ExtentSettings settings,
    MeterRegistry registry) {

  Scheduler getScheduler() {
    return rpc.getScheduler();
  }

  long getNanoTime() {
    return getScheduler().getNanoTime();
  }
}

package io.homeward.shard.leader.catalog;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Scheduler;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.client.ShardRouter;
import io.homeward.shard.leader.ExtentSettings;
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

  /**
   * Returns the settings in the cluster map, or else this node's. They may change between calls.
   */
  @Override
  public ExtentSettings settings() {
    return view.getSnapshot().findSharedSettings().map(ExtentSettings::from).orElse(settings);
  }

  public boolean hasFeatureVersion(int version) {
    return view.getSnapshot().featureVersion() >= version;
  }

  public Scheduler getScheduler() {
    return rpc.getScheduler();
  }

  public long getNanoTime() {
    return getScheduler().getNanoTime();
  }
}

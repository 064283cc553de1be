package io.homeward.shard.leader;

import io.homeward.shard.api.EventPublisher;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.catalog.LeaderEnvironment;

/**
 * What the shards on one scheduler use. The router and the environment belong to that scheduler.
 */
public record ShardLoop(
    IndexRouter router, LeaderEnvironment catalogEnvironment, EventPublisher eventPublisher) {
  public ExtentCatalogClient createCatalogClient() {
    return new ExtentCatalogClient(router, router.getClusterView(), catalogEnvironment.random());
  }
}

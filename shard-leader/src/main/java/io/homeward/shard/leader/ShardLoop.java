package io.homeward.shard.leader;

import io.homeward.common.load.SharedWindow;
import io.homeward.shard.api.EventPublisher;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.changes.EventDispatcher;
import io.homeward.shard.leader.changes.PageBudget;
import io.homeward.shard.leader.standby.StandbySink;

/**
 * What the shards on one scheduler use. The router and the environment belong to that scheduler.
 * All loops of a node have the same dispatcher, windows and budget.
 */
public record ShardLoop(
    IndexRouter router,
    LeaderEnvironment catalogEnvironment,
    EventDispatcher eventDispatcher,
    SharedWindow.Registry standbyWindows,
    PageBudget standbyPages) {
  /** Creates the only loop of a node. */
  public ShardLoop(
      IndexRouter router, LeaderEnvironment catalogEnvironment, EventPublisher eventPublisher) {
    this(
        router,
        catalogEnvironment,
        new EventDispatcher(eventPublisher, router.getScheduler(), router.getClusterView()),
        StandbySink.createWindows(),
        new PageBudget());
  }

  public ExtentCatalogClient createCatalogClient() {
    return new ExtentCatalogClient(router, router.getClusterView(), catalogEnvironment.random());
  }
}

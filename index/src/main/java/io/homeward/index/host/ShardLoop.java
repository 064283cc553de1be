package io.homeward.index.host;

import io.homeward.extents.ExtentCatalogClient;
import io.homeward.extents.leader.LeaderEnvironment;
import io.homeward.index.client.IndexRouter;

/** What the shards on one scheduler use. Both belong to that scheduler. */
public record ShardLoop(IndexRouter router, LeaderEnvironment catalogEnvironment) {
  ExtentCatalogClient createCatalogClient() {
    return new ExtentCatalogClient(router, router.getClusterView(), catalogEnvironment.random());
  }
}

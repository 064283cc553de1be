package io.homeward.server;

import io.homeward.common.EventLoopScheduler;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.storage.read.ClusterExtentReader;
import java.util.random.RandomGenerator;

/** The clients that belong to one event loop, and that all roles on that loop share. */
record NodeLoop(
    int index,
    EventLoopScheduler scheduler,
    RpcClient rpc,
    RandomGenerator random,
    IndexRouter router,
    ExtentCatalogClient catalog,
    ClusterExtentReader reader) {}

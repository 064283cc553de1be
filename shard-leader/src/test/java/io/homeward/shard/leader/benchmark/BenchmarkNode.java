package io.homeward.shard.leader.benchmark;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.jraft.LogThread;
import io.homeward.consensus.raft.RaftHost;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.transport.RpcNode;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.client.ShardedIndexClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.ExtentSettings;
import io.homeward.shard.leader.IndexNode;
import io.homeward.shard.leader.IndexSettings;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.read.ReadLoops;
import io.homeward.shard.leader.thread.ForwardingRpcClient;
import io.homeward.shard.leader.thread.ShardThreads;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** An index node on real disks and sockets, with a server's event loops and one per client. */
final class BenchmarkNode implements AutoCloseable {
  static final int CLIENT_COUNT = 3;
  static final int SHARD_COUNT = Integer.getInteger("shardCount", 4);
  private static final int LOOP_COUNT = 4;

  private record Replica(Scheduler scheduler, ReplicatedGroup<?, ?> group) {}

  private final EventLoops loops = new EventLoops("shard", LOOP_COUNT + CLIENT_COUNT);
  private final EventLoops networkLoops = new EventLoops("loop", LOOP_COUNT);
  private final EventLoops consensusLoop = new EventLoops("consensus", 1);
  private final EventLoops logLoop = new EventLoops("raft-log", 1);
  private final EventLoops indexLoop = new EventLoops("index", 1);
  private final Map<Integer, Replica> replicasByShardId = new ConcurrentHashMap<>();
  private final RpcNode rpc;
  private final RaftHost host;
  private final ExtentCatalogClient catalog;
  private final IndexNode indexNode;
  private final List<IndexClient> clients = new ArrayList<>();

  BenchmarkNode(
      int nodeId,
      Path directory,
      BenchmarkNetwork network,
      ClusterView view,
      MeterRegistry meters) {
    var health = new InMemoryClusterHealth();
    rpc = network.startNode(nodeId, "sin", networkLoops, meters);
    rpc.setServingLoop(TrafficClass.CONSENSUS, consensusLoop.getScheduler(0));
    rpc.setServingLoop(TrafficClass.LOG_ENTRIES, logLoop.getScheduler(0));
    rpc.setDatagramServingLoop(indexLoop.getScheduler(0));
    host =
        new RaftHost(
            "cluster",
            nodeId,
            directory.resolve("node" + nodeId),
            List.of(),
            ConsensusSettings.DEFAULTS,
            rpc.getClient(consensusLoop.getScheduler(0)),
            rpc,
            new LogThread(logLoop.getScheduler(0), () -> true),
            meters,
            _ -> System.exit(1));
    var threads =
        ShardThreads.create(
            indexLoop.getScheduler(0), loops.getSchedulers().subList(0, LOOP_COUNT));
    List<ShardLoop> shardLoops = new ArrayList<>();
    for (int index = 0; index < LOOP_COUNT; index++) {
      var client =
          new ForwardingRpcClient(
              rpc.getClient(networkLoops.getScheduler(index)), threads.getSchedulers().get(index));
      var router = new IndexRouter(client, view, health);
      var environment =
          new LeaderEnvironment(
              router.getRpcClient(),
              router,
              view,
              health,
              new Random(),
              ExtentSettings.DEFAULTS,
              meters);
      shardLoops.add(new ShardLoop(router, environment, (_, _) -> new CompletableFuture<>()));
    }
    indexNode =
        new IndexNode(
            nodeId,
            host,
            (shardId, scheduler, group) -> {
              GroupPlacement placement = view.getSnapshot().findPlacement(shardId).orElseThrow();
              group.updateOptions(
                  new GroupOptions(
                      shardId, placement.getVoterNodeIdsList(), !placement.getIsEstablished()));
              group.addLeadershipListener(
                  leadership -> {
                    if (leadership.isLeader()) {
                      System.err.println("elected shardId=" + shardId + " at " + Instant.now());
                    }
                  });
              replicasByShardId.put(shardId, new Replica(scheduler, group));
              return () -> {};
            },
            shardLoops,
            ReadLoops.createShared(
                shardLoops.getFirst().router(),
                (_, _) -> CompletableFuture.completedFuture(Unpooled.EMPTY_BUFFER)),
            IndexSettings.DEFAULTS);
    catalog = new ExtentCatalogClient(shardLoops.getFirst().router(), view, new Random());
    indexNode.start(rpc, networkLoops.getSchedulers());
    threads.start(indexNode::hasLeaderOn);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      var router =
          new IndexRouter(rpc.getClient(loops.getScheduler(LOOP_COUNT + index)), view, health);
      clients.add(new ShardedIndexClient(router, meters));
    }
  }

  <T> CompletableFuture<T> callClient(Function<IndexClient, CompletableFuture<T>> request) {
    return callClient(0, request);
  }

  <T> CompletableFuture<T> callClient(
      int index, Function<IndexClient, CompletableFuture<T>> request) {
    return Futures.startOn(
        loops.getScheduler(LOOP_COUNT + index), () -> request.apply(clients.get(index)));
  }

  /** After a restart, shards refuse a session that the catalog does not know. */
  long openSession(int slot) {
    Scheduler scheduler = loops.getScheduler(0);
    long sessionId = Futures.startOn(scheduler, () -> catalog.openSession("sin", slot)).join();
    scheduler.scheduleRepeatedly(
        ExtentCatalogClient.RENEWAL_INTERVAL, () -> catalog.renewSession("sin", sessionId));
    return sessionId;
  }

  boolean hasState(int shardId, GroupStatus.State state) {
    return replicasByShardId.containsKey(shardId)
        && callReplica(shardId, ReplicatedGroup::getStatus).state() == state;
  }

  /** Does nothing unless this node leads the shard. */
  void transferLeadership(int shardId, int nodeId) {
    Replica replica = replicasByShardId.get(shardId);
    if (replica != null) {
      replica.scheduler().execute(() -> replica.group().transferLeadership(nodeId));
    }
  }

  void setVoters(int shardId, List<Integer> nodeIds) {
    Replica replica = replicasByShardId.get(shardId);
    Futures.startOn(replica.scheduler(), () -> replica.group().setVoters(nodeIds)).join();
  }

  /** Runs {@code action} on the scheduler of this node's replica of the shard. */
  <T> T callReplica(int shardId, Function<ReplicatedGroup<?, ?>, T> action) {
    Replica replica = replicasByShardId.get(shardId);
    return CompletableFuture.supplyAsync(() -> action.apply(replica.group()), replica.scheduler())
        .join();
  }

  @Override
  public void close() {
    indexNode.shutDown().join();
    host.close();
    rpc.close();
    loops.close();
    networkLoops.close();
    consensusLoop.close();
    logLoop.close();
  }
}

package io.homeward.cluster.bootstrap;

import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.map.MapGossip;
import io.homeward.common.Cancellable;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Asks other nodes for the map until this node has a founded one. Heartbeats cannot deliver it,
 * because a node without a history takes no part in them. Runs on the client's scheduler.
 */
public final class MapSearch {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  private final MapCopy copy;
  private final MapGossip gossip;
  private final RpcClient client;
  private final List<Integer> voterNodeIds;
  private volatile List<Integer> peerNodeIds;
  private volatile boolean isCancelled;
  private final RandomGenerator random;

  public MapSearch(MapCopy copy, MapGossip gossip, RpcClient client, RandomGenerator random) {
    this.copy = copy;
    this.gossip = gossip;
    this.client = client;
    voterNodeIds = copy.getSnapshot().getMap().getMapPlacement().getVoterNodeIdsList();
    peerNodeIds = copy.getSnapshot().getNodes().stream().map(Node::getId).toList();
    this.random = random;
  }

  public Cancellable start() {
    client.getScheduler().execute(this::runRound);
    return () -> isCancelled = true;
  }

  /** Adds nodes to ask, in case none of the initial map's are left. Any thread may call. */
  public void addPeers(List<Integer> nodeIds) {
    peerNodeIds = Stream.concat(peerNodeIds.stream(), nodeIds.stream()).distinct().toList();
  }

  /** Asks one of the first voters of the map group, and one node of any kind. */
  private void runRound() {
    if (isCancelled || copy.isFounded()) {
      return;
    }
    client
        .call(
            selectNode(voterNodeIds),
            ClusterMethods.GET_MAP_COPY,
            MapCopyRequest.getDefaultInstance(),
            OPTIONS)
        .thenAccept(copy::installMap);
    gossip.fetchMap(selectNode(peerNodeIds));

    client.getScheduler().schedule(INTERVAL, this::runRound);
  }

  private int selectNode(List<Integer> nodeIds) {
    return nodeIds.get(random.nextInt(nodeIds.size()));
  }
}

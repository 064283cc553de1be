package io.homeward.cluster.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.NodeEnvironment;
import io.homeward.cluster.access.MapAccess;
import io.homeward.cluster.access.MapTrust;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads new maps from node to node. Heartbeats carry the version, so the map's leader is not
 * involved. A node that the cluster refuses learns that here too. Runs on the client's scheduler.
 */
public final class MapGossip {
  private static final Logger LOG = LoggerFactory.getLogger(MapGossip.class);
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(2);
  private static final int OFFER_TARGET_COUNT = 3;
  private static final CallOptions OFFER_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(10));

  private final Node self;
  private final RpcClient client;
  private final Set<Integer> offeredNodeIds = new HashSet<>();
  private final MapCopy copy;
  private final MapTransfers transfers;
  private final NodeEnvironment environment;
  private final MapTrust trust;
  private final ClusterHealth health;

  private boolean isFetching;
  private int fallbackCount;

  public MapGossip(
      Node self,
      MapCopy copy,
      MapTransfers transfers,
      NodeEnvironment environment,
      ClusterHealth health,
      RpcClient client,
      RpcServer server) {
    this.copy = copy;
    this.environment = environment;
    this.health = health;
    this.transfers = transfers;
    this.self = self;
    this.client = client;
    trust = new MapTrust(environment);
    server.register(
        ClusterMethods.GET_MAP_COPY,
        client.getScheduler(),
        (sourceNodeId, _) -> {
          ClusterMap map = MapAccess.getReadableMap(copy.getSnapshot(), sourceNodeId);
          return completedFuture(isIndexNode(self.getId()) ? trust.addSenderProof(map) : map);
        });
    server.register(
        ClusterMethods.OFFER_MAP,
        client.getScheduler(),
        (sourceNodeId, map) -> {
          installIfAuthentic(map, sourceNodeId);
          return completedFuture(Empty.getDefaultInstance());
        });
  }

  /**
   * Sends the map to the first index nodes of {@code region}, where a node has answered that it
   * does not know this one. After a restore of old disks, nobody there has an address to fetch it
   * from.
   */
  public void offerMap(String region) {
    ClusterSnapshot snapshot = copy.getSnapshot();
    if (!snapshot.getMap().hasSignature()) {
      return;
    }
    snapshot.getIndexNodes().stream()
        .filter(node -> node.getRegion().equals(region))
        .limit(OFFER_TARGET_COUNT)
        .map(Node::getId)
        .filter(offeredNodeIds::add)
        .forEach(
            nodeId ->
                client
                    .call(nodeId, ClusterMethods.OFFER_MAP, snapshot.getMap(), OFFER_OPTIONS)
                    .whenComplete((_, _) -> offeredNodeIds.remove(nodeId)));
  }

  /** Fetches the map from {@code nodeId} if its {@code version} is newer than this node's. */
  public void observeVersion(int nodeId, long version) {
    if (version > copy.getSnapshot().getVersion()) {
      fetchMap(nodeId);
    }
  }

  /** Looks for the cause if {@code nodeId} has refused a call that every node may make. */
  public void observeFailure(int nodeId, Throwable failure) {
    if (getRefusal(failure) != Refusal.REFUSAL_NONE) {
      fetchMap(nodeId);
    }
  }

  /**
   * Fetches the map from {@code nodeId}, unless a fetch is running. If that yields no newer map, it
   * asks an index node, so that no other node can keep this one from learning of a change.
   */
  public void fetchMap(int nodeId) {
    if (isFetching) {
      return;
    }
    isFetching = true;
    requestMap(nodeId)
        .thenCompose(
            isInstalled ->
                isInstalled || isIndexNode(nodeId) ? completedFuture(true) : requestFromIndexNode())
        .whenComplete((_, _) -> isFetching = false);
  }

  private CompletableFuture<Boolean> requestFromIndexNode() {
    List<Integer> nodeIds =
        copy.getSnapshot().getIndexNodes().stream()
            .map(Node::getId)
            .filter(nodeId -> nodeId != self.getId())
            .toList();
    List<Integer> liveNodeIds =
        nodeIds.stream().filter(nodeId -> health.getHealth(nodeId).isAlive()).toList();
    List<Integer> candidates = liveNodeIds.isEmpty() ? nodeIds : liveNodeIds;
    return candidates.isEmpty()
        ? completedFuture(false)
        : requestMap(
            candidates.get(Math.floorMod(self.getId() + fallbackCount++, candidates.size())));
  }

  /** Returns whether a newer map has been installed. Never fails. */
  private CompletableFuture<Boolean> requestMap(int nodeId) {
    long knownVersion = copy.getSnapshot().getVersion();
    BooleanSupplier isUnchanged = () -> copy.getSnapshot().getVersion() == knownVersion;
    return transfers
        .fetchCopy(nodeId, COPY_TIMEOUT, isUnchanged, map -> installIfAuthentic(map, nodeId))
        .thenApply(_ -> !isUnchanged.getAsBoolean())
        .exceptionally(
            failure -> {
              if (isIndexNode(nodeId)) {
                handleRefusal(Futures.unwrap(failure));
              }
              return false;
            });
  }

  private void installIfAuthentic(ClusterMap map, int sourceNodeId) {
    ClusterSnapshot own = copy.getSnapshot();
    if (map.getVersion() > own.getVersion()
        && trust.isAuthentic(own, new ClusterSnapshot(map), sourceNodeId)) {
      copy.installMap(map);
    }
  }

  private void handleRefusal(Throwable failure) {
    switch (getRefusal(failure)) {
      case REFUSAL_NODE_REMOVED -> {
        LOG.warn("This node has been removed from the cluster, and serves nothing from now on");
        copy.recordRemoval(self);
      }
      case REFUSAL_CERTIFICATE_REPLACED, REFUSAL_RELEASE_TOO_OLD ->
          environment.onFatalError().accept(failure);
      default -> {}
    }
  }

  private boolean isIndexNode(int nodeId) {
    return copy.getSnapshot().hasRole(nodeId, Role.ROLE_INDEX);
  }

  private static Refusal getRefusal(Throwable failure) {
    return Futures.unwrap(failure) instanceof RpcException e
        ? e.getRefusal()
        : Refusal.REFUSAL_NONE;
  }
}

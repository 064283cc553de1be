package io.homeward.cluster.map;

import static io.homeward.common.NotReadyException.checkReady;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.access.MapTrust;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.HeartbeatRequest;
import io.homeward.protocol.cluster.HeartbeatResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Asks nodes for the versions of their map copies, which needs no leader. The withdrawal of an
 * admin key succeeds only once every index node has it, so any one index node can confirm such a
 * key, unless its home has no lease and so may have been removed. Any thread may call.
 */
public final class MapVersionCollector {
  /**
   * {@code informedNodes} are those of {@code nodes} that have had a map from the map's leader, and
   * {@code leaselessNodes} those that lack their home's lease.
   */
  record Answers(List<Node> nodes, List<Node> informedNodes, List<Node> leaselessNodes) {}

  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMillis(1500));
  private static final HeartbeatResponse NO_RESPONSE = HeartbeatResponse.getDefaultInstance();
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(5);

  /** How long the map's leader has before the index nodes are asked as well. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

  private final MapCopy copy;
  private final MapTransfers transfers;
  private final ClusterView view;
  private final MapTrust trust;
  private final RpcClient client;

  public MapVersionCollector(
      MapCopy copy, ClusterView view, MapTrust trust, MapTransfers transfers, RpcClient client) {
    this.transfers = transfers;
    this.trust = trust;
    this.copy = copy;
    this.view = view;
    this.client = client;
  }

  /**
   * Returns a snapshot with every successful withdrawal of an admin key. Fails with {@code
   * UNAVAILABLE} if no index node with a lease answers.
   */
  public CompletableFuture<ClusterSnapshot> confirmSnapshot() {
    return confirmSnapshot(/* requiresLease= */ true);
  }

  /** Needs no lease, since a home must be able to resume the map after the loss of all others. */
  public CompletableFuture<ClusterSnapshot> confirmSnapshotForRecovery() {
    return confirmSnapshot(/* requiresLease= */ false);
  }

  private CompletableFuture<ClusterSnapshot> confirmSnapshot(boolean requiresLease) {
    return Futures.startOn(
        client.getScheduler(),
        () -> {
          var result = new CompletableFuture<ClusterSnapshot>();
          CompletableFuture<?> refresh = view.refresh().thenAccept(result::complete);
          CompletableFuture<?> survey =
              Futures.sleep(client.getScheduler(), HEDGE_DELAY)
                  .thenCompose(_ -> result.isDone() ? result : fetchNewestCopy(requiresLease))
                  .thenAccept(result::complete);
          CompletableFuture.allOf(refresh, survey)
              .exceptionally(
                  _ -> {
                    result.completeExceptionally(
                        new ClusterException(
                            ClusterException.Reason.UNAVAILABLE,
                            "This node reaches no index node, or only a home that has lost its lease by reaching no other region,"
                                + " so it cannot tell whether the key has been revoked."
                                + " Use a node of a connected home region, or a monitoring key"));
                    return null;
                  });
          return result;
        });
  }

  /**
   * Returns those of {@code nodes} that do not answer, or whose saved map is older than {@code
   * version}.
   */
  public CompletableFuture<List<Node>> listLaggingNodes(List<Node> nodes, long version) {
    return Futures.startOn(client.getScheduler(), () -> collectResponses(nodes))
        .thenApply(
            responses ->
                nodes.stream()
                    .filter(
                        node ->
                            getSavedVersion(responses.getOrDefault(node.getId(), NO_RESPONSE))
                                < version)
                    .toList());
  }

  /**
   * Installs the newest authentic copy that any node has, since the index nodes may have old disks.
   * Returns the nodes that answered, except those whose newer copy did not arrive. Never fails.
   */
  CompletableFuture<Answers> installNewestCopy() {
    List<Node> nodes = copy.getSnapshot().getNodes();
    return collectResponses(nodes)
        .thenCompose(
            responses -> {
              Map<Integer, Long> versions = new TreeMap<>();
              responses.forEach(
                  (nodeId, response) -> versions.put(nodeId, response.getMapVersion()));
              Queue<Integer> nodeIds =
                  versions.keySet().stream()
                      .sorted(Comparator.<Integer, Long>comparing(versions::get).reversed())
                      .collect(Collectors.toCollection(ArrayDeque::new));
              return fetchNewerCopies(nodeIds, versions)
                  .thenApply(
                      _ ->
                          nodes.stream()
                              .filter(node -> versions.containsKey(node.getId()))
                              .toList())
                  .thenApply(
                      answered ->
                          new Answers(
                              answered,
                              filterNodes(
                                  answered, responses, HeartbeatResponse::getHasMapLeaderContact),
                              filterNodes(
                                  answered, responses, HeartbeatResponse::getLacksHomeLease)));
            });
  }

  private static List<Node> filterNodes(
      List<Node> nodes,
      Map<Integer, HeartbeatResponse> responses,
      Predicate<HeartbeatResponse> condition) {
    return nodes.stream()
        .filter(node -> condition.test(responses.getOrDefault(node.getId(), NO_RESPONSE)))
        .toList();
  }

  /** Asks {@code nodeIds} in order, and removes from {@code versions} each whose transfer fails. */
  private CompletableFuture<Void> fetchNewerCopies(
      Queue<Integer> nodeIds, Map<Integer, Long> versions) {
    Integer nodeId = nodeIds.poll();
    if (nodeId == null || versions.getOrDefault(nodeId, 0L) <= copy.getSnapshot().getVersion()) {
      return completedFuture(null);
    }
    return transfers
        .fetchCopy(
            nodeId,
            COPY_TIMEOUT,
            () -> versions.getOrDefault(nodeId, 0L) > copy.getSnapshot().getVersion(),
            map -> {
              if (trust.isAuthentic(copy.getSnapshot(), new ClusterSnapshot(map), nodeId)) {
                copy.installMap(map);
              }
            })
        .exceptionally(
            _ -> {
              versions.remove(nodeId);
              return null;
            })
        .thenCompose(_ -> fetchNewerCopies(nodeIds, versions));
  }

  private CompletableFuture<ClusterSnapshot> fetchNewestCopy(boolean requiresLease) {
    return installNewestCopy()
        .thenApply(
            answers -> {
              checkReady(
                  answers.nodes().stream()
                      .filter(node -> !requiresLease || !answers.leaselessNodes().contains(node))
                      .anyMatch(node -> node.getRolesList().contains(Role.ROLE_INDEX)),
                  "No index node answered");
              return copy.getSnapshot();
            });
  }

  private static long getSavedVersion(HeartbeatResponse response) {
    return response.hasSavedMapVersion() ? response.getSavedMapVersion() : response.getMapVersion();
  }

  /** Returns the response of each node that answers, by node id. */
  private CompletableFuture<Map<Integer, HeartbeatResponse>> collectResponses(List<Node> nodes) {
    var request =
        HeartbeatRequest.newBuilder().setMapVersion(copy.getSnapshot().getVersion()).build();
    Map<Integer, HeartbeatResponse> responses = new TreeMap<>();
    return Futures.collectAll(
            nodes.stream()
                .map(
                    node ->
                        client
                            .call(node.getId(), ClusterMethods.HEARTBEAT, request, OPTIONS)
                            .thenAccept(response -> responses.put(node.getId(), response))
                            .exceptionally(_ -> null))
                .toList())
        .thenApply(_ -> responses);
  }
}

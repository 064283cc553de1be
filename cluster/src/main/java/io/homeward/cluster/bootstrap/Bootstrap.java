package io.homeward.cluster.bootstrap;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.BootstrapRequest;
import io.homeward.protocol.cluster.BootstrapResponse;
import io.homeward.protocol.cluster.HistoryRequest;
import io.homeward.protocol.cluster.HistoryResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.HistoryGuard;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Founds a cluster: binds the voters of the map group to a new history, and lets them start that
 * group from empty logs. Nothing else starts it, so empty disks are never taken for a new cluster.
 * Any thread may call.
 */
public final class Bootstrap {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  private final MapCopy copy;
  private final ClusterView view;
  private final RpcClient client;
  private final RandomGenerator random;

  /** The history that this process has begun to found. */
  private long startedHistoryId = HistoryGuard.NO_HISTORY;

  private volatile boolean hasExistingData;

  public Bootstrap(
      MapCopy copy, ClusterView view, RpcClient client, RpcServer server, RandomGenerator random) {
    this.copy = copy;
    this.view = view;
    this.client = client;
    this.random = random;
    server.register(ClusterMethods.GET_HISTORY, client.getScheduler(), (_, _) -> describeHistory());
    server.register(
        ClusterMethods.PREPARE_FOUNDING,
        client.getScheduler(),
        (_, request) -> prepareBootstrap(request));
  }

  /**
   * Completes once the map group has logged the first map, with {@code adminKey} as its only key.
   * Fails with {@code ALREADY_EXISTS} if a reachable node knows of an earlier founding. After
   * {@code UNAVAILABLE} it may be called again, at any node.
   */
  public CompletableFuture<ClusterSnapshot> foundCluster(AccessKey adminKey) {
    return Futures.startOn(
        client.getScheduler(),
        () ->
            surveyNodes()
                .thenCompose(histories -> prepareVoters(chooseHistory(histories), adminKey))
                .thenCompose(_ -> view.refresh()));
  }

  /** Makes every founding that reaches this node fail, because its disks hold a history's data. */
  public void recordExistingData() {
    hasExistingData = true;
  }

  private CompletableFuture<Map<Node, HistoryResponse>> surveyNodes() {
    Map<Node, HistoryResponse> histories = new LinkedHashMap<>();
    return Futures.collectAll(
            copy.getSnapshot().getNodes().stream()
                .map(
                    node ->
                        client
                            .call(
                                node.getId(),
                                ClusterMethods.GET_HISTORY,
                                HistoryRequest.getDefaultInstance(),
                                OPTIONS)
                            .thenAccept(history -> histories.put(node, history))
                            .exceptionally(_ -> null))
                .toList())
        .thenApply(_ -> histories);
  }

  /** Continues the history of an interrupted founding, if there is one. */
  private long chooseHistory(Map<Node, HistoryResponse> histories) {
    List<Node> voters = getVoters();
    long historyId = HistoryGuard.NO_HISTORY;
    for (var entry : histories.entrySet()) {
      HistoryResponse history = entry.getValue();
      if (history.getHistoryId() == HistoryGuard.NO_HISTORY) {
        if (history.getHasFoundedMap()) {
          throw new ClusterException(
              ClusterException.Reason.ALREADY_EXISTS,
              "The cluster has already been founded: the storage directories of node=%s hold its data. Mount that node's data directory"
                  .formatted(entry.getKey().getName()));
        }
        continue;
      }
      boolean isInterrupted =
          voters.contains(entry.getKey())
              && !history.getHasFoundedMap()
              && history.getHistoryId() != HistoryGuard.LEGACY_HISTORY;
      if (!isInterrupted && history.getHistoryId() != startedHistoryId) {
        throw new ClusterException(
            ClusterException.Reason.ALREADY_EXISTS,
            "The cluster has already been founded: node=%s holds its data"
                .formatted(entry.getKey().getName()));
      }
      historyId = history.getHistoryId();
    }
    List<String> absentNames =
        voters.stream().filter(voter -> !histories.containsKey(voter)).map(Node::getName).toList();
    if (!absentNames.isEmpty()) {
      throw new ClusterException(
          ClusterException.Reason.UNAVAILABLE,
          "The home nodes %s do not answer".formatted(absentNames));
    }
    return historyId == HistoryGuard.NO_HISTORY ? random.nextLong(1, Long.MAX_VALUE) : historyId;
  }

  /**
   * Calls them one after the other, so that the first voter decides between concurrent foundings.
   */
  private CompletableFuture<?> prepareVoters(long historyId, AccessKey adminKey) {
    startedHistoryId = historyId;
    var request =
        BootstrapRequest.newBuilder().setHistoryId(historyId).setAdminKey(adminKey).build();
    CompletableFuture<?> prepared = completedFuture(null);
    for (Node voter : getVoters()) {
      prepared =
          prepared.thenCompose(
              _ -> client.call(voter.getId(), ClusterMethods.PREPARE_FOUNDING, request, OPTIONS));
    }
    return prepared.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                new ClusterException(
                    ClusterException.Reason.UNAVAILABLE,
                    String.valueOf(Futures.unwrap(failure).getMessage()))));
  }

  private List<Node> getVoters() {
    ClusterSnapshot snapshot = copy.getSnapshot();
    return snapshot.getMap().getMapPlacement().getVoterNodeIdsList().stream()
        .map(snapshot::getNode)
        .toList();
  }

  private CompletableFuture<HistoryResponse> describeHistory() {
    return completedFuture(
        HistoryResponse.newBuilder()
            .setHasFoundedMap(copy.isFounded() || hasExistingData)
            .setHistoryId(copy.getHistoryId())
            .build());
  }

  private CompletableFuture<BootstrapResponse> prepareBootstrap(BootstrapRequest request) {
    return copy.prepareBootstrap(request.getHistoryId(), request.getAdminKey())
        ? completedFuture(BootstrapResponse.getDefaultInstance())
        : CompletableFuture.failedFuture(
            new ClusterException(
                ClusterException.Reason.ALREADY_EXISTS,
                "This node already has history="
                    + HistoryGuard.formatHistory(copy.getHistoryId())));
  }
}

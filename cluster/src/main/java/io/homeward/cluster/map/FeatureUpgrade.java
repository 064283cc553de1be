package io.homeward.cluster.map;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.FeatureRequest;
import io.homeward.protocol.cluster.FeatureResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the feature version once every node supports it. The map's leader first asks all nodes,
 * which changes nothing, so an unfinished upgrade can be rolled back. Then each node marks its data
 * directory, so that none can return to an older release before the new version is logged.
 */
public final class FeatureUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureUpgrade.class);
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  private final MapCopy copy;
  private final RpcClient client;
  private final MapUpdater updater;

  public FeatureUpgrade(
      MapCopy copy,
      RpcClient client,
      RpcServer server,
      MapUpdater updater,
      IntConsumer raiseFormatVersion) {
    this.copy = copy;
    this.client = client;
    this.updater = updater;
    server.register(
        ClusterMethods.PREPARE_FEATURE_VERSION,
        client.getScheduler(),
        (_, request) -> {
          if (request.getPreparedVersion() <= FeatureVersion.LATEST) {
            raiseFormatVersion.accept(request.getPreparedVersion());
            copy.setPreparedVersion(request.getPreparedVersion());
          }
          return completedFuture(
              FeatureResponse.newBuilder().setSupportedVersion(FeatureVersion.LATEST).build());
        });
  }

  /** Does nothing unless every node of {@code snapshot} answers and supports the latest version. */
  public CompletableFuture<?> raiseVersionIfSupported(ClusterSnapshot snapshot) {
    if (snapshot.featureVersion() >= FeatureVersion.LATEST) {
      return completedFuture(null);
    }
    int startupVersion = copy.getFeatureVersion();
    if (snapshot.featureVersion() < startupVersion) {
      // The UpgradeBarrier has decided this rise, and no gateway is ready until it is logged.
      return updater.updateMap(
          map -> FeatureVersion.setVersion(map, Math.max(map.getFeatureVersion(), startupVersion)));
    }
    Set<Integer> nodeIds = getNodeIds(snapshot);
    return askNodes(nodeIds, /* preparedVersion= */ 0)
        .thenCompose(
            isSupported ->
                isSupported ? askNodes(nodeIds, FeatureVersion.LATEST) : completedFuture(false))
        .thenCompose(isPrepared -> isPrepared ? logVersion(nodeIds) : completedFuture(null));
  }

  /** Returns whether all support the latest version. */
  private CompletableFuture<Boolean> askNodes(Set<Integer> nodeIds, int preparedVersion) {
    var request = FeatureRequest.newBuilder().setPreparedVersion(preparedVersion).build();
    return Futures.collectAll(
            nodeIds.stream()
                .map(
                    nodeId ->
                        client
                            .call(nodeId, ClusterMethods.PREPARE_FEATURE_VERSION, request, OPTIONS)
                            .thenApply(FeatureResponse::getSupportedVersion)
                            .exceptionally(_ -> 0))
                .toList())
        .thenApply(versions -> versions.stream().allMatch(each -> each >= FeatureVersion.LATEST));
  }

  private CompletableFuture<Void> logVersion(Set<Integer> preparedNodeIds) {
    return updater
        .updateMap(
            map -> {
              if (!preparedNodeIds.containsAll(getNodeIds(new ClusterSnapshot(map.build())))) {
                throw new ClusterException(
                    ClusterException.Reason.UNAVAILABLE, "A node has joined in the meantime");
              }
              return FeatureVersion.setLatest(map);
            })
        .thenRun(() -> LOG.info("Raised the cluster to featureVersion={}", FeatureVersion.LATEST));
  }

  private static Set<Integer> getNodeIds(ClusterSnapshot snapshot) {
    return snapshot.getNodes().stream().map(Node::getId).collect(toImmutableSet());
  }
}

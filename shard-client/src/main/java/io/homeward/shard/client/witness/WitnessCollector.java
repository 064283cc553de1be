package io.homeward.shard.client.witness;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.RegionDiscovery;
import io.homeward.common.Futures;
import io.homeward.consensus.LogPositions;
import io.homeward.consensus.WitnessReport;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.GetWitnessedCommitsRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.client.routing.IndexRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Asks the {@link CommitWitness} of every node for the last commit of one shard. */
public final class WitnessCollector {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  private final IndexRouter router;
  private final Shard shard;
  private final Predicate<LogPosition> isDiverged;
  private final List<Node> answeredNodes = new ArrayList<>();

  /** Those of {@code answeredNodes} that have ever heard from a leader of the shard. */
  private final List<Node> informedNodes = new ArrayList<>();

  private final Set<LogPosition> witnessedCommits = new HashSet<>();
  private boolean hasDivergedCommit;
  private LogPosition lastCommit = LogPosition.getDefaultInstance();

  /** {@code isDiverged} tells whether the shard's history excludes a witnessed commit. */
  public WitnessCollector(IndexRouter router, Shard shard, Predicate<LogPosition> isDiverged) {
    this.router = router;
    this.shard = shard;
    this.isDiverged = isDiverged;
  }

  /** Asks each witness once. Never fails. */
  public CompletableFuture<WitnessReport> askWitnesses() {
    return RegionDiscovery.awaitSnapshot(
            router.getClusterView()::getSnapshot, router.getScheduler())
        .thenCompose(this::askWitnesses);
  }

  private CompletableFuture<WitnessReport> askWitnesses(ClusterSnapshot snapshot) {
    return Futures.collectAll(snapshot.getNodes().stream().map(this::askWitness).toList())
        .thenApply(
            _ ->
                new WitnessReport(
                    lastCommit,
                    snapshot.areWitnessesSufficient(
                        shard.getHomeRegion(), answeredNodes, informedNodes),
                    hasDivergedCommit,
                    Set.copyOf(witnessedCommits)));
  }

  private CompletableFuture<Void> askWitness(Node node) {
    var request = GetWitnessedCommitsRequest.getDefaultInstance();
    return router
        .getRpcClient()
        .call(node.getId(), IndexMethods.GET_WITNESSED_COMMITS, request, OPTIONS)
        .thenAccept(
            commits -> {
              answeredNodes.add(node);
              LogPosition witnessed = commits.getPositionsByShardIdMap().get(shard.getId());
              if (witnessed != null) {
                informedNodes.add(node);
                witnessedCommits.add(witnessed);
                lastCommit = LogPositions.getLater(lastCommit, witnessed);
                hasDivergedCommit |= isDiverged.test(witnessed);
              }
            })
        .exceptionally(_ -> null);
  }
}

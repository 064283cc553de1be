package io.homeward.index.client;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.consensus.LogPositions;
import io.homeward.index.IndexMethods;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.GetWitnessedCommitsRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks the {@link CommitWitness} of other nodes for the last commit of one shard. */
public final class WitnessSurvey {
  private static final int MAX_WITNESSES_PER_REGION = 16;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  /** The home region's witnesses may be rolled back too, and the others may still be starting. */
  private static final Duration REMOTE_WITNESS_TIMEOUT = Duration.ofSeconds(8);

  private final IndexRouter router;
  private final Shard shard;
  private final long deadlineNanos;
  private LogPosition lastCommit = LogPosition.getDefaultInstance();
  private boolean hasRemoteAnswer;

  public WitnessSurvey(IndexRouter router, Shard shard) {
    this.router = router;
    this.shard = shard;
    deadlineNanos = router.getScheduler().getNanoTime() + REMOTE_WITNESS_TIMEOUT.toNanos();
  }

  /** Returns the last commit that the nodes which answer have seen, or the default. Never fails. */
  public CompletableFuture<LogPosition> findLastCommit() {
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    List<Node> witnesses =
        snapshot.getRegionNames().stream()
            .flatMap(region -> snapshot.getNodes(region).stream().limit(MAX_WITNESSES_PER_REGION))
            .toList();
    return Futures.collectAll(witnesses.stream().map(this::askWitness).toList())
        .thenCompose(
            _ ->
                hasRemoteAnswer
                        || witnesses.stream().noneMatch(this::isRemote)
                        || router.getScheduler().getNanoTime() - deadlineNanos >= 0
                    ? CompletableFuture.completedFuture(lastCommit)
                    : Futures.sleep(router.getScheduler(), RETRY_DELAY)
                        .thenCompose(_ -> findLastCommit()));
  }

  private CompletableFuture<Void> askWitness(Node node) {
    var request = GetWitnessedCommitsRequest.getDefaultInstance();
    return router
        .getRpcClient()
        .call(node.getId(), IndexMethods.GET_WITNESSED_COMMITS, request, OPTIONS)
        .thenAccept(
            commits -> {
              hasRemoteAnswer |= isRemote(node);
              LogPosition witnessed =
                  commits.getPositionsByShardIdOrDefault(shard.getId(), lastCommit);
              lastCommit = LogPositions.getLater(lastCommit, witnessed);
            })
        .exceptionally(_ -> null);
  }

  private boolean isRemote(Node node) {
    return !node.getRegion().equals(shard.getHomeRegion());
  }
}

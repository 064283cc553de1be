package io.homeward.index.client;

import io.homeward.cluster.ClusterSnapshot;
import io.homeward.common.Cancellable;
import io.homeward.common.ChecksummedFile;
import io.homeward.common.Futures;
import io.homeward.consensus.LogPositions;
import io.homeward.index.IndexMethods;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.GetWitnessedCommitsRequest;
import io.homeward.protocol.index.WitnessedCommits;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Remembers the last commit of each shard that this node has heard of. Voters whose disks were
 * rolled back cannot tell, but the other nodes can, so a shard asks them before it resumes.
 */
public final class CommitWitness implements AutoCloseable {
  /** The file's name in a node's data directory. */
  public static final String FILE_NAME = "witnessed-commits";

  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_WITNESSES_PER_REGION = 16;
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  private final IndexRouter router;
  private final ChecksummedFile file;
  private final Cancellable timer;
  private WitnessedCommits saved;

  public CommitWitness(IndexRouter router, RpcServer server, Path dataDirectory)
      throws IOException {
    this.router = router;
    file = new ChecksummedFile(dataDirectory.resolve(FILE_NAME));
    saved = WitnessedCommits.parseFrom(file.readContent().orElse(ByteBuffer.allocate(0)));
    server.register(
        IndexMethods.GET_WITNESSED_COMMITS,
        router.getScheduler(),
        (_, _) -> CompletableFuture.completedFuture(getCommits()));
    timer = router.getScheduler().scheduleRepeatedly(SAVE_INTERVAL, this::saveCommits);
  }

  /** Returns the last commit of a shard that the nodes which answer have seen, or the default. */
  public static CompletableFuture<LogPosition> findLastCommit(IndexRouter router, int shardId) {
    ClusterSnapshot snapshot = router.getClusterView().getSnapshot();
    LogPosition none = LogPosition.getDefaultInstance();
    List<CompletableFuture<LogPosition>> answers =
        snapshot.getMap().getRegionsList().stream()
            .flatMap(
                region ->
                    snapshot.getNodes(region.getName()).stream().limit(MAX_WITNESSES_PER_REGION))
            .map(
                node ->
                    router
                        .getRpcClient()
                        .call(
                            node.getId(),
                            IndexMethods.GET_WITNESSED_COMMITS,
                            GetWitnessedCommitsRequest.getDefaultInstance(),
                            OPTIONS)
                        .thenApply(commits -> commits.getPositionsByShardIdOrDefault(shardId, none))
                        .exceptionally(_ -> none))
            .toList();
    return Futures.collectAll(answers)
        .thenApply(positions -> positions.stream().max(LogPositions.ORDER).orElse(none));
  }

  @Override
  public void close() {
    timer.cancel();
  }

  private WitnessedCommits getCommits() {
    WitnessedCommits.Builder commits = saved.toBuilder();
    for (Shard shard : router.getClusterView().getSnapshot().getShards()) {
      router
          .findLastCommit(shard.getId())
          .ifPresent(position -> commits.putPositionsByShardId(shard.getId(), position));
    }
    return commits.build();
  }

  private void saveCommits() {
    WitnessedCommits commits = getCommits();
    if (!commits.equals(saved)) {
      saved = commits;
      file.saveInBackground(commits::toByteArray);
    }
  }
}

package io.homeward.index.client;

import io.homeward.common.Cancellable;
import io.homeward.common.ChecksummedFile;
import io.homeward.index.IndexMethods;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.WitnessedCommits;
import io.homeward.rpc.RpcServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the last commit of each shard that this node has heard of. Voters whose disks were
 * rolled back cannot tell, but the other nodes can, so a shard asks them before it resumes.
 */
public final class CommitWitness implements AutoCloseable {
  /** The file's name in a node's data directory. */
  public static final String FILE_NAME = "witnessed-commits";

  private static final Logger LOG = LoggerFactory.getLogger(CommitWitness.class);
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(5);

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
      commits.getPositionsByShardIdMap().forEach(this::reportRegression);
      saved = commits;
      file.saveInBackground(commits::toByteArray);
    }
  }

  /**
   * The shard may have resumed while this node was away. A deposed leader's lower term proves
   * nothing.
   */
  private void reportRegression(int shardId, LogPosition current) {
    LogPosition previous = saved.getPositionsByShardIdOrDefault(shardId, current);
    if (current.getTerm() >= previous.getTerm() && current.getIndex() < previous.getIndex()) {
      LOG.warn(
          "Shard {} has lost commits: its log is at index={}, but had reached index={}. Run fsck.",
          shardId,
          current.getIndex(),
          previous.getIndex());
    }
  }
}

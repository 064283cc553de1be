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
import java.util.List;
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
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final IndexRouter router;
  private final ChecksummedFile file;
  private final LossDetector lossDetector;
  private final List<Cancellable> timers;
  private WitnessedCommits sampled;
  private WitnessedCommits saved;

  public CommitWitness(IndexRouter router, RpcServer server, Path dataDirectory)
      throws IOException {
    this.router = router;
    file = new ChecksummedFile(dataDirectory.resolve(FILE_NAME));
    saved = WitnessedCommits.parseFrom(file.readContent().orElse(ByteBuffer.allocate(0)));
    sampled = saved;
    lossDetector = new LossDetector(router, dataDirectory);
    server.register(
        IndexMethods.GET_WITNESSED_COMMITS,
        router.getScheduler(),
        (_, _) -> CompletableFuture.completedFuture(sampleCommits()));
    timers =
        List.of(
            router.getScheduler().scheduleRepeatedly(SAVE_INTERVAL, this::saveCommits),
            router
                .getScheduler()
                .scheduleRepeatedly(
                    SAMPLE_INTERVAL,
                    () -> {
                      sampleCommits();
                      lossDetector.verifyCommits();
                    }));
  }

  public LossDetector getLossDetector() {
    return lossDetector;
  }

  @Override
  public void close() {
    timers.forEach(Cancellable::cancel);
  }

  /** Passes each position that a resume has superseded to the loss detector. */
  private WitnessedCommits sampleCommits() {
    WitnessedCommits.Builder commits = sampled.toBuilder();
    for (Shard shard : router.getClusterView().getSnapshot().getShards()) {
      router
          .findLastCommit(shard.getId())
          .ifPresent(position -> commits.putPositionsByShardId(shard.getId(), position));
    }
    sampled
        .getPositionsByShardIdMap()
        .forEach(
            (shardId, previous) -> {
              if (previous.getResumeId()
                  != commits.getPositionsByShardIdOrThrow(shardId).getResumeId()) {
                lossDetector.addCommit(shardId, previous);
              }
            });
    sampled = commits.build();
    return sampled;
  }

  private void saveCommits() {
    WitnessedCommits commits = sampleCommits();
    if (!commits.equals(saved)) {
      commits.getPositionsByShardIdMap().forEach(this::reportRegression);
      saved = commits;
      file.saveInBackground(commits::toByteArray);
    }
  }

  /**
   * Below feature version 3, only this shows a loss in a resume that this node missed. A deposed
   * leader's lower term proves nothing.
   */
  private void reportRegression(int shardId, LogPosition current) {
    LogPosition previous = saved.getPositionsByShardIdOrDefault(shardId, current);
    if (current.getResumeId() == previous.getResumeId()
        && current.getTerm() >= previous.getTerm()
        && current.getIndex() < previous.getIndex()) {
      LOG.warn(
          "Shard {} has lost commits: its log is at index={}, but had reached index={}. Run fsck.",
          shardId,
          current.getIndex(),
          previous.getIndex());
    }
  }
}

package io.homeward.shard.client.witness;

import io.homeward.common.Cancellable;
import io.homeward.common.ChecksummedFile;
import io.homeward.common.Futures;
import io.homeward.consensus.LogPositions;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.WitnessedCommits;
import io.homeward.rpc.RpcServer;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.client.routing.IndexRouter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /**
   * Runs on the scheduler of {@code router}. {@code requestRouters} carry the node's client
   * requests, so they know each write that it has acknowledged.
   */
  public CommitWitness(
      IndexRouter router, List<IndexRouter> requestRouters, RpcServer server, Path dataDirectory)
      throws IOException {
    this.router = router;
    file = new ChecksummedFile(dataDirectory.resolve(FILE_NAME));
    saved = WitnessedCommits.parseFrom(file.readContent().orElse(ByteBuffer.allocate(0)));
    sampled = saved;
    lossDetector = new LossDetector(router, dataDirectory);
    server.register(
        IndexMethods.GET_WITNESSED_COMMITS,
        router.getScheduler(),
        (_, _) -> collectCommits(requestRouters));
    timers =
        List.of(
            router.getScheduler().scheduleRepeatedly(SAVE_INTERVAL, this::saveCommits),
            router
                .getScheduler()
                .scheduleRepeatedly(
                    SAMPLE_INTERVAL,
                    () -> {
                      // A node without a saved position does not count as a witness of that shard.
                      if (sampleCommits().getPositionsByShardIdCount()
                          > saved.getPositionsByShardIdCount()) {
                        saveCommits();
                      }
                      requestRouters.forEach(this::forwardSupersededCommits);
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

  private CompletableFuture<WitnessedCommits> collectCommits(List<IndexRouter> requestRouters) {
    Map<Integer, LogPosition> latest = new TreeMap<>(sampleCommits().getPositionsByShardIdMap());
    return Futures.completeOn(
            router.getScheduler(),
            Futures.collectAll(
                requestRouters.stream()
                    .map(
                        source ->
                            Futures.startOn(
                                source.getScheduler(),
                                () -> CompletableFuture.completedFuture(readLastCommits(source))))
                    .toList()))
        .thenApply(
            results -> {
              for (Map<Integer, LogPosition> positions : results) {
                positions.forEach(
                    (shardId, position) -> latest.merge(shardId, position, LogPositions::getLater));
              }
              return WitnessedCommits.newBuilder().putAllPositionsByShardId(latest).build();
            });
  }

  private void forwardSupersededCommits(IndexRouter source) {
    source
        .getScheduler()
        .execute(
            () -> {
              for (Shard shard : source.getClusterView().getSnapshot().getShards()) {
                source
                    .pollSupersededCommit(shard.getId())
                    .ifPresent(
                        commit ->
                            router
                                .getScheduler()
                                .execute(() -> lossDetector.addCommit(shard.getId(), commit)));
              }
            });
  }

  private static Map<Integer, LogPosition> readLastCommits(IndexRouter source) {
    Map<Integer, LogPosition> positions = new TreeMap<>();
    for (Shard shard : source.getClusterView().getSnapshot().getShards()) {
      source
          .findLastCommit(shard.getId())
          .ifPresent(position -> positions.put(shard.getId(), position));
    }
    return positions;
  }

  /** Passes each position that a resume has superseded to the loss detector. */
  private WitnessedCommits sampleCommits() {
    WitnessedCommits.Builder commits = sampled.toBuilder();
    readLastCommits(router)
        .forEach(
            (shardId, position) -> {
              // A leader that names no commit must not replace the position from before a restart.
              if (position.getIndex() > 0 || !commits.containsPositionsByShardId(shardId)) {
                commits.putPositionsByShardId(shardId, position);
              }
            });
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

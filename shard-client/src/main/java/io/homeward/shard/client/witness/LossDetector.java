package io.homeward.shard.client.witness;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.ChecksummedFile;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.ShardCommit;
import io.homeward.protocol.index.SuspectCommits;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.client.routing.IndexRouter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a shard that has resumed whether it still has the last commit that this node saw before, and
 * keeps a loss until an operator accepts it. Call it on the router's scheduler.
 */
public final class LossDetector {
  /** The file's name in a node's data directory. */
  public static final String FILE_NAME = "suspect-commits";

  private static final Logger LOG = LoggerFactory.getLogger(LossDetector.class);
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  private final IndexRouter router;
  private final ChecksummedFile file;
  private final Set<ShardCommit> unverifiedCommits;
  private final Set<Integer> lostShardIds;

  public LossDetector(IndexRouter router, Path dataDirectory) throws IOException {
    this.router = router;
    file = new ChecksummedFile(dataDirectory.resolve(FILE_NAME));
    var saved = SuspectCommits.parseFrom(file.readContent().orElse(ByteBuffer.allocate(0)));
    unverifiedCommits = new LinkedHashSet<>(saved.getUnverifiedList());
    lostShardIds = new TreeSet<>(saved.getLostShardIdsList());
  }

  /** Returns the shards that have resumed without a commit, and without an operator's consent. */
  public List<Integer> listLostShardIds() {
    return List.copyOf(lostShardIds);
  }

  public void acceptLoss(int shardId) {
    if (lostShardIds.remove(shardId)) {
      saveState();
    }
  }

  void addCommit(int shardId, LogPosition position) {
    unverifiedCommits.add(
        ShardCommit.newBuilder().setShardId(shardId).setPosition(position).build());
    saveState();
  }

  /** Sends each unverified commit to all replicas of its shard, of which the leader answers. */
  void verifyCommits() {
    for (ShardCommit commit : List.copyOf(unverifiedCommits)) {
      router.getClusterView().getSnapshot().findPlacement(commit.getShardId()).stream()
          .flatMap(placement -> ClusterSnapshot.getHostNodeIds(placement).stream())
          .forEach(
              nodeId ->
                  router
                      .getRpcClient()
                      .call(nodeId, IndexMethods.VERIFY_COMMIT, commit, OPTIONS)
                      .thenAccept(response -> recordResult(commit, response.getIsLost())));
    }
  }

  private void recordResult(ShardCommit commit, boolean isLost) {
    if (!unverifiedCommits.remove(commit)) {
      return;
    }
    if (isLost) {
      LOG.error(
          "Shard {} has resumed without its commit at index={}",
          commit.getShardId(),
          commit.getPosition().getIndex());
      lostShardIds.add(commit.getShardId());
    }
    saveState();
  }

  private void saveState() {
    SuspectCommits state =
        SuspectCommits.newBuilder()
            .addAllUnverified(unverifiedCommits)
            .addAllLostShardIds(lostShardIds)
            .build();
    file.saveInBackground(state::toByteArray);
  }
}

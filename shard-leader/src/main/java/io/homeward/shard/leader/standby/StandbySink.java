package io.homeward.shard.leader.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Futures;
import io.homeward.common.load.SharedWindow;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.RowBatch;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.StreamPosition;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.changes.ChangeBatch;
import io.homeward.shard.leader.changes.ChangeSink;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.StandbySnapshot;
import io.homeward.shard.state.StandbySnapshot.ChangedVersion;
import io.homeward.shard.state.SubscriptionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Sends one source shard's changes to every shard of the standby, a batch at a time. It sends the
 * versions as they are now, so a batch can be repeated. All sinks of a node share one window for
 * each standby region.
 */
public final class StandbySink implements ChangeSink {
  /** One batch is in flight, so this and the round trip limit a shard's rate of seeding. */
  private static final int MAX_ROW_COUNT = 2048;

  /** The target leaves most of an index call's timeout for a link that slows down. */
  private static final SharedWindow.Limits WINDOW_LIMITS =
      new SharedWindow.Limits(
          /* minBytes= */ 128 << 10,
          /* initialBytes= */ 512 << 10,
          /* maxBytes= */ 16 << 20,
          /* targetLatency= */ Duration.ofSeconds(1));

  /** A round counts with this until it has been read. */
  private static final long ESTIMATED_VERSION_BYTES = 2 << 10;

  /** The batches of one snapshot, by standby shard, and what has to follow them. */
  private record Round(
      long standbyId, Map<Integer, RowBatch> batchesByShardId, List<ChangedVersion> remaining) {
    long getByteCount() {
      return batchesByShardId.values().stream().mapToLong(RowBatch::getSerializedSize).sum();
    }
  }

  private final Shard shard;
  private final SubscriptionId id;
  private final IndexRouter router;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final SharedWindow.Registry windows;

  /** Of the standby shards that have refused the last batch. */
  private final Map<Integer, StreamPosition> refusedPositionsByShardId = new HashMap<>();

  private long lastRoundBytes;

  public StandbySink(
      Shard shard,
      SubscriptionId id,
      IndexRouter router,
      ReplicatedGroup<Command, CommandResult> group,
      SharedWindow.Registry windows) {
    this.windows = windows;
    this.shard = shard;
    this.id = id;
    this.router = router;
    this.group = group;
  }

  /** Returns the windows for all sinks of one node. */
  public static SharedWindow.Registry createWindows() {
    return new SharedWindow.Registry(WINDOW_LIMITS);
  }

  @Override
  public int getMaxRowCount() {
    return MAX_ROW_COUNT;
  }

  @Override
  public CompletableFuture<?> deliverBatch(ChangeBatch changes) {
    return sendVersions(changes, StandbySnapshot.listChangedVersions(changes.rows()));
  }

  private CompletableFuture<Void> sendVersions(ChangeBatch changes, List<ChangedVersion> versions) {
    long estimatedBytes = Math.max(lastRoundBytes, ESTIMATED_VERSION_BYTES * versions.size());
    return windows
        .getWindow(getRegion())
        .acquirePermit(this, estimatedBytes, router.getScheduler())
        .thenCompose(
            permit ->
                completedFuture(permit)
                    .thenCompose(_ -> transferRound(changes, versions, permit))
                    .whenComplete(
                        (_, failure) -> {
                          if (failure == null) {
                            permit.releaseAfterSuccess(0);
                          } else {
                            permit.releaseAfterFailure();
                          }
                        }))
        .thenCompose(
            remaining ->
                remaining.isEmpty() ? completedFuture(null) : sendVersions(changes, remaining));
  }

  /** Returns the empty string while this node's map lacks the standby. */
  @Override
  public String getRegion() {
    return router
        .getClusterView()
        .getSnapshot()
        .findBucket(id.bucketId())
        .map(bucket -> bucket.getSettings().getStandby().getHomeRegion())
        .orElse("");
  }

  /** Returns the versions that did not fit. */
  private CompletableFuture<List<ChangedVersion>> transferRound(
      ChangeBatch changes, List<ChangedVersion> versions, SharedWindow.Permit permit) {
    ClusterSnapshot map = router.getClusterView().getSnapshot();
    Map<Integer, StreamPosition> refusedPositions = Map.copyOf(refusedPositionsByShardId);
    return group
        .readInBackground(
            ReadSize.MANY_ROWS,
            store ->
                ChangeQueues.findSubscription(store, id)
                    // A detachment has discarded the changes otherwise.
                    .filter(
                        subscription ->
                            subscription.getAcknowledgedSequence()
                                < changes.rows().getLast().getSequence())
                    .map(
                        subscription ->
                            readRound(
                                new StandbySnapshot(store, subscription),
                                map,
                                refusedPositions,
                                changes,
                                versions,
                                permit.getMaxBytes())))
        .thenCompose(
            round ->
                round
                    .map(next -> sendRound(next, permit))
                    .orElseGet(() -> completedFuture(List.of())));
  }

  /**
   * Returns no batches if the standby's home has no shards, or has rows that this shard has lost.
   */
  private Round readRound(
      StandbySnapshot snapshot,
      ClusterSnapshot map,
      Map<Integer, StreamPosition> refusedPositions,
      ChangeBatch changes,
      List<ChangedVersion> versions,
      long maxBytes) {
    StandbyBucket standby = snapshot.getStandby();
    List<Shard> targets = map.getShards(standby.getHomeRegion());
    if (targets.isEmpty() || refusedPositions.values().stream().anyMatch(snapshot::isDiverged)) {
      return new Round(standby.getId(), Map.of(), versions);
    }
    StandbySnapshot.Page page = snapshot.readPage(versions, changes.previousSequence(), maxBytes);
    RowBatch common =
        snapshot
            .createBatch(
                changes.previousSequence(), page.remaining().isEmpty() ? changes.rows() : List.of())
            .setSourceShardId(shard.getId())
            .setSourceShardCount(map.getShards(shard.getHomeRegion()).size())
            .build();
    Map<Integer, RowBatch.Builder> batchesByShardId = new TreeMap<>();
    for (Shard target : targets) {
      RowBatch.Builder batch = common.toBuilder();
      StreamPosition refused = refusedPositions.get(target.getId());
      // The snapshot follows the refusal and contains that commit, so it is not older.
      batchesByShardId.put(
          target.getId(),
          refused == null ? batch : batch.setVerifiedCommit(refused.getSnapshotCommit()));
    }
    var bucket = new BucketRef(standby.getId(), standby.getHomeRegion(), map.getVersion());
    for (KeyUpdate update : page.updates()) {
      Objects.requireNonNull(batchesByShardId.get(KeyHash.getShardId(map, bucket, update.getKey())))
          .addUpdates(update);
    }
    return new Round(
        standby.getId(),
        ImmutableMap.copyOf(Maps.transformValues(batchesByShardId, RowBatch.Builder::build)),
        page.remaining());
  }

  private CompletableFuture<List<ChangedVersion>> sendRound(
      Round round, SharedWindow.Permit permit) {
    if (round.batchesByShardId().isEmpty()) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_PRECONDITION_FAILED,
          "The standby is frozen, or its home was removed");
    }
    lastRoundBytes = round.getByteCount();
    permit.setByteCount(lastRoundBytes);
    return Futures.collectAll(
            round.batchesByShardId().entrySet().stream()
                .map(entry -> sendBatch(entry.getKey(), round.standbyId(), entry.getValue()))
                .toList())
        .thenApply(_ -> round.remaining());
  }

  private CompletableFuture<Void> sendBatch(int shardId, long standbyId, RowBatch batch) {
    return router
        .runCommand(
            shardId,
            Command.newBuilder()
                .setStandby(StandbyCommand.newBuilder().setBucketId(standbyId).setBatch(batch)))
        .thenAccept(
            result -> {
              if (result.hasStreamPosition()) {
                refusedPositionsByShardId.put(shardId, result.getStreamPosition());
              } else {
                refusedPositionsByShardId.remove(shardId);
              }
              IndexException.checkStatus(result.getStatus(), result.getMessage());
            });
  }
}

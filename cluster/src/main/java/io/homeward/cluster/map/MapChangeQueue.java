package io.homeward.cluster.map;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.MapReplacement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Proposes a node's changes of the map, one batch at a time, and repeats them after a conflict. */
final class MapChangeQueue {
  private static final int MAX_MAP_SIZE_BYTES = 4 << 20;
  private static final int ROTATION_MARGIN_BYTES = 256 << 10;
  private static final int MAX_QUEUED_CHANGE_COUNT = 1000;
  private static final int MAX_CONFLICT_COUNT = 50;
  private static final int RECENT_CHANGE_ID_COUNT = 256;

  private final MapGroupClient groupClient;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private List<Change<?>> queuedChanges = new ArrayList<>();
  private boolean isBatchRunning;

  MapChangeQueue(MapGroupClient groupClient, Scheduler scheduler, RandomGenerator random) {
    this.groupClient = groupClient;
    this.scheduler = scheduler;
    this.random = random;
  }

  MapGroupClient getGroupClient() {
    return groupClient;
  }

  <T> CompletableFuture<T> queueChange(
      Function<ClusterMap.Builder, T> function, boolean needsRefresh) {
    var change = new Change<>(function, needsRefresh);
    return Futures.startOn(
        scheduler,
        () -> {
          if (queuedChanges.size() >= MAX_QUEUED_CHANGE_COUNT) {
            throw new ClusterException(
                Reason.UNAVAILABLE,
                "%d changes of the cluster map are waiting".formatted(queuedChanges.size()));
          }

          queuedChanges.add(change);
          startBatch();
          return change.result;
        });
  }

  private void startBatch() {
    if (isBatchRunning || queuedChanges.isEmpty()) {
      return;
    }
    isBatchRunning = true;
    List<Change<?>> batch = queuedChanges;
    queuedChanges = new ArrayList<>();
    CompletableFuture<ClusterSnapshot> base =
        batch.stream().anyMatch(change -> change.needsRefresh)
            ? groupClient.refresh()
            : CompletableFuture.completedFuture(groupClient.getSnapshot());
    base.thenCompose(snapshot -> proposeBatch(batch, snapshot.getMap(), 0))
        .whenComplete(
            (_, failure) -> {
              for (Change<?> change : batch) {
                if (failure == null) {
                  change.completion.run();
                } else {
                  change.result.completeExceptionally(Futures.unwrap(failure));
                }
              }
              isBatchRunning = false;
              startBatch();
            });
  }

  private CompletableFuture<Void> proposeBatch(
      List<Change<?>> batch, ClusterMap base, int conflictCount) {
    long changeId = random.nextLong();
    ClusterMap start = startNextVersion(base, changeId);
    ClusterMap proposed = start;
    for (Change<?> change : batch) {
      proposed = change.applyTo(proposed);
    }
    if (batch.stream().allMatch(change -> change.isRefused)) {
      return CompletableFuture.completedFuture(null);
    }
    return groupClient
        .replaceMap(
            MapReplacement.newBuilder().setExpectedVersion(base.getVersion()).setMap(proposed))
        .thenApply(ClusterSnapshot::getMap)
        .thenCompose(
            current -> {
              if (current.getRecentChangeIdsList().contains(changeId)) {
                return CompletableFuture.completedFuture(null);
              }
              if (conflictCount >= MAX_CONFLICT_COUNT
                  || current.getVersion() - base.getVersion() > RECENT_CHANGE_ID_COUNT) {
                throw new ClusterException(
                    Reason.UNAVAILABLE, "Too many concurrent changes of the cluster map");
              }
              return proposeBatch(batch, current, conflictCount + 1);
            });
  }

  private static ClusterMap startNextVersion(ClusterMap base, long changeId) {
    List<Long> changeIds = base.getRecentChangeIdsList();
    int firstIndex = Math.max(0, changeIds.size() + 1 - RECENT_CHANGE_ID_COUNT);
    return base.toBuilder()
        .setVersion(base.getVersion() + 1)
        .clearRecentChangeIds()
        .addAllRecentChangeIds(changeIds.subList(firstIndex, changeIds.size()))
        .addRecentChangeIds(changeId)
        .build();
  }

  /** One caller's function, with the outcome of its latest run. */
  private static final class Change<T> {
    private final Function<ClusterMap.Builder, T> function;
    private final boolean needsRefresh;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private Runnable completion = () -> {};
    private boolean isRefused;

    Change(Function<ClusterMap.Builder, T> function, boolean needsRefresh) {
      this.function = function;
      this.needsRefresh = needsRefresh;
    }

    ClusterMap applyTo(ClusterMap map) {
      try {
        ClusterMap.Builder builder = map.toBuilder();
        T value = function.apply(builder);
        ClusterMap changed = builder.build();
        // Revocations, rotations and changes of voters must work on a full map. An admin key
        // rotates itself by creating its successor first.
        if (changed.getSerializedSize() > MAX_MAP_SIZE_BYTES && hasMoreUserData(changed, map)) {
          throw new ClusterException(
              Reason.LIMIT_EXCEEDED,
              "Buckets, policies and keys may take at most %d bytes".formatted(MAX_MAP_SIZE_BYTES));
        }
        // Indexing fails on duplicate ids, which no node could install.
        var _ = new ClusterSnapshot(changed);
        isRefused = false;
        completion = () -> result.complete(value);
        return changed;
      } catch (RuntimeException e) {
        isRefused = true;
        completion = () -> result.completeExceptionally(e);
        return map;
      }
    }

    private static boolean hasMoreUserData(ClusterMap changed, ClusterMap original) {
      boolean countsAllKeys =
          changed.getSerializedSize() > MAX_MAP_SIZE_BYTES + ROTATION_MARGIN_BYTES;
      return getUserDataSize(changed, countsAllKeys) > getUserDataSize(original, countsAllKeys);
    }

    private static long getUserDataSize(ClusterMap map, boolean countsAllKeys) {
      return map.getAccessKeysList().stream()
              .filter(key -> countsAllKeys || (key.getRevokeAtMillis() == 0 && !key.getIsAdmin()))
              .count()
          + map.getBucketsList().stream()
              .mapToLong(
                  bucket ->
                      1L
                          + bucket.getCorsXmlBytes().size()
                          + bucket.getPolicyJsonBytes().size()
                          + getSettingsSize(bucket.getSettings()))
              .sum();
    }

    /** A failover must work on a full map, so only the existence of a standby counts. */
    private static long getSettingsSize(BucketSettings settings) {
      return (settings.hasStandby() ? 1L : 0L)
          + Standbys.removeSubscriber(settings.toBuilder())
              .clearGeneration()
              .clearVersioning()
              .clearStandby()
              .clearMinimumNumber()
              .clearFailoverGeneration()
              .clearIsFailingOver()
              .clearReconciledVersion()
              .build()
              .getSerializedSize();
    }
  }
}

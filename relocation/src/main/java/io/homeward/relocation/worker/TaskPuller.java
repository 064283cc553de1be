package io.homeward.relocation.worker;

import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.protocol.extents.AcquireTask;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.RelocationTask;
import io.homeward.relocation.worker.TaskRunner.Outcome;
import io.homeward.shard.api.TaskPriority;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.CopyQueue;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * One worker's tasks that read from one region. It pulls from the shard with the lowest rank
 * whenever its copies leave room in their window, so the oldest extents of all shards go first.
 */
final class TaskPuller {
  /** Bounds the small extents, and the streams, which need no window between their rounds. */
  private static final int MAX_TASK_COUNT = 256;

  private static final int EXTRA_URGENT_TASK_COUNT = 4;

  /** The interval between attempts while the region does not answer. */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  private final AcquireTask request;
  private final Scheduler scheduler;
  private final ShardRouter router;
  private final TaskRunner runner;
  private final CopyQueue queue;
  private final Map<Integer, Long> ranksByShardId = new TreeMap<>();
  private int taskCount;
  private int extraTaskCount;
  private boolean isWaiting;
  private boolean isProbing;
  private boolean isClosed;

  TaskPuller(
      int nodeId,
      String sourceRegion,
      Scheduler scheduler,
      ShardRouter router,
      TaskRunner runner,
      CopyQueue queue) {
    this.request =
        AcquireTask.newBuilder().setWorkerNodeId(nodeId).setSourceRegion(sourceRegion).build();
    this.scheduler = scheduler;
    this.router = router;
    this.runner = runner;
    this.queue = queue;
    queue.setDemandListener(this::acquireNextTask);
  }

  /** Notes that the shard's first task has {@code rank}. */
  void addHint(int shardId, long rank) {
    ranksByShardId.merge(shardId, rank, Math::min);
    acquireNextTask();
  }

  void close() {
    isClosed = true;
  }

  private void acquireNextTask() {
    Map.Entry<Integer, Long> first =
        ranksByShardId.entrySet().stream().min(Map.Entry.comparingByValue()).orElse(null);
    if (first == null || isWaiting || isClosed) {
      return;
    }
    boolean isBusy = taskCount >= MAX_TASK_COUNT || !queue.needsMoreCopies();
    if (isBusy
        && !(TaskPriority.isUrgent(first.getValue()) && extraTaskCount < EXTRA_URGENT_TASK_COUNT)) {
      return;
    }
    int shardId = first.getKey();
    ranksByShardId.remove(shardId);
    isWaiting = true;
    var acquire = request.toBuilder().setOnlyUrgent(isBusy);
    // After a failure the shard is forgotten, until its leader sends another hint.
    router
        .callCatalog(shardId, CatalogRequest.newBuilder().setAcquireTask(acquire).build())
        .thenAccept(response -> handleResponse(shardId, response, isBusy))
        .whenComplete(
            (_, failure) -> {
              UnexpectedFailures.report(failure);
              if (isProbing) {
                scheduler.schedule(PROBE_INTERVAL, this::resume);
              } else {
                resume();
              }
            });
  }

  private void resume() {
    isWaiting = false;
    acquireNextTask();
  }

  private void handleResponse(int shardId, CatalogResponse response, boolean isExtra) {
    if (response.hasNextRank()) {
      ranksByShardId.put(shardId, response.getNextRank());
    }
    if (response.hasTask() && !isClosed) {
      startTask(response.getTask(), isExtra ? 1 : 0);
    }
  }

  private void startTask(RelocationTask task, int extraCount) {
    taskCount++;
    extraTaskCount += extraCount;
    runner
        .runTask(task)
        .thenAccept(
            outcome -> {
              taskCount--;
              extraTaskCount -= extraCount;
              isProbing =
                  outcome == Outcome.SOURCE_UNREACHABLE
                      || (isProbing && outcome != Outcome.SWAPPED);
              acquireNextTask();
            });
  }
}

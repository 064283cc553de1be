package io.homeward.shard.leader.task;

import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import java.util.List;

/**
 * What one extent needs next.
 *
 * @param rank lower goes first
 * @param delayMillis how long until the task is due
 * @param replaced for a rebuild or a prefix copy, the replicas that need a substitute
 */
public record Task(
    long extentId,
    Action action,
    Route route,
    long rank,
    long delayMillis,
    List<Replica> replaced) {

  public enum Action {
    /** Done by the leader: deletes the row. */
    DROP,
    /** Done by the leader: ends the tasks of an extent whose nodes are removed. */
    MARK_LOST,
    /**
     * Done by the leader: displaces or revokes the lease of a copy home, so that a repair can run.
     */
    PREEMPT,
    /** Copies the live ranges to the home region. */
    RELOCATE,
    /** Copies an open extent to the home region while it grows. */
    STREAM,
    /** Rewrites a home extent to free space or to repair it. It may use the disks' headroom. */
    COMPACT,
    /** Replaces failed replicas. It may use the disks' headroom. */
    REPAIR,
    /** Replaces failed replicas of the home prefix. */
    REPAIR_HOME_PREFIX,
    /** Replaces intact replicas. */
    MOVE,
    COPY_PREFIX
  }

  /** Tasks that read in one region and run in another, or in the same, share a queue. */
  public record Route(String sourceRegion, String workerRegion) {
    boolean isLocal() {
      return sourceRegion.equals(workerRegion);
    }
  }

  /** Returns the row whose placement this task reads. */
  ExtentRow getSourceRow(ExtentRow row) {
    return action == Action.REPAIR_HOME_PREFIX ? ExtentRows.createHomePrefixRow(row) : row;
  }

  boolean needsWorker() {
    return action != Action.DROP && action != Action.MARK_LOST && action != Action.PREEMPT;
  }
}

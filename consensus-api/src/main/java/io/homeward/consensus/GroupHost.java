package io.homeward.consensus;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs one node's replicas of all groups. Any thread may call it. */
public interface GroupHost {
  String DIVERGED_GAUGE_NAME = "homeward.consensus.diverged.copies";

  /**
   * Starts this node's replica of a group, and returns without waiting for disk or network. Whether
   * its disk is current, old or empty, the replica finds the group, catches up and only then
   * becomes a voter, provided that this node is a target voter.
   *
   * @param scheduler runs {@code stateMachine} and the returned group
   */
  <C extends MessageLite, R> ReplicatedGroup<C, R> openGroup(
      GroupOptions options, Scheduler scheduler, StateMachine<C, R> stateMachine);

  /** Returns the groups of which this node has files, whether or not they are open. */
  default CompletableFuture<Set<Integer>> listStoredGroupIds() {
    return CompletableFuture.completedFuture(Set.of());
  }

  /** Removes deleted log entries from the files. */
  default CompletableFuture<Void> eraseDeletedEntries() {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Returns the copies of shards' rows and logs that no erasure reaches, and that are at least
   * {@code minAge} old: diverged histories, quarantines, and replaced, rescued or orphaned logs.
   */
  default CompletableFuture<List<Path>> listIndexCopies(Duration minAge) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Deletes the copies of a group's diverged histories, which outlast its replica. */
  default CompletableFuture<Void> deleteDivergedCopies(int groupId) {
    return CompletableFuture.completedFuture(null);
  }

  /** Erases a group's entries from the logs of this node's earlier data directories. */
  default CompletableFuture<Void> eraseOrphanedEntries(int groupId) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Marks the current log as one of {@code historyId}. Then deletes the logs of that history that
   * this node's earlier data directories left at least {@code minAge} ago, if there are any and
   * {@code isSafe} answers true.
   */
  default CompletableFuture<Void> deleteOrphanedLogs(
      long historyId, Duration minAge, Supplier<CompletableFuture<Boolean>> isSafe) {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns the latest measurement. */
  default DiskSpace getDiskSpace() {
    return DiskSpace.NONE;
  }
}

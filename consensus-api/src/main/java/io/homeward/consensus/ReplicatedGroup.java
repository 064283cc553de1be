package io.homeward.consensus;

import com.google.protobuf.MessageLite;
import io.homeward.common.Cancellable;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.erasure.ReplicaErasure;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * This node's replica of a state machine with commands {@code C} and results {@code R}.
 *
 * <p>Call it only on the scheduler that it was opened with; futures and listeners run there too.
 * Futures fail with {@link ConsensusException}. They need no timeout, because a leader without a
 * quorum steps down and fails them.
 */
public interface ReplicatedGroup<C extends MessageLite, R> {
  /**
   * Replicates {@code command} from the leader, and completes once it is synced on a majority and
   * applied here. Commands are applied in the order of these calls, and are batched internally.
   */
  CompletableFuture<R> propose(C command);

  /**
   * Runs {@code query} on the leader, on a state that includes every command that completed
   * anywhere before this call. No command is applied while it runs. Concurrent reads share one
   * round of heartbeats, and no clock is trusted.
   */
  <T> CompletableFuture<T> read(Function<KeyValueReader, T> query);

  /**
   * Like {@link #read}, for rows that are probably not cached. {@code query} may run on another
   * thread, on a snapshot, so that commands are applied while it waits for the disk. It may be
   * interrupted by an exception and repeated, so it must have no side effects.
   */
  <T> CompletableFuture<T> readInBackground(ReadSize size, Function<KeyValueReader, T> query);

  /**
   * Completes once {@code keys} are probably cached, so that the scheduler can read them without a
   * wait for the disk. It never fails.
   */
  default CompletableFuture<Void> prefetchRows(Supplier<List<byte[]>> keys) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Returns the rows applied here, which are committed but may be arbitrarily stale, or empty
   * before the store has opened. Do not keep the reader beyond the current scheduler task.
   */
  KeyValueReader getLocalState();

  /** Unlike the other methods, any thread may call this one. */
  Leadership getLeadership();

  /** Calls {@code listener} after each change of {@link #getLeadership}. */
  Cancellable addLeadershipListener(Consumer<Leadership> listener);

  /** Returns the clock that stamps entries, if this replica leads. */
  Optional<LeaderClock> readLeaderClock();

  GroupStatus getStatus();

  /** Describes the damage or disk error from which this replica has not recovered yet. */
  default Optional<String> findDiskFault() {
    return Optional.empty();
  }

  /**
   * Returns whether a disk that fails or hangs keeps this replica out of its group. A replica that
   * is being rebuilt has a usable disk. Any thread may call it.
   */
  default boolean isDiskUnusable() {
    return false;
  }

  /** Returns how many queries of few rows have needed a file since the last call, on any thread. */
  default long pollUncachedReadCount() {
    return 0;
  }

  /** Reads all of this replica's files and describes any damage, which starts its rebuild. */
  default CompletableFuture<Optional<String>> verifyFiles() {
    return CompletableFuture.completedFuture(findDiskFault());
  }

  /**
   * Sets the target voters on the leader, and completes once they are logged. Whichever replica
   * leads then adds each new node after it has opened the group and caught up, and afterwards
   * removes the others, one at a time. {@link #getStatus} shows the progress.
   */
  CompletableFuture<Void> setVoters(List<Integer> nodeIds);

  /** Replaces the options' hints, for a replica that has to find a group whose voters changed. */
  void updateOptions(GroupOptions options);

  /**
   * Sets how the replica learns of the last commit that anyone outside the group has seen. The
   * group does not resume by itself from logs that end before it, or on an insufficient report. The
   * future must not fail.
   */
  void setCommitWitness(Supplier<CompletableFuture<WitnessReport>> askWitnesses);

  /**
   * From now on, deleted rows and their commands leave this replica's files within {@code
   * deadline}.
   */
  default void setEraseDeadline(Duration deadline) {}

  /**
   * Starts to erase the entries up to {@code logIndex}, and the rows that they deleted, from this
   * replica's files. Repeat it on all replicas until each reports that index, because followers
   * need the entries that the call makes a leader log. With 0 it only reports. The default suits a
   * replica without files.
   */
  default ReplicaErasure requestErasure(long logIndex) {
    long appliedIndex = getStatus().appliedIndex();
    return ReplicaErasure.newBuilder()
        .setAppliedIndex(appliedIndex)
        .setErasedIndex(appliedIndex)
        .build();
  }

  /**
   * Raises this replica's election timeout above the node's setting, for a group whose voters are
   * far apart. Heartbeats may then take most of {@code timeout}. Zero restores the setting.
   */
  default void setMinElectionTimeout(Duration timeout) {}

  /** Asks the voter on {@code nodeId} to take over. Completes once the leader has asked. */
  CompletableFuture<Void> transferLeadership(int nodeId);

  /**
   * Resumes a group that has no leader from the best log of the voters that answer, which must be a
   * majority of that log's voters or, if the log predates their moves, of the options' voters.
   * <b>Commits that none of them holds are lost.</b> Call it on one replica.
   */
  CompletableFuture<Void> forceResume();

  /**
   * Like {@link #forceResume}, but if all voters answer and none has a log, the group starts empty.
   * <b>All its commits are then lost.</b>
   */
  default CompletableFuture<Void> forceResumeOrRecreate() {
    return forceResume();
  }

  /** On a leader, returns the lineage's id for the entries of {@code term}, or zero if unknown. */
  long getSegmentId(long term);

  /**
   * Asks the leader whether this node is neither a voter nor a target voter. Returns false, or
   * fails, while the group has no leader with a quorum.
   */
  CompletableFuture<Boolean> confirmDeparture();

  /** Stops the replica and keeps its data. */
  CompletableFuture<Void> close();

  /** Stops the replica and deletes its data. Call it only after its node has left the voters. */
  CompletableFuture<Void> destroy();
}

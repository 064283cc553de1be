package io.homeward.consensus;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.consensus.ResumeMark;

/**
 * The replicated logic of a group, with commands {@code C} and results {@code R}. Its rows and
 * results are a pure function of the log. Every method runs on the group's scheduler, as do the
 * group's reads, so fields that cache rows need no locks.
 */
public interface StateMachine<C extends MessageLite, R> {
  Parser<C> getCommandParser();

  /**
   * Applies one committed command on every replica, and again after a restart if its changes had
   * not reached the disk. Only the proposer receives the result. A refusal is a result: an
   * exception stops the replica, and would do so on all of them.
   */
  R applyCommand(KeyValueBatch batch, EntryContext context, C command);

  /**
   * Estimates how many rows {@code command} changes beyond those that its size implies. The leader
   * calls it before it logs the command, and limits each entry by the sum.
   */
  default long estimateRowCount(KeyValueReader store, C command) {
    return 0;
  }

  /** Rebuilds cached rows: before the first command, and whenever the store has been replaced. */
  default void reloadState(KeyValueReader store) {}

  /** Returns the last resume that the rows record, or the default. */
  default ResumeMark getLastResume() {
    return ResumeMark.getDefaultInstance();
  }

  /** Runs after one or more commands were written to the store, before their results complete. */
  default void onApplied(KeyValueReader store) {}
}

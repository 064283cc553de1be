package io.homeward.shard.leader.write;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.homeward.common.Futures;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.Write;
import io.homeward.shard.state.ShardQueries;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Logs a replica's writes, and marks each put whose key has no object, so that the leader's read
 * replaces one on every replica. A leader has applied all earlier terms, so only its own pending
 * writes can create the key before the put is applied. See journal/decisions/commit-path.md.
 */
public final class NewKeyMarker {
  private final ReplicatedGroup<Command, CommandResult> group;

  /** Of all buckets together, which at worst omits a mark. */
  private final Multiset<String> pendingKeys = HashMultiset.create();

  /** The latest term with a write that has failed, yet may still be applied. */
  private long uncertainTerm;

  public NewKeyMarker(ReplicatedGroup<Command, CommandResult> group) {
    this.group = group;
  }

  CompletableFuture<CommandResult> logWrite(Write write) {
    Command.Builder command = Command.newBuilder().setWrite(write);
    String key =
        switch (write.getMutationCase()) {
          case PUT_OBJECT -> write.getPutObject().getKey();
          case COMPLETE_UPLOAD -> write.getCompleteUpload().getKey();
          case DELETE_OBJECTS, CREATE_UPLOAD, PUT_PART, ABORT_UPLOAD -> null;
          case PUT_TAGS, IS_NOT_DURABLE, MUTATION_NOT_SET -> null;
        };
    if (key == null) {
      return group.propose(command.build());
    }
    // The state machine refuses the write in any other term.
    long term = write.getDeadline().getTerm();
    boolean isOnlyPendingWrite = pendingKeys.add(key, 1) == 0;
    command.setIsNewKey(
        write.hasPutObject()
            && isOnlyPendingWrite
            && mayMark(term)
            && isAbsent(write.getBucketId(), key));
    return proposeWithKeys(command.build(), List.of(key), term);
  }

  /**
   * Logs {@code command}, whose versions may create keys just as the bucket takes client writes.
   */
  public CompletableFuture<CommandResult> logStandbyCommand(Command command) {
    StandbyCommand standby = command.getStandby();
    List<String> keys =
        Stream.concat(
                standby.getBatch().getUpdatesList().stream(),
                standby.getRecovery().getUpdatesList().stream())
            .map(KeyUpdate::getKey)
            .toList();
    pendingKeys.addAll(keys);
    return proposeWithKeys(command, keys, group.getLeadership().term());
  }

  /** Removes {@code keys} from the pending ones once {@code command} has an outcome. */
  private CompletableFuture<CommandResult> proposeWithKeys(
      Command command, List<String> keys, long term) {
    return group
        .propose(command)
        .whenComplete(
            (_, failure) -> {
              keys.forEach(pendingKeys::remove);
              if (failure != null && mayBeApplied(failure)) {
                uncertainTerm = Math.max(uncertainTerm, term);
              }
            });
  }

  private boolean mayMark(long term) {
    Leadership leadership = group.getLeadership();
    return leadership.isLeader() && leadership.term() == term && term > uncertainTerm;
  }

  private boolean isAbsent(long bucketId, String key) {
    try {
      return !ShardQueries.hasObject(group.getLocalState(), bucketId, key);
    } catch (UncheckedIOException _) {
      // The store has reported the failure, so the replica stops and the next leader gets the
      // write.
      return false;
    }
  }

  private static boolean mayBeApplied(Throwable failure) {
    return !(Futures.unwrap(failure) instanceof ConsensusException refusal)
        || refusal.getReason() == ConsensusException.Reason.OUTCOME_UNKNOWN;
  }
}

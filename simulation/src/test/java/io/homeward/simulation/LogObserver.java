package io.homeward.simulation;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.homeward.common.Scheduler;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Shows every command that an index replica applies to the invariants. */
record LogObserver(
    GroupHost delegate,
    IndexInvariants invariants,
    RemovedFence removedFence,
    List<Path> indexCopies)
    implements GroupHost {
  @Override
  public CompletableFuture<List<Path>> listIndexCopies(Duration minAge) {
    return CompletableFuture.completedFuture(indexCopies);
  }

  @Override
  @SuppressWarnings("unchecked") // Only index shards are opened through this host.
  public <C extends MessageLite, R> ReplicatedGroup<C, R> openGroup(
      GroupOptions options, Scheduler scheduler, StateMachine<C, R> stateMachine) {
    var shard = (StateMachine<Command, CommandResult>) stateMachine;
    var observed =
        new StateMachine<Command, CommandResult>() {
          @Override
          public Parser<Command> getCommandParser() {
            return shard.getCommandParser();
          }

          @Override
          public CommandResult applyCommand(
              KeyValueBatch batch, EntryContext context, Command logged) {
            Command command = removedFence.rewriteCommand(batch, context, logged);
            CommandResult result = shard.applyCommand(batch, context, command);
            invariants.observeCommand(options.groupId(), context, command, result);
            return result;
          }

          @Override
          public void reloadState(KeyValueReader store) {
            shard.reloadState(store);
          }

          @Override
          public void onApplied(KeyValueReader store) {
            shard.onApplied(store);
          }
        };
    return delegate.openGroup(options, scheduler, (StateMachine<C, R>) observed);
  }
}

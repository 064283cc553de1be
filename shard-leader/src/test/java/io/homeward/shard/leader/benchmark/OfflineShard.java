package io.homeward.shard.leader.benchmark;

import com.google.common.base.Verify;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueStore;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.ShardTime;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.state.ShardStateMachine;
import io.homeward.shard.state.catalog.ExtentCatalog;
import java.util.function.LongFunction;

/** Applies commands to the rows of shard 1 with the production state machine, without a log. */
final class OfflineShard {
  private static final int COMMANDS_PER_BATCH = 100;
  private static final int REQUEST_SLOT_COUNT = 1000;

  /** No benchmark opens a session in this gateway slot. */
  private static final int GATEWAY_SLOT = 100;

  private final KeyValueStore store;
  private final long bucketId;
  private final ShardStateMachine stateMachine =
      new ShardStateMachine(new ExtentCatalog(1, "sin"), _ -> {});
  private long commandCount;

  OfflineShard(KeyValueStore store, long bucketId) {
    this.store = store;
    this.bucketId = bucketId;
    stateMachine.reloadState(store);
  }

  long getCommandCount() {
    return commandCount;
  }

  /** Applies {@code createPut(0)} to {@code createPut(count - 1)}. */
  void putObjects(long count, long nowMillis, boolean areNew, LongFunction<PutObject> createPut) {
    for (long first = 0; first < count; first += COMMANDS_PER_BATCH) {
      KeyValueBatch batch = store.createBatch();
      for (long index = first; index < Math.min(count, first + COMMANDS_PER_BATCH); index++) {
        Write.Builder write =
            Write.newBuilder()
                .setSessionId(SessionIds.create(GATEWAY_SLOT, 1))
                .setRequestSlot((int) (index % REQUEST_SLOT_COUNT))
                .setSequence(commandCount + 1)
                .setDeadline(ShardTime.newBuilder().setTerm(1))
                .setTracksDates(true)
                .setBucketId(bucketId)
                .setPutObject(createPut.apply(index));
        CommandResult result =
            applyCommand(
                batch, nowMillis, Command.newBuilder().setWrite(write).setIsNewKey(areNew));
        Verify.verify(result.getStatus() == IndexStatus.INDEX_STATUS_OK, "result=%s", result);
      }
      store.write(batch);
    }
  }

  CommandResult writeCommand(long nowMillis, Command.Builder command) {
    KeyValueBatch batch = store.createBatch();
    CommandResult result = applyCommand(batch, nowMillis, command);
    store.write(batch);
    return result;
  }

  private CommandResult applyCommand(KeyValueBatch batch, long nowMillis, Command.Builder command) {
    return stateMachine.applyCommand(
        batch, new EntryContext(1, ++commandCount, 0, nowMillis), command.build());
  }
}

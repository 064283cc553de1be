package io.homeward.consensus.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.homeward.common.Scheduler;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.disk.BufferedRows;
import io.homeward.consensus.disk.DiskException;
import io.homeward.consensus.disk.GroupDisk;
import io.homeward.consensus.disk.RocksKeyValueStore;
import io.homeward.consensus.jraft.RaftListener.CommittedEntry;
import io.homeward.consensus.store.EmptyReader;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.consensus.AppliedState;
import io.homeward.protocol.consensus.LogBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Owns a replica's rows, and runs its state machine on the group's scheduler. The methods that
 * supply entries or rows run on other threads, one at a time, and queue their work in that order.
 */
final class LogApplier<C extends MessageLite, R> {
  private static final byte[] APPLIED_STATE_KEY = {Keys.RESERVED_PREFIX};
  private static final int FORMAT_VERSION = 1;

  /** About a second of a starved node's work. A new leader serves nothing until it is applied. */
  private static final long MAX_QUEUED_BYTES = 2 << 20;

  /**
   * A replay commits the whole log at once, and parses faster than it applies. Beyond this size it
   * pauses, so that it neither fills the heap nor delays the scheduler's other tasks for long.
   */
  private static final long MAX_REPLAY_BYTES = 2 * MAX_QUEUED_BYTES;

  private static final Duration MAX_REPLAY_WAIT = Duration.ofMillis(50);

  /** Small entries can change many rows, so those that arrive together may need several writes. */
  private static final long TARGET_BATCH_BYTES = 4 << 20;

  private record ParsedEntry<C extends MessageLite, R>(
      EntryContext context,
      List<C> commands,
      List<Integer> targetVoterNodeIds,
      ProposalQueue<C, R>.@Nullable Proposal proposal) {}

  private final HostContext host;
  private final Scheduler scheduler;
  private final StateMachine<C, R> stateMachine;
  private final Consumer<Throwable> onFailure;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong skippedBytes = new AtomicLong();

  /** The applied index once the scheduler has run everything queued. */
  private volatile long queuedIndex;

  private @Nullable BufferedRows store;
  private AppliedState appliedState = AppliedState.getDefaultInstance();
  private CompletableFuture<Void> pendingDeletions = CompletableFuture.completedFuture(null);
  private long appliedBytes;
  private boolean hasFailed;

  LogApplier(
      HostContext host,
      Scheduler scheduler,
      StateMachine<C, R> stateMachine,
      Consumer<Throwable> onFailure) {
    this.host = host;
    this.scheduler = scheduler;
    this.stateMachine = stateMachine;
    this.onFailure = onFailure;
  }

  KeyValueReader getRows() {
    return store == null ? new EmptyReader() : store;
  }

  long estimateRowCount(C command) {
    try {
      return stateMachine.estimateRowCount(getRows(), command);
    } catch (UncheckedIOException _) {
      // The store has reported the failure, so the replica stops.
      return 0;
    }
  }

  AppliedState getAppliedState() {
    return appliedState;
  }

  /** Returns the size of the entries that this process has applied, or found applied already. */
  long getAppliedBytes() {
    return appliedBytes + skippedBytes.get();
  }

  long getStoreSizeBytes() {
    return store == null ? 0 : store.getStore().getSizeBytes();
  }

  boolean isQueueFull() {
    return queuedBytes.get() > MAX_QUEUED_BYTES;
  }

  /** Detaches the rows at once, and closes them in the background. */
  CompletableFuture<Void> closeRows() {
    BufferedRows closed = store;
    store = null;
    appliedState = AppliedState.getDefaultInstance();
    return closed == null
        ? pendingDeletions
        : closed
            .releaseStore(/* keepsOpenBatch= */ !hasFailed)
            .thenCombine(pendingDeletions, (rows, _) -> rows)
            .thenCompose(rows -> host.runBlocking(rows::close));
  }

  void openRows(GroupDisk disk) throws IOException {
    queueRows(disk, disk::openRows);
  }

  void loadCheckpoint(GroupDisk disk, Path checkpoint, long lastIncludedIndex) throws IOException {
    if (lastIncludedIndex > queuedIndex) {
      queueRows(disk, () -> disk.restoreRows(checkpoint));
    }
  }

  /** The checkpoint may be ahead of its snapshot; its applied index makes a replay skip that. */
  CompletableFuture<Void> saveCheckpoint(Path directory) {
    return CompletableFuture.supplyAsync(() -> getHealthyStore().flushChanges(), scheduler)
        .thenCompose(Function.identity())
        .thenCompose(rows -> host.runBlocking(() -> rows.createCheckpoint(directory)));
  }

  void queueEntries(List<CommittedEntry> entries) throws IOException {
    List<ParsedEntry<C, R>> parsed = new ArrayList<>(entries.size());
    long byteCount = 0;
    for (CommittedEntry entry : entries) {
      if (entry.index() > queuedIndex) {
        byteCount += entry.data().remaining();
        parsed.add(parseEntry(entry));
        queuedIndex = entry.index();
      } else if (entry.proposal() != null) {
        throw new IOException(
            "The rows have appliedIndex=%d, but the log was lost from index=%d on"
                .formatted(queuedIndex, entry.index()));
      } else {
        skippedBytes.addAndGet(entry.data().remaining());
      }
    }
    if (!parsed.isEmpty()) {
      long parsedBytes = byteCount;
      queuedBytes.addAndGet(parsedBytes);
      long committedNanos = scheduler.getNanoTime();
      scheduler.execute(
          () -> runUnlessFailed(() -> applyEntries(parsed, parsedBytes, committedNanos)));
      if (queuedBytes.get() > MAX_REPLAY_BYTES
          && !host.runtime().getNetworkScheduler().isCurrentThread()) {
        awaitQueuedTasks();
      }
    }
  }

  /** The wait has a timeout, because the scheduler may itself wait for this thread. */
  private void awaitQueuedTasks() {
    CompletableFuture.runAsync(() -> {}, scheduler)
        .completeOnTimeout(null, MAX_REPLAY_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  @SuppressWarnings("unchecked") // Only this group's ProposalQueue proposes entries.
  private ParsedEntry<C, R> parseEntry(CommittedEntry entry) throws IOException {
    var proposal = (ProposalQueue<C, R>.Proposal) entry.proposal();
    LogBatch batch = proposal == null ? parseBatch(entry) : proposal.getBatch();
    List<C> commands = proposal == null ? parseCommands(batch) : proposal.getCommands();
    var context =
        new EntryContext(
            entry.term(), entry.index(), batch.getStampMillis(), batch.getEpochMillis());
    return new ParsedEntry<>(context, commands, batch.getTargetVoterNodeIdsList(), proposal);
  }

  private static LogBatch parseBatch(CommittedEntry entry) throws IOException {
    LogBatch batch = LogBatch.parseFrom(entry.data().duplicate());
    MessageSchema.checkKnown(batch, UnsafeByteOperations.unsafeWrap(entry.data()));
    requireVersion("A log entry", batch.getFormatVersion(), ProposalQueue.FORMAT_VERSION);
    return batch;
  }

  private List<C> parseCommands(LogBatch batch) throws IOException {
    List<C> commands = new ArrayList<>(batch.getCommandsCount());
    for (ByteString encoded : batch.getCommandsList()) {
      C command = stateMachine.getCommandParser().parseFrom(encoded);
      MessageSchema.checkKnown(command, encoded);
      commands.add(command);
    }
    return commands;
  }

  private void applyEntries(List<ParsedEntry<C, R>> entries, long byteCount, long committedNanos) {
    Iterator<ParsedEntry<C, R>> remaining = entries.iterator();
    List<Runnable> completions = new ArrayList<>();
    while (remaining.hasNext()) {
      writeBatch(remaining, completions, committedNanos);
    }
    queuedBytes.addAndGet(-byteCount);
    appliedBytes += byteCount;
    stateMachine.onApplied(getHealthyStore());
    completions.forEach(Runnable::run);
  }

  /** Applies at least one of {@code entries}, and adds to {@code completions}. */
  private void writeBatch(
      Iterator<ParsedEntry<C, R>> entries, List<Runnable> completions, long committedNanos) {
    BufferedRows rows = getHealthyStore();
    KeyValueBatch batch = rows.getOpenBatch();
    AppliedState.Builder state = appliedState.toBuilder().setFormatVersion(FORMAT_VERSION);
    while (entries.hasNext()
        && batch.getHeapBytes() < TARGET_BATCH_BYTES
        && batch.findOverflow() == null) {
      ParsedEntry<C, R> entry = entries.next();
      List<R> results = new ArrayList<>(entry.commands().size());
      for (C command : entry.commands()) {
        results.add(stateMachine.applyCommand(batch, entry.context(), command));
      }
      state.setAppliedIndex(entry.context().index());
      if (!entry.targetVoterNodeIds().isEmpty()) {
        state.clearTargetVoterNodeIds().addAllTargetVoterNodeIds(entry.targetVoterNodeIds());
      }
      var proposal = entry.proposal();
      if (proposal != null) {
        completions.add(() -> proposal.complete(results, committedNanos));
      }
    }
    appliedState = state.build();
    batch.put(APPLIED_STATE_KEY, appliedState.toByteArray());
    rows.finishChanges(/* mayWriteHere= */ completions.isEmpty());
  }

  private void queueRows(GroupDisk disk, HostContext.BlockingCall<RocksKeyValueStore> opening)
      throws IOException {
    RocksKeyValueStore rows;
    try {
      rows = opening.call();
    } catch (IOException e) {
      throw DiskException.wrap("The rows", e);
    }
    AppliedState state = readAppliedState(rows);
    queuedIndex = state.getAppliedIndex();
    // The rows change hands even after a failure, so that closeRows closes them.
    scheduler.execute(
        () -> {
          BufferedRows previous = store;
          store =
              new BufferedRows(
                  rows,
                  host.runtime().getBlockingExecutor(),
                  failure -> scheduler.execute(() -> fail(failure)));
          appliedState = state;
          if (previous != null) {
            // Whatever a failed deletion leaves behind is deleted at the next start.
            pendingDeletions =
                previous
                    .releaseStore(/* keepsOpenBatch= */ false)
                    .thenCombine(pendingDeletions, (replaced, _) -> replaced)
                    .thenCompose(replaced -> host.runBlocking(() -> disk.deleteRows(replaced)))
                    .exceptionally(_ -> null);
          }
          runUnlessFailed(() -> stateMachine.reloadState(rows));
        });
  }

  /** Closes {@code rows} on a failure. */
  private static AppliedState readAppliedState(RocksKeyValueStore rows) throws IOException {
    try {
      byte[] encoded = rows.get(APPLIED_STATE_KEY);
      AppliedState state =
          encoded == null ? AppliedState.getDefaultInstance() : AppliedState.parseFrom(encoded);
      requireVersion("The state machine's store", state.getFormatVersion(), FORMAT_VERSION);
      return state;
    } catch (IOException | RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  private void runUnlessFailed(Runnable task) {
    try {
      if (!hasFailed) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  private void fail(Throwable failure) {
    // No later entry may be applied on top of the missing one.
    hasFailed = true;
    onFailure.accept(failure);
  }

  BufferedRows getHealthyStore() {
    if (hasFailed) {
      throw new IllegalStateException("The state machine has failed");
    }
    return Objects.requireNonNull(store);
  }

  private static void requireVersion(String subject, int version, int maxVersion)
      throws IOException {
    if (version > maxVersion) {
      throw new IOException(
          "%s has formatVersion=%d, but this release reads up to %d"
              .formatted(subject, version, maxVersion));
    }
  }
}

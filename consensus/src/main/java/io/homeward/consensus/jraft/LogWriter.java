package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.LogManager.StableClosure;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that changes the logs of a host's groups. Each round writes the entries that all
 * groups have received meanwhile with one sync, and only then lets JRaft handle their events. Any
 * thread may call it.
 */
final class LogWriter {
  /** A round takes no further append of a group once it has this many of its bytes. */
  private static final int MAX_GROUP_BYTES_PER_ROUND = 1 << 20;

  /** The events of one node's log manager. */
  final class GroupQueue {
    private final SharedLogServices storage;
    private final EventQueue events;

    private GroupQueue(LogManager manager, SharedLogServices storage) {
      this.storage = storage;
      events = new EventQueue(manager, "disruptor", LogWriter.this::requestRound);
    }

    /** Blocks until no round uses the group's log. */
    void close() {
      queues.remove(this);
      CompletableFuture.runAsync(events::close, scheduler).join();
    }
  }

  /** The appends at the head of a queue, or else its first event, which has no entries. */
  private record Batch(GroupQueue queue, int eventCount, List<LogEntry> entries) {}

  private final Scheduler scheduler;
  private final Scheduler networkScheduler;
  private final NetworkInbox networkInbox;
  private final List<GroupQueue> queues = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isRoundRequested = new AtomicBoolean();
  private volatile @Nullable Long roundStartNanos;

  LogWriter(Scheduler scheduler, Scheduler networkScheduler, NetworkInbox networkInbox) {
    this.scheduler = scheduler;
    this.networkScheduler = networkScheduler;
    this.networkInbox = networkInbox;
  }

  /** Replaces the thread of {@code manager}, which must write to {@code storage}. Blocks. */
  GroupQueue addGroup(LogManager manager, SharedLogServices storage) {
    var queue = new GroupQueue(manager, storage);
    queues.add(queue);
    queue.events.replaceRing("diskQueue");
    return queue;
  }

  /** Returns what sends the response to an append that has arrived on the current thread. */
  Executor getAcknowledgementExecutor() {
    return scheduler.isCurrentThread() ? Runnable::run : this::runOnNetwork;
  }

  /** Runs {@code task} at once, unless a round calls: its tasks reach the network together. */
  private void runOnNetwork(Runnable task) {
    if (scheduler.isCurrentThread()) {
      networkInbox.addTask(task);
    } else {
      task.run();
    }
  }

  /** Returns for how long the current round has been running, or zero between rounds. */
  long getRoundAgeNanos() {
    Long startNanos = roundStartNanos;
    return startNanos == null ? 0 : System.nanoTime() - startNanos;
  }

  private void requestRound() {
    if (!isRoundRequested.compareAndSet(false, true)) {
      return;
    }
    if (networkScheduler.isCurrentThread()) {
      // After the other groups' appends of the same packet or batch of proposals.
      networkScheduler.execute(() -> scheduler.execute(this::runRound));
    } else {
      scheduler.execute(this::runRound);
    }
  }

  private void runRound() {
    roundStartNanos = System.nanoTime();
    try {
      writeBatches();
    } finally {
      roundStartNanos = null;
      isRoundRequested.set(false);
    }
    if (queues.stream().anyMatch(queue -> queue.events.hasEvents())
        && isRoundRequested.compareAndSet(false, true)) {
      // Unlike a task, a timer runs after the loop has sent its responses and read its sockets.
      scheduler.schedule(Duration.ZERO, this::runRound);
    }
  }

  private void writeBatches() {
    List<Batch> batches = new ArrayList<>();
    Map<SharedLogServices, List<LogEntry>> appends = new LinkedHashMap<>();
    for (GroupQueue queue : queues) {
      if (queue.events.hasEvents()) {
        Batch batch = collectBatch(queue);
        batches.add(batch);
        if (!batch.entries().isEmpty()) {
          appends.put(queue.storage, batch.entries());
        }
      }
    }
    SharedLogServices.appendTogether(appends, () -> runBatches(batches, /* hasEntries= */ true));
    networkInbox.flush();
    runBatches(batches, /* hasEntries= */ false);
    networkInbox.flush();
  }

  private static void runBatches(List<Batch> batches, boolean hasEntries) {
    for (Batch batch : batches) {
      if (batch.entries().isEmpty() != hasEntries) {
        batch.queue().events.runEvents(batch.eventCount());
      }
    }
  }

  private static Batch collectBatch(GroupQueue queue) {
    List<LogEntry> entries = new ArrayList<>();
    int eventCount = 0;
    long byteCount = 0;
    for (Object event : queue.events.listEvents()) {
      StableClosure done = PrivateFields.readNullableField(event, "done", StableClosure.class);
      if (done == null
          || done.getEntries() == null
          || done.getEntries().isEmpty()
          || byteCount >= MAX_GROUP_BYTES_PER_ROUND) {
        break;
      }
      eventCount++;
      for (LogEntry entry : done.getEntries()) {
        entries.add(entry);
        byteCount += entry.getData() == null ? 0 : entry.getData().remaining();
      }
    }
    return new Batch(queue, Math.max(1, eventCount), entries);
  }
}

package io.homeward.consensus.jraft;

import io.homeward.common.Scheduler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects tasks for the network thread until {@link #flush}. Those of all groups then share one
 * wake-up, and their messages share one packet per node. Any thread may call it.
 */
final class NetworkInbox {
  private static final Logger LOG = LoggerFactory.getLogger(NetworkInbox.class);

  private final Scheduler networkScheduler;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isRunScheduled = new AtomicBoolean();

  NetworkInbox(Scheduler networkScheduler) {
    this.networkScheduler = networkScheduler;
  }

  /** The caller must call {@link #flush} later. */
  void addTask(Runnable task) {
    tasks.add(task);
  }

  /** Flushes once {@code caller}, the current scheduler, has run the tasks that it has queued. */
  void addTask(Scheduler caller, Runnable task) {
    addTask(task);
    caller.execute(this::flush);
  }

  void flush() {
    if (!tasks.isEmpty() && isRunScheduled.compareAndSet(false, true)) {
      networkScheduler.execute(this::runTasks);
    }
  }

  private void runTasks() {
    isRunScheduled.set(false);
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      try {
        task.run();
      } catch (RuntimeException e) {
        LOG.warn("A task of the Raft messages' thread failed", e);
      }
    }
  }
}

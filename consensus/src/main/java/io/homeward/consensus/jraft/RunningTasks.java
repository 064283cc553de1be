package io.homeward.consensus.jraft;

import java.util.HashSet;
import java.util.Set;

/**
 * The threads that are inside one JRaft node, so that its shutdown can interrupt them.
 *
 * <p>A vote waits for JRaft's log thread to report the last log id. That thread never answers after
 * a failed append, or if it ends just before the request.
 */
final class RunningTasks {
  private final Set<Thread> threads = new HashSet<>();

  /** Runs on the caller's thread, which must be a pool's and must not be inside this method. */
  void runTask(Runnable task) {
    synchronized (this) {
      threads.add(Thread.currentThread());
    }
    try {
      task.run();
    } finally {
      synchronized (this) {
        threads.remove(Thread.currentThread());
      }
      // The interrupt was for the task, not for the thread.
      Thread.interrupted();
    }
  }

  synchronized void interruptAll() {
    threads.forEach(Thread::interrupt);
  }
}

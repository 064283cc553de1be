package io.homeward.storage.disk;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs blocking operations in the order of their submission, on threads that end when idle. Unlike
 * a {@code ThreadPoolExecutor}, it wakes the thread that ran last, whose caches are still warm, and
 * an operation that a completion submits stays on its thread.
 */
final class DiskThreads {
  /** A blocking call. */
  @FunctionalInterface
  interface Operation {
    /** Returns the completion, which must not block. */
    Runnable run();
  }

  private static final Logger LOG = LoggerFactory.getLogger(DiskThreads.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final ThreadFactory threadFactory;
  private final int maxThreadCount;

  // Invariant: at least one of the two is empty.
  @GuardedBy("this")
  private final Deque<Operation> waitingOperations = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();

  @GuardedBy("this")
  private int threadCount;

  DiskThreads(String threadName, int maxThreadCount) {
    threadFactory = new DefaultThreadFactory(threadName, /* daemon= */ true);
    this.maxThreadCount = maxThreadCount;
  }

  void submit(Operation operation) {
    Worker worker;
    synchronized (this) {
      worker = idleWorkers.pollFirst();
      if (worker != null) {
        worker.assignedOperation = operation;
      } else if (threadCount == maxThreadCount) {
        waitingOperations.add(operation);
      } else {
        new Worker(operation).thread.start();
        threadCount++;
      }
    }
    if (worker != null) {
      LockSupport.unpark(worker.thread);
    }
  }

  private synchronized void assignOrMarkIdle(Worker worker) {
    worker.assignedOperation = waitingOperations.poll();
    if (worker.assignedOperation == null) {
      idleWorkers.addFirst(worker);
    }
  }

  private synchronized boolean tryRetire(Worker worker) {
    boolean isIdle = idleWorkers.remove(worker);
    if (isIdle) {
      threadCount--;
    }
    return isIdle;
  }

  private final class Worker {
    final Thread thread = threadFactory.newThread(this::runOperations);
    volatile @Nullable Operation assignedOperation;

    Worker(Operation firstOperation) {
      assignedOperation = firstOperation;
    }

    private void runOperations() {
      for (Operation next = awaitOperation(); next != null; next = awaitOperation()) {
        try {
          Runnable completion;
          try {
            completion = next.run();
          } finally {
            assignOrMarkIdle(this);
          }
          completion.run();
        } catch (RuntimeException | Error e) {
          LOG.error("Disk operation failed", e);
        }
      }
    }

    /** Returns null once this worker has retired. */
    private @Nullable Operation awaitOperation() {
      long deadlineNanos = System.nanoTime() + IDLE_TIMEOUT.toNanos();
      while (assignedOperation == null) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0 && tryRetire(this)) {
          return null;
        }
        LockSupport.parkNanos(remainingNanos);
      }
      return assignedOperation;
    }
  }
}

package io.homeward.consensus.raft;

import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.disk.DiskException;
import io.homeward.consensus.disk.NodeDisk;
import io.homeward.consensus.jraft.JraftRuntime;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the groups of one {@link RaftHost} share. */
record HostContext(
    int nodeId,
    ConsensusSettings settings,
    JraftRuntime runtime,
    ReadThreads readThreads,
    CompletableFuture<NodeDisk> disk,
    SpaceMonitor spaceMonitor,
    DeviceProbe deviceProbe,
    MeterRegistry meters,
    Consumer<Throwable> onFatalError) {

  @FunctionalInterface
  interface BlockingCall<T> {
    T call() throws IOException;
  }

  @FunctionalInterface
  interface BlockingTask {
    void run() throws IOException;
  }

  /** The future completes on a thread that may block. */
  <T> CompletableFuture<T> callBlocking(BlockingCall<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.call();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        runtime.getBlockingExecutor());
  }

  /** Like {@link #runBlocking}, for a task whose only way to fail is the disk. */
  CompletableFuture<Void> runOnDisk(BlockingTask task) {
    return runBlocking(
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            throw DiskException.wrap("The consensus directory", e);
          }
        });
  }

  CompletableFuture<Void> runBlocking(BlockingTask task) {
    return callBlocking(
            () -> {
              task.run();
              return task;
            })
        .thenApply(_ -> null);
  }
}

package io.homeward.bench.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.history.HistoryChecker;
import io.homeward.bench.history.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Reads and lists every key and version of a finished history from every region, and checks the
 * whole.
 */
public final class ReadBack {
  private static final int CONCURRENT_READ_COUNT = 128;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private ReadBack() {}

  /** A key that some region cannot read within the options' timeout is a violation. */
  public static WorkloadResult readBackAndCheck(
      BenchTarget target, List<Operation> history, WorkloadOptions options) {
    List<String> keys =
        history.stream().filter(Operation::isWrite).map(Operation::key).distinct().toList();
    List<String> prefixes =
        keys.stream().map(key -> key.substring(0, key.lastIndexOf('/') + 1)).distinct().toList();
    boolean usesVersions =
        history.stream().anyMatch(each -> each.type() == Operation.Type.LIST_VERSIONS);
    List<Operation> acknowledgedPuts =
        history.stream()
            .filter(
                each -> each.type() == Operation.Type.PUT && each.outcome() == Operation.Outcome.OK)
            .toList();
    long endNanos = history.stream().mapToLong(Operation::endNanos).max().orElse(0);
    var unreadable = new ConcurrentLinkedQueue<String>();
    List<Operation> wholeHistory = new ArrayList<>(history);
    try (var client = new RecordingClient(target, options.requestTimeout(), endNanos + 1)) {
      List<Supplier<Operation>> reads = new ArrayList<>();
      for (String region : target.regions().keySet()) {
        keys.forEach(key -> reads.add(() -> client.getObject(region, key)));
        prefixes.forEach(prefix -> reads.add(() -> client.listObjects(region, prefix)));
        if (usesVersions) {
          prefixes.forEach(prefix -> reads.add(() -> client.listVersions(region, prefix)));
          for (Operation put : acknowledgedPuts) {
            reads.add(() -> client.getVersion(region, put.key(), put.versionId()));
          }
        }
      }
      try (var executor =
          Executors.newFixedThreadPool(CONCURRENT_READ_COUNT, Thread.ofVirtual().factory())) {
        reads.forEach(read -> executor.execute(() -> retry(read, options, unreadable)));
      }
      wholeHistory.addAll(client.getHistory());
    }
    List<String> violations = new ArrayList<>(HistoryChecker.findViolations(wholeHistory));
    violations.addAll(unreadable);
    return new WorkloadResult(history, violations);
  }

  private static void retry(
      Supplier<Operation> read, WorkloadOptions options, ConcurrentLinkedQueue<String> unreadable) {
    long deadlineNanos = System.nanoTime() + options.readBackTimeout().toNanos();
    // After the first unreadable key the check has failed, and further waits would add nothing.
    while (unreadable.isEmpty()) {
      Operation operation = read.get();
      if (!operation.hasFailed()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        unreadable.add("Unreadable in the final read-back: " + operation.describe());
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }
}

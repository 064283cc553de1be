package io.homeward.storage.disk;

import io.homeward.common.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The deletions on one disk that have not succeeded yet. */
final class PendingDeletions {
  private static final int REPORTED_FAILURE_COUNT = 3;

  private static final class Deletion {
    final Supplier<CompletableFuture<Void>> operation;
    final long startNanos;
    boolean isRunning;
    int failureCount;
    @Nullable Throwable lastFailure;

    Deletion(Supplier<CompletableFuture<Void>> operation, long startNanos) {
      this.startNanos = startNanos;
      this.operation = operation;
    }
  }

  private final Map<String, Deletion> deletionsByName = new LinkedHashMap<>();

  /** Returns the outcome of the first attempt. {@link #retryDeletions} repeats a failed one. */
  CompletableFuture<Void> runDeletion(
      String name, long nowNanos, Supplier<CompletableFuture<Void>> operation) {
    var deletion = new Deletion(operation, nowNanos);
    deletionsByName.put(name, deletion);
    return attemptDeletion(name, deletion);
  }

  /** Call it before {@code name} is used for a new file, which a retry would delete. */
  void cancelDeletion(String name) {
    deletionsByName.remove(name);
  }

  void retryDeletions() {
    for (String name : List.copyOf(deletionsByName.keySet())) {
      Deletion deletion = deletionsByName.get(name);
      if (deletion != null && !deletion.isRunning) {
        attemptDeletion(name, deletion);
      }
    }
  }

  long countOverdueDeletions(long nanos) {
    return deletionsByName.values().stream()
        .filter(deletion -> deletion.failureCount > 0 || deletion.startNanos - nanos <= 0)
        .count();
  }

  /** Describes the oldest deletion that keeps failing. */
  Optional<String> findFault() {
    return deletionsByName.entrySet().stream()
        .filter(entry -> entry.getValue().failureCount >= REPORTED_FAILURE_COUNT)
        .findFirst()
        .map(
            entry ->
                "Cannot delete file=%s: %s"
                    .formatted(entry.getKey(), entry.getValue().lastFailure));
  }

  private CompletableFuture<Void> attemptDeletion(String name, Deletion deletion) {
    deletion.isRunning = true;
    return deletion
        .operation
        .get()
        .whenComplete(
            (_, failure) -> {
              deletion.isRunning = false;
              if (failure == null) {
                deletionsByName.remove(name, deletion);
              } else {
                deletion.failureCount++;
                deletion.lastFailure = Futures.unwrap(failure);
              }
            });
  }
}

package io.homeward.cluster;

import io.homeward.common.Futures;
import io.homeward.common.UnexpectedFailures;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs at most one task per name. A failed task is logged, and its periodic caller retries it. */
public final class BackgroundTasks {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);

  private final Set<String> runningNames = ConcurrentHashMap.newKeySet();

  public void startUnlessRunning(String name, Supplier<CompletableFuture<?>> task) {
    if (!runningNames.add(name)) {
      return;
    }
    CompletableFuture.completedFuture(null)
        .thenCompose(_ -> task.get())
        .whenComplete(
            (_, failure) -> {
              runningNames.remove(name);
              if (failure != null) {
                UnexpectedFailures.report(failure);
                LOG.info("Cannot {} yet: {}", name, Futures.unwrap(failure).toString());
              }
            });
  }
}

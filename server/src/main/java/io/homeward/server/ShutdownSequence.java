package io.homeward.server;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops modules in the reverse order of their start. A step that fails or times out is skipped,
 * which is no worse than the crash that every module tolerates.
 */
final class ShutdownSequence {
  private static final Logger LOG = LoggerFactory.getLogger(ShutdownSequence.class);

  /** Bounds a step that needs other nodes, which may be stopping too. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(2);

  private record Step(String name, AutoCloseable action) {}

  private final Deque<Step> steps = new ArrayDeque<>();

  /** Returns {@code module}. */
  synchronized <T extends AutoCloseable> T add(String name, T module) {
    steps.push(new Step(name, module));
    return module;
  }

  void addAsync(String name, Supplier<CompletableFuture<?>> action) {
    add(name, () -> action.get().get(STEP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
  }

  synchronized void run() {
    while (!steps.isEmpty()) {
      Step step = steps.pop();
      try {
        step.action.close();
        LOG.debug("Stopped {}", step.name);
      } catch (Exception e) {
        LOG.warn("{} did not stop cleanly: {}", step.name, e.toString());
      }
    }
  }
}

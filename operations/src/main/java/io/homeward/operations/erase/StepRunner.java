package io.homeward.operations.erase;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.operations.api.Erasure.Unreached;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Polls probes until each is done, silent or stuck, and records those that are not done. */
final class StepRunner {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Outlasts an election. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

  /** Outlasts the default age of an open extent, and a subscriber's longest backoff. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(45);

  private static final Object NO_ANSWER = new Object();

  private record Observation(Object progress, long sinceNanos) {}

  private final Scheduler scheduler;
  private final List<Unreached> unreached = new ArrayList<>();
  private final Set<String> silentNames = new HashSet<>();

  StepRunner(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  List<Unreached> listUnreached() {
    return List.copyOf(unreached);
  }

  void addUnreached(String name, String reason) {
    unreached.add(new Unreached(name, reason));
  }

  /** Skips the names that were silent in an earlier step. */
  CompletableFuture<Void> runStep(Map<String, Probe> probesByName) {
    return runStep(probesByName, /* repeatsDoneProbes= */ false);
  }

  CompletableFuture<Void> runStep(Map<String, Probe> probesByName, boolean repeatsDoneProbes) {
    var step = new Step(probesByName, repeatsDoneProbes);
    step.pollProbes();
    return step.finished;
  }

  private final class Step {
    final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final Map<String, Probe> probes;
    private final boolean repeatsDoneProbes;
    private final Set<String> pendingNames;
    private final Map<String, Observation> observations = new HashMap<>();
    private boolean hasNextPage;

    Step(Map<String, Probe> probesByName, boolean repeatsDoneProbes) {
      this.repeatsDoneProbes = repeatsDoneProbes;
      probes = new LinkedHashMap<>(probesByName);
      probes.keySet().removeAll(silentNames);
      pendingNames = new HashSet<>(probes.keySet());
    }

    void pollProbes() {
      hasNextPage = false;
      Futures.collectAll(
              probes.entrySet().stream()
                  .filter(each -> !silentNames.contains(each.getKey()))
                  .filter(each -> repeatsDoneProbes || pendingNames.contains(each.getKey()))
                  .map(each -> pollProbe(each.getKey(), each.getValue()))
                  .toList())
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  finished.completeExceptionally(failure);
                } else if (pendingNames.isEmpty()) {
                  finished.complete(null);
                } else {
                  scheduler.schedule(hasNextPage ? Duration.ZERO : POLL_INTERVAL, this::pollProbes);
                }
              });
    }

    private CompletableFuture<Boolean> pollProbe(String name, Probe probe) {
      return CompletableFuture.completedFuture(probe)
          .thenCompose(Probe::poll)
          .handleAsync(
              (state, failure) ->
                  pendingNames.contains(name)
                      && (failure == null ? hasEnded(name, state) : isSilent(name, failure))
                      && pendingNames.remove(name),
              scheduler);
    }

    private boolean hasEnded(String name, Probe.State state) {
      hasNextPage |= state.hasNextPage();
      if (state.blocker().isEmpty()) {
        return true;
      }
      boolean isStuck = isUnchangedFor(name, state.progress(), STALL_TIMEOUT);
      if (isStuck) {
        addUnreached(name, state.blocker());
      }
      return isStuck;
    }

    private boolean isSilent(String name, Throwable failure) {
      boolean isSilent = isUnchangedFor(name, NO_ANSWER, SILENCE_TIMEOUT);
      if (isSilent) {
        addUnreached(name, "it does not answer: " + Futures.unwrap(failure).getMessage());
        silentNames.add(name);
      }
      return isSilent;
    }

    private boolean isUnchangedFor(String name, Object progress, Duration duration) {
      long nowNanos = scheduler.getNanoTime();
      Observation observation =
          observations.merge(
              name,
              new Observation(progress, nowNanos),
              (previous, next) -> previous.progress().equals(progress) ? previous : next);
      return nowNanos - observation.sinceNanos() >= duration.toNanos();
    }
  }
}

package io.homeward.operations.erase;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.common.Futures;
import io.homeward.operations.OperationsContext;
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
import java.util.concurrent.CompletionException;

/**
 * Polls probes until each is done, silent or stuck, and records those that are not done. Blocks.
 */
final class StepRunner {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Outlasts an election. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

  /** Outlasts the default age of an open extent, and a subscriber's longest backoff. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(45);

  private static final Object NO_ANSWER = new Object();

  private record Observation(Object progress, long sinceNanos) {}

  private final OperationsContext context;
  private final List<Unreached> unreached = new ArrayList<>();
  private final Set<String> silentNames = new HashSet<>();

  StepRunner(OperationsContext context) {
    this.context = context;
  }

  synchronized List<Unreached> listUnreached() {
    return List.copyOf(unreached);
  }

  synchronized void addUnreached(String name, String reason) {
    unreached.add(new Unreached(name, reason));
  }

  /** Skips the names that were silent in an earlier step. */
  void runStep(Map<String, Probe> probesByName) {
    runStep(probesByName, /* repeatsDoneProbes= */ false);
  }

  void runStep(Map<String, Probe> probesByName, boolean repeatsDoneProbes) {
    Map<String, Probe> probes = new LinkedHashMap<>(probesByName);
    probes.keySet().removeAll(silentNames);
    Set<String> pendingNames = new HashSet<>(probes.keySet());
    Map<String, Observation> observations = new HashMap<>();
    while (!pendingNames.isEmpty()) {
      Map<String, CompletableFuture<Probe.State>> calls =
          new LinkedHashMap<>(
              Maps.transformValues(probes, probe -> context.startCall(probe::poll)));
      boolean hasNextPage = false;
      for (var call : calls.entrySet()) {
        String name = call.getKey();
        if (!pendingNames.contains(name)) {
          continue;
        }
        try {
          Probe.State state = call.getValue().join();
          hasNextPage |= state.hasNextPage();
          if (state.blocker().isEmpty()) {
            pendingNames.remove(name);
          } else if (isUnchangedFor(observations, name, state.progress(), STALL_TIMEOUT)) {
            addUnreached(name, state.blocker());
            pendingNames.remove(name);
          }
        } catch (CompletionException e) {
          if (isUnchangedFor(observations, name, NO_ANSWER, SILENCE_TIMEOUT)) {
            addUnreached(name, "it does not answer: " + Futures.unwrap(e).getMessage());
            silentNames.add(name);
            pendingNames.remove(name);
          }
        }
      }
      probes
          .keySet()
          .removeIf(
              name ->
                  silentNames.contains(name)
                      || !(repeatsDoneProbes || pendingNames.contains(name)));
      if (!hasNextPage && !pendingNames.isEmpty()) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  private static boolean isUnchangedFor(
      Map<String, Observation> observations, String name, Object progress, Duration duration) {
    long nowNanos = System.nanoTime();
    Observation observation =
        observations.merge(
            name,
            new Observation(progress, nowNanos),
            (previous, next) -> previous.progress().equals(progress) ? previous : next);
    return nowNanos - observation.sinceNanos() >= duration.toNanos();
  }
}

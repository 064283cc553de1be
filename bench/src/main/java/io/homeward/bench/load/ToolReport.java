package io.homeward.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;

/**
 * Tells whether the load generator and the link simulator kept up in the measured interval. If one
 * was saturated, the latencies contain its queues.
 */
final class ToolReport {
  static final String GENERATOR_THREAD_NAME = "load";
  private static final String SIMULATOR_THREAD_NAME = "link";
  private static final String GENERATOR = "generator";
  private static final String SIMULATOR = "link_simulator";
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double MAX_P99_LAG_MILLIS = 5;

  /** From each request's scheduled time until it got a connection or began to open one. */
  private final LatencyRecord lags = new LatencyRecord();

  private final Map<String, ThreadLoad> loads = new HashMap<>();

  void recordLag(long lagNanos) {
    lags.recordSuccess(lagNanos);
  }

  /** Blocks for the whole seconds of the measured interval, or until {@code run} is done. */
  void sampleThreads(
      Optional<Path> simulatorProcessDirectory, long fromNanos, Duration duration, Future<?> run) {
    Uninterruptibles.sleepUninterruptibly(fromNanos - System.nanoTime(), NANOSECONDS);
    long startNanos = System.nanoTime();
    Map<String, ThreadSampler> samplers = new HashMap<>();
    samplers.put(
        GENERATOR,
        new ThreadSampler(Path.of("/proc/self"), GENERATOR_THREAD_NAME + "-", startNanos));
    simulatorProcessDirectory.ifPresent(
        directory ->
            samplers.put(
                SIMULATOR, new ThreadSampler(directory, SIMULATOR_THREAD_NAME + "-", startNanos)));
    while (!run.isDone()
        && System.nanoTime() - fromNanos + SAMPLE_INTERVAL_NANOS / 2 < duration.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(SAMPLE_INTERVAL_NANOS, NANOSECONDS);
      samplers.values().forEach(sampler -> sampler.takeSample(System.nanoTime()));
    }
    samplers.forEach((tool, sampler) -> sampler.findLoad().ifPresent(load -> addLoad(tool, load)));
  }

  void add(ToolReport other) {
    lags.add(other.lags);
    other.loads.forEach(this::addLoad);
  }

  /** Prints a line per tool. */
  void print(PrintWriter output) {
    for (String tool : List.of(GENERATOR, SIMULATOR)) {
      Optional<String> load = Optional.ofNullable(loads.get(tool)).map(ThreadLoad::describe);
      if (tool.equals(GENERATOR) || load.isPresent()) {
        output.printf(
            "%s%s: %s%s%n",
            isSaturated(tool) ? "SATURATED " : "",
            tool,
            load.orElse("unknown use of CPU"),
            tool.equals(GENERATOR) ? "; p99 lag %.1f ms".formatted(getP99LagMillis()) : "");
      }
    }
  }

  void writeState(ObjectNode json, boolean withHistograms) {
    List.of(GENERATOR, SIMULATOR).stream()
        .filter(this::isSaturated)
        .forEach(json.putArray("saturated")::add);
    json.put("p99_lag_ms", getP99LagMillis());
    ObjectNode threads = json.putObject("threads");
    loads.forEach((tool, load) -> load.writeState(threads.putObject(tool)));
    if (withHistograms) {
      lags.writeState(json.putObject("lags").put("failure_count", 0));
    }
  }

  /** Accepts a missing node, which the results of release 0.4.0 have here. */
  void readState(JsonNode json) {
    json.path("threads").forEachEntry((tool, load) -> addLoad(tool, ThreadLoad.fromJson(load)));
    if (json.has("lags")) {
      lags.add(LatencyRecord.readState(json.get("lags")));
    }
  }

  private void addLoad(String tool, ThreadLoad load) {
    loads.merge(tool, load, ThreadLoad::selectBusier);
  }

  private boolean isSaturated(String tool) {
    ThreadLoad load = loads.get(tool);
    return (load != null && load.isSaturated())
        || (tool.equals(GENERATOR) && getP99LagMillis() > MAX_P99_LAG_MILLIS);
  }

  private double getP99LagMillis() {
    return lags.getCount() == 0 ? 0 : lags.getPercentileMillis(99);
  }
}

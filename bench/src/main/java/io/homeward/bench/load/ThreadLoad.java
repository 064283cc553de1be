package io.homeward.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * How busy the event loops of a measuring tool were. A thread is busy while it runs or waits for a
 * core.
 *
 * @param coreCount the mean CPU use of all these threads
 * @param meanBusyFraction that of the busiest thread
 * @param peakBusyFraction that of the busiest second of any thread
 */
record ThreadLoad(
    int threadCount, double coreCount, double meanBusyFraction, double peakBusyFraction) {
  /** One such second among a hundred is enough to change the p99. */
  private static final double SATURATED_FRACTION = 0.9;

  static ThreadLoad fromJson(JsonNode json) {
    return new ThreadLoad(
        json.required("thread_count").asInt(),
        json.required("core_count").asDouble(),
        json.required("mean_busy_fraction").asDouble(),
        json.required("peak_busy_fraction").asDouble());
  }

  boolean isSaturated() {
    return peakBusyFraction >= SATURATED_FRACTION;
  }

  /** Returns the load of the busier process, which is the one that may distort a merged result. */
  ThreadLoad selectBusier(ThreadLoad other) {
    return other.peakBusyFraction > peakBusyFraction ? other : this;
  }

  void writeState(ObjectNode json) {
    json.put("thread_count", threadCount)
        .put("core_count", coreCount)
        .put("mean_busy_fraction", meanBusyFraction)
        .put("peak_busy_fraction", peakBusyFraction);
  }

  String describe() {
    return "%d threads on %.2f cores, the busiest %.0f%% busy, at most %.0f%%"
        .formatted(threadCount, coreCount, 100 * meanBusyFraction, 100 * peakBusyFraction);
  }
}

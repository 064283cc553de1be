package io.homeward.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.homeward.bench.client.S3Response;
import java.util.Map;
import java.util.TreeMap;

/** The outcomes of one kind of request in each second of the measured interval. */
final class Timeline {
  /**
   * Counts attempts by the second in which they ended.
   *
   * @param refusedCount those answered with SlowDown
   * @param maxMillis the longest successful attempt
   */
  private record Second(long successCount, long refusedCount, long failedCount, long maxMillis) {
    Second add(Second other) {
      return new Second(
          successCount + other.successCount,
          refusedCount + other.refusedCount,
          failedCount + other.failedCount,
          Math.max(maxMillis, other.maxMillis));
    }
  }

  private final Map<Long, Second> seconds = new TreeMap<>();

  void recordAttempt(long secondIndex, S3Response response, long latencyNanos) {
    Second attempt =
        response.isSuccess()
            ? new Second(1, 0, 0, latencyNanos / 1_000_000)
            : response.isSlowDown() ? new Second(0, 1, 0, 0) : new Second(0, 0, 1, 0);
    seconds.merge(secondIndex, attempt, Second::add);
  }

  void add(Timeline other) {
    other.seconds.forEach((index, second) -> seconds.merge(index, second, Second::add));
  }

  void writeState(ArrayNode json) {
    seconds.forEach(
        (index, second) ->
            json.addObject()
                .put("second", index)
                .put("success_count", second.successCount())
                .put("refused_count", second.refusedCount())
                .put("failed_count", second.failedCount())
                .put("max_ms", second.maxMillis()));
  }

  void readState(JsonNode json) {
    for (JsonNode second : json) {
      seconds.put(
          second.required("second").asLong(),
          new Second(
              second.required("success_count").asLong(),
              second.required("refused_count").asLong(),
              second.required("failed_count").asLong(),
              second.required("max_ms").asLong()));
    }
  }
}

package io.homeward.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.homeward.bench.client.S3Response;
import io.homeward.common.Units;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The results of the measured interval. Reports of threads and of machines add up. */
public final class LoadReport {
  static final String SMALL_PUT = "put";
  static final String LARGE_PUT = "large_put";
  static final String LARGE_PUT_FROM_LAST_BYTE = "large_put_from_last_byte";

  private final double durationSeconds;
  private final double roundTripMillis;
  private final Map<String, LatencyRecord> latencies = new TreeMap<>();
  private final Map<String, Long> errorCounts = new TreeMap<>();
  private final Timeline uploadTimeline = new Timeline();
  private final ToolReport tools = new ToolReport();
  private long uploadCount;
  private long uploadedBytes;

  /** Includes the warm-up. */
  private long totalUploadCount;

  private long wrongAnswerCount;

  LoadReport(double durationSeconds, double roundTripMillis) {
    this.durationSeconds = durationSeconds;
    this.roundTripMillis = roundTripMillis;
  }

  /** Reads the result of {@link #toJson} with histograms. */
  public static LoadReport fromJson(JsonNode json) {
    var report =
        new LoadReport(json.required("duration_s").asDouble(), json.required("rtt_ms").asDouble());
    report.uploadCount = json.required("upload_count").asLong();
    report.totalUploadCount = json.required("total_upload_count").asLong();
    report.uploadedBytes = json.required("uploaded_bytes").asLong();
    report.wrongAnswerCount = json.required("wrong_answer_count").asLong();
    report.uploadTimeline.readState(json.path("upload_timeline"));
    report.tools.readState(json.path("tools"));
    json.required("errors")
        .forEachEntry((cause, count) -> report.errorCounts.put(cause, count.asLong()));
    json.required("operations")
        .forEachEntry((name, state) -> report.latencies.put(name, LatencyRecord.readState(state)));
    return report;
  }

  ToolReport getTools() {
    return tools;
  }

  void recordResponse(String operation, S3Response response, long latencyNanos) {
    if (response.isSuccess()) {
      getLatencies(operation).recordSuccess(latencyNanos);
    } else {
      getLatencies(operation).recordFailure();
      errorCounts.merge(operation + ": " + response.describe(), 1L, Long::sum);
    }
  }

  /** Records one attempt of an upload that may have several. */
  void recordUploadAttempt(
      long secondIndex, S3Response response, long latencyNanos, boolean mayRetry) {
    uploadTimeline.recordAttempt(secondIndex, response, latencyNanos);
    if (response.isSlowDown()) {
      getLatencies("put_attempt_refused").recordSuccess(latencyNanos);
    } else if (mayRetry) {
      recordResponse("put_attempt_admitted", response, latencyNanos);
    }
  }

  void recordUpload(long sizeBytes, boolean isMeasured) {
    totalUploadCount++;
    if (isMeasured) {
      uploadCount++;
      uploadedBytes += sizeBytes;
    }
  }

  void recordWrongAnswer(String cause) {
    wrongAnswerCount++;
    errorCounts.merge("WRONG ANSWER: " + cause, 1L, Long::sum);
  }

  public long getWrongAnswerCount() {
    return wrongAnswerCount;
  }

  public long getUploadCount() {
    return uploadCount;
  }

  /**
   * Returns the sum of the threads' {@code results}. It samples the tools' threads meanwhile, for
   * {@code duration} from {@code measureNanos}.
   */
  static LoadReport awaitSum(
      List<CompletableFuture<LoadReport>> results,
      Optional<Path> simulatorProcessDirectory,
      long measureNanos,
      Duration duration) {
    var sampled = new ToolReport();
    sampled.sampleThreads(simulatorProcessDirectory, measureNanos, duration, results.getFirst());
    LoadReport sum =
        results.stream().map(CompletableFuture::join).reduce(LoadReport::add).orElseThrow();
    sum.tools.add(sampled);
    return sum;
  }

  /** Adds a report of the same interval, and returns this one. */
  public LoadReport add(LoadReport other) {
    other.latencies.forEach((name, record) -> getLatencies(name).add(record));
    other.errorCounts.forEach((cause, count) -> errorCounts.merge(cause, count, Long::sum));
    uploadTimeline.add(other.uploadTimeline);
    tools.add(other.tools);
    totalUploadCount += other.totalUploadCount;
    uploadCount += other.uploadCount;
    uploadedBytes += other.uploadedBytes;
    wrongAnswerCount += other.wrongAnswerCount;
    return this;
  }

  /** Prints a table, and then the JSON form on one line. */
  public void print(PrintWriter output) {
    output.printf(
        "%.0f uploads/s, %s, home round trip %.1f ms, %d wrong answers%n",
        uploadCount / durationSeconds,
        Units.formatBitsPerSecond(uploadedBytes * 8 / durationSeconds),
        roundTripMillis,
        wrongAnswerCount);
    output.printf(
        "%-25s %9s %7s %8s %8s %8s %8s %10s%n",
        "ms", "count", "failed", "p50", "p99", "p99.9", "max", "p99 - RTT");
    latencies.forEach(
        (name, record) ->
            output.printf(
                "%-25s %9d %7d %8.1f %8.1f %8.1f %8.1f %10.1f%n",
                name,
                record.getCount(),
                record.getFailureCount(),
                record.getPercentileMillis(50),
                record.getPercentileMillis(99),
                record.getPercentileMillis(99.9),
                record.getPercentileMillis(100),
                record.getPercentileMillis(99) - roundTripMillis));
    errorCounts.forEach((cause, count) -> output.println(count + " x " + cause));
    tools.print(output);
    output.println(toJson(/* withHistograms= */ false));
  }

  /** An infinite latency is {@code null}. */
  public ObjectNode toJson(boolean withHistograms) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("duration_s", durationSeconds)
            .put("rtt_ms", roundTripMillis)
            .put("upload_count", uploadCount)
            .put("total_upload_count", totalUploadCount)
            .put("uploaded_bytes", uploadedBytes)
            .put("wrong_answer_count", wrongAnswerCount);
    errorCounts.forEach(json.putObject("errors")::put);
    if (withHistograms) {
      uploadTimeline.writeState(json.putArray("upload_timeline"));
    }
    tools.writeState(json.putObject("tools"), withHistograms);
    ObjectNode operations = json.putObject("operations");
    latencies.forEach(
        (name, record) -> {
          ObjectNode operation =
              operations
                  .putObject(name)
                  .put("count", record.getCount())
                  .put("failure_count", record.getFailureCount());
          putMillis(operation, "p50_ms", record.getPercentileMillis(50));
          putMillis(operation, "p99_ms", record.getPercentileMillis(99));
          putMillis(operation, "p999_ms", record.getPercentileMillis(99.9));
          putMillis(operation, "max_ms", record.getPercentileMillis(100));
          putMillis(operation, "p99_excess_ms", record.getPercentileMillis(99) - roundTripMillis);
          if (withHistograms) {
            record.writeState(operation);
          }
        });
    return json;
  }

  private static void putMillis(ObjectNode json, String name, double millis) {
    if (Double.isFinite(millis)) {
      json.put(name, Math.round(millis * 10) / 10.0);
    } else {
      json.putNull(name);
    }
  }

  private LatencyRecord getLatencies(String operation) {
    return latencies.computeIfAbsent(operation, _ -> new LatencyRecord());
  }
}

package io.homeward.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The latencies of one kind of request. A failed request counts as infinitely slow. */
final class LatencyRecord {
  private final Histogram micros = new Histogram(3);
  private long failureCount;

  void recordSuccess(long latencyNanos) {
    micros.recordValue(Math.max(0, latencyNanos / 1000));
  }

  void recordFailure() {
    failureCount++;
  }

  long getCount() {
    return micros.getTotalCount() + failureCount;
  }

  long getFailureCount() {
    return failureCount;
  }

  double getPercentileMillis(double percentile) {
    double rank = Math.ceil(getCount() * percentile / 100);
    return rank > micros.getTotalCount()
        ? Double.POSITIVE_INFINITY
        : micros.getValueAtPercentile(100 * rank / micros.getTotalCount()) / 1000.0;
  }

  void add(LatencyRecord other) {
    micros.add(other.micros);
    failureCount += other.failureCount;
  }

  void writeState(ObjectNode json) {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    json.put(
        "histogram", Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
  }

  static LatencyRecord readState(JsonNode json) {
    var latencies = new LatencyRecord();
    latencies.failureCount = json.required("failure_count").asLong();
    byte[] encoded = Base64.getDecoder().decode(json.required("histogram").asText());
    try {
      latencies.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("The result's histogram is damaged", e);
    }
    return latencies;
  }
}

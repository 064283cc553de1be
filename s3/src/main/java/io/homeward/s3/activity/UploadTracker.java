package io.homeward.s3.activity;

import io.homeward.common.Scheduler;
import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.console.UploadActivity;
import io.homeward.protocol.console.UploadRate;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Counts one event loop's successful uploads over the last 10 to 20 seconds, in bounded memory. */
public final class UploadTracker {
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_NAME_COUNT = 512;
  private static final int MAX_PREFIX_LENGTH = 64;
  private static final long MAX_EXACT_LATENCY_MILLIS = 500;
  private static final long LATENCY_ROUNDING_MILLIS = 100;

  private final Scheduler scheduler;
  private final Timer latencyTimer;
  private final Counter byteCounter;
  private Window previous;
  private Window current;

  public UploadTracker(Scheduler scheduler, MeterRegistry meters) {
    this.scheduler = scheduler;
    latencyTimer =
        Timer.builder("homeward.s3.upload.latency")
            .description("Time from an upload's last byte to its success")
            .serviceLevelObjectives(
                LongStream.of(
                        5, 10, 25, 50, 100, 150, 175, 200, 225, 250, 300, 500, 1000, 2500, 5000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(meters);
    byteCounter =
        Counter.builder("homeward.s3.upload.bytes")
            .description("Body bytes of successful puts, parts and forms")
            .register(meters);
    current = new Window(scheduler.getNanoTime());
    previous = new Window(current.startNanos - WINDOW_NANOS);
  }

  /** Any thread may call it. */
  public synchronized UploadActivity getActivity() {
    long nowNanos = scheduler.getNanoTime();
    advanceWindows(nowNanos);
    double seconds = (nowNanos - previous.startNanos) / 1e9;
    return UploadActivities.merge(
        List.of(previous.toActivity(seconds), current.toActivity(seconds)));
  }

  public long getNanoTime() {
    return scheduler.getNanoTime();
  }

  public synchronized void recordUpload(
      BucketAccess access, String key, long size, long lastByteNanos) {
    long nowNanos = scheduler.getNanoTime();
    latencyTimer.record(nowNanos - lastByteNanos, TimeUnit.NANOSECONDS);
    byteCounter.increment((double) size);
    advanceWindows(nowNanos);
    long millis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastByteNanos);
    if (millis > MAX_EXACT_LATENCY_MILLIS) {
      millis -= millis % LATENCY_ROUNDING_MILLIS;
    }
    current.latencyCounts.merge(millis, 1L, Long::sum);
    current.total.add(size);
    addToRanking(current.accessKeys, access.getAccessKeyId(), size);
    int prefixLength = key.indexOf('/') + 1;
    String prefix = prefixLength > MAX_PREFIX_LENGTH ? "" : key.substring(0, prefixLength);
    addToRanking(current.prefixes, access.bucket().getName() + '/' + prefix, size);
  }

  private void advanceWindows(long nowNanos) {
    long elapsedWindowCount = (nowNanos - current.startNanos) / WINDOW_NANOS;
    if (elapsedWindowCount > 0) {
      long startNanos = current.startNanos + elapsedWindowCount * WINDOW_NANOS;
      previous = elapsedWindowCount == 1 ? current : new Window(startNanos - WINDOW_NANOS);
      current = new Window(startNanos);
    }
  }

  /** A full ranking drops its smaller half, which never includes a dominant uploader. */
  private static void addToRanking(Map<String, Sum> ranking, String name, long size) {
    ranking.computeIfAbsent(name, _ -> new Sum()).add(size);
    if (ranking.size() > MAX_NAME_COUNT) {
      long[] sizes = ranking.values().stream().mapToLong(sum -> sum.byteCount).sorted().toArray();
      ranking.values().removeIf(sum -> sum.byteCount <= sizes[sizes.length / 2]);
    }
  }

  private static final class Sum {
    private long uploadCount;
    private long byteCount;

    void add(long size) {
      uploadCount++;
      byteCount += size;
    }

    UploadRate toRate(String name, double seconds) {
      return UploadRate.newBuilder()
          .setName(name)
          .setUploadsPerSecond(uploadCount / seconds)
          .setBytesPerSecond(byteCount / seconds)
          .build();
    }
  }

  private static final class Window {
    private final long startNanos;
    private final Sum total = new Sum();
    private final Map<Long, Long> latencyCounts = new HashMap<>();
    private final Map<String, Sum> accessKeys = new HashMap<>();
    private final Map<String, Sum> prefixes = new HashMap<>();

    Window(long startNanos) {
      this.startNanos = startNanos;
    }

    UploadActivity toActivity(double seconds) {
      return UploadActivity.newBuilder()
          .setTotal(total.toRate("", seconds))
          .putAllCountsByLatencyMillis(latencyCounts)
          .addAllAccessKeys(toRates(accessKeys, seconds))
          .addAllPrefixes(toRates(prefixes, seconds))
          .build();
    }

    private static List<UploadRate> toRates(Map<String, Sum> ranking, double seconds) {
      return ranking.entrySet().stream()
          .map(entry -> entry.getValue().toRate(entry.getKey(), seconds))
          .toList();
    }
  }
}

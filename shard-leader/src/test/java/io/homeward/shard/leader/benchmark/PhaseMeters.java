package io.homeward.shard.leader.benchmark;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.distribution.pause.PauseDetector;
import io.micrometer.core.instrument.noop.NoopTimer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Reports a process's timers, QUIC counters and CPU time per thread name, one phase at a time. */
final class PhaseMeters extends SimpleMeterRegistry {
  private static final double MIN_REPORTED_CORES = 0.005;

  private final Map<String, Recorder> recordersByName = new ConcurrentSkipListMap<>();
  private final Map<Object, Long> previousTotals = new HashMap<>();

  @Override
  protected Timer newTimer(Meter.Id id, DistributionStatisticConfig config, PauseDetector pauses) {
    Recorder recorder = recordersByName.computeIfAbsent(id.getName(), _ -> new Recorder(3));
    return new NoopTimer(id) {
      @Override
      public void record(long amount, TimeUnit unit) {
        recorder.recordValue(Math.max(0, unit.toMicros(amount)));
      }

      @Override
      public void record(Runnable task) {
        long startNanos = System.nanoTime();
        task.run();
        record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
      }
    };
  }

  /** Describes the {@code seconds} since the previous call. */
  String finishPhase(double seconds) throws IOException {
    var report = new StringBuilder();
    recordersByName.forEach(
        (name, recorder) -> {
          Histogram micros = recorder.getIntervalHistogram();
          if (micros.getTotalCount() > 0) {
            report.append(
                "  %s per_second=%.0f %s%n"
                    .formatted(name, micros.getTotalCount() / seconds, formatMillis(micros)));
          }
        });
    for (Meter meter : getMeters()) {
      if (meter instanceof Counter counter && meter.getId().getName().contains("quic")) {
        long count = takeIncrease(meter.getId(), (long) counter.count());
        report.append("  %s per_second=%.1f%n".formatted(meter.getId().getName(), count / seconds));
      }
    }
    return report.append(formatThreadCores(seconds)).toString();
  }

  static String formatMillis(Histogram micros) {
    return "mean=%.2f p50=%.2f p99=%.2f p99.9=%.1f max=%.1f"
        .formatted(
            micros.getMean() / 1e3,
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getValueAtPercentile(99.9) / 1e3,
            micros.getMaxValue() / 1e3);
  }

  private String formatThreadCores(double seconds) throws IOException {
    Map<String, Double> coresByName = new TreeMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm")).replaceAll("[-#\\d\\s]+$| ", "");
          long nanos =
              Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
          coresByName.merge(name, takeIncrease(thread, nanos) / 1e9 / seconds, Double::sum);
        } catch (IOException _) {
          // The thread has ended. The process's total includes it.
        }
      }
    }
    long totalNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    var report =
        new StringBuilder("  cores=%.3f".formatted(takeIncrease(this, totalNanos) / 1e9 / seconds));
    coresByName.values().removeIf(cores -> cores < MIN_REPORTED_CORES);
    coresByName.forEach((name, cores) -> report.append(" %s=%.3f".formatted(name, cores)));
    return report.toString();
  }

  private long takeIncrease(Object key, long total) {
    Long previous = previousTotals.put(key, total);
    return previous == null ? total : total - previous;
  }
}

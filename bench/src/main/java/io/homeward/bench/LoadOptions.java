package io.homeward.bench;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that the generators of uploads and of reads share. */
final class LoadOptions {
  private static final int MIN_THREAD_COUNT = 2;
  private static final double REQUESTS_PER_THREAD_SECOND = 5000;
  private static final double BYTES_PER_THREAD_SECOND = 500e6;

  @Option(
      names = "--warm-up",
      defaultValue = "5s",
      converter = UnitConverters.ToDuration.class,
      description = "Load before the measured interval.")
  Duration warmUp;

  @Option(
      names = "--duration",
      defaultValue = "20s",
      converter = UnitConverters.ToDuration.class,
      description = "The measured interval.")
  Duration duration;

  @Option(names = "--threads", description = "Threads that share the load; if unset, by the rate.")
  private @Nullable Integer threadCount;

  /** By default, a thread is busy for about a quarter of the time. */
  int resolveThreadCount(double requestsPerSecond, double meanSizeBytes) {
    if (threadCount != null) {
      return threadCount;
    }
    double requiredCount =
        requestsPerSecond
            * (1 / REQUESTS_PER_THREAD_SECOND + meanSizeBytes / BYTES_PER_THREAD_SECOND);
    return Math.clamp(
        (long) Math.ceil(requiredCount),
        MIN_THREAD_COUNT,
        Math.max(MIN_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
  }
}

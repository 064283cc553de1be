package io.homeward.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Measures the {@link ThreadLoad} of a process from Linux's scheduler statistics. */
final class ThreadSampler {
  private record ThreadTimes(long runNanos, long waitNanos) {
    long getBusyNanos() {
      return runNanos + waitNanos;
    }
  }

  private final Path taskDirectory;
  private final String namePrefix;
  private final long startNanos;
  private final Map<Path, ThreadTimes> firstTimes = new HashMap<>();
  private final Map<Path, ThreadTimes> lastTimes = new HashMap<>();
  private long lastNanos;
  private double peakBusyFraction;

  /** Starts to measure the threads of {@code processDirectory}, such as /proc/self. */
  ThreadSampler(Path processDirectory, String namePrefix, long nowNanos) {
    taskDirectory = processDirectory.resolve("task");
    this.namePrefix = namePrefix;
    startNanos = nowNanos;
    lastNanos = nowNanos;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(taskDirectory)) {
      for (Path thread : threads) {
        readTimes(thread).ifPresent(times -> firstTimes.put(thread, times));
      }
    } catch (IOException e) {
      // The process has ended, or the system is not Linux, so the load is unknown.
    }
    lastTimes.putAll(firstTimes);
  }

  void takeSample(long nowNanos) {
    lastTimes.replaceAll(
        (thread, previous) -> {
          ThreadTimes times = readTimes(thread).orElse(previous);
          double busyNanos = times.getBusyNanos() - previous.getBusyNanos();
          peakBusyFraction = Math.max(peakBusyFraction, busyNanos / (nowNanos - lastNanos));
          return times;
        });
    lastNanos = nowNanos;
  }

  Optional<ThreadLoad> findLoad() {
    if (firstTimes.isEmpty() || lastNanos == startNanos) {
      return Optional.empty();
    }
    double runNanos = 0;
    long maxBusyNanos = 0;
    for (Map.Entry<Path, ThreadTimes> entry : lastTimes.entrySet()) {
      ThreadTimes last = entry.getValue();
      ThreadTimes first = firstTimes.getOrDefault(entry.getKey(), last);
      runNanos += last.runNanos() - first.runNanos();
      maxBusyNanos = Math.max(maxBusyNanos, last.getBusyNanos() - first.getBusyNanos());
    }
    long elapsedNanos = lastNanos - startNanos;
    return Optional.of(
        new ThreadLoad(
            firstTimes.size(),
            runNanos / elapsedNanos,
            (double) maxBusyNanos / elapsedNanos,
            Math.min(1, peakBusyFraction)));
  }

  private Optional<ThreadTimes> readTimes(Path thread) {
    try {
      if (!Files.readString(thread.resolve("comm"), US_ASCII).startsWith(namePrefix)) {
        return Optional.empty();
      }
      String[] fields = Files.readString(thread.resolve("schedstat"), US_ASCII).split(" ", -1);
      return Optional.of(new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}

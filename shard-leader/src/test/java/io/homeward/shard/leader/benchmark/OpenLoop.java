package io.homeward.shard.leader.benchmark;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Offers requests at a fixed rate, and counts latency from the scheduled time. */
final class OpenLoop {
  private OpenLoop() {}

  /** Returns one line for a report. A failure counts as infinitely slow. */
  static String measureLatency(
      int rate, Duration duration, Supplier<CompletableFuture<?>> request) {
    long[] latencies = new long[rate * (int) duration.toSeconds()];
    CompletableFuture<?>[] requests = new CompletableFuture<?>[latencies.length];
    long startNanos = System.nanoTime();
    for (int i = 0; i < latencies.length; i++) {
      int index = i;
      long dueNanos = startNanos + i * 1_000_000_000L / rate;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      requests[i] =
          request
              .get()
              .handle(
                  (_, failure) ->
                      latencies[index] =
                          failure == null ? System.nanoTime() - dueNanos : Long.MAX_VALUE);
    }
    CompletableFuture.allOf(requests).join();
    Arrays.sort(latencies);
    return "rate=%d p50=%.1fms p99=%.1fms p99.9=%.1fms failures=%d"
        .formatted(
            rate,
            latencies[latencies.length / 2] / 1e6,
            latencies[(int) (latencies.length * 0.99)] / 1e6,
            latencies[(int) (latencies.length * 0.999)] / 1e6,
            Arrays.stream(latencies).filter(latency -> latency == Long.MAX_VALUE).count());
  }
}

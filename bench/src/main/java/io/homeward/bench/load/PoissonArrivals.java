package io.homeward.bench.load;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Starts requests at random times, whether or not the earlier ones have ended.
 *
 * @param rate requests per second
 * @param startRequest receives the time at which its request was due
 * @param onEnd runs after the last request has started
 */
record PoissonArrivals(
    Scheduler scheduler,
    RandomGenerator random,
    double rate,
    long untilNanos,
    LongConsumer startRequest,
    Runnable onEnd) {

  /** Starts all arrivals that are due, since a timer for each would allow one per loop pass. */
  void scheduleAfter(long previousNanos) {
    long nowNanos = System.nanoTime();
    for (long lastNanos = previousNanos; ; ) {
      double gapNanos = random.nextExponential() * 1e9 / rate;
      if (!(gapNanos < untilNanos - lastNanos)) {
        onEnd.run();
        return;
      }
      long dueNanos = lastNanos + (long) gapNanos;
      if (dueNanos > nowNanos) {
        scheduler.schedule(
            Duration.ofNanos(dueNanos - System.nanoTime()),
            () -> {
              startRequest.accept(dueNanos);
              scheduleAfter(dueNanos);
            });
        return;
      }
      startRequest.accept(dueNanos);
      lastNanos = dueNanos;
    }
  }
}

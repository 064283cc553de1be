package io.homeward.gateway.common;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * The meters of the upload path, which the gateways of one node share.
 *
 * @param syncWait from an upload's last byte until all its bytes are synced
 * @param commitWait from then until the index has answered
 */
public record GatewayMetrics(
    Timer syncWait,
    Timer commitWait,
    Counter uploadedBytes,
    Counter hedges,
    Counter failedAppends,
    Counter delayedUploads,
    Counter refusedUploads) {
  private static final Duration[] BUCKET_BOUNDS =
      IntStream.of(1, 2, 5, 10, 20, 50, 100, 150, 175, 200, 225, 250, 300, 500, 1000, 5000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  public static GatewayMetrics register(MeterRegistry meters) {
    return new GatewayMetrics(
        registerTimer(meters, "homeward.gateway.sync.wait"),
        registerTimer(meters, "homeward.gateway.commit.wait"),
        meters.counter("homeward.gateway.uploaded.bytes"),
        meters.counter("homeward.gateway.hedges"),
        meters.counter("homeward.gateway.failed.appends"),
        meters.counter("homeward.gateway.delayed.uploads"),
        meters.counter("homeward.gateway.refused.uploads"));
  }

  private static Timer registerTimer(MeterRegistry meters, String name) {
    return Timer.builder(name).serviceLevelObjectives(BUCKET_BOUNDS).register(meters);
  }
}

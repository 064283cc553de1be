package io.homeward.gateway.common;

import io.homeward.common.WaitStage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/** The meters of the upload path, which the gateways of one node share. */
public record GatewayMetrics(
    Timer admissionWait,
    Timer syncWait,
    Timer commitWait,
    Counter uploadedBytes,
    Counter hedges,
    Counter failedAppends,
    Counter delayedUploads,
    Counter refusedUploads) {
  public static GatewayMetrics register(MeterRegistry meters) {
    return new GatewayMetrics(
        WaitStage.ADMISSION.register(meters),
        WaitStage.NEARBY_SYNC.register(meters),
        WaitStage.COMMIT.register(meters),
        meters.counter("homeward.gateway.uploaded.bytes"),
        meters.counter("homeward.gateway.hedges"),
        meters.counter("homeward.gateway.failed.appends"),
        meters.counter("homeward.gateway.delayed.uploads"),
        meters.counter("homeward.gateway.refused.uploads"));
  }
}

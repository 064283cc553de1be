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
        Counter.builder("homeward.gateway.uploaded.bytes")
            .description("Bytes of committed objects and parts")
            .register(meters),
        Counter.builder("homeward.gateway.hedges")
            .description("Late chunks that were also written to another extent")
            .register(meters),
        Counter.builder("homeward.gateway.failed.appends")
            .description("Appends to a storage node that failed")
            .register(meters),
        Counter.builder("homeward.gateway.delayed.uploads")
            .description("Uploads that waited for admission")
            .register(meters),
        Counter.builder("homeward.gateway.refused.uploads")
            .description("Uploads refused with SlowDown")
            .register(meters));
  }
}

package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.GatewaySettings;
import io.homeward.protocol.gateway.RelayAppendRequest;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Relayed uploads on a link that carries five appends per second, in virtual time. */
class RelayOverloadTest {
  private static final Duration TRANSFER_TIME = Duration.ofMillis(200);

  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);
  private long linkIdleAtNanos = fixture.scheduler.getNanoTime();
  private int nextKeyIndex;

  @Test
  @KnownBug(failureMessage = "successes after the burst")
  void recoversWithinTenSecondsOfBurst() {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.network.setExtraDelay(
        message -> message.body() instanceof RelayAppendRequest ? reserveLink() : Duration.ZERO);
    assertThat(runUploads(20, Duration.ofMillis(400))).as("successes at first").isEqualTo(20);

    runUploads(750, Duration.ofMillis(80));

    assertThat(runUploads(20, Duration.ofMillis(400)))
        .as("successes after the burst")
        .isEqualTo(20);
  }

  private Duration reserveLink() {
    long nowNanos = fixture.scheduler.getNanoTime();
    linkIdleAtNanos = Math.max(linkIdleAtNanos, nowNanos) + TRANSFER_TIME.toNanos();
    return Duration.ofNanos(linkIdleAtNanos - nowNanos);
  }

  /** Returns how many of {@code uploadCount} uploads have succeeded 10 s after the last start. */
  private long runUploads(int uploadCount, Duration interval) {
    List<CompletableFuture<?>> uploads = new ArrayList<>();
    for (int i = 0; i < uploadCount; i++) {
      uploads.add(fixture.startPut("key-" + nextKeyIndex++, new byte[10_000]));
      fixture.scheduler.runFor(interval);
    }
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    return uploads.stream().filter(upload -> upload.state() == Future.State.SUCCESS).count();
  }
}

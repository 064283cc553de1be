package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.protocol.gateway.RelayAppendRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Relayed uploads on a link that carries five appends per second, in virtual time. */
class RelayOverloadTest {
  private static final Duration TRANSFER_TIME = Duration.ofMillis(200);
  private static final int CHUNK_BYTES = 512 << 10;

  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);
  private long linkIdleAtNanos = fixture.scheduler.getNanoTime();
  private int nextKeyIndex;
  private int appendCount;

  RelayOverloadTest() {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.network.setExtraDelay(
        message -> message.body() instanceof RelayAppendRequest ? reserveLink() : Duration.ZERO);
  }

  @Test
  void recoversWithinTenSecondsOfBurst() {
    assertThat(runUploads(20, Duration.ofMillis(400))).as("successes at first").isEqualTo(20);

    runUploads(750, Duration.ofMillis(80));

    assertThat(runUploads(20, Duration.ofMillis(400)))
        .as("successes after the burst")
        .isEqualTo(20);
  }

  @Test
  void refusesTheExcessAndSendsEachChunkOnce() {
    List<CompletableFuture<?>> burst = startUploads(250, Duration.ofMillis(80), CHUNK_BYTES);
    CompletableFuture<?> otherUpload =
        fixture.startPut(fixture.createOtherAccess(() -> true), "other", new byte[CHUNK_BYTES]);
    fixture.scheduler.runFor(Duration.ofSeconds(3));
    assertThat(otherUpload).isCompleted();
    fixture.scheduler.runFor(Duration.ofSeconds(7));

    int successCount = (int) GatewayFixture.countSuccesses(burst);
    assertThat(successCount).as("successes in 20 s at 5 per second").isBetween(95, 150);
    assertThat(burst.stream().filter(GatewayFixture::isSlowDown)).hasSize(250 - successCount);
    assertThat(appendCount).isEqualTo(successCount + 1);
  }

  @Test
  void sendsNoQueuedChunkOfADisconnectedClient() {
    var isConnected = new AtomicBoolean(true);
    for (int i = 0; i < 100; i++) {
      fixture.startPut(fixture.getAccess(isConnected::get), "key-" + i, new byte[CHUNK_BYTES]);
    }
    fixture.scheduler.runFor(Duration.ofMillis(100));

    isConnected.set(false);
    fixture.assertNoByteIsLeaked();

    assertThat(appendCount).isLessThan(25);
  }

  @Test
  void refusesNoUploadOfAFixedNumberOfConnections() {
    Supplier<CompletableFuture<?>> runConnection =
        () ->
            AsyncLoops.repeatWhile(
                () -> nextKeyIndex < 150,
                () ->
                    fixture
                        .startPut("key-" + nextKeyIndex++, new byte[CHUNK_BYTES])
                        .thenRun(() -> {}));
    List<CompletableFuture<?>> connections = Stream.generate(runConnection).limit(30).toList();

    fixture.scheduler.runFor(TRANSFER_TIME.multipliedBy(160));

    assertThat(GatewayFixture.countSuccesses(connections)).isEqualTo(30);
  }

  private Duration reserveLink() {
    appendCount++;
    long nowNanos = fixture.scheduler.getNanoTime();
    linkIdleAtNanos = Math.max(linkIdleAtNanos, nowNanos) + TRANSFER_TIME.toNanos();
    return Duration.ofNanos(linkIdleAtNanos - nowNanos);
  }

  /** Returns how many of {@code uploadCount} uploads have succeeded 10 s after the last start. */
  private long runUploads(int uploadCount, Duration interval) {
    List<CompletableFuture<?>> uploads = startUploads(uploadCount, interval, 10_000);
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    return GatewayFixture.countSuccesses(uploads);
  }

  private List<CompletableFuture<?>> startUploads(int uploadCount, Duration interval, int size) {
    List<CompletableFuture<?>> uploads = new ArrayList<>();
    for (int i = 0; i < uploadCount; i++) {
      uploads.add(fixture.startPut("key-" + nextKeyIndex++, new byte[size]));
      fixture.scheduler.runFor(interval);
    }
    return uploads;
  }
}

package io.homeward.gateway;

import static io.homeward.gateway.GatewayFixture.countSuccesses;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReconstructRequest;
import io.homeward.storage.Placements;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Downloads of distinct ranges from home, on a link that carries one per 400 ms, in virtual time.
 */
class DownloadOverloadTest {
  private static final int RANGE_BYTES = 1 << 20;
  private static final int RANGE_COUNT = 128;
  private static final Duration RANGE_TIME = Duration.ofMillis(400);

  /** Each of the 8 cache nodes may hedge 8 reads of 128 KiB before it knows the link's latency. */
  private static final long HEDGE_RESERVE_BYTES = 8 << 20;

  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);
  private long linkIdleAtNanos;
  private long linkBytes;
  private int downloadCount;

  DownloadOverloadTest() {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.putObject("video", new byte[RANGE_COUNT * RANGE_BYTES]);
    linkIdleAtNanos = fixture.scheduler.getNanoTime();
    fixture.network.setExtraDelay(this::reserveLink);
  }

  @AfterEach
  void deliverRemainingResponses() {
    fixture.scheduler.runFor(Duration.ofMinutes(3));
  }

  @Test
  void refusesTheExcessAndRecoversWithinTenSeconds() {
    List<CompletableFuture<?>> burst = startAtInterval(100, Duration.ofMillis(160));
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    List<CompletableFuture<?>> later = startAtInterval(20, RANGE_TIME.multipliedBy(2));
    fixture.scheduler.runFor(Duration.ofSeconds(3));

    assertThat(countSuccesses(later)).as("successes after the burst").isEqualTo(20);
    long successCount = countSuccesses(burst);
    assertThat(successCount).as("successes in 16 s at 2.5 per second").isBetween(40L, 80L);
    assertThat(burst.stream().filter(GatewayFixture::isSlowDown)).hasSize(100 - (int) successCount);
    assertThat(linkBytes)
        .isLessThanOrEqualTo((successCount + 20) * RANGE_BYTES + HEDGE_RESERVE_BYTES);
  }

  @Test
  void servesAnotherKeyAndCachedBytesDuringOverload() {
    fixture.scheduler.await(startDownload(fixture.getAccess(), 0));
    downloadCount++;
    List<CompletableFuture<?>> burst = startAtInterval(100, Duration.ofMillis(100));
    BucketAccess otherAccess = fixture.createOtherAccess(() -> true);

    CompletableFuture<?> cachedDownload = startDownload(fixture.getAccess(), 0);
    CompletableFuture<?> otherDownload = startDownload(otherAccess, downloadCount++);
    fixture.scheduler.runFor(Duration.ofMillis(500));
    assertThat(cachedDownload).isCompleted();
    fixture.scheduler.runFor(Duration.ofSeconds(20));

    assertThat(otherDownload).isCompleted();
    assertThat(burst).anyMatch(GatewayFixture::isSlowDown);
  }

  @Test
  void sendsNoQueuedBytesForDisconnectedClients() {
    // Only on a link that has shown congestion do the reads wait at the cache nodes.
    List<CompletableFuture<?>> burst = startAtInterval(40, Duration.ofMillis(100));
    var isConnected = new AtomicBoolean(true);
    BucketAccess otherAccess = fixture.createOtherAccess(isConnected::get);
    IntStream.range(0, 80).forEach(_ -> startDownload(otherAccess, downloadCount++));
    fixture.scheduler.runFor(Duration.ofMillis(300));

    isConnected.set(false);
    fixture.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(linkBytes).isLessThan((countSuccesses(burst) + 20) * RANGE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"16, 0", "32, 100"})
  void refusesNoRequestOfAFixedNumberOfConnections(int connectionCount, int intervalMillis) {
    Supplier<CompletableFuture<?>> runConnection =
        () ->
            AsyncLoops.repeatWhile(
                () -> downloadCount < RANGE_COUNT,
                () -> startDownload(fixture.getAccess(), downloadCount++));
    List<CompletableFuture<?>> connections = new ArrayList<>();
    for (int index = 0; index < connectionCount; index++) {
      connections.add(runConnection.get());
      fixture.scheduler.runFor(Duration.ofMillis(intervalMillis));
    }

    fixture.scheduler.runFor(RANGE_TIME.multipliedBy(RANGE_COUNT + 10));

    assertThat(countSuccesses(connections)).isEqualTo(connectionCount);
  }

  @Test
  void servesRetriesOfAClientThatOpensItsConnectionsSlowly() {
    List<CompletableFuture<?>> connections = new ArrayList<>();
    for (int index = 0; index < 24; index++) {
      connections.add(
          AsyncLoops.repeatWhile(
              () -> downloadCount < RANGE_COUNT, () -> downloadWithRetries(downloadCount++, 3)));
      fixture.scheduler.runFor(Duration.ofSeconds(1));
    }
    fixture.scheduler.runFor(RANGE_TIME.multipliedBy(RANGE_COUNT));

    assertThat(countSuccesses(connections)).isEqualTo(24);
  }

  @Test
  void refusesNothingOfABurstOnALinkThatStartsSlowly() {
    linkIdleAtNanos += Duration.ofSeconds(5).toNanos();

    List<CompletableFuture<?>> burst = startAtInterval(50, Duration.ofMillis(90));
    fixture.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(countSuccesses(burst)).isEqualTo(50);
  }

  @Test
  void refusesThePartOfABurstThatWouldTimeOut() {
    List<CompletableFuture<?>> burst = startAtInterval(RANGE_COUNT, Duration.ofMillis(50));
    fixture.scheduler.runFor(Duration.ofMinutes(1));

    assertThat(countSuccesses(burst)).isGreaterThan(40);
    assertThat(burst).allMatch(CompletableFuture::isDone).anyMatch(GatewayFixture::isSlowDown);
    assertThat(linkBytes)
        .isLessThanOrEqualTo(countSuccesses(burst) * RANGE_BYTES + HEDGE_RESERVE_BYTES);
  }

  @Test
  void keepsServingClientsThatTimeOutAfterEightSeconds() {
    List<CompletableFuture<?>> downloads = new ArrayList<>();
    for (int index = 0; index < RANGE_COUNT; index++) {
      long deadlineNanos = fixture.scheduler.getNanoTime() + Duration.ofSeconds(8).toNanos();
      downloads.add(
          startDownload(
              fixture.getAccess(() -> fixture.scheduler.getNanoTime() < deadlineNanos), index));
      fixture.scheduler.runFor(RANGE_TIME.dividedBy(2));
    }
    fixture.scheduler.runFor(Duration.ofSeconds(8));

    assertThat(countSuccesses(downloads))
        .as("successes in 25 s at 2.5 per second")
        .isGreaterThan(50);
  }

  private CompletableFuture<Void> downloadWithRetries(int index, int attemptCount) {
    return startDownload(fixture.getAccess(), index)
        .exceptionallyCompose(
            failure ->
                attemptCount == 1
                    ? CompletableFuture.failedFuture(failure)
                    : downloadWithRetries(index, attemptCount - 1));
  }

  private Duration reserveLink(SimulatedNetwork.Message message) {
    long byteCount =
        switch (message.body()) {
          case ReadRequest request -> Placements.sumLengths(request.getRangesList());
          case ReconstructRequest request -> Placements.sumLengths(request.getRangesList());
          case null, default -> 0;
        };
    if (byteCount == 0 || GatewayFixture.isHome(message.sourceNodeId())) {
      return Duration.ZERO;
    }
    long nowNanos = fixture.scheduler.getNanoTime();
    linkBytes += byteCount;
    linkIdleAtNanos =
        Math.max(linkIdleAtNanos, nowNanos) + RANGE_TIME.toNanos() * byteCount / RANGE_BYTES;
    return Duration.ofNanos(linkIdleAtNanos - nowNanos);
  }

  private List<CompletableFuture<?>> startAtInterval(int count, Duration interval) {
    List<CompletableFuture<?>> downloads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      downloads.add(startDownload(fixture.getAccess(), downloadCount++));
      fixture.scheduler.runFor(interval);
    }
    return downloads;
  }

  /** Consecutive indexes select distant ranges, and so different cache nodes. */
  private CompletableFuture<Void> startDownload(BucketAccess access, int index) {
    long offset = index * 37L % RANGE_COUNT * RANGE_BYTES;
    var selection = new ByteSelection.Range(offset, offset + RANGE_BYTES - 1);
    var receivedBytes = new AtomicLong();
    return fixture
        .gateway
        .openObject(access, "video", selection, ReadIntent.PREFETCH)
        .thenCompose(
            reader ->
                AsyncLoops.repeatWhile(
                        () -> receivedBytes.get() < RANGE_BYTES,
                        () ->
                            reader
                                .read()
                                .thenAccept(
                                    bytes -> {
                                      receivedBytes.addAndGet(bytes.readableBytes());
                                      bytes.release();
                                    }))
                    .whenComplete((_, _) -> reader.close()));
  }
}

package io.homeward.linksimulator;

import static io.homeward.linksimulator.LoopbackRegions.HOME_NODE_ID;
import static io.homeward.rpc.TrafficClass.BULK;
import static io.homeward.rpc.TrafficClass.CONTROL;
import static io.homeward.rpc.TrafficClass.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.rpc.CallOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkSimulatorTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(100);
  private static final int CHUNK_BYTES = 500_000;

  private LoopbackRegions regions;

  @BeforeEach
  void startRegions(@TempDir Path directory) throws IOException {
    regions = new LoopbackRegions(directory, ROUND_TRIP, 40_000_000, OptionalLong.empty());
  }

  @AfterEach
  void stopRegions() {
    regions.close();
  }

  @Test
  void delaysEachCallByTheRoundTrip() {
    regions.fetch(1, HOME_NODE_ID, 0, CONTROL).join();
    long startNanos = System.nanoTime();
    regions.fetch(1, HOME_NODE_ID, 0, CONTROL).join();

    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(ROUND_TRIP.toNanos());
  }

  @Test
  void capsAllConnectionsTogether() {
    long startNanos = System.nanoTime();
    assertAllArrive(
        IntStream.range(0, 12)
            .mapToObj(i -> regions.fetch(HOME_NODE_ID, 1 + i % 3, CHUNK_BYTES, WRITE))
            .toList());

    assertThat(System.nanoTime() - startNanos).isGreaterThan(Duration.ofMillis(1200).toNanos());
    assertThat(regions.control.getTransferredBytes("usw", "sin")).isBetween(6_000_000L, 6_200_000L);
  }

  @Test
  void keepsAConnectionWhoseRequestTakesEightSeconds() throws IOException {
    regions.control.setLink("usw", "sin", ROUND_TRIP, 1_000_000);

    assertThat(regions.sendPayload(1, 1 << 20)).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void completesACopyWhoseResponseTakesLongerThanItsTimeout() throws IOException {
    regions.fetch(HOME_NODE_ID, 1, 10_000, BULK).join();
    regions.control.setLink("usw", "sin", ROUND_TRIP, 1_000_000);
    var options = new CallOptions(BULK, Duration.ofSeconds(4));

    assertThat(regions.fetch(HOME_NODE_ID, 1, 750_000, options))
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo(750_000);
  }

  @Test
  void passesNothingDuringAPartition() throws InterruptedException {
    regions.fetch(1, HOME_NODE_ID, 0, CONTROL).join();
    regions.control.partition("sin", "usw");
    CompletableFuture<Integer> call = regions.fetch(1, HOME_NODE_ID, 7, CONTROL);
    Thread.sleep(ROUND_TRIP.multipliedBy(4));
    assertThat(call).isNotDone();

    regions.control.heal();
    assertThat(call.join()).isEqualTo(7);
  }

  /** One of the three nodes is the link's coordinator. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsPacedTransfersGoingWhenAnotherNodeStops(int stoppedNodeId) {
    List<CompletableFuture<Integer>> transfers =
        IntStream.range(0, 6)
            .mapToObj(_ -> regions.fetch(HOME_NODE_ID, 1 + stoppedNodeId % 3, CHUNK_BYTES, BULK))
            .toList();
    transfers.getFirst().join();
    regions.stopNode(stoppedNodeId);

    assertAllArrive(transfers);
  }

  private static void assertAllArrive(List<CompletableFuture<Integer>> transfers) {
    assertThat(transfers).map(CompletableFuture::join).containsOnly(CHUNK_BYTES);
  }
}

package io.homeward.gateway;

import static io.homeward.gateway.FakeCatalog.ROUND_TRIP_TIME;
import static io.homeward.gateway.GatewayFixture.GATEWAY_NODE_ID;
import static io.homeward.gateway.GatewayFixture.LAST_NODE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.protocol.storage.AppendRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nearby wait of small uploads, in virtual time, on nodes that differ in speed. */
class UnevenNodesTest {
  private static final int UPLOADS_PER_SECOND = 625;

  private GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);
  private final Map<String, byte[]> contents = new HashMap<>();

  @AfterEach
  void assertContentsAreStored() {
    fixture.assertNoByteIsLeaked();
    contents.forEach((key, content) -> assertThat(fixture.getObject(key)).isEqualTo(content));
  }

  @Test
  void sendsAppendWithoutWaitingForPreviousResponse() {
    fixture.network.setDelay((_, _) -> Duration.ofMillis(2));
    double loneWaitMillis = runUploads(1).getFirst();

    assertThat(Stats.meanOf(runUploads(UPLOADS_PER_SECOND))).isLessThan(loneWaitMillis + 1.5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void prefersFastestNodesWhenAllPeersAreSlow(long seed) {
    fixture = new GatewayFixture(GatewaySettings.DEFAULTS, seed);
    int[] delaysMillis = {1, 60, 6, 45, 90, 12, 30, 75};
    fixture.network.setDelay(
        (_, to) -> Duration.ofMillis(delaysMillis[Math.max(0, to - GATEWAY_NODE_ID)]));
    runUploads(3 * UPLOADS_PER_SECOND);

    assertThat(Quantiles.median().compute(runUploads(3 * UPLOADS_PER_SECOND))).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsTailShortWithFewExtentsWhileAllPeersStall(long seed) {
    fixture = new GatewayFixture(GatewaySettings.DEFAULTS, seed);
    var random = new Random(seed);
    int seconds = 20;
    for (int nodeId = GATEWAY_NODE_ID + 1; nodeId <= LAST_NODE_ID; nodeId++) {
      scheduleStalls(nodeId, nodeId % 2 == 0 ? 40 : 400, seconds, random);
    }

    List<Double> waitsMillis = runUploads(seconds * UPLOADS_PER_SECOND);

    assertThat(Quantiles.percentiles().index(99).compute(waitsMillis)).isLessThan(25);
    assertThat(countUsedExtents()).isLessThan(3L * seconds);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void hedgesWhenEveryOpenExtentHasLateNode(long seed) {
    fixture = new GatewayFixture(GatewaySettings.DEFAULTS, seed);
    runUploads(10);
    for (int pauseCount = 0; pauseCount < 4; pauseCount++) {
      int nodeId = fixture.findOtherNodeId("key" + (contents.size() - 1));
      fixture.processes.get(nodeId).pause(Duration.ofSeconds(5));

      assertThat(Stats.of(runUploads(100)).max()).isLessThan(250);
    }
  }

  @Test
  void keepsExtentsWhenAllPeersJitterAlike() {
    Map<List<Integer>, Long> lastArrivalNanos = new HashMap<>();
    fixture.network.setDelay(
        (from, to) -> {
          long nowNanos = fixture.scheduler.getNanoTime();
          // Most of the delay is the gateway's own, and changes every 10 ms.
          double delayMillis =
              1.5 * new SplittableRandom(nowNanos / 10_000_000).nextExponential()
                  + 0.7 * fixture.random.nextExponential();
          long arrivalNanos = nowNanos + (from.equals(to) ? 0 : (long) (1e6 * delayMillis));
          return Duration.ofNanos(
              lastArrivalNanos.merge(List.of(from, to), arrivalNanos, Math::max) - nowNanos);
        });

    runUploads(20 * UPLOADS_PER_SECOND);

    assertThat(countUsedExtents()).isLessThan(10);
  }

  @Test
  void leavesOwnNodeOnlyWhileItsDiskStallsBriefly() {
    runUploads(100);
    Runnable resumeDisk = fixture.disks.get(GATEWAY_NODE_ID).suspendOperations();

    fixture.scheduler.schedule(Duration.ofMillis(40), resumeDisk);
    assertThat(Stats.of(runUploads(20)).max()).isLessThan(30);
    assertThat(fixture.listNodeIds("key119")).doesNotContain(GATEWAY_NODE_ID);

    runUploads(UPLOADS_PER_SECOND);
    assertThat(fixture.listNodeIds("key" + (contents.size() - 1))).contains(GATEWAY_NODE_ID);
  }

  @Test
  void hedgesRarelyWhileOwnNetworkStallsBriefly() {
    long periodNanos = Duration.ofMillis(300).toNanos();
    long stallNanos = Duration.ofMillis(25).toNanos();
    fixture.network.setDelay(
        (from, _) -> {
          long remainingNanos = stallNanos - fixture.scheduler.getNanoTime() % periodNanos;
          return Duration.ofMillis(1)
              .plusNanos(from == GATEWAY_NODE_ID ? Math.max(0, remainingNanos) : 0);
        });

    runUploads(3 * UPLOADS_PER_SECOND);

    assertThat(fixture.meters.get("homeward.gateway.hedges").counter().count()).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsReplicaOnOwnNodeWhilePeersStall(long seed) {
    fixture = new GatewayFixture(GatewaySettings.DEFAULTS, seed);
    var random = new Random(seed);
    for (int nodeId = GATEWAY_NODE_ID + 1; nodeId <= LAST_NODE_ID; nodeId++) {
      scheduleStalls(nodeId, /* meanGapMillis= */ 400, /* seconds= */ 10, random);
    }

    runUploads(10 * UPLOADS_PER_SECOND);

    assertThat(contents.keySet())
        .filteredOn(key -> !fixture.listNodeIds(key).contains(GATEWAY_NODE_ID))
        .hasSizeLessThan(contents.size() / 100);
  }

  @Test
  void leavesOwnNodeOnlyWhileItsAppendsAreLate() {
    runUploads(100);
    fixture.network.setDropFilter(
        message ->
            message.targetNodeId() == GATEWAY_NODE_ID && message.body() instanceof AppendRequest);

    assertThat(Stats.of(runUploads(100)).max()).isLessThan(50);
    assertThat(fixture.listNodeIds("key199")).doesNotContain(GATEWAY_NODE_ID);

    fixture.network.setDropFilter(_ -> false);
    fixture.scheduler.runFor(Duration.ofSeconds(60));
    runUploads(1);
    assertThat(fixture.listNodeIds("key200")).contains(GATEWAY_NODE_ID);
  }

  @Test
  void hedgesFewChunksWhileOwnNetworkHasGrowingQueue() {
    runUploads(UPLOADS_PER_SECOND);
    long startNanos = fixture.scheduler.getNanoTime();
    fixture.network.setDelay(
        (from, _) ->
            Duration.ofMillis(1)
                .plusNanos(
                    from == GATEWAY_NODE_ID
                        ? 2 * (fixture.scheduler.getNanoTime() - startNanos)
                        : 0));

    runUploads(2 * UPLOADS_PER_SECOND);

    assertThat(fixture.meters.get("homeward.gateway.hedges").counter().count()).isLessThan(125);
  }

  @Test
  void leavesOwnNodeOnlyWhileItsDiskStalls() {
    runUploads(100);
    Runnable resumeDisk = fixture.disks.get(GATEWAY_NODE_ID).suspendOperations();

    assertThat(Stats.of(runUploads(100)).max()).isLessThan(50);
    assertThat(fixture.listNodeIds("key199")).doesNotContain(GATEWAY_NODE_ID);

    resumeDisk.run();
    runUploads(UPLOADS_PER_SECOND);
    runUploads(UPLOADS_PER_SECOND);
    assertThat(fixture.listNodeIds("key" + (contents.size() - 1)))
        .as("replica nodes after the stall")
        .contains(GATEWAY_NODE_ID);
  }

  @Test
  void hedgesNothingWhileOwnNetworkStallsBriefly() {
    long periodNanos = Duration.ofMillis(300).toNanos();
    long stallNanos = Duration.ofMillis(25).toNanos();
    fixture.network.setDelay(
        (from, _) -> {
          long remainingNanos = stallNanos - fixture.scheduler.getNanoTime() % periodNanos;
          return Duration.ofMillis(1)
              .plusNanos(from == GATEWAY_NODE_ID ? Math.max(0, remainingNanos) : 0);
        });

    runUploads(3 * UPLOADS_PER_SECOND);

    assertThat(fixture.meters.get("homeward.gateway.hedges").counter().count())
        .as("hedges during stalls of the own network")
        .isZero();
  }

  private long countUsedExtents() {
    return contents.keySet().stream().map(fixture::locateFirstExtent).distinct().count();
  }

  /** Pauses the node for 15 ms on average, with random gaps. */
  private void scheduleStalls(int nodeId, int meanGapMillis, int seconds, Random random) {
    long startMillis = 0;
    while (startMillis < seconds * 1000L) {
      Duration stall = Duration.ofMillis(1 + (long) (14 * random.nextExponential()));
      fixture.scheduler.schedule(
          Duration.ofMillis(startMillis), () -> fixture.processes.get(nodeId).pause(stall));
      startMillis += stall.toMillis() + (long) (meanGapMillis * random.nextExponential());
    }
  }

  /** Returns each upload's wait beyond the round trip to the home region, in milliseconds. */
  private List<Double> runUploads(int count) {
    List<CompletableFuture<Double>> waits = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String key = "key" + contents.size();
      contents.put(key, fixture.createContent(100));
      long idealEndNanos = fixture.scheduler.getNanoTime() + ROUND_TRIP_TIME.toNanos();
      waits.add(
          fixture
              .startPut(key, contents.get(key))
              .thenApply(_ -> (fixture.scheduler.getNanoTime() - idealEndNanos) / 1e6));
      fixture.scheduler.runFor(
          Duration.ofNanos((long) (1e9 / UPLOADS_PER_SECOND * fixture.random.nextExponential())));
    }
    return waits.stream().map(fixture.scheduler::await).toList();
  }
}

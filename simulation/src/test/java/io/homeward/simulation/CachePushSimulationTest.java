package io.homeward.simulation;

import static io.homeward.simulation.SimulatedCluster.HOME_REGION;
import static io.homeward.simulation.SimulatedCluster.NEARBY_REGION;
import static io.homeward.simulation.SimulatedCluster.THIRD_REGION;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.FillCacheRequest;
import io.homeward.protocol.storage.PushRequest;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.storage.Placements;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The round trips and link bytes of a distant read whose lookup has its bytes pushed. */
class CachePushSimulationTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(180);
  private static final ByteSelection ALL = new ByteSelection.All();
  private static final int INLINE_BYTES = 48 << 10;
  private static final int OBJECT_BYTES = 3_000_000;

  private SimulatedCluster cluster;
  private List<CheckedClient> viewers;

  private long pushedBytes;
  private long fetchedBytes;

  @ParameterizedTest
  @ValueSource(ints = {300_000, 1_000_000, 4 << 20})
  void readsHomeBytesInOneRoundTrip(int size) {
    startClusterWithObject(size);

    assertThat(countRoundTrips(viewers.getFirst().readObject("key", ALL))).isBetween(1.0, 1.5);
    assertThat(pushedBytes).isEqualTo(size - INLINE_BYTES);
    assertThat(fetchedBytes).isZero();
  }

  @Test
  void pushesEachNewRangeOfLargeObject() {
    startClusterWithObject(12_000_000);

    for (long offset = 1; offset < 9_000_000; offset += OBJECT_BYTES) {
      var range = new ByteSelection.Range(offset, offset + OBJECT_BYTES - 1);
      assertThat(countRoundTrips(viewers.getFirst().readObject("key", range))).isLessThan(1.5);
    }

    assertThat(pushedBytes).isEqualTo(3L * (OBJECT_BYTES - INLINE_BYTES));
    assertThat(fetchedBytes).isZero();
  }

  @Test
  void pushesNoRangeOfLargeObjectThatTheRegionHasRead() {
    startClusterWithObject(12_000_000);

    await(viewers.getFirst().readObject("key", ALL));
    await(viewers.getLast().readObject("key", new ByteSelection.Range(5_000_000, 7_000_000)));

    assertThat(pushedBytes).isZero();
  }

  @Test
  void sendsBytesOnceForSimultaneousAndLaterViewers() {
    startClusterWithObject(OBJECT_BYTES);

    for (int round = 0; round < 2; round++) {
      await(Futures.collectAll(viewers.stream().map(each -> each.readObject("key", ALL)).toList()));
      cluster.timeline.runFor(Duration.ofSeconds(5));
    }

    assertThat(pushedBytes).isEqualTo(OBJECT_BYTES - INLINE_BYTES);
    assertThat(fetchedBytes).isLessThanOrEqualTo(INLINE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, OBJECT_BYTES})
  void readsBytesOfThirdRegionInThreeHops(int size) {
    startCluster(SimulatedCluster.Layout.THREE_HOMES);
    cluster.dropRules.add(
        message -> message.body() instanceof ReadRequest read && read.getBackground());
    putObject(THIRD_REGION, "key", size);

    assertThat(countRoundTrips(viewers.getFirst().readObject("key", ALL))).isBetween(1.3, 1.6);
    assertThat(pushedBytes).isEqualTo(size);
    assertThat(fetchedBytes).isZero();
  }

  @Test
  void pushesNoBytesThatTheViewersRegionHolds() {
    startCluster(SimulatedCluster.Layout.TWO_REGIONS);
    putObject(NEARBY_REGION, "key", OBJECT_BYTES);

    await(viewers.getLast().readObject("key", ALL));

    assertThat(pushedBytes + fetchedBytes).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"INFO_ONLY", "LOCATE", "REVALIDATE"})
  void pushesNoBytesThatMayNotBeRead(ReadIntent intent) {
    startClusterWithObject(OBJECT_BYTES);
    CheckedClient viewer = viewers.getFirst();

    await(viewer.getStore().openObject(viewer.createAccess(), "key", ALL, intent)).close();

    assertThat(pushedBytes).isZero();
  }

  @ParameterizedTest
  @ValueSource(classes = {PushRequest.class, FillCacheRequest.class})
  void fetchesTheBytesOfALostPush(Class<?> lostType) {
    startClusterWithObject(OBJECT_BYTES);
    cluster.dropRules.add(message -> lostType.isInstance(message.body()));

    assertThat(countRoundTrips(viewers.getFirst().readObject("key", ALL))).isLessThan(9);
  }

  @Test
  void limitsThePushesOfABurstOnAStalledLink() {
    startCluster(SimulatedCluster.Layout.TWO_REGIONS);
    List<String> keys = IntStream.range(0, 24).mapToObj(index -> "key" + index).toList();
    keys.forEach(key -> putObject(HOME_REGION, key, OBJECT_BYTES));
    cluster.delayRules.add(
        message -> Duration.ofSeconds(message.body() instanceof FillCacheRequest ? 2 : 0));

    await(
        Futures.collectAll(
            keys.stream().map(key -> viewers.getFirst().readObject(key, ALL)).toList()));

    // Each leader's window admits three.
    assertThat(pushedBytes)
        .isPositive()
        .isLessThanOrEqualTo(3L * OBJECT_BYTES * cluster.initialMap.getShardsCount());
  }

  private void startClusterWithObject(int size) {
    startCluster(SimulatedCluster.Layout.TWO_REGIONS);
    putObject(HOME_REGION, "key", size);
  }

  private void startCluster(SimulatedCluster.Layout layout) {
    cluster =
        new SimulatedCluster(
            1, RemovedFence.NONE, /* hasMixedDeadlines= */ false, FeatureVersion.LATEST, layout);

    cluster.timeline.runFor(Duration.ofSeconds(5));
    viewers = listClients(NEARBY_REGION);
    cluster.delayRules.add(
        message -> {
          countBytes(message);
          return Duration.ZERO;
        });
  }

  private void countBytes(Message message) {
    if (message.isRequest() && message.body() instanceof PushRequest request) {
      pushedBytes += request.getPush().getRange().getLength();
    } else if (message.body() instanceof ReadRequest read
        && !read.getBackground()
        && !cluster
            .getRegion(message.sourceNodeId())
            .equals(cluster.getRegion(message.targetNodeId()))) {
      fetchedBytes += Placements.sumLengths(read.getRangesList());
    }
  }

  private void putObject(String region, String key, int size) {
    await(
        listClients(region)
            .getFirst()
            .putObject(key, size, WriteCondition.getDefaultInstance(), Duration.ZERO));
  }

  private double countRoundTrips(CompletableFuture<?> operation) {
    long startNanos = cluster.timeline.getNanoTime();
    await(operation);
    return (double) (cluster.timeline.getNanoTime() - startNanos) / ROUND_TRIP.toNanos();
  }

  private List<CheckedClient> listClients(String region) {
    return cluster.nodes.stream()
        .filter(node -> node.self.getRegion().equals(region))
        .map(
            node -> await(CheckedClient.connect(cluster, node.findProcess(), TestMaps.BUCKET_NAME)))
        .toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.timeline.runUntil(
        () -> cluster.violations.throwIfAny() || future.isDone(), Duration.ofMinutes(1));
    return future.join();
  }
}

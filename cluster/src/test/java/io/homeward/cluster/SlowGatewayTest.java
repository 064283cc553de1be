package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.health.GatewayWithdrawal;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The gateways of one region compare their uploads' delays, in virtual time. */
class SlowGatewayTest {
  private static final int NO_UPLOADS = -1;

  private SimulatedCluster cluster;
  private int nodeCount;
  private IntUnaryOperator getDelayMillis = _ -> 5;
  private List<Integer> withdrawnNodeIds = List.of();
  private int withdrawalCount;
  private int maxWithdrawnCount;

  @Test
  void withdrawsAStallingGatewayOnceAndReturnsItWhenItHasRecovered() {
    startRegion(5);
    Cancellable stalls =
        cluster.scheduler.scheduleRepeatedly(
            Duration.ofMillis(400), () -> cluster.pauseNode(3, Duration.ofMillis(200)));

    runFor(5);
    assertThat(withdrawnNodeIds).containsExactly(3);
    assertThat(cluster.getNode(3).getSlowness().describeSlowResources())
        .anyMatch(description -> description.contains("sends clients to them"));
    runFor(120);
    stalls.cancel();
    runFor(5);

    assertThat(withdrawnNodeIds).isEmpty();
    assertThat(withdrawalCount).isOne();
  }

  @Test
  void returnsEverMoreRarelyIfOnlyUploadsShowTheDelay() {
    startRegion(5);
    getDelayMillis = nodeId -> nodeId == 1 ? 400 : 5;

    runFor(400);

    assertThat(withdrawalCount).isBetween(2, 5);
    assertThat(maxWithdrawnCount).isOne();
    assertThat(cluster.getNode(1).getGroups().getLedGroupIds()).as("it still leads").isNotEmpty();
  }

  @Test
  void withdrawsOnlyTheSlowestFifthOfALargeRegion() {
    startRegion(24);
    getDelayMillis = nodeId -> nodeId <= 10 ? 100 * nodeId : 5;

    runFor(10);

    assertThat(withdrawnNodeIds).containsExactly(7, 8, 9, 10);
    assertThat(maxWithdrawnCount).isEqualTo(4);
  }

  @Test
  void withdrawsNothingInARegionThatIsSlowAsAWhole() {
    startRegion(12);
    var random = new Random(1);
    getDelayMillis = _ -> 100 + (int) (300 * random.nextExponential());

    runFor(120);

    assertThat(withdrawalCount).isZero();
  }

  @Test
  void returnsAtOnceAndStaysIfThePeersHaveNoRoom() {
    startRegion(3);
    getDelayMillis = nodeId -> nodeId == 1 ? 200 : withdrawnNodeIds.isEmpty() ? 10 : 1000;

    runFor(8);
    assertThat(withdrawnNodeIds).isEmpty();
    runFor(300);

    assertThat(withdrawalCount).isBetween(1, 5);
  }

  @Test
  void keepsTheOnlyGatewayWithUploads() {
    getDelayMillis = nodeId -> nodeId == 1 ? 400 : NO_UPLOADS;
    startRegion(5);

    runFor(60);

    assertThat(withdrawalCount).isZero();
  }

  @Test
  void returnsWhenItsPeersAreLost() {
    startRegion(3);
    getDelayMillis = nodeId -> nodeId == 1 ? 400 : 5;
    runFor(5);
    assertThat(withdrawnNodeIds).containsExactly(1);

    nodeCount = 2;
    cluster.killNode(3);
    runFor(6);

    assertThat(withdrawnNodeIds).isEmpty();
  }

  @Test
  void ignoresSinglePauses() {
    startRegion(5);
    cluster.scheduler.scheduleRepeatedly(
        Duration.ofSeconds(7), () -> cluster.pauseNode(3, Duration.ofSeconds(1)));

    runFor(120);

    assertThat(withdrawalCount).isZero();
  }

  private void startRegion(int gatewayCount) {
    nodeCount = gatewayCount;
    cluster = new SimulatedCluster(TestMaps.createMap(gatewayCount, 1, "sin"), 1);
    for (int nodeId : IntStream.rangeClosed(1, nodeCount).toArray()) {
      getWithdrawal(nodeId).monitorUploads(() -> pollDelayNanos(nodeId));
    }
    runFor(20);
  }

  /** The clients of a withdrawn gateway leave. */
  private OptionalLong pollDelayNanos(int nodeId) {
    int delayMillis = getDelayMillis.applyAsInt(nodeId);
    return delayMillis == NO_UPLOADS || getWithdrawal(nodeId).isWithdrawn()
        ? OptionalLong.empty()
        : OptionalLong.of(Duration.ofMillis(delayMillis).toNanos());
  }

  private GatewayWithdrawal getWithdrawal(int nodeId) {
    return cluster.getNode(nodeId).getSlowness().getGatewayWithdrawal();
  }

  private void runFor(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      cluster.scheduler.runFor(Duration.ofMillis(100));
      List<Integer> previousNodeIds = withdrawnNodeIds;
      withdrawnNodeIds =
          IntStream.rangeClosed(1, nodeCount)
              .filter(nodeId -> getWithdrawal(nodeId).isWithdrawn())
              .boxed()
              .toList();
      withdrawalCount +=
          (int) withdrawnNodeIds.stream().filter(id -> !previousNodeIds.contains(id)).count();
      maxWithdrawnCount = Math.max(maxWithdrawnCount, withdrawnNodeIds.size());
    }
  }
}

package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.testkit.PacedLinks;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The standbys of several buckets are seeded at once over a slow link. */
class ManyStandbysSimulationTest {
  private static final int BUCKET_COUNT = 8;

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);

  @Test
  void sendsTheRowsOnce() {
    int objectCount = 200;
    int keyLength = 1000;
    List<StandbyOperator> operators = fillBuckets(objectCount, keyLength, /* objectBytes= */ 0);
    cluster.limitLinks(/* bitsPerSecond= */ 2_000_000);
    var batchBytes = new AtomicLong();
    observeMessages(
        message -> {
          if (message.body() instanceof ShardRequest request) {
            batchBytes.addAndGet(request.getCommand().getStandby().getBatch().getSerializedSize());
          }
        });

    seedStandbys(operators);

    assertThat(batchBytes).hasValueLessThan(3L * BUCKET_COUNT * objectCount * keyLength / 2);
  }

  @Test
  void requestsOnlyTheBytesThatTheLinkCarriesInAFewSeconds() {
    long linkBytesPerSecond = 2_500_000;
    List<StandbyOperator> operators =
        fillBuckets(/* objectCount= */ 100, /* keyLength= */ 10, /* objectBytes= */ 60_000);
    cluster.limitLinks(8 * linkBytesPerSecond);
    PacedLinks.Link link =
        cluster.links.getLink(SimulatedCluster.HOME_REGION, SimulatedCluster.THIRD_REGION);
    var requestedBytes = new AtomicLong();
    var maxQueuedBytes = new AtomicLong();
    observeMessages(
        message -> {
          if (message.body() instanceof ReadRequest request
              && cluster.getRegion(message.sourceNodeId()).equals(SimulatedCluster.THIRD_REGION)
              && cluster.getRegion(message.targetNodeId()).equals(SimulatedCluster.HOME_REGION)) {
            request.getRangesList().forEach(range -> requestedBytes.addAndGet(range.getLength()));
            maxQueuedBytes.accumulateAndGet(requestedBytes.get() - link.getSentBytes(), Math::max);
          }
        });

    seedStandbys(operators);

    assertThat(maxQueuedBytes).hasValueBetween(1, 10 * linkBytesPerSecond);
  }

  @Test
  void limitsTheCallsOfIdleStandbysAndStillLogsEveryCheckpoint() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    int shardCount = cluster.getNewestSnapshot().getShards(SimulatedCluster.HOME_REGION).size();
    List<StandbyOperator> operators =
        IntStream.range(0, 300 / shardCount)
            .mapToObj(index -> fillBucket("bucket" + index, /* objectCount= */ 0, 0, 0))
            .toList();
    operators.forEach(
        operator -> cluster.await(operator.addStandby(SimulatedCluster.THIRD_REGION)));
    var callCount = new AtomicLong();
    observeMessages(
        message -> {
          if (message.body() instanceof ShardRequest request
              && request.getQuery().hasStandby()
              && cluster.getRegion(message.targetNodeId()).equals(SimulatedCluster.HOME_REGION)) {
            callCount.incrementAndGet();
          }
        });

    cluster.timeline.runFor(Duration.ofSeconds(5));

    assertThat(callCount).hasValueBetween(1, 5 * 900);
    operators.forEach(StandbyOperator::waitForCatchUp);
  }

  private void observeMessages(Consumer<Message> observer) {
    cluster.dropRules.add(
        message -> {
          observer.accept(message);
          return false;
        });
  }

  private void seedStandbys(List<StandbyOperator> operators) {
    cluster.await(
        Futures.collectAll(
            operators.stream()
                .map(operator -> operator.addStandby(SimulatedCluster.THIRD_REGION))
                .toList()));
    operators.forEach(StandbyOperator::waitForCatchUp);
    cluster.violations.throwIfAny();
  }

  private List<StandbyOperator> fillBuckets(int objectCount, int keyLength, int objectBytes) {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    return IntStream.range(0, BUCKET_COUNT)
        .mapToObj(index -> fillBucket("bucket" + index, objectCount, keyLength, objectBytes))
        .toList();
  }

  private StandbyOperator fillBucket(
      String bucketName, int objectCount, int keyLength, int objectBytes) {
    SimulatedNode.NodeProcess process =
        cluster.listNodes(SimulatedCluster.HOME_REGION).getFirst().findProcess();
    cluster.await(
        process
            .gateway()
            .createBucket(bucketName, "", List.of(), CheckedClient.createCaller(process)));
    CheckedClient client = cluster.await(CheckedClient.connect(cluster, process, bucketName));
    cluster.await(
        Futures.collectAll(
            IntStream.range(0, objectCount)
                .mapToObj(
                    index ->
                        client.putObject(
                            index + "k".repeat(keyLength),
                            objectBytes,
                            WriteCondition.getDefaultInstance(),
                            Duration.ZERO))
                .toList()));
    return new StandbyOperator(cluster, bucketName);
  }
}

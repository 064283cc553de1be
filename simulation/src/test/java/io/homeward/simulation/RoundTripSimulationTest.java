package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.Deletion;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.CacheReadRequest;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The round trips, index writes and link bytes of operations from the nearby region. */
class RoundTripSimulationTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(180);
  private static final WriteCondition ALWAYS = WriteCondition.getDefaultInstance();

  private final SimulatedCluster cluster = new SimulatedCluster(1, RemovedFence.NONE);

  @BeforeEach
  void startCluster() {
    cluster.timeline.runFor(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @CsvSource({"20000,2", "1000000,2", "60000000,4"})
  void copiesHomeObjectInFewRoundTrips(int size, int maxRoundTripCount) {
    await(
        listClients(SimulatedCluster.HOME_REGION)
            .getFirst()
            .putObject("key", size, ALWAYS, Duration.ZERO));
    CheckedClient client = listClients(SimulatedCluster.NEARBY_REGION).getFirst();

    assertThat(countRoundTrips(client.copyObject("key", "copy")))
        .isLessThanOrEqualTo(maxRoundTripCount);

    await(client.readObject("copy", new ByteSelection.All()));
  }

  @Test
  void sendsPopularThumbnailThreeTimesAndDelaysNoViewer() {
    await(
        listClients(SimulatedCluster.HOME_REGION)
            .getFirst()
            .putObject("key", 50_000, ALWAYS, Duration.ZERO));
    List<CheckedClient> viewers = listClients(SimulatedCluster.NEARBY_REGION);
    List<SimulatedNetwork.Message> messages = recordMessages();

    for (CheckedClient viewer : Iterables.concat(viewers, viewers)) {
      assertThat(countRoundTrips(viewer.readObject("key", new ByteSelection.All()))).isEqualTo(1);
      cluster.timeline.runFor(ROUND_TRIP);
    }

    // Two lookups carried the bytes, and the cache fetched them once. Each gateway but the first
    // asked the cache once, which takes no message on the cache's own node.
    assertThat(messages)
        .filteredOn(message -> message.body() instanceof ReadRequest && isFromNearbyRegion(message))
        .hasSize(1);
    assertThat(messages)
        .filteredOn(
            message -> message.body() instanceof CacheReadRequest && isFromNearbyRegion(message))
        .hasSizeBetween(viewers.size() - 2, viewers.size() - 1);
  }

  @Test
  void deletesBatchInFewWritesAndReportsEachKey() {
    CheckedClient client = listClients(SimulatedCluster.NEARBY_REGION).getFirst();
    List<ClientWrite> writes = new ArrayList<>();
    List<Deletion> deletions = new ArrayList<>();
    for (int index = 0; index < 1000; index += 7) {
      await(client.putObject("key" + index, 100, ALWAYS, Duration.ZERO));
    }
    for (int index = 0; index < 1000; index++) {
      writes.add(cluster.histories.startWrite(0));
      deletions.add(new Deletion("key" + index, writes.getLast().createDeleteCondition()));
    }
    List<SimulatedNetwork.Message> messages = recordMessages();

    var outcomes = client.getStore().deleteObjects(client.createAccess(), deletions);

    for (int index = 0; index < 1000; index++) {
      Throwable failure =
          await(
              client
                  .checkAnswer(writes.get(index), outcomes.get(index))
                  .handle((_, thrown) -> thrown));
      assertThat(
              index % 7 == 0
                  ? failure == null
                  : CheckedClient.hasReason(failure, ObjectStoreException.Reason.NO_SUCH_KEY))
          .as("index=%d has failure=%s", index, failure)
          .isTrue();
    }
    assertThat(
            messages.stream()
                .filter(
                    message ->
                        message.body() instanceof ShardRequest request
                            && request.getCommand().hasWrite())
                .count())
        .isLessThanOrEqualTo(12);
    await(client.listObjects());
  }

  private boolean isFromNearbyRegion(SimulatedNetwork.Message message) {
    return cluster.getRegion(message.sourceNodeId()).equals(SimulatedCluster.NEARBY_REGION);
  }

  private List<SimulatedNetwork.Message> recordMessages() {
    List<SimulatedNetwork.Message> messages = new ArrayList<>();
    cluster.delayRules.add(
        message -> {
          messages.add(message);
          return Duration.ZERO;
        });
    return messages;
  }

  private long countRoundTrips(CompletableFuture<?> operation) {
    long startNanos = cluster.timeline.getNanoTime();
    await(operation);
    return (cluster.timeline.getNanoTime() - startNanos) / ROUND_TRIP.toNanos();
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

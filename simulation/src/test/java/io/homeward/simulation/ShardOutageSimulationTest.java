package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.gateway.Readiness;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.KeyHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of four shards has no majority. Only the requests for its keys, and listings, may fail. */
class ShardOutageSimulationTest {
  private static final long SEED = 6;
  private static final int FAILED_SHARD_ID = 2;
  private static final int KEYS_PER_GATEWAY = 8;
  private static final WriteCondition ALWAYS = WriteCondition.getDefaultInstance();

  private final SimulatedCluster cluster = new SimulatedCluster(SEED, RemovedFence.NONE);
  private final List<CheckedClient> clients = new ArrayList<>();

  @BeforeEach
  void storeObjectsAndFailShard() {
    assertThat(cluster.initialMap.getShardsCount()).isEqualTo(4);
    cluster.timeline.runFor(Duration.ofSeconds(5));
    cluster.listProcesses().forEach(process -> clients.add(connectClient(process)));
    cluster.timeline.await(Futures.collectAll(startRequests(this::putObject)));
    cluster.timeline.runFor(Duration.ofSeconds(1));
    cluster.consensus.setAvailable(FAILED_SHARD_ID, false);
  }

  @AfterEach
  void servesAllKeysAfterTheOutage() {
    cluster.consensus.setAvailable(FAILED_SHARD_ID, true);
    cluster.timeline.runFor(Duration.ofSeconds(10));
    cluster.timeline.await(Futures.collectAll(startRequests(this::putObject)));
    cluster.timeline.await(Futures.collectAll(startRequests(this::readObject)));
    cluster.violations.throwIfAny();
  }

  @Test
  void servesOtherShardsThroughEveryGateway() {
    cluster.timeline.runFor(Duration.ofSeconds(10));

    assertThat(cluster.listProcesses())
        .allMatch(process -> process.gateway().isReadyForReads(Readiness.EVERY_HOME))
        .allMatch(process -> process.gateway().isReadyForUploads(Readiness.EVERY_HOME));
    assertOnlyFailedShardFails(this::readObject);
    assertOnlyFailedShardFails(this::putObject);
    assertOnlyFailedShardFails(this::readObject);
    assertOnlyFailedShardFails(CheckedClient::deleteObject);
    // A commit of bytes that are older than 3 s needs the shard of their extent.
    assertOnlyFailedShardFails(
        (client, key) -> client.putObject(key, 1000, ALWAYS, Duration.ofSeconds(4)));
  }

  @Test
  void readsKeysOfOtherShardsAtOnce() {
    assertOnlyFailedShardFails(this::readObject);
  }

  @Test
  void acceptsUploadsAtGatewayThatStartsDuringTheOutage() {
    for (SimulatedNode node : cluster.nodes) {
      if (node.self.getRegion().equals(SimulatedCluster.NEARBY_REGION)) {
        node.crash();
        node.start(SimulatedNode.DiskState.CURRENT);
        cluster.timeline.runFor(Duration.ofSeconds(10));
        clients.set(node.self.getId() - 1, connectClient(node.findProcess()));
      }
    }

    assertOnlyFailedShardFails(this::putObject);
  }

  @Test
  void confirmsAccessButNamesTheShardInListings() {
    cluster.timeline.runFor(Duration.ofSeconds(10));
    CheckedClient client = clients.getLast();

    for (int index = 0; index < 4; index++) {
      cluster.timeline.await(client.getStore().confirmAccess(client.createAccess()));
    }
    for (int index = 0; index < 4; index++) {
      CompletableFuture<Void> listing = client.listObjects();
      cluster.timeline.runFor(Deadlines.REFUSAL);
      assertNamesFailedShard(listing);
    }
  }

  private void assertOnlyFailedShardFails(
      BiFunction<CheckedClient, String, CompletableFuture<Void>> request) {
    List<CompletableFuture<Void>> requests = startRequests(request);
    cluster.timeline.runFor(Deadlines.REFUSAL);
    var bucket =
        new BucketRef(clients.getFirst().bucket().getId(), SimulatedCluster.HOME_REGION, 0);
    for (int index = 0; index < requests.size(); index++) {
      if (KeyHash.getShardId(cluster.getNewestSnapshot(), bucket, "key" + index)
          == FAILED_SHARD_ID) {
        assertNamesFailedShard(requests.get(index));
      } else {
        assertThat(requests.get(index)).as("the request for key%d", index).isCompleted();
      }
    }
  }

  private static void assertNamesFailedShard(CompletableFuture<Void> request) {
    assertThat(request).isCompletedExceptionally();
    assertThat(request.exceptionNow()).hasMessageContaining("Index shard " + FAILED_SHARD_ID);
  }

  private List<CompletableFuture<Void>> startRequests(
      BiFunction<CheckedClient, String, CompletableFuture<Void>> request) {
    return IntStream.range(0, KEYS_PER_GATEWAY * clients.size())
        .mapToObj(index -> request.apply(clients.get(index % clients.size()), "key" + index))
        .toList();
  }

  private CompletableFuture<Void> putObject(CheckedClient client, String key) {
    return client.putObject(key, 1000, ALWAYS, Duration.ZERO);
  }

  private CompletableFuture<Void> readObject(CheckedClient client, String key) {
    return client.readObject(key, new ByteSelection.All());
  }

  private CheckedClient connectClient(SimulatedNode.NodeProcess process) {
    return cluster.timeline.await(CheckedClient.connect(cluster, process, TestMaps.BUCKET_NAME));
  }
}

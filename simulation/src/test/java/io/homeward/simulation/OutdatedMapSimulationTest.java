package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStore;
import io.homeward.protocol.index.ShardResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A gateway's map lacks a CORS document that another gateway has just set. */
class OutdatedMapSimulationTest {

  private final SimulatedCluster cluster = new SimulatedCluster(1, RemovedFence.NONE);

  @Test
  void refreshesMapOnlyForRequestThatNeedsCurrentMap() {
    cluster.timeline.runFor(Duration.ofSeconds(5));
    CheckedClient creator = connectClient(cluster.nodes.getFirst());
    CheckedClient client = connectClient(cluster.nodes.getLast());
    ObjectStore store = client.getStore();

    cluster.dropRules.add(
        message ->
            message.targetNodeId() == cluster.nodes.size()
                && !(message.body() instanceof ShardResponse));
    BucketAccess access = creator.createAccess();
    cluster.timeline.await(
        creator
            .getStore()
            .setBucketCors(access.bucket(), "new", CheckedClient.createCaller(creator.process())));

    cluster.timeline.await(store.confirmAccess(client.createAccess()));
    assertThat(store.findCachedBucket(TestMaps.BUCKET_NAME).orElseThrow().getCorsXml()).isEmpty();

    cluster.dropRules.clear();
    cluster.timeline.await(store.confirmAccess(client.createAccess().requireCurrentMap()));
    assertThat(store.findCachedBucket(TestMaps.BUCKET_NAME).orElseThrow().getCorsXml())
        .isEqualTo("new");
  }

  private CheckedClient connectClient(SimulatedNode node) {
    return cluster.timeline.await(
        CheckedClient.connect(cluster, node.findProcess(), TestMaps.BUCKET_NAME));
  }
}

package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStore;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.object.WriteCondition;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A gateway's map lacks a bucket that another gateway has just created. */
class OutdatedMapSimulationTest {
  private static final WriteCondition ALWAYS = WriteCondition.getDefaultInstance();

  private final SimulatedCluster cluster = new SimulatedCluster(1, RemovedFence.NONE);

  @Test
  void refreshesMapOnlyForRequestWithMapCheck() {
    cluster.timeline.runFor(Duration.ofSeconds(5));
    CheckedClient creator = connectClient(cluster.nodes.getFirst());
    CheckedClient client = connectClient(cluster.nodes.getLast());
    ObjectStore store = client.getStore();
    cluster.timeline.await(client.putObject("key", 100, ALWAYS, Duration.ZERO));
    cluster.dropRules.add(
        message ->
            message.targetNodeId() == cluster.nodes.size()
                && !(message.body() instanceof ShardResponse));
    cluster.timeline.await(
        creator.getStore().createBucket("media", "", creator.createAccess().deadline()));

    cluster.timeline.await(store.findObjectParts(client.createAccess(), "key", 0, 0));
    assertThat(store.findCachedBucket("media")).isEmpty();

    cluster.dropRules.clear();
    var refusal = new IllegalArgumentException("The host is ambiguous");
    BucketAccess access = client.createAccess();
    var checkedAccess =
        new BucketAccess(
            access.bucket(),
            access.accessKey(),
            access.deadline(),
            access.allowsPublicRead(),
            () -> {
              if (store.findCachedBucket("media").isPresent()) {
                throw refusal;
              }
            });
    var deletion = store.deleteObject(checkedAccess, "key", ALWAYS);
    cluster.timeline.runUntil(deletion::isDone, Duration.ofMinutes(1));

    assertThatThrownBy(deletion::join).hasCause(refusal);
    assertThat(
            cluster
                .timeline
                .await(store.findObjectParts(client.createAccess(), "key", 0, 0))
                .info()
                .getSize())
        .isEqualTo(100);
  }

  private CheckedClient connectClient(SimulatedNode node) {
    return cluster.timeline.await(
        CheckedClient.connect(cluster, node.findProcess(), TestMaps.BUCKET_NAME));
  }
}

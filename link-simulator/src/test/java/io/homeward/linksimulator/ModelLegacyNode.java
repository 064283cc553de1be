package io.homeward.linksimulator;

import static io.homeward.linksimulator.ModelCluster.TARGET_REGION;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Futures;
import io.homeward.protocol.rpc.GrantRequest;
import io.homeward.protocol.rpc.GrantResponse;
import io.homeward.protocol.rpc.ProbeResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.pacing.LinkPacer;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * A sender with an endless backlog that speaks the pacing protocol of release 0.1.0. As the
 * coordinator, it grants 98% of the link.
 */
final class ModelLegacyNode {
  private static final int PENDING_GRANT_COUNT = 8;
  private static final CallOptions CALL =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMinutes(1));

  private final ModelCluster cluster;
  private final int nodeId;
  private final SimulatedNetwork.Endpoint endpoint;
  private long nextGrantNanos;

  /** Replaces the cluster's node with {@code nodeId}. */
  ModelLegacyNode(ModelCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    cluster.getNode(nodeId).stop();
    endpoint = cluster.network.addNode(nodeId, cluster.clock);
    endpoint.register(
        LinkPacer.PROBE,
        cluster.clock,
        (_, _) -> completedFuture(ProbeResponse.getDefaultInstance()));
    endpoint.register(
        LinkPacer.GRANT,
        cluster.clock,
        (_, request) -> {
          long bytesPerSecond = (long) (0.98 * cluster.link.bytesPerSecond);
          long waitNanos = Math.max(0, nextGrantNanos - cluster.clock.getNanoTime());
          nextGrantNanos =
              cluster.clock.getNanoTime()
                  + waitNanos
                  + request.getSizeBytes() * 1_000_000_000L / bytesPerSecond;
          return Futures.sleep(cluster.clock, Duration.ofNanos(waitNanos))
              .thenApply(_ -> GrantResponse.newBuilder().setBytesPerSecond(bytesPerSecond).build());
        });
    for (int i = 0; i < PENDING_GRANT_COUNT; i++) {
      cluster.clock.execute(() -> requestGrant(8 << 10));
    }
  }

  /** Returns the node that release 0.1.0 takes for the coordinator. */
  static int getCoordinatorId(ModelCluster cluster) {
    return IntStream.rangeClosed(1, cluster.senderCount)
        .boxed()
        .min(Comparator.comparingInt(id -> (id ^ TARGET_REGION.hashCode()) * 0x9E3779B9))
        .orElseThrow();
  }

  private void requestGrant(int sizeBytes) {
    GrantRequest request =
        GrantRequest.newBuilder()
            .setTargetRegion(TARGET_REGION)
            .setTargetNodeId(cluster.senderCount + 1)
            .setSizeBytes(sizeBytes)
            .build();
    endpoint
        .call(getCoordinatorId(cluster), LinkPacer.GRANT, request, CALL)
        .thenAccept(
            response -> {
              cluster.transmit(nodeId, sizeBytes);
              requestGrant((int) Math.max(8 << 10, response.getBytesPerSecond() * 0.0015));
            });
  }
}

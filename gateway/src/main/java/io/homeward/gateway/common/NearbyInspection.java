package io.homeward.gateway.common;

import io.homeward.cluster.view.ClusterHealth;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.rpc.RpcClient;
import io.homeward.storage.ReplicaInspection;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Inspects replicas in this region, so that the index need not ask across the link. */
public final class NearbyInspection {
  /** The index checks that bytes older than this still survive two losses. */
  public static final long MAX_UNVERIFIED_AGE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Without an answer by then, the index asks the replicas, at the cost of a round trip. */
  public static final Duration TIMEOUT = Duration.ofMillis(100);

  private NearbyInspection() {}

  /** Returns the replicas of {@code extents} that their nodes confirm. It never fails. */
  public static CompletableFuture<List<ReplicaInfo>> findReplicas(
      RpcClient rpc, ClusterHealth health, Collection<ExtentLocation> extents) {
    var inspection = new ReplicaInspection();
    for (ExtentLocation extent : extents) {
      extent.getPlacement().getReplicasList().stream()
          .filter(replica -> !health.isDown(replica.getNodeId()))
          .forEach(replica -> inspection.addReplica(extent.getExtentId(), replica));
    }
    return inspection.run(rpc, TIMEOUT).thenApply(ReplicaInspection::listFoundReplicas);
  }
}

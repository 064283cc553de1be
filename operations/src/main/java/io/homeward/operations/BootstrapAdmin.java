package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.access.KeySecrets;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.BootstrapMethods;
import io.homeward.operations.api.BootstrapMethods.BootstrapState;
import io.homeward.operations.api.BootstrapMethods.SignedBootstrap;
import io.homeward.operations.http.AdminRouter;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Shard;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The admin API's side of {@code homeward init}. The request is signed with the key of the
 * cluster's certificate authority: an empty node cannot know whether an admin key has been revoked.
 * Its calls block.
 */
final class BootstrapAdmin {
  private static final Logger LOG = LoggerFactory.getLogger(BootstrapAdmin.class);

  private final OperationsContext context;
  private final String authorityCertificate;

  /** Keeps a recorded request from founding the cluster again in a later process. */
  private final String nonce = UUID.randomUUID().toString();

  BootstrapAdmin(OperationsContext context, String authorityCertificate) {
    this.context = context;
    this.authorityCertificate = authorityCertificate;
  }

  void registerRoutes(AdminRouter router) {
    router.addPublicMethod(BootstrapMethods.GET_STATE, _ -> describeState());
    router.addPublicMethod(BootstrapMethods.FOUND_CLUSTER, this::foundCluster);
  }

  private BootstrapState describeState() {
    ClusterSnapshot snapshot = context.getSnapshot();
    return new BootstrapState(
        InitialMap.isFounded(snapshot.getMap()),
        nonce,
        snapshot.getShards(snapshot.getMap().getDefaultHomeRegion()).stream()
            .filter(shard -> !shard.getPlacement().getIsEstablished())
            .map(Shard::getId)
            .toList());
  }

  private Empty foundCluster(SignedBootstrap request) {
    checkArgument(
        request.isSignedBy(authorityCertificate, nonce),
        "The request is not signed with the ca.key of this cluster");
    LOG.info("Founding the cluster with admin key={}", request.accessKey());
    AccessKey adminKey =
        AccessKey.newBuilder()
            .setId(request.accessKey())
            .setSecret(request.secretKey())
            .setIsAdmin(true)
            .setDescription("Created with the cluster")
            .setCreatedAtMillis(context.rpc().getScheduler().getEpochMillis())
            .build();
    context.cluster().getFounding().foundCluster(KeySecrets.hashSecret(adminKey)).join();
    return new Empty();
  }
}

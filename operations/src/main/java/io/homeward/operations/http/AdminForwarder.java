package io.homeward.operations.http;

import com.google.protobuf.ByteString;
import io.homeward.cluster.ClusterNode;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.operations.api.AdminException;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.operations.ForwardedAdminReply;
import io.homeward.protocol.operations.ForwardedAdminRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Runs the admin API's changes on an index node. That node checks the admin credentials itself, so
 * the certificate of any other node is worth no change of the cluster.
 */
public final class AdminForwarder {
  private static final RpcMethod<ForwardedAdminRequest, ForwardedAdminReply> FORWARD =
      new RpcMethod<>(
          840,
          "operations.forwardAdminRequest",
          Callers.MEMBERS,
          ForwardedAdminRequest.parser(),
          ForwardedAdminReply.parser());

  /** A step may scan the index. A silent connection fails the call within seconds. */
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMinutes(30));

  private static final int MAX_RUNNING_REQUEST_COUNT = 256;

  private static final ScopedValue<Runnable> SENDER_CHECK = ScopedValue.newInstance();

  private final ClusterNode cluster;
  private final ForwardingLeases leases;
  private final RpcClient client;
  private final Semaphore permits = new Semaphore(MAX_RUNNING_REQUEST_COUNT);

  public AdminForwarder(ClusterNode cluster, RpcClient client) {
    this.cluster = cluster;
    this.client = client;
    leases = new ForwardingLeases(client);
  }

  /** Returns what throws once a node that forwarded this thread's request may have given up. */
  public static Runnable getSenderCheck() {
    return SENDER_CHECK.orElse(() -> {});
  }

  /** Passes the requests that other nodes forward to {@code router}, if this is an index node. */
  public void serveRequests(RpcServer server, AdminRouter router) {
    if (!isIndexNode()) {
      leases.serveRenewals(server);
      return;
    }
    server.register(
        FORWARD,
        client.getScheduler(),
        (senderNodeId, request) ->
            request.getLeaseId() == 0
                ? runRequest(router, request, () -> {})
                : leases.holdLease(
                    senderNodeId,
                    request.getLeaseId(),
                    check -> runRequest(router, request, check)));
  }

  /** Returns whether this node must forward changes. */
  boolean isNeeded() {
    return !isIndexNode();
  }

  /** Sends a JSON POST request once, and blocks until this node's map has its effect. */
  HttpReply forwardRequest(AdminRequest request) {
    long leaseId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    boolean hasLeases = cluster.getView().getSnapshot().featureVersion() >= FeatureVersion.V5;
    ForwardedAdminRequest forwarded =
        ForwardedAdminRequest.newBuilder()
            .setLeaseId(hasLeases ? leaseId : 0)
            .setUri(request.uri())
            .setAuthorization(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""))
            .setBody(ByteString.copyFrom(request.body()))
            .build();
    ForwardedAdminReply reply =
        Futures.startOn(
                client.getScheduler(),
                () ->
                    leases.grantLease(
                        leaseId, () -> client.call(chooseIndexNode(), FORWARD, forwarded, OPTIONS)))
            .join();
    // The change has been made, so a failed refresh must not turn the reply into an error.
    cluster.getView().refreshToVersion(reply.getMapVersion()).exceptionally(_ -> null).join();
    return new HttpReply(
        reply.getStatusCode(), reply.getContentType(), reply.getBody().toByteArray());
  }

  /** Prefers live nodes, then the default home, and then nodes that are not about to stop. */
  private int chooseIndexNode() {
    ClusterSnapshot snapshot = cluster.getView().getSnapshot();
    String defaultHome = snapshot.getMap().getDefaultHomeRegion();
    return snapshot.getIndexNodes().stream()
        .min(
            Comparator.comparing(
                    (Node node) -> !cluster.getHealth().getHealth(node.getId()).isAlive())
                .thenComparing(node -> !node.getRegion().equals(defaultHome))
                .thenComparing(Node::getIsRestartImminent)
                .thenComparing(Node::getState))
        .orElseThrow()
        .getId();
  }

  private CompletableFuture<ForwardedAdminReply> runRequest(
      AdminRouter router, ForwardedAdminRequest forwarded, Runnable checkSender) {
    var request =
        new AdminRequest(
            HttpMethod.POST,
            forwarded.getUri(),
            new DefaultHttpHeaders()
                .set(HttpHeaderNames.AUTHORIZATION, forwarded.getAuthorization())
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON),
            forwarded.getBody().toByteArray(),
            /* lacksTls= */ false);
    if (!permits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new AdminException(AdminException.UNAVAILABLE, "Too many admin requests are running"));
    }
    return CompletableFuture.supplyAsync(
            () ->
                encodeReply(
                    ScopedValue.where(SENDER_CHECK, checkSender)
                        .call(() -> router.handleRequest(request))),
            Thread::startVirtualThread)
        .whenComplete((_, _) -> permits.release());
  }

  private ForwardedAdminReply encodeReply(HttpReply reply) {
    return ForwardedAdminReply.newBuilder()
        .setStatusCode(reply.statusCode())
        .setContentType(reply.contentType())
        .setBody(ByteString.copyFrom(reply.body()))
        .setMapVersion(cluster.getView().getSnapshot().getVersion())
        .build();
  }

  private boolean isIndexNode() {
    return cluster.getView().getSnapshot().hasRole(cluster.getNodeId(), Role.ROLE_INDEX);
  }
}

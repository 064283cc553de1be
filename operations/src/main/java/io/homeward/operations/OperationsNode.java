package io.homeward.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.cluster.group.LocalGroups;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.EventLoops;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.console.Console;
import io.homeward.operations.erase.Erasures;
import io.homeward.operations.erase.NodeErasure;
import io.homeward.operations.http.AdminForwarder;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.http.AdminServer;
import io.homeward.operations.http.HttpReply;
import io.homeward.operations.online.GroupOperations;
import io.homeward.operations.online.MapRecovery;
import io.homeward.operations.online.NodeOperations;
import io.homeward.operations.online.RegionOperations;
import io.homeward.operations.online.RollingRestart;
import io.homeward.operations.status.LocalState;
import io.homeward.operations.status.NodeReports;
import io.homeward.operations.status.StatusCollector;
import io.homeward.operations.status.StatusGauges;
import io.homeward.protocol.operations.ForceResumeResponse;
import io.homeward.relocation.FsckReport;
import io.homeward.rpc.RpcServer;
import io.homeward.s3.http.ReloadingTlsContext;
import io.homeward.shard.client.witness.LossDetector;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One node's admin API, readiness endpoints and metrics. Construct it once the roles run. */
public final class OperationsNode {
  private static final String METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final OperationsContext context;
  private final AdminRouter router;

  public OperationsNode(
      OperationsContext context,
      LocalRoles roles,
      RpcServer rpcServer,
      PrometheusMeterRegistry meters,
      String authorityCertificate,
      RandomGenerator random) {
    this.context = context;
    var forwarder = new AdminForwarder(context.cluster(), context.rpc());
    router =
        new AdminRouter(
            context.cluster().getView(),
            context.cluster().getVersionCollector(),
            context.rpc().getScheduler()::getEpochMillis,
            forwarder);
    var localState = new LocalState(context.cluster(), roles, meters);
    registerRpcMethods(rpcServer, localState, roles.lossDetector());
    NodeErasure.registerMethod(rpcServer, context.rpc().getScheduler(), roles.clearMemoryCaches());
    new IndexFileCheck(context).registerMethod(rpcServer);
    router.addHealthCheck(
        "/live",
        query ->
            query.has("member") && context.getSnapshot().isRemoved(context.cluster().getNodeId())
                ? HttpReply.createText(HttpURLConnection.HTTP_GONE, "removed\n")
                : HttpReply.createText(HttpReply.OK, "live\n"));
    router.addHealthCheck(
        "/ready/uploads", query -> checkReadiness(query, localState::isReadyForUploads));
    router.addHealthCheck(
        "/ready/reads", query -> checkReadiness(query, localState::isReadyForReads));
    router.addPage("/metrics", () -> scrapeMetrics(meters));
    router.addPage("/metrics/cluster", this::scrapeClusterMetrics);
    router.addMethod(AdminMethods.GET_STATUS, _ -> StatusCollector.collectStatus(context));
    router.addMethod(AdminMethods.LOCATE_OBJECT, new ObjectLocator(context, random)::locateObject);
    var usage = new UsageCollector(context);
    router.addMethod(AdminMethods.GET_BUCKET_USAGE, usage::getUsage);
    router.addMethod(AdminMethods.LIST_USAGES, _ -> usage.listUsages().join());
    router.permitMonitoring(AdminMethods.GET_BUCKET_USAGE, AdminMethods.LIST_USAGES);
    router.addMethod(
        AdminMethods.LIST_LOST_KEYS, page -> new LostKeyFinder(context).listLostKeys(page));
    router.addMethod(
        AdminMethods.CHECK_CONSISTENCY,
        request ->
            request.skipStandbys()
                ? new StandbyCheck(context)
                    .omitFormerHomes(checkConsistency(request.verifyBlocks()))
                : new StandbyCheck(context)
                    .addComparisons(
                        new MasterKeyCheck(context)
                            .addFindings(checkConsistency(request.verifyBlocks()))));
    router.requireClientHeader(AdminMethods.CHECK_CONSISTENCY);
    router.permitMonitoring(
        AdminMethods.GET_STATUS, AdminMethods.LOCATE_OBJECT, AdminMethods.LIST_BUCKETS);
    new AccessAdmin(context).registerRoutes(router);
    new StandbyAdmin(context).registerRoutes(router);
    new NotificationAdmin(context).registerRoutes(router);
    new BootstrapAdmin(context, authorityCertificate).registerRoutes(router);
    new NodeOperations(context).registerRoutes(router);
    new RegionOperations(context).registerRoutes(router);
    new GroupOperations(context).registerRoutes(router);
    router.addMethod(AdminMethods.ERASE, new Erasures(context)::startOrDescribe);
    new MapRecovery(context).registerRoutes(router);
    new RollingRestart(context).registerRoutes(router);
    Console.registerRoutes(router, context);
    forwarder.serveRequests(rpcServer, router);
  }

  /** Opens the admin port, with HTTPS if {@code tls} is present. The caller closes the server. */
  public AdminServer startServer(
      EventLoops loops, InetSocketAddress address, Optional<ReloadingTlsContext> tls) {
    return new AdminServer(router, loops, address, tls);
  }

  /** Returns what the admin port serves. */
  public AdminRouter getRouter() {
    return router;
  }

  private void registerRpcMethods(
      RpcServer rpcServer, LocalState localState, LossDetector lossDetector) {
    rpcServer.register(
        OperationsMethods.ACCEPT_LOSS,
        context.rpc().getScheduler(),
        (_, request) -> {
          if (request.getGroupId() == ClusterSnapshot.MAP_GROUP_ID) {
            context.cluster().getMapCopy().acceptLoss();
          } else {
            lossDetector.acceptLoss(request.getGroupId());
          }
          return CompletableFuture.completedFuture(ForceResumeResponse.getDefaultInstance());
        });
    rpcServer.register(
        OperationsMethods.GET_NODE_STATE,
        context.rpc().getScheduler(),
        (_, _) -> localState.describeNode());
    rpcServer.register(
        OperationsMethods.FORCE_RESUME,
        context.rpc().getScheduler(),
        (_, request) -> {
          LocalGroups groups = context.cluster().getGroups();
          return (request.getMayStartEmpty()
                  ? groups.forceResumeOrRecreate(request.getGroupId())
                  : groups.forceResume(request.getGroupId(), request.getVoterNodeIdsList()))
              .thenApply(_ -> ForceResumeResponse.getDefaultInstance());
        });
  }

  /** The index files come first, so that the scan of the rows does not hide what it runs into. */
  private FsckReport checkConsistency(boolean verifiesBlocks) {
    IndexFileCheck.Findings findings = new IndexFileCheck(context).checkNodes(verifiesBlocks);
    return findings.addTo(
        context.callReplication(admin -> admin.checkConsistency(verifiesBlocks)).join(),
        NodeReports.collect(context).listStorageFaults());
  }

  private HttpReply scrapeClusterMetrics() {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      var usages = new UsageCollector(context).listUsages();
      StatusGauges.register(StatusCollector.collectStatus(context), meters);
      StatusGauges.registerUsages(usages.join().buckets(), meters);
      return scrapeMetrics(meters);
    } finally {
      meters.close();
    }
  }

  private static HttpReply scrapeMetrics(PrometheusMeterRegistry meters) {
    return new HttpReply(HttpReply.OK, METRICS_CONTENT_TYPE, meters.scrape().getBytes(UTF_8));
  }

  private HttpReply checkReadiness(JsonNode query, Predicate<String> isReadyForHome) {
    boolean isWithdrawn = context.cluster().getSlowness().getGatewayWithdrawal().isWithdrawn();
    return isReadyForHome.test(query.path("home").asText())
            && (!isWithdrawn || query.has("even_if_slow"))
        ? HttpReply.createText(HttpReply.OK, "ready\n")
        : HttpReply.createText(AdminException.UNAVAILABLE, "not ready\n");
  }
}

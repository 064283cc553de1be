package io.homeward.operations.console;

import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.common.Scheduler;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMethod;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.console.UploadActivity;
import io.homeward.protocol.console.UploadActivityRequest;
import io.homeward.protocol.console.UploadRate;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.homeward.s3.activity.UploadActivities;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the recent uploads of all gateways. */
public final class UploadActivityCollector {
  static final AdminMethod<Empty, Report> METHOD =
      new AdminMethod<>("/api/uploads", AdminMethod.Kind.QUERY, Empty.class, Report.class);

  private static final RpcMethod<UploadActivityRequest, UploadActivity> GET_ACTIVITY =
      new RpcMethod<>(
          850,
          "console.getUploadActivity",
          Callers.MEMBERS,
          UploadActivityRequest.parser(),
          UploadActivity.parser());
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  /** The answer of {@code GET /api/uploads}. It omits regions from which no gateway answered. */
  public record Report(
      Map<String, RegionUploads> regions,
      List<Rate> accessKeys,
      List<Rate> prefixes,
      List<String> buckets) {}

  /** The latencies are null without uploads. */
  public record RegionUploads(
      double uploadsPerSecond,
      double bytesPerSecond,
      @Nullable Long p50Millis,
      @Nullable Long p99Millis) {}

  public record Rate(String name, double uploadsPerSecond, double bytesPerSecond) {}

  private UploadActivityCollector() {}

  /** Lets consoles ask this gateway for its uploads. */
  public static void registerGateway(
      RpcServer rpcServer, Scheduler scheduler, Supplier<UploadActivity> getActivity) {
    rpcServer.register(
        GET_ACTIVITY, scheduler, (_, _) -> CompletableFuture.completedFuture(getActivity.get()));
  }

  /** Blocks until every gateway that is not known to be down has answered or timed out. */
  static Report collectReport(OperationsContext context) {
    Map<String, UploadActivity> activitiesByRegion = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        context.getSnapshot().getNodes().stream()
            .filter(node -> node.getRolesList().contains(Role.ROLE_GATEWAY))
            .filter(
                node ->
                    context.cluster().getHealth().getHealth(node.getId()).liveness()
                        != Liveness.DOWN)
            .map(node -> addActivity(context, node, activitiesByRegion))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls).exceptionally(_ -> null).join();
    Map<String, RegionUploads> regions = new TreeMap<>();
    activitiesByRegion.forEach((region, activity) -> regions.put(region, describeRegion(activity)));
    UploadActivity all = UploadActivities.merge(List.copyOf(activitiesByRegion.values()));
    return new Report(
        regions,
        describeRates(all.getAccessKeysList()),
        describeRates(all.getPrefixesList()),
        context.getSnapshot().getBuckets().stream().map(Bucket::getName).sorted().toList());
  }

  private static CompletableFuture<Void> addActivity(
      OperationsContext context, Node gateway, Map<String, UploadActivity> activitiesByRegion) {
    return context
        .rpc()
        .call(gateway.getId(), GET_ACTIVITY, UploadActivityRequest.getDefaultInstance(), OPTIONS)
        .thenAccept(
            activity ->
                activitiesByRegion.merge(
                    gateway.getRegion(),
                    activity,
                    (first, second) -> UploadActivities.merge(List.of(first, second))));
  }

  private static RegionUploads describeRegion(UploadActivity activity) {
    return new RegionUploads(
        activity.getTotal().getUploadsPerSecond(),
        activity.getTotal().getBytesPerSecond(),
        UploadActivities.findLatencyMillis(activity, 0.5).orElse(null),
        UploadActivities.findLatencyMillis(activity, 0.99).orElse(null));
  }

  private static List<Rate> describeRates(List<UploadRate> rates) {
    return rates.stream()
        .map(rate -> new Rate(rate.getName(), rate.getUploadsPerSecond(), rate.getBytesPerSecond()))
        .toList();
  }
}

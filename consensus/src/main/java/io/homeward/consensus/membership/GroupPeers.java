package io.homeward.consensus.membership;

import com.google.protobuf.MessageLite;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.consensus.ReplicaReport;
import io.homeward.protocol.consensus.ReportRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Calls the replicas of one group, this node's included. Futures complete on {@code scheduler}. */
public record GroupPeers(int groupId, RpcClient rpcClient, Scheduler scheduler) {
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      int nodeId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    var options = new CallOptions(TrafficClass.CONSENSUS, timeout);
    return Futures.completeOn(scheduler, rpcClient.call(nodeId, method, request, options));
  }

  /** Returns the reports that arrive in time, by node id. A leader's report ends the wait. */
  CompletableFuture<Map<Integer, ReplicaReport>> collectReports(
      Collection<Integer> nodeIds,
      RpcMethod<ReportRequest, ReplicaReport> method,
      Duration timeout) {
    var result = new CompletableFuture<Map<Integer, ReplicaReport>>();
    Map<Integer, ReplicaReport> reports = new TreeMap<>();
    ReportRequest request = ReportRequest.newBuilder().setGroupId(groupId).build();
    List<CompletableFuture<Void>> calls =
        nodeIds.stream()
            .map(
                nodeId ->
                    call(nodeId, method, request, timeout)
                        .thenAccept(
                            report -> {
                              reports.put(nodeId, report);
                              if (ReplicaReports.isLeader(report)) {
                                result.complete(Map.copyOf(reports));
                              }
                            }))
            .toList();
    Futures.collectAll(calls).whenComplete((_, _) -> result.complete(Map.copyOf(reports)));
    return result;
  }
}

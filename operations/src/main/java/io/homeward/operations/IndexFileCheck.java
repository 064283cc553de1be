package io.homeward.operations;

import io.homeward.cluster.group.LocalGroups;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.operations.CheckIndexFilesRequest;
import io.homeward.protocol.operations.CheckIndexFilesResponse;
import io.homeward.relocation.FsckReport;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The part of {@code fsck} that checks the files of the index replicas. */
record IndexFileCheck(OperationsContext context) {
  private static final CallOptions REPORT_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(10));
  private static final CallOptions VERIFY_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofHours(12));

  /** What the index nodes answered. */
  record Findings(List<String> faults, List<String> uncheckedNodes) {
    FsckReport addTo(FsckReport report, List<String> storageFaults) {
      return report.withIndexFindings(faults, uncheckedNodes, storageFaults);
    }
  }

  void registerMethod(RpcServer rpcServer) {
    rpcServer.register(
        OperationsMethods.CHECK_INDEX_FILES,
        context.rpc().getScheduler(),
        (_, request) -> checkLocalReplicas(request.getVerifiesBlocks()));
  }

  /** Asks every index node that is not known to be down. Blocks. */
  Findings checkNodes(boolean verifiesBlocks) {
    var request = CheckIndexFilesRequest.newBuilder().setVerifiesBlocks(verifiesBlocks).build();
    CallOptions options = verifiesBlocks ? VERIFY_OPTIONS : REPORT_OPTIONS;
    Map<String, CompletableFuture<CheckIndexFilesResponse>> callsByName = new LinkedHashMap<>();
    for (Node node : context.getSnapshot().getNodes()) {
      if (node.getRolesList().contains(Role.ROLE_INDEX)
          && !context.cluster().getHealth().isDown(node.getId())) {
        callsByName.put(
            node.getName(),
            context
                .rpc()
                .call(node.getId(), OperationsMethods.CHECK_INDEX_FILES, request, options));
      }
    }
    var findings = new Findings(new ArrayList<>(), new ArrayList<>());
    callsByName.forEach(
        (name, call) -> {
          try {
            call.join()
                .getFaultsByGroupIdMap()
                .forEach(
                    (groupId, fault) ->
                        findings
                            .faults()
                            .add("group %d on %s: %s".formatted(groupId, name, fault)));
          } catch (CompletionException _) {
            findings.uncheckedNodes().add("index files of " + name);
          }
        });
    return findings;
  }

  private CompletableFuture<CheckIndexFilesResponse> checkLocalReplicas(boolean verifiesBlocks) {
    LocalGroups groups = context.cluster().getGroups();
    var response = CheckIndexFilesResponse.newBuilder();
    CompletableFuture<Void> checks = CompletableFuture.completedFuture(null);
    for (int groupId : groups.getGroupIds()) {
      checks =
          checks
              .thenCompose(
                  _ -> verifiesBlocks ? groups.verifyFiles(groupId) : groups.findDiskFault(groupId))
              .thenAccept(fault -> fault.ifPresent(f -> response.putFaultsByGroupId(groupId, f)));
    }
    return Futures.completeOn(
        context.rpc().getScheduler(), checks.thenApply(_ -> response.build()));
  }
}

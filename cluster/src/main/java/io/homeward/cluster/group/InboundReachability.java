package io.homeward.cluster.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.BoolValue;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.ClusterView;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the voters of the groups that this node leads to call it back. A leader's Raft messages use
 * only its outbound connections, so Raft does not depose one that accepts no requests. Runs on the
 * client's scheduler.
 */
public final class InboundReachability {
  private static final CallOptions CALLBACK_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));
  private static final CallOptions PROBE_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, CALLBACK_OPTIONS.timeout().plusSeconds(1));

  /** One failed callback may be due to a pause of either process. */
  private static final int MIN_FAILED_CALLBACK_COUNT = 2;

  private final int nodeId;
  private final ClusterView view;
  private final RpcClient client;
  private final Set<Integer> awaitedNodeIds = new HashSet<>();

  /** The consecutive failed callbacks of each voter that answered its last probe. */
  private final Map<Integer, Integer> failureCountsByNodeId = new HashMap<>();

  public InboundReachability(int nodeId, ClusterView view, RpcClient client, RpcServer server) {
    this.nodeId = nodeId;
    this.view = view;
    this.client = client;
    server.register(ClusterMethods.PROBE_REACHABILITY, client.getScheduler(), this::handleProbe);
  }

  /** Sends a probe to each voter of {@code ledGroupIds} that has none in flight. */
  void probeVoters(List<Integer> ledGroupIds) {
    Set<Integer> voterIds = new TreeSet<>();
    ledGroupIds.forEach(groupId -> voterIds.addAll(listOtherVoterIds(groupId)));
    failureCountsByNodeId.keySet().retainAll(voterIds);
    for (int voterId : voterIds) {
      if (awaitedNodeIds.add(voterId)) {
        sendProbe(voterId);
      }
    }
  }

  /** Returns whether most of the group's other voters that answer cannot call this node. */
  boolean isUnreachableInGroup(int groupId) {
    List<Integer> failureCounts =
        listOtherVoterIds(groupId).stream()
            .filter(failureCountsByNodeId::containsKey)
            .map(voterId -> failureCountsByNodeId.getOrDefault(voterId, 0))
            .toList();
    return 2 * failureCounts.stream().filter(count -> count >= MIN_FAILED_CALLBACK_COUNT).count()
        > failureCounts.size();
  }

  private List<Integer> listOtherVoterIds(int groupId) {
    return view.getSnapshot().findPlacement(groupId).stream()
        .flatMap(placement -> placement.getVoterNodeIdsList().stream())
        .filter(voterId -> voterId != nodeId)
        .toList();
  }

  private void sendProbe(int voterId) {
    client
        .call(voterId, ClusterMethods.PROBE_REACHABILITY, BoolValue.of(true), PROBE_OPTIONS)
        .whenComplete(
            (isReachable, failure) -> {
              awaitedNodeIds.remove(voterId);
              if (failure != null) {
                failureCountsByNodeId.remove(voterId);
              } else if (isReachable.getValue()) {
                failureCountsByNodeId.put(voterId, 0);
              } else {
                failureCountsByNodeId.merge(voterId, 1, Integer::sum);
              }
            });
  }

  private CompletableFuture<BoolValue> handleProbe(int sourceNodeId, BoolValue needsCallback) {
    if (!needsCallback.getValue()) {
      return completedFuture(BoolValue.of(true));
    }
    return client
        .call(
            sourceNodeId, ClusterMethods.PROBE_REACHABILITY, BoolValue.of(false), CALLBACK_OPTIONS)
        .handle(
            (_, failure) -> BoolValue.of(failure == null || !RpcException.isUnanswered(failure)));
  }
}

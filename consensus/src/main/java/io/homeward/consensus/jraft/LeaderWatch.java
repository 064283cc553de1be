package io.homeward.consensus.jraft;

import io.homeward.common.Futures;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Starts elections as soon as a leader's process has ended, which shows as a closed connection that
 * cannot be reopened. A wrong guess deposes nobody, since a pre-vote needs a majority that agrees.
 * Any thread may call it.
 */
final class LeaderWatch {
  private static final CallOptions PROBE_OPTIONS =
      new CallOptions(TrafficClass.CONSENSUS, Duration.ofSeconds(1));

  private final RpcClient rpcClient;
  private final Set<ElectionSchedule> schedules = ConcurrentHashMap.newKeySet();

  LeaderWatch(RpcClient rpcClient) {
    this.rpcClient = rpcClient;
    rpcClient.addCloseListener(this::probeNode);
  }

  void addSchedule(ElectionSchedule schedule) {
    schedules.add(schedule);
  }

  void removeSchedule(ElectionSchedule schedule) {
    schedules.remove(schedule);
  }

  /** A running node answers the empty request with an error. */
  private void probeNode(int nodeId) {
    if (schedules.stream().noneMatch(schedule -> schedule.isFollowing(nodeId))) {
      return;
    }
    rpcClient
        .call(nodeId, JraftRuntime.RAFT_METHOD, RaftRequest.getDefaultInstance(), PROBE_OPTIONS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && Futures.unwrap(failure) instanceof RpcException rpcFailure
                  && rpcFailure.getReason() == RpcException.Reason.NOT_SENT) {
                schedules.forEach(schedule -> schedule.expireLeader(nodeId));
              }
            });
  }
}

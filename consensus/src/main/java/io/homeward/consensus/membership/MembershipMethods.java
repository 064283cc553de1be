package io.homeward.consensus.membership;

import io.homeward.protocol.consensus.DepartureRequest;
import io.homeward.protocol.consensus.DepartureResponse;
import io.homeward.protocol.consensus.JoinRequest;
import io.homeward.protocol.consensus.JoinResponse;
import io.homeward.protocol.consensus.ReplicaReport;
import io.homeward.protocol.consensus.ReportRequest;
import io.homeward.protocol.consensus.ResumeRequest;
import io.homeward.protocol.consensus.ResumeResponse;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.auth.Callers;

/** The calls with which replicas find, join and resume their group. */
public final class MembershipMethods {
  public static final RpcMethod<ReportRequest, ReplicaReport> INSPECT =
      new RpcMethod<>(
          101,
          "consensus.inspect",
          Callers.INDEX_NODES,
          ReportRequest.parser(),
          ReplicaReport.parser());

  /** Stops a replica that knows no leader, reserves a new identity, and reports its final log. */
  public static final RpcMethod<ReportRequest, ReplicaReport> FREEZE =
      new RpcMethod<>(
          102,
          "consensus.freeze",
          Callers.INDEX_NODES,
          ReportRequest.parser(),
          ReplicaReport.parser());

  public static final RpcMethod<ResumeRequest, ResumeResponse> RESUME =
      new RpcMethod<>(
          103,
          "consensus.resume",
          Callers.INDEX_NODES,
          ResumeRequest.parser(),
          ResumeResponse.parser());

  public static final RpcMethod<JoinRequest, JoinResponse> JOIN =
      new RpcMethod<>(
          104, "consensus.join", Callers.INDEX_NODES, JoinRequest.parser(), JoinResponse.parser());

  public static final RpcMethod<DepartureRequest, DepartureResponse> CONFIRM_DEPARTURE =
      new RpcMethod<>(
          105,
          "consensus.confirmDeparture",
          Callers.INDEX_NODES,
          DepartureRequest.parser(),
          DepartureResponse.parser());

  private MembershipMethods() {}
}

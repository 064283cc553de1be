package io.homeward.cluster;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import io.homeward.cluster.map.UpgradeBarrier;
import io.homeward.protocol.cluster.AnnouncementResponse;
import io.homeward.protocol.cluster.BootstrapRequest;
import io.homeward.protocol.cluster.BootstrapResponse;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.FeatureRequest;
import io.homeward.protocol.cluster.FeatureResponse;
import io.homeward.protocol.cluster.FeatureState;
import io.homeward.protocol.cluster.HeartbeatRequest;
import io.homeward.protocol.cluster.HeartbeatResponse;
import io.homeward.protocol.cluster.HistoryRequest;
import io.homeward.protocol.cluster.HistoryResponse;
import io.homeward.protocol.cluster.HomeLeaseGrant;
import io.homeward.protocol.cluster.HomeLeaseState;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.protocol.cluster.MapRequest;
import io.homeward.protocol.cluster.MapResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.auth.Caller;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.auth.PeerIdentity;
import java.util.Set;

/** The remote operations of this module. */
public final class ClusterMethods {
  public static final RpcMethod<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
      new RpcMethod<>(
          200,
          "cluster.heartbeat",
          Callers.CERTIFICATE_HOLDERS,
          HeartbeatRequest.parser(),
          HeartbeatResponse.parser());

  /** Returns any node's copy of the map, which may lag. */
  public static final RpcMethod<MapCopyRequest, ClusterMap> GET_MAP_COPY =
      new RpcMethod<>(
          201,
          "cluster.getMapCopy",
          Callers.CERTIFICATE_HOLDERS,
          MapCopyRequest.parser(),
          ClusterMap.parser());

  /** Reads or replaces the map at the leader of its group. */
  public static final RpcMethod<MapRequest, MapResponse> ACCESS_MAP =
      new RpcMethod<>(
          202,
          "cluster.accessMap",
          Callers.CERTIFICATE_HOLDERS,
          MapRequest.parser(),
          MapResponse.parser());

  /** Adds or updates the caller's own entry in the map. */
  public static final RpcMethod<Node, AnnouncementResponse> ANNOUNCE_NODE =
      new RpcMethod<>(
          203,
          "cluster.announceNode",
          ClusterMethods::isOwnEntry,
          Node.parser(),
          AnnouncementResponse.parser());

  public static final RpcMethod<FeatureRequest, FeatureResponse> PREPARE_FEATURE_VERSION =
      new RpcMethod<>(
          204,
          "cluster.prepareFeatureVersion",
          Callers.INDEX_NODES,
          FeatureRequest.parser(),
          FeatureResponse.parser());

  /** Delivers a newer map to a node that does not know the caller. */
  public static final RpcMethod<ClusterMap, Empty> OFFER_MAP =
      new RpcMethod<>(
          205,
          "cluster.offerMap",
          Callers.CERTIFICATE_HOLDERS,
          ClusterMap.parser(),
          Empty.parser());

  /** See {@link UpgradeBarrier}, which recognizes releases before 0.4.0 by its absence. */
  public static final RpcMethod<Empty, FeatureState> GET_FEATURE_VERSION =
      new RpcMethod<>(
          209,
          "cluster.getFeatureVersion",
          Callers.CERTIFICATE_HOLDERS,
          Empty.parser(),
          FeatureState.parser());

  /** Since feature version 4. Opens a replica of the map, which a forced resume makes a voter. */
  public static final RpcMethod<Empty, Empty> OPEN_MAP_REPLICA =
      new RpcMethod<>(
          250, "cluster.openMapReplica", Callers.INDEX_NODES, Empty.parser(), Empty.parser());

  public static final RpcMethod<HistoryRequest, HistoryResponse> GET_HISTORY =
      new RpcMethod<>(
          210,
          "cluster.getHistory",
          Callers.CERTIFICATE_HOLDERS,
          HistoryRequest.parser(),
          HistoryResponse.parser());

  public static final RpcMethod<BootstrapRequest, BootstrapResponse> PREPARE_FOUNDING =
      new RpcMethod<>(
          211,
          "cluster.prepareFounding",
          Callers.INDEX_NODES,
          BootstrapRequest.parser(),
          BootstrapResponse.parser());

  /** Returns an index node's uncorrected time, in milliseconds since the epoch. */
  public static final RpcMethod<Empty, Int64Value> READ_SYSTEM_CLOCK =
      new RpcMethod<>(
          230, "cluster.readSystemClock", Callers.INDEX_NODES, Empty.parser(), Int64Value.parser());

  /**
   * If the request is true, the receiver calls the caller back with false. The response is false if
   * that callback got no response.
   */
  public static final RpcMethod<BoolValue, BoolValue> PROBE_REACHABILITY =
      new RpcMethod<>(
          240,
          "cluster.probeReachability",
          Callers.INDEX_NODES,
          BoolValue.parser(),
          BoolValue.parser());

  /**
   * Since feature version 4. Returns a voter's map version, or 0 while it may have forgotten one.
   */
  public static final RpcMethod<Empty, UInt64Value> GRANT_LEASE =
      new RpcMethod<>(
          241, "cluster.grantLease", Callers.INDEX_NODES, Empty.parser(), UInt64Value.parser());

  /** Since feature version 5. Asks for a lease for the caller's home. */
  public static final RpcMethod<Empty, HomeLeaseGrant> GRANT_HOME_LEASE =
      new RpcMethod<>(
          242,
          "cluster.grantHomeLease",
          Callers.INDEX_NODES,
          Empty.parser(),
          HomeLeaseGrant.parser());

  /** Since feature version 5. The request names the home. */
  public static final RpcMethod<StringValue, HomeLeaseState> INSPECT_HOME_LEASE =
      new RpcMethod<>(
          243,
          "cluster.inspectHomeLease",
          Callers.INDEX_NODES,
          StringValue.parser(),
          HomeLeaseState.parser());

  /** The methods with which a node finds its history, which are served across histories. */
  public static final Set<Integer> OPEN_METHOD_IDS =
      Set.of(GET_MAP_COPY.id(), GET_FEATURE_VERSION.id(), GET_HISTORY.id(), PREPARE_FOUNDING.id());

  private ClusterMethods() {}

  /** The roles of a node that is already in the map are ignored. */
  private static boolean isOwnEntry(Caller caller, Node node) {
    PeerIdentity identity = caller.identity();
    return node.getId() == identity.nodeId()
        && node.getCertificateIssuedSeconds() == identity.certificateIssuedSeconds()
        && (Callers.MEMBERS.includes(caller) || identity.mayJoinWith(node.getRolesList()));
  }
}

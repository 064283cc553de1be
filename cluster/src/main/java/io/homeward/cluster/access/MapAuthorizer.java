package io.homeward.cluster.access;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.auth.Caller;
import io.homeward.rpc.auth.PeerAuthorizer;
import io.homeward.rpc.auth.PeerIdentity;
import io.homeward.rpc.auth.RefusalException;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Authorizes peers by this node's copy of the cluster map. */
public final class MapAuthorizer implements PeerAuthorizer {
  private final int nodeId;
  private final Supplier<ClusterSnapshot> getSnapshot;
  private final IntSupplier getFeatureVersion;

  public MapAuthorizer(
      int nodeId, Supplier<ClusterSnapshot> getSnapshot, IntSupplier getFeatureVersion) {
    this.nodeId = nodeId;
    this.getSnapshot = getSnapshot;
    this.getFeatureVersion = getFeatureVersion;
  }

  @Override
  public void checkPeer(PeerIdentity peer) {
    var _ = getRoles(getSnapshot.get(), peer);
  }

  @Override
  public Caller admitCaller(PeerIdentity peer, int supportedFeatureVersion) {
    ClusterSnapshot snapshot = getSnapshot.get();
    List<Role> roles = getRoles(snapshot, peer);
    if (supportedFeatureVersion < getFeatureVersion()) {
      throw new RefusalException(
          Refusal.REFUSAL_RELEASE_TOO_OLD,
          "The cluster has featureVersion=%d, but nodeId=%d supports only %d; upgrade it"
              .formatted(getFeatureVersion(), peer.nodeId(), supportedFeatureVersion));
    }
    return new Caller(peer, roles);
  }

  @Override
  public int getFeatureVersion() {
    return getFeatureVersion.getAsInt();
  }

  @Override
  public int getSupportedFeatureVersion() {
    return FeatureVersion.LATEST;
  }

  private List<Role> getRoles(ClusterSnapshot snapshot, PeerIdentity peer) {
    if (snapshot.isRemoved(nodeId)) {
      throw new RefusalException(Refusal.REFUSAL_NOT_PERMITTED, describeRemoval(nodeId));
    }
    Node entry = snapshot.findNode(peer.nodeId()).orElse(Node.getDefaultInstance());
    if (entry.getState() == NodeState.NODE_STATE_REMOVED) {
      throw new RefusalException(Refusal.REFUSAL_NODE_REMOVED, describeRemoval(peer.nodeId()));
    }
    if (peer.certificateIssuedSeconds() < entry.getCertificateIssuedSeconds()) {
      throw new RefusalException(
          Refusal.REFUSAL_CERTIFICATE_REPLACED,
          "The certificate of node=%s has been replaced by a newer one".formatted(entry.getName()));
    }
    return entry.getRolesList();
  }

  private static String describeRemoval(int removedNodeId) {
    return "nodeId=%d has been removed from the cluster".formatted(removedNodeId);
  }
}

package io.homeward.cluster.access;

import io.homeward.cluster.NodeEnvironment;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.auth.PeerIdentity;

/**
 * Decides which copies of the map are authentic. The map's leader signs each version, so any node
 * may pass it on, but only an index node can author one.
 */
public final class MapTrust {
  private final NodeEnvironment environment;

  public MapTrust(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Returns {@code map} with this node's signature. */
  public ClusterMap signMap(ClusterMap map) {
    return map.toBuilder().setSignature(environment.signer().sign(getSignedBytes(map))).build();
  }

  /** Returns whether a node with the map {@code own} may adopt what {@code sourceNodeId} sent. */
  public boolean isAuthentic(ClusterSnapshot own, ClusterSnapshot received, int sourceNodeId) {
    if (isAuthor(own, received, sourceNodeId)) {
      return true;
    }
    ClusterMap map = received.getMap();
    return environment
        .signer()
        .verifySignature(getSignedBytes(map), map.getSignature())
        .filter(
            signer ->
                (isAuthor(own, received, signer.nodeId()) || isLaterIndexNode(own, signer))
                    && !isReplaced(own, signer))
        .isPresent();
  }

  private boolean isAuthor(ClusterSnapshot own, ClusterSnapshot received, int nodeId) {
    return own.findNode(nodeId).isPresent()
        ? own.hasRole(nodeId, Role.ROLE_INDEX)
        : environment.homePeerIds().contains(nodeId) && received.hasRole(nodeId, Role.ROLE_INDEX);
  }

  private static boolean isLaterIndexNode(ClusterSnapshot own, PeerIdentity signer) {
    return own.findNode(signer.nodeId()).isEmpty()
        && signer.certifiedRoles().contains(Role.ROLE_INDEX);
  }

  private static boolean isReplaced(ClusterSnapshot own, PeerIdentity signer) {
    return own.findNode(signer.nodeId())
        .filter(node -> signer.certificateIssuedSeconds() < node.getCertificateIssuedSeconds())
        .isPresent();
  }

  private static byte[] getSignedBytes(ClusterMap map) {
    return map.toBuilder().clearSignature().build().toByteArray();
  }
}

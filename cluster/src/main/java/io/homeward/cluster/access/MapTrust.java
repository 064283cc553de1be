package io.homeward.cluster.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import io.homeward.cluster.NodeEnvironment;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.NodeSignature;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.auth.PeerIdentity;
import java.util.function.Supplier;

/**
 * Decides which copies of the map are authentic. The map's leader signs each version, so any node
 * may pass it on, but only an index node can author one.
 */
public final class MapTrust {
  /** No serialized map has this content, so its signature authenticates none. */
  private static final byte[] SENDER_PROOF_CONTENT = "\0Homeward map sender".getBytes(UTF_8);

  private final Supplier<NodeSignature> senderProof;
  private final NodeEnvironment environment;

  public MapTrust(NodeEnvironment environment) {
    this.environment = environment;
    senderProof = Suppliers.memoize(() -> environment.signer().sign(SENDER_PROOF_CONTENT));
  }

  /** Returns {@code map} with this node's signature. */
  public ClusterMap signMap(ClusterMap map) {
    return map.toBuilder().setSignature(environment.signer().sign(getSignedBytes(map))).build();
  }

  /**
   * Lets a new node, which gets no signed map, recognize this index node by its certificate. None
   * of the index nodes in its initial map, and no node of the first home, may be left.
   */
  public ClusterMap addSenderProof(ClusterMap map) {
    return map.hasSignature() ? map : map.toBuilder().setSenderProof(senderProof.get()).build();
  }

  /** Returns whether a node with the map {@code own} may adopt what {@code sourceNodeId} sent. */
  public boolean isAuthentic(ClusterSnapshot own, ClusterSnapshot received, int sourceNodeId) {
    if (isAuthor(own, received, sourceNodeId) || hasSenderProof(own, received, sourceNodeId)) {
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

  private boolean hasSenderProof(ClusterSnapshot own, ClusterSnapshot received, int sourceNodeId) {
    return received.getMap().hasSenderProof()
        && environment
            .signer()
            .verifySignature(SENDER_PROOF_CONTENT, received.getMap().getSenderProof())
            .filter(signer -> signer.nodeId() == sourceNodeId && isLaterIndexNode(own, signer))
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

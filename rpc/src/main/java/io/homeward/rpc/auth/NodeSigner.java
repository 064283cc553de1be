package io.homeward.rpc.auth;

import io.homeward.protocol.cluster.NodeSignature;
import java.util.Optional;

/** Signs as this node, and verifies other nodes' signatures. Any thread may call. */
public interface NodeSigner {
  /** Returns this node's identity as other nodes see it. */
  PeerIdentity getIdentity();

  NodeSignature sign(byte[] content);

  /** Returns the signer, if a certificate of the cluster's authority has signed {@code content}. */
  Optional<PeerIdentity> verifySignature(byte[] content, NodeSignature signature);
}

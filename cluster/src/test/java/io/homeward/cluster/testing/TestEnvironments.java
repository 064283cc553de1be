package io.homeward.cluster.testing;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.homeward.cluster.NodeEnvironment;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeSignature;
import io.homeward.rpc.auth.NodeSigner;
import io.homeward.rpc.auth.PeerIdentity;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;

/** The environments of simulated nodes, which have no certificates. */
public final class TestEnvironments {
  private TestEnvironments() {}

  /** Returns an environment without a data directory, in which a fatal error fails the test. */
  public static NodeEnvironment createEnvironment(int nodeId) {
    return new NodeEnvironment(
        createSigner(new PeerIdentity(nodeId, 0)),
        Set.of(),
        _ -> {},
        failure -> {
          throw new AssertionError(failure);
        });
  }

  /** Returns a signer whose signature is a checksum of the content and the signer's id. */
  public static NodeSigner createSigner(PeerIdentity identity) {
    return new ChecksumSigner(identity);
  }

  private record ChecksumSigner(PeerIdentity getIdentity) implements NodeSigner {
    @Override
    public NodeSignature sign(byte[] content) {
      return NodeSignature.newBuilder()
          .setNodeId(getIdentity.nodeId())
          .setCertificate(
              Node.newBuilder()
                  .setCertificateIssuedSeconds(getIdentity.certificateIssuedSeconds())
                  .addAllRoles(getIdentity.certifiedRoles())
                  .build()
                  .toByteString())
          .setValue(computeChecksum(content, getIdentity.nodeId()))
          .build();
    }

    @Override
    public Optional<PeerIdentity> verifySignature(byte[] content, NodeSignature signature) {
      return signature.getValue().equals(computeChecksum(content, signature.getNodeId()))
          ? Optional.of(parseIdentity(signature))
          : Optional.empty();
    }

    private static PeerIdentity parseIdentity(NodeSignature signature) {
      try {
        Node certificate = Node.parseFrom(signature.getCertificate());
        return new PeerIdentity(
            signature.getNodeId(),
            certificate.getCertificateIssuedSeconds(),
            Set.copyOf(certificate.getRolesList()));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static ByteString computeChecksum(byte[] content, int nodeId) {
      return ByteString.copyFrom(Hashing.murmur3_128(nodeId).hashBytes(content).asBytes());
    }
  }
}

package io.homeward.rpc.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.homeward.protocol.cluster.NodeSignature;
import io.homeward.rpc.auth.NodeSigner;
import io.homeward.rpc.auth.PeerIdentity;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Optional;

/** Signs with the key of a node's TLS certificate. */
final class CertificateSigner implements NodeSigner {
  private static final String ALGORITHM = "SHA256withECDSA";

  /** Keeps these signatures apart from those of TLS handshakes. */
  private static final byte[] CONTEXT = "Homeward node signature\0".getBytes(US_ASCII);

  private final int nodeId;
  private final PrivateKey key;
  private final X509Certificate certificate;
  private final X509Certificate authority;

  CertificateSigner(
      int nodeId, PrivateKey key, X509Certificate certificate, X509Certificate authority) {
    this.nodeId = nodeId;
    this.key = key;
    this.certificate = certificate;
    this.authority = authority;
  }

  @Override
  public PeerIdentity getIdentity() {
    return NodeTls.readIdentity(certificate, nodeId);
  }

  @Override
  public NodeSignature sign(byte[] content) {
    try {
      Signature signer = Signature.getInstance(ALGORITHM);
      signer.initSign(key);
      signer.update(CONTEXT);
      signer.update(content);
      return NodeSignature.newBuilder()
          .setNodeId(nodeId)
          .setCertificate(ByteString.copyFrom(certificate.getEncoded()))
          .setValue(ByteString.copyFrom(signer.sign()))
          .build();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot sign with the key of nodeId=" + nodeId, e);
    }
  }

  @Override
  public Optional<PeerIdentity> verifySignature(byte[] content, NodeSignature signature) {
    try {
      var signerCertificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(signature.getCertificate().newInput());
      signerCertificate.verify(authority.getPublicKey());
      Signature verifier = Signature.getInstance(ALGORITHM);
      verifier.initVerify(signerCertificate);
      verifier.update(CONTEXT);
      verifier.update(content);
      return verifier.verify(signature.getValue().toByteArray())
          ? NodeTls.identifyNode(signerCertificate, signature.getNodeId())
          : Optional.empty();
    } catch (GeneralSecurityException e) {
      return Optional.empty();
    }
  }
}

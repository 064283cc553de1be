package io.homeward.rpc.tls;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** A certificate and its PKCS #8 private key, as PEM text. */
public record PemCredentials(String certificate, String privateKey) {
  /** Parses an elliptic-curve key, as {@link CertificateAuthority} issues them. */
  PrivateKey parsePrivateKey() throws GeneralSecurityException {
    byte[] encoded = Base64.getMimeDecoder().decode(privateKey.replaceAll("-----[A-Z ]+-----", ""));
    return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }

  @Override
  public String toString() {
    return "PemCredentials[redacted]";
  }
}

package io.homeward.rpc.tls;

/** A certificate and its PKCS #8 private key, as PEM text. */
public record PemCredentials(String certificate, String privateKey) {
  @Override
  public String toString() {
    return "PemCredentials[redacted]";
  }
}

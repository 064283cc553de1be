package io.homeward.rpc.auth;

import java.security.cert.X509Certificate;

/**
 * What a verified certificate says about the other end of a connection.
 *
 * @param certificateIssuedSeconds the certificate's start of validity, which orders the
 *     certificates of one node
 */
public record PeerIdentity(int nodeId, long certificateIssuedSeconds) {
  /** The caller must have verified that {@code certificate} names {@code nodeId}. */
  public static PeerIdentity of(int nodeId, X509Certificate certificate) {
    return new PeerIdentity(nodeId, certificate.getNotBefore().toInstant().getEpochSecond());
  }
}

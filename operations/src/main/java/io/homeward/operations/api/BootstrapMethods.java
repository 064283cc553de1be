package io.homeward.operations.api;

import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.rpc.tls.CertificateAuthority;
import java.util.Base64;
import java.util.List;

/** The operations of {@code homeward init}. They take no admin key, because none exists yet. */
public final class BootstrapMethods {
  /** What one node knows. A founding request must sign its {@code nonce}. */
  public record BootstrapState(boolean isFounded, String nonce, List<Integer> newShardIds) {}

  /** Founds the cluster with its first admin key. The cluster's certificate authority signs it. */
  public record SignedBootstrap(String accessKey, String secretKey, String signature) {
    public static SignedBootstrap create(
        CertificateAuthority authority, String nonce, String accessKey, String secretKey) {
      byte[] signature = authority.signStatement(formatStatement(nonce, accessKey, secretKey));
      return new SignedBootstrap(
          accessKey, secretKey, Base64.getEncoder().encodeToString(signature));
    }

    public boolean isSignedBy(String authorityCertificate, String nonce) {
      return CertificateAuthority.verifyStatement(
          authorityCertificate,
          formatStatement(nonce, accessKey, secretKey),
          Base64.getDecoder().decode(signature));
    }

    private static String formatStatement(String nonce, String accessKey, String secretKey) {
      return String.join("\n", "homeward init", nonce, accessKey, secretKey);
    }

    @Override
    public String toString() {
      return "SignedFounding[accessKey=" + accessKey + "]";
    }
  }

  public static final AdminMethod<Empty, BootstrapState> GET_STATE =
      new AdminMethod<>("/api/founding", AdminMethod.Kind.QUERY, Empty.class, BootstrapState.class);

  public static final AdminMethod<SignedBootstrap, Empty> FOUND_CLUSTER =
      new AdminMethod<>(
          "/api/founding/start", AdminMethod.Kind.CHANGE, SignedBootstrap.class, Empty.class);

  private BootstrapMethods() {}
}

package io.homeward.rpc.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeSignature;
import io.homeward.protocol.cluster.Role;
import io.homeward.rpc.auth.NodeSigner;
import io.homeward.rpc.auth.PeerIdentity;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CertificateSignerTest {
  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create();
  private static final Instant ISSUE_TIME = Instant.ofEpochSecond(1_700_000_000);
  private static final byte[] CONTENT = {1, 2, 3};

  private final NodeSigner verifier = createSigner(AUTHORITY, 1, Role.ROLE_STORAGE);

  @Test
  void identifiesTheSignerWithItsIssueTimeAndRoles() {
    NodeSignature signature = createSigner(AUTHORITY, 2, Role.ROLE_INDEX).sign(CONTENT);

    long validFromSeconds = ISSUE_TIME.minus(Duration.ofDays(1)).getEpochSecond();
    assertThat(verifier.verifySignature(CONTENT, signature))
        .contains(new PeerIdentity(2, validFromSeconds, Set.of(Role.ROLE_INDEX)));
  }

  @Test
  void rejectsOtherContentAnotherNodeIdAnotherAuthorityAndNoSignature() {
    NodeSignature signature = createSigner(AUTHORITY, 2, Role.ROLE_GATEWAY).sign(CONTENT);
    NodeSignature foreign =
        createSigner(CertificateAuthority.create(), 2, Role.ROLE_INDEX).sign(CONTENT);

    assertThat(verifier.verifySignature(new byte[] {1, 2, 4}, signature)).isEmpty();
    assertThat(verifier.verifySignature(CONTENT, signature.toBuilder().setNodeId(3).build()))
        .isEmpty();
    assertThat(verifier.verifySignature(CONTENT, foreign)).isEmpty();
    assertThat(verifier.verifySignature(CONTENT, NodeSignature.getDefaultInstance())).isEmpty();
  }

  private static NodeSigner createSigner(CertificateAuthority authority, int nodeId, Role role) {
    return new NodeTls(
            authority.getCredentials().certificate(),
            authority.issueNodeCertificate(nodeId, List.of(role), ISSUE_TIME))
        .createSigner(nodeId);
  }
}

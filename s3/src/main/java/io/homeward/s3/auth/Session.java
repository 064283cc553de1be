package io.homeward.s3.auth;

import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.credentials.SessionClaims;

/**
 * The verified temporary credentials of one request.
 *
 * @param selector knows the request's operation
 */
public record Session(String name, SessionPolicy policy, PolicyAction.Selector selector) {
  static Session create(SessionClaims claims, PolicyAction.Selector selector) {
    String document = claims.getPolicyJson();
    return new Session(
        claims.getSessionName(),
        document.isEmpty() ? SessionPolicy.UNRESTRICTED : SessionPolicy.parse(document),
        selector);
  }

  boolean allows(Action action, String bucketName, String keyOrPrefix) {
    return policy.allows(selector.select(action), bucketName, keyOrPrefix);
  }
}

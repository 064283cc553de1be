package io.homeward.s3.auth;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The access key that a request names, before its signature has been checked.
 *
 * @param accessKeyId empty for an anonymous request
 */
public record ClaimedIdentity(String accessKeyId, Supplier<CompletableFuture<Caller>> verifier) {
  public static final ClaimedIdentity ANONYMOUS =
      new ClaimedIdentity("", () -> CompletableFuture.completedFuture(Caller.ANONYMOUS));

  /** Verifies the signature, and adds to the request the headers that its signed query holds. */
  public CompletableFuture<Caller> verifySignature() {
    return verifier.get();
  }
}

package io.homeward.rpc.auth;

import io.homeward.protocol.rpc.Refusal;

/** A peer, or one call of a peer, is not authorized. The call's handler has not run. */
public final class RefusalException extends RuntimeException {
  private final Refusal refusal;

  public RefusalException(Refusal refusal, String message) {
    super(message, null, false, false);
    this.refusal = refusal;
  }

  public Refusal getRefusal() {
    return refusal;
  }
}

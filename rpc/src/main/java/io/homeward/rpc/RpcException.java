package io.homeward.rpc;

import io.homeward.common.Futures;
import io.homeward.protocol.rpc.Refusal;

/** A call that returned no response. Expected outcomes of an operation belong in its response. */
public final class RpcException extends RuntimeException {
  /** Why the call failed. */
  public enum Reason {
    /** The request never left this node, so it had no effect. */
    NOT_SENT,
    /** The connection closed. The request may have been handled. */
    CONNECTION_LOST,
    /** No response came in time. The request may have been handled, or may be handled later. */
    TIMEOUT,
    /** The request never left this node, whose send queue was too long. */
    REQUEST_DROPPED,
    /** The request was handled, but the receiver's send queue was too long for the response. */
    RESPONSE_DROPPED,
    /** The handler failed, or the node refused the call or has no handler for the method. */
    REMOTE_ERROR
  }

  private final Reason reason;
  private final Refusal refusal;

  public RpcException(Reason reason, String message) {
    this(reason, message, Refusal.REFUSAL_NONE);
  }

  public RpcException(Reason reason, String message, Refusal refusal) {
    super(reason + ": " + message, null, false, false);
    this.reason = reason;
    this.refusal = refusal;
  }

  /** Returns whether {@code failure} ended a call that got neither a response nor an error. */
  public static boolean isUnanswered(Throwable failure) {
    return Futures.unwrap(failure) instanceof RpcException e && e.reason != Reason.REMOTE_ERROR;
  }

  /** Returns why the receiver did not authorize the call, or {@code REFUSAL_NONE}. */
  public Refusal getRefusal() {
    return refusal;
  }

  public Reason getReason() {
    return reason;
  }
}

package io.homeward.rpc.auth;

/** Decides who may send a request of type {@code Q}. Runs on a transport's thread for each call. */
@FunctionalInterface
public interface CallerRule<Q> {
  boolean permitsCall(Caller caller, Q request);
}

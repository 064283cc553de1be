package io.homeward.common;

/** A timer or subscription that can be ended. */
@FunctionalInterface
public interface Cancellable {
  /** Ends it. A second call has no effect. */
  void cancel();
}

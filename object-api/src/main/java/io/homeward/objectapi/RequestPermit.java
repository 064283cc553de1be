package io.homeward.objectapi;

/** The admission of one request. */
@FunctionalInterface
public interface RequestPermit {
  /** Call it once, when the request has been answered. */
  void release();
}

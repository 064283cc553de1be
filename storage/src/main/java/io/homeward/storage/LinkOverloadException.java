package io.homeward.storage;

/** A read that left the queue of a link before it was sent. It must not be repeated elsewhere. */
public final class LinkOverloadException extends RuntimeException {
  public LinkOverloadException(String message) {
    super(message, null, false, false);
  }
}

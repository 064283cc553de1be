package io.homeward.index;

import io.homeward.protocol.index.IndexStatus;

/** An index request that ended with a status other than OK. The message is fit for a client. */
public final class IndexException extends RuntimeException {
  private final IndexStatus status;

  public IndexException(IndexStatus status, String message) {
    super(message.isEmpty() ? status.name() : message, null, false, false);
    this.status = status;
  }

  public IndexStatus getStatus() {
    return status;
  }
}

package io.homeward.s3.operation;

import io.homeward.s3.wire.S3Request;
import org.jspecify.annotations.Nullable;

/** What the log and the metrics know about a request, however far it got. */
public final class RequestTrace {
  private final @Nullable S3Request request;
  private final long startNanos;
  private Operation operation = Operation.UNKNOWN;

  /** {@code request} is null if it could not be parsed. */
  public RequestTrace(@Nullable S3Request request, long startNanos) {
    this.request = request;
    this.startNanos = startNanos;
  }

  public void setOperation(Operation selectedOperation) {
    operation = selectedOperation;
  }

  Operation getOperation() {
    return operation;
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns the method and the percent-encoded path, which are safe to log. */
  String describeRequest() {
    return request == null ? "unparsed request" : request.toString();
  }
}

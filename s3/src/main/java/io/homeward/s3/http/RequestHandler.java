package io.homeward.s3.http;

import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Response;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers the requests of one event loop. */
public interface RequestHandler {
  /** Returns the answer. A failure becomes an error response. */
  CompletableFuture<S3Response> handle(HttpRequest request, RequestBody body);

  /** Returns false if {@link #shedRequest} would return null for every request. */
  boolean isShedding();

  /**
   * Returns the encoded keep-alive response if {@code request} is refused because of overload, and
   * otherwise null, without any effect. The array is valid until the next call.
   */
  byte @Nullable [] shedRequest(HttpRequest request);

  /** Returns the answer to a request that the connection refuses by itself. */
  CompletableFuture<S3Response> refuseRequest(
      HttpRequest request, RequestBody body, S3Exception reason);

  /** Returns an error response without the CORS headers that only a request selects. */
  S3Response refuse(S3Exception reason);
}

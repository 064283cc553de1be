package io.homeward.s3.dispatch;

import com.google.common.primitives.Longs;
import io.homeward.objectapi.ObjectStore;
import io.homeward.objectapi.RequestKind;
import io.homeward.objectapi.RequestPermit;
import io.homeward.s3.auth.Authenticator;
import io.homeward.s3.operation.Operation;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs an operation between the store's admission of it and its answer. Admission follows the
 * signature check, so that knowing an access key's id is not enough to use its share.
 */
final class RequestAdmitter {
  /** A DeleteObjects body of about this size names as many keys as a bulk write may cost. */
  private static final long MAX_SMALL_DELETE_BYTES = 1024;

  private RequestAdmitter() {}

  static CompletableFuture<S3Response> runAdmitted(
      Operation operation, RequestContext context, Supplier<CompletableFuture<S3Response>> run) {
    CompletableFuture<RequestPermit> admission =
        context
            .store()
            .admitRequest(
                context.caller().getAccessKeyId(),
                context.request().bucketName(),
                context.request().key(),
                classifyRequest(operation, context.request()));
    if (admission.isCompletedExceptionally()) {
      context.body().markShed();
    }
    boolean isQueued = !admission.isDone();
    return admission.thenCompose(
        permit ->
            CompletableFuture.completedFuture(permit)
                .thenCompose(
                    _ -> {
                      context.deadline().endAdmission();
                      if (isQueued) {
                        context.deadline().checkClientConnected();
                      }
                      return run.get();
                    })
                .whenComplete((_, _) -> permit.release()));
  }

  /** A refusal takes nothing from the share, so it needs no signature check. */
  static boolean tryShedRequest(ObjectStore store, Operation operation, S3Request request) {
    String accessKeyId = Authenticator.findClaimedAccessKeyId(request);
    return accessKeyId != null
        && store.tryShedRequest(
            accessKeyId, request.bucketName(), classifyRequest(operation, request));
  }

  private static RequestKind classifyRequest(Operation operation, S3Request request) {
    return switch (operation) {
      case PUT_OBJECT, UPLOAD_PART, POST_OBJECT ->
          classifyWrite(request, RequestKind.MAX_SMALL_UPLOAD_BYTES);
      case DELETE_OBJECTS -> classifyWrite(request, MAX_SMALL_DELETE_BYTES);
      case COPY_OBJECT, UPLOAD_PART_COPY -> RequestKind.BULK_WRITE;
      case DELETE_OBJECT,
          PUT_OBJECT_TAGGING,
          DELETE_OBJECT_TAGGING,
          CREATE_MULTIPART_UPLOAD,
          COMPLETE_MULTIPART_UPLOAD,
          ABORT_MULTIPART_UPLOAD ->
          RequestKind.WRITE;
      case LIST_OBJECTS,
          LIST_OBJECTS_V2,
          LIST_OBJECT_VERSIONS,
          LIST_MULTIPART_UPLOADS,
          LIST_PARTS ->
          RequestKind.LISTING;
      default -> RequestKind.READ;
    };
  }

  /** A body of unknown size counts as large. The operation itself refuses a malformed size. */
  private static RequestKind classifyWrite(S3Request request, long maxSmallBytes) {
    HttpHeaders headers = request.headers();
    String contentLength = headers.get(HttpHeaderNames.CONTENT_LENGTH, "");
    Long size = Longs.tryParse(headers.get(AmzHeaders.DECODED_CONTENT_LENGTH, contentLength));
    return size != null && size <= maxSmallBytes ? RequestKind.WRITE : RequestKind.BULK_WRITE;
  }
}

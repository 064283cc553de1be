package io.homeward.s3.operation;

import io.homeward.s3.accesslog.AccessRecord;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.auth.Session;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.UriEncoding;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the log and the metrics know about a request, however far it got. */
public final class RequestTrace {
  private static final HexFormat REQUEST_ID_FORMAT = HexFormat.of().withUpperCase();

  /** A leading F, so that no client takes a request id for a number. */
  private static final long REQUEST_ID_PREFIX = 0xFL << 60;

  private final long requestId = createRequestId();
  private final @Nullable S3Request request;
  private final @Nullable RequestBody body;
  private final long startNanos;
  private Operation operation = Operation.UNKNOWN;
  private Caller caller = Caller.ANONYMOUS;
  private String formKey = "";
  private Supplier<List<AccessRecord.BatchKey>> listBatchKeys = List::of;

  /** {@code request} is null if it could not be parsed, and {@code body} if there is none. */
  public RequestTrace(@Nullable S3Request request, @Nullable RequestBody body, long startNanos) {
    this.body = body;
    this.request = request;
    this.startNanos = startNanos;
  }

  public void setOperation(Operation selectedOperation) {
    operation = selectedOperation;
  }

  public void setCaller(Caller authenticatedCaller) {
    caller = authenticatedCaller;
  }

  public void setFormKey(String key) {
    formKey = key;
  }

  /** {@code listKeys} runs only if there is an access log. */
  public void setBatchKeys(Supplier<List<AccessRecord.BatchKey>> listKeys) {
    listBatchKeys = listKeys;
  }

  boolean isHeadRequest() {
    return request != null && request.method().equals(HttpMethod.HEAD);
  }

  AccessRecord createAccessRecord(long startMillis, S3Response response, String errorCode) {
    Session session = caller.session();
    return new AccessRecord(
        startMillis,
        getRequestId(),
        caller.getAccessKeyId(),
        session == null ? null : session.name(),
        body == null ? null : body.getClientAddress(),
        getOperationName(),
        request == null ? AccessRecord.Target.NONE : describeTarget(request, response),
        response.status().code(),
        errorCode,
        body == null ? 0 : body.getReceivedBytes());
  }

  /** A request that failed its authentication has not selected its operation yet. */
  private String getOperationName() {
    if (request == null || operation != Operation.UNKNOWN) {
      return operation.getApiName();
    }
    try {
      return Operation.select(request).getApiName();
    } catch (RuntimeException _) {
      return operation.getApiName();
    }
  }

  private AccessRecord.Target describeTarget(S3Request parsed, S3Response response) {
    return new AccessRecord.Target(
        parsed.bucketName(),
        formKey.isEmpty() ? parsed.key() : formKey,
        response.headers().get(AmzHeaders.VERSION_ID, parsed.getParameter("versionId")),
        parsed.getParameter("prefix"),
        parsed.headers().get(AmzHeaders.COPY_SOURCE, ""),
        parsed.headers().get("x-forwarded-for", ""),
        listBatchKeys.get());
  }

  Operation getOperation() {
    return operation;
  }

  static long createRequestId() {
    return ThreadLocalRandom.current().nextLong() | REQUEST_ID_PREFIX;
  }

  static String formatRequestId(long id) {
    return REQUEST_ID_FORMAT.toHexDigits(id);
  }

  String getRequestId() {
    return formatRequestId(requestId);
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns the method and the percent-encoded path, which are safe to log. */
  String describeRequest() {
    return request == null ? "unparsed request" : request.toString();
  }

  /** Returns the operation and the bucket, for the node's log, which no erasure reaches. */
  String describeWithoutKey() {
    return request == null
        ? describeRequest()
        : getOperationName() + " bucket=" + UriEncoding.encodeComponent(request.bucketName());
  }
}

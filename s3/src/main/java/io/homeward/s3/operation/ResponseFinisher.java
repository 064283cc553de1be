package io.homeward.s3.operation;

import com.google.common.base.CharMatcher;
import io.homeward.common.Scheduler;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.s3.accesslog.AccessLog;
import io.homeward.s3.accesslog.AccessRecord;
import io.homeward.s3.accesslog.CountingReader;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.HttpDates;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.XmlWriter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Turns an operation's outcome into a response with a request id, and logs and counts it. */
public final class ResponseFinisher {
  private static final Logger LOG = LoggerFactory.getLogger("io.homeward.s3.requests");
  private static final CharMatcher CONTROL_CHARACTER =
      CharMatcher.javaIsoControl().or(XmlWriter.FORBIDDEN_CHARACTER);

  /** Overload fails many requests, and logging each one would add to it. */
  private static final int MAX_WARNINGS_PER_SECOND = 5;

  private static final Duration[] READ_BUCKET_BOUNDS =
      IntStream.of(1, 2, 5, 10, 25, 50, 100, 150, 175, 200, 250, 300, 400, 600, 1000, 2500, 5000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final Scheduler scheduler;
  private final Optional<AccessLog> accessLog;
  private final Timer readLatency;
  private final MeterRegistry meters;
  private final IntObjectHashMap<Timer> timers = new IntObjectHashMap<>();
  private long currentSecond;
  private AsciiString currentDate = AsciiString.EMPTY_STRING;
  private @Nullable EncodedResponse overloadRefusal;
  private int warningCount;

  public ResponseFinisher(
      Scheduler scheduler, Optional<AccessLog> accessLog, MeterRegistry meters) {
    this.accessLog = accessLog;
    readLatency =
        Timer.builder("homeward.s3.read.latency")
            .description(
                "Time from the headers of a successful GetObject or HeadObject to its first byte")
            .serviceLevelObjectives(READ_BUCKET_BOUNDS)
            .register(meters);
    this.scheduler = scheduler;
    this.meters = meters;
  }

  /** Exactly one of {@code result} and {@code failure} is null. */
  public S3Response finish(
      RequestTrace trace, @Nullable S3Response result, @Nullable Throwable failure) {
    updateDate();
    String requestId = trace.getRequestId();
    S3Exception exception = failure == null ? null : S3Exception.from(failure);
    S3Response response =
        exception == null
            ? Objects.requireNonNull(result)
            : createErrorResponse(trace.getOperation(), exception, requestId);
    response.headers().add(HttpHeaderNames.DATE, currentDate).add(AmzHeaders.REQUEST_ID, requestId);
    long elapsedNanos = scheduler.getNanoTime() - trace.getStartNanos();
    getTimer(trace.getOperation(), response.status()).record(elapsedNanos, TimeUnit.NANOSECONDS);
    if (exception == null
        && (trace.getOperation() == Operation.GET_OBJECT
            || trace.getOperation() == Operation.HEAD_OBJECT)) {
      readLatency.record(elapsedNanos, TimeUnit.NANOSECONDS);
    }
    boolean isWarning =
        response.status().codeClass() == HttpStatusClass.SERVER_ERROR
            && !response.status().equals(HttpResponseStatus.NOT_IMPLEMENTED)
            && ++warningCount <= MAX_WARNINGS_PER_SECOND;
    if (isWarning || LOG.isDebugEnabled()) {
      boolean isUnexpected = exception != null && exception.getError() == S3Error.INTERNAL_ERROR;
      LOG.atLevel(isWarning ? Level.WARN : Level.DEBUG)
          .setCause(isUnexpected ? failure : null)
          .addKeyValue("request_id", requestId)
          .addKeyValue("status", response.status().code())
          .addKeyValue("duration_ms", TimeUnit.NANOSECONDS.toMillis(elapsedNanos))
          .log(
              "{} {}",
              LOG.isDebugEnabled() ? trace.describeRequest() : trace.describeWithoutKey(),
              exception == null ? "" : describe(exception));
    }
    if (accessLog.isEmpty()) {
      return response;
    }
    AccessRecord record =
        trace.createAccessRecord(
            scheduler.getEpochMillis() - TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
            response,
            exception == null ? "" : exception.getError().getCode());
    return CountingReader.countSentBytes(
        response,
        trace.isHeadRequest(),
        sentBytes ->
            accessLog
                .get()
                .append(record, sentBytes, scheduler.getNanoTime() - trace.getStartNanos()));
  }

  /** Every trace must be passed to {@link #finish}, since the access log waits for it. */
  public RequestTrace startTrace(@Nullable S3Request request, @Nullable RequestBody body) {
    accessLog.ifPresent(AccessLog::expectRecord);
    return new RequestTrace(request, body, scheduler.getNanoTime());
  }

  /**
   * Counts a request that is shed, and returns its encoded response, which is valid until the next
   * call. Only the first of each second is built and logged.
   */
  public byte[] finishShedRequest(Operation operation, boolean isHeadRequest) {
    updateDate();
    if (overloadRefusal == null) {
      var trace = startTrace(null, null);
      trace.setOperation(operation);
      S3Response response = finish(trace, null, ObjectStoreException.createOverloadRefusal());
      overloadRefusal = new EncodedResponse(response, trace.getRequestId());
      return overloadRefusal.getBytes(trace.getRequestId(), isHeadRequest);
    }
    getTimer(operation, S3Error.SLOW_DOWN.getStatus()).record(Duration.ZERO);
    return overloadRefusal.getBytes(
        RequestTrace.formatRequestId(RequestTrace.createRequestId()), isHeadRequest);
  }

  private static S3Response createErrorResponse(
      Operation operation, S3Exception exception, String requestId) {
    S3Error error = exception.getError();
    boolean isSts = operation == Operation.ASSUME_ROLE;
    XmlWriter document =
        isSts
            ? XmlWriter.startSts("ErrorResponse")
                .open("Error")
                .add(
                    "Type",
                    error.getStatus().codeClass() == HttpStatusClass.SERVER_ERROR
                        ? "Receiver"
                        : "Sender")
            : XmlWriter.startError();
    document.add("Code", error.getCode()).add("Message", describe(exception));
    if (isSts) {
      document.close();
    }
    S3Response response =
        S3Response.createXml(error.getStatus(), document.add("RequestId", requestId));
    response.headers().add(exception.getHeaders());
    if (error.getStatus().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      response.setHeader(HttpHeaderNames.RETRY_AFTER, "1").setHeader("x-amz-retry-after", "1000");
    }
    return response;
  }

  /** Messages quote the client's text, whose control characters would break XML or a log line. */
  public static String describe(S3Exception exception) {
    return CONTROL_CHARACTER.replaceFrom(exception.getMessage(), ' ');
  }

  private void updateDate() {
    long nowMillis = scheduler.getEpochMillis();
    if (nowMillis / 1000 != currentSecond) {
      currentSecond = nowMillis / 1000;
      currentDate = new AsciiString(HttpDates.format(nowMillis));
      warningCount = 0;
      overloadRefusal = null;
    }
  }

  private Timer getTimer(Operation operation, HttpResponseStatus status) {
    int timerKey = operation.ordinal() * 1000 + status.code();
    Timer timer = timers.get(timerKey);
    if (timer == null) {
      timer =
          Timer.builder("homeward.s3.requests")
              .description("Time from a request's headers to its response's headers")
              .tag("operation", operation.getApiName())
              .tag("status", status.codeAsText().toString())
              .register(meters);
      timers.put(timerKey, timer);
    }
    return timer;
  }
}

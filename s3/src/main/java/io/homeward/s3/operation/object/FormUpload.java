package io.homeward.s3.operation.object;

import io.homeward.common.Scheduler;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.s3.activity.UploadTracker;
import io.homeward.s3.auth.Authenticator;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.auth.FormPolicy;
import io.homeward.s3.body.ContentVerifier;
import io.homeward.s3.body.ContentVerifier.VerifiedContent;
import io.homeward.s3.body.FormDecoder;
import io.homeward.s3.operation.Conditions;
import io.homeward.s3.operation.EncryptionHeaders;
import io.homeward.s3.operation.ExpirationHeaders;
import io.homeward.s3.operation.MetadataHeaders;
import io.homeward.s3.operation.Operation;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.UnsupportedHeaders;
import io.homeward.s3.wire.Account;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.VersionHeaders;
import io.homeward.s3.wire.XmlWriter;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One PostObject. Its credentials are in the body, so admission follows the form's fields. */
public final class FormUpload {
  /** An upload that has passed its policy, authorization and admission. */
  private record Admitted(
      BucketAccess access,
      FormPolicy policy,
      ContentVerifier verifier,
      UploadSink<ObjectInfo> sink) {}

  private final RequestContext context;
  private final Authenticator authenticator;
  private final UploadTracker tracker;
  private final Scheduler scheduler;
  private final FormDecoder decoder;
  private final Map<String, String> fields = new HashMap<>();
  private String key = "";
  private String redirectUrl = "";
  private RequestedEncryption encryption = RequestedEncryption.DEFAULT;
  private @Nullable CompletableFuture<Admitted> admission;
  private boolean isBodyEnded;
  private boolean isMemoryPinned;

  public FormUpload(
      RequestContext context,
      Authenticator authenticator,
      UploadTracker tracker,
      Scheduler scheduler) {
    this.context = context;
    this.authenticator = authenticator;
    this.tracker = tracker;
    this.scheduler = scheduler;
    decoder = new FormDecoder(context.getHeaders().get(HttpHeaderNames.CONTENT_TYPE, ""));
  }

  public CompletableFuture<S3Response> start() {
    reserveAnonymousMemory();
    CompletableFuture<Void> body =
        context.body().read(this::accept).whenComplete((_, _) -> isBodyEnded = true);
    // An admission that outlasts a failed body still ends in an abort.
    return body.handle((_, _) -> admission)
        .thenCompose(
            started ->
                started == null
                    ? body.thenRun(decoder::finish).thenApply(_ -> ObjectInfo.getDefaultInstance())
                    : started.thenCompose(admitted -> commit(admitted, body)))
        .thenApply(this::createResponse);
  }

  /** The minimum bounds the number of forms that have shown no credentials yet. */
  private void reserveAnonymousMemory() {
    context
        .body()
        .reserveMemory(
            "", Math.max(S3Limits.MAX_FORM_FIELD_BYTES, decoder.estimateRetainedBytes()));
  }

  private CompletableFuture<Void> accept(ByteBuf bytes) {
    decoder.append(bytes);
    if (admission == null) {
      reserveAnonymousMemory();
    }
    if (!decoder.hasFields()) {
      return RequestBody.Consumer.READY;
    }
    if (admission == null) {
      fields.putAll(decoder.getFields());
      admission =
          context
              .deadline()
              .limitRead(authenticator.authenticateForm(fields))
              .thenCompose(this::admit);
    }
    return admission.thenCompose(this::writeFileBytes);
  }

  private CompletableFuture<Admitted> admit(Caller caller) {
    context.trace().setCaller(caller);
    String bucketName = context.request().bucketName();
    if (!Objects.requireNonNullElse(fields.put("bucket", bucketName), bucketName)
        .equals(bucketName)) {
      throw S3Error.ACCESS_DENIED.createException("The field bucket must be %s", bucketName);
    }
    key = S3Request.checkKeyLength(getField("key"));
    context.trace().setFormKey(key);
    if (key.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException("The form has no field key before its file");
    }
    FormPolicy policy =
        FormPolicy.evaluate(fields, Instant.ofEpochMilli(scheduler.getEpochMillis()));
    String contentLength = context.getHeaders().get(HttpHeaderNames.CONTENT_LENGTH);
    long maxSize = contentLength == null ? policy.getMaxFileSize() : Long.parseLong(contentLength);
    policy.checkMaxFileSize(maxSize - 3L * S3Limits.MAX_FORM_FIELD_BYTES);
    redirectUrl =
        HeaderValues.fromText(
            "redirect", fields.getOrDefault("success_action_redirect", getField("redirect")));
    for (String name :
        List.of(
            "if-match",
            "if-none-match",
            "x-amz-server-side-encryption",
            "x-amz-server-side-encryption-customer-key")) {
      if (context.getHeaders().contains(name)) {
        throw S3Error.NOT_IMPLEMENTED.createException(
            "PostObject takes %s as a form field, not as a header", name);
      }
    }
    HttpHeaders headers = convertFieldsToHeaders();
    UnsupportedHeaders.check(Operation.POST_OBJECT, headers);
    Account.checkExpectedOwner(headers);
    ObjectMetadata metadata =
        TagOperations.addFormTags(context, MetadataHeaders.parse(headers), getField("tagging"));
    encryption = EncryptionHeaders.parseWrite(context, headers);
    var verifier = new ContentVerifier(headers);
    WriteCondition condition = Conditions.parseWriteCondition(headers);
    return context
        .accessControl()
        .authorize(caller, Action.ACTION_WRITE, bucketName, key, context.deadline())
        .thenCompose(access -> EncryptionHeaders.applyToWrite(context, access, encryption))
        .thenApply(context::addRequester)
        .thenCompose(
            access ->
                context
                    .store()
                    .beginObject(access, key, maxSize, metadata, condition)
                    .thenApply(sink -> new Admitted(access, policy, verifier, sink)));
  }

  private HttpHeaders convertFieldsToHeaders() {
    HttpHeaders headers = new DefaultHttpHeaders();
    fields.forEach(
        (name, value) -> {
          switch (name) {
            case "acl" -> headers.set(AmzHeaders.PREFIX + name, HeaderValues.fromText(name, value));
            case "cache-control", "expires" ->
                headers.set(name, HeaderValues.fromText(name, value));
            default -> {
              if (name.startsWith(AmzHeaders.PREFIX)
                  || name.startsWith("content-")
                  || (name.startsWith("if-") && !value.isEmpty())) {
                String headerValue = HeaderValues.fromText(name, value);
                headers.set(name, headerValue);
              }
            }
          }
        });
    return headers;
  }

  private CompletableFuture<Void> writeFileBytes(Admitted admitted) {
    ByteBuf bytes = decoder.takeFileBytes();
    if (!isBodyEnded && !isMemoryPinned) {
      context
          .body()
          .reserveMemory(admitted.access().getAccessKeyId(), decoder.estimateRetainedBytes());
      context.body().pinMemory();
      isMemoryPinned = true;
    }
    if (isBodyEnded || !bytes.isReadable()) {
      return RequestBody.Consumer.READY;
    }
    admitted.verifier().update(bytes, null);
    admitted.policy().checkMaxFileSize(admitted.verifier().getSize());
    return admitted.sink().write(bytes);
  }

  private CompletableFuture<ObjectInfo> commit(Admitted admitted, CompletableFuture<Void> body) {
    CompletableFuture<VerifiedContent> verification =
        body.thenApply(
            _ -> {
              decoder.finish();
              admitted.policy().checkMinFileSize(admitted.verifier().getSize());
              return admitted.verifier().finish(Map.of());
            });
    return UploadOperations.commitOrAbort(
        admitted.sink(), verification, admitted.access(), key, tracker);
  }

  private S3Response createResponse(ObjectInfo info) {
    String entityTag = EntityTags.format(info);
    String bucketName = context.request().bucketName();
    String location = context.getObjectUrl(key);
    S3Response response;
    if (!redirectUrl.isEmpty()) {
      response = S3Response.createEmpty(HttpResponseStatus.SEE_OTHER);
      location =
          "%s%sbucket=%s&key=%s&etag=%s"
              .formatted(
                  redirectUrl,
                  redirectUrl.contains("?") ? "&" : "?",
                  bucketName,
                  UriEncoding.encodeComponent(key),
                  UriEncoding.encodeComponent(entityTag));
    } else {
      response =
          switch (getField("success_action_status")) {
            case "200" -> S3Response.createEmpty(HttpResponseStatus.OK);
            case "201" ->
                S3Response.createXml(
                    HttpResponseStatus.CREATED,
                    new XmlWriter("PostResponse")
                        .add("Location", location)
                        .add("Bucket", bucketName)
                        .addEcho("Key", key)
                        .add("ETag", entityTag));
            default -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT);
          };
    }
    EncryptionHeaders.addHeaders(response, info.getEncryption(), encryption);
    ExpirationHeaders.addExpiration(response, context, key, info);
    return VersionHeaders.addWrittenVersion(response, info)
        .setHeader(AmzHeaders.ETAG, entityTag)
        .setHeader(HttpHeaderNames.LOCATION, location);
  }

  private String getField(String name) {
    return fields.getOrDefault(name, "");
  }
}

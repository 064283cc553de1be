package io.homeward.s3.operation.object;

import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.objectapi.ObjectParts;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.s3.auth.CorsRules;
import io.homeward.s3.operation.Conditions;
import io.homeward.s3.operation.EncryptionHeaders;
import io.homeward.s3.operation.ExpirationHeaders;
import io.homeward.s3.operation.MetadataHeaders;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.HttpDates;
import io.homeward.s3.wire.RangeHeader;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Request.Parameter;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.VersionHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** GetObject, HeadObject, and the other reads of one object. */
public final class ReadOperations {
  /** The response header that each query parameter overrides. */
  private static final Map<String, CharSequence> OVERRIDDEN_HEADERS =
      Map.of(
          "response-cache-control", HttpHeaderNames.CACHE_CONTROL,
          "response-content-disposition", HttpHeaderNames.CONTENT_DISPOSITION,
          "response-content-encoding", HttpHeaderNames.CONTENT_ENCODING,
          "response-content-language", HttpHeaderNames.CONTENT_LANGUAGE,
          "response-content-type", HttpHeaderNames.CONTENT_TYPE,
          "response-expires", HttpHeaderNames.EXPIRES);

  /** A download up to this size is served even when slow downloads have filled the buffers. */
  private static final long SMALL_DOWNLOAD_BYTES = 64 * 1024;

  private ReadOperations() {}

  public static CompletableFuture<S3Response> getObject(RequestContext context) {
    ByteSelection selection = parseSelection(context.request());
    RequestedEncryption encryption = EncryptionHeaders.parseRead(context);
    return context
        .authorize(Action.ACTION_READ)
        .thenCompose(
            access -> openAndRespond(context, access.withEncryption(encryption), selection));
  }

  public static CompletableFuture<ObjectInfo> findInfo(
      RequestContext context, BucketAccess access) {
    return context
        .store()
        .findObjectParts(access, context.getKey(), context.getVersionName(), 0, 0)
        .thenApply(ObjectParts::info);
  }

  private static ByteSelection parseSelection(S3Request request) {
    String range = request.headers().get(HttpHeaderNames.RANGE);
    if (!request.hasParameter("partNumber")) {
      return RangeHeader.parse(range);
    }
    if (range != null) {
      throw S3Error.INVALID_REQUEST.createException("Range and partNumber exclude each other");
    }
    return new ByteSelection.Part(request.getPartNumber());
  }

  private static CompletableFuture<S3Response> openAndRespond(
      RequestContext context, BucketAccess access, ByteSelection selection) {
    boolean isHead = context.request().method().equals(HttpMethod.HEAD);
    return context
        .store()
        .openObject(
            access,
            context.getKey(),
            context.getVersionName(),
            selection,
            isHead ? ReadIntent.INFO_ONLY : selectIntent(context.getHeaders()))
        .thenCompose(
            reader -> {
              if (RangeHeader.isRange(selection)
                  && !Conditions.isRangeValid(context.getHeaders(), reader.getInfo())) {
                reader.close();
                return openAndRespond(context, access, new ByteSelection.All());
              }
              return CompletableFuture.completedFuture(reader)
                  .thenApply(_ -> createHead(context, access, selection, reader))
                  .thenCompose(head -> attachBody(context, head, reader, isHead))
                  .whenComplete(
                      (response, _) -> {
                        if (response == null || response.reader() == null) {
                          reader.close();
                        }
                      });
            });
  }

  private static ReadIntent selectIntent(HttpHeaders headers) {
    return headers.contains(HttpHeaderNames.IF_NONE_MATCH)
            || headers.contains(HttpHeaderNames.IF_MODIFIED_SINCE)
        ? ReadIntent.REVALIDATE
        : ReadIntent.PREFETCH;
  }

  /** Reads the first bytes before the status is sent, so that their absence is still a 503. */
  private static CompletableFuture<S3Response> attachBody(
      RequestContext context, S3Response head, ObjectReader reader, boolean isHead) {
    long length = reader.getSpan().map(Span::length).orElse(0L);
    if (isHead || length == 0 || head.status().equals(HttpResponseStatus.NOT_MODIFIED)) {
      return CompletableFuture.completedFuture(head);
    }
    if (length > SMALL_DOWNLOAD_BYTES) {
      context.body().admitDownload();
    }
    return reader
        .read()
        .thenApply(
            bytes ->
                new S3Response(
                    head.status(), head.headers(), bytes, reader, length - bytes.readableBytes()));
  }

  private static S3Response createHead(
      RequestContext context, BucketAccess access, ByteSelection selection, ObjectReader reader) {
    ObjectInfo info = reader.getInfo();
    if (!Conditions.evaluateReadConditions(context, access, "", info)) {
      S3Response response = createCacheableResponse(HttpResponseStatus.NOT_MODIFIED, access, info);
      // A cache replaces its stored headers by these.
      overrideHeaders(context.request(), access, response.headers());
      return response;
    }
    Span span = reader.getSpan().orElseThrow(() -> createUnsatisfiable(selection, info));
    boolean isPartial = !(selection instanceof ByteSelection.All) && span.length() > 0;
    S3Response response =
        createCacheableResponse(
            isPartial ? HttpResponseStatus.PARTIAL_CONTENT : HttpResponseStatus.OK, access, info);
    HttpHeaders headers = response.headers();
    headers.set(HttpHeaderNames.CONTENT_LENGTH, span.length());
    headers.set(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
    MetadataHeaders.writeContentHeaders(headers, info.getMetadata());
    TagOperations.writeCountHeader(context, headers, access, info);
    ExpirationHeaders.addExpiration(response, context, context.getKey(), info);
    if (isPartial) {
      headers.set(HttpHeaderNames.CONTENT_RANGE, formatContentRange(span, info));
    } else if (span.offset() > 0) {
      // Content-Range cannot describe an empty last part. The Java SDK's multipart client needs
      // the offset of every part after the first, and also accepts it in this header.
      headers.set("x-amz-content-range", formatContentRange(span, info));
    }
    if (!RangeHeader.isRange(selection)
        && context.getHeaders().contains(AmzHeaders.CHECKSUM_MODE, "ENABLED", true)) {
      writeChecksumHeaders(headers, selection, reader);
    }
    if (selection instanceof ByteSelection.Part && info.getPartCount() > 0) {
      headers.set("x-amz-mp-parts-count", info.getPartCount());
    }
    overrideHeaders(context.request(), access, headers);
    return EncryptionHeaders.addHeaders(response, info.getEncryption(), access.encryption());
  }

  private static String formatContentRange(Span span, ObjectInfo info) {
    long lastOffset = span.offset() + span.length() - 1;
    return "bytes " + span.offset() + '-' + lastOffset + '/' + info.getSize();
  }

  /** The checksum is that of the bytes in the response: the whole object, or one of its parts. */
  private static void writeChecksumHeaders(
      HttpHeaders headers, ByteSelection selection, ObjectReader reader) {
    ObjectInfo info = reader.getInfo();
    if (selection instanceof ByteSelection.All || info.getPartCount() == 0) {
      UploadOperations.writeChecksumHeaders(headers, info);
      return;
    }
    reader.getPart().ifPresent(part -> ChecksumFormat.writeHeader(headers, part.getChecksum(), 0));
    ChecksumFormat.writeTypeHeader(headers, info.getChecksum());
  }

  static S3Response createCacheableResponse(
      HttpResponseStatus status, BucketAccess access, ObjectInfo info) {
    S3Response response =
        S3Response.createEmpty(status)
            .setHeader(AmzHeaders.ETAG, EntityTags.format(info))
            .setHeader(
                HttpHeaderNames.LAST_MODIFIED, HttpDates.format(info.getLastModifiedMillis()));
    MetadataHeaders.writeCacheHeaders(response.headers(), info.getMetadata());
    if (info.getEncryption() == EncryptionKind.ENCRYPTION_KIND_CUSTOMER) {
      response.setHeader(
          HttpHeaderNames.VARY,
          CorsRules.VARY_VALUE + ", x-amz-server-side-encryption-customer-key");
    } else if (!access.bucket().getCorsXml().isEmpty()) {
      // Even without an Origin, or a cache would serve this response to a cross-origin request.
      response.setHeader(HttpHeaderNames.VARY, CorsRules.VARY_VALUE);
    }
    return VersionHeaders.addReadVersion(response, access.bucket(), info);
  }

  private static void overrideHeaders(S3Request request, BucketAccess access, HttpHeaders headers) {
    for (Parameter parameter : request.parameters()) {
      CharSequence header = OVERRIDDEN_HEADERS.get(parameter.name());
      if (header != null) {
        if (access.accessKey() == null) {
          throw S3Error.INVALID_REQUEST.createException(
              "%s is not allowed in a public read", parameter.name());
        }
        headers.set(header, HeaderValues.fromText(parameter.name(), parameter.value()));
      }
    }
  }

  private static S3Exception createUnsatisfiable(ByteSelection selection, ObjectInfo info) {
    if (selection instanceof ByteSelection.Part(int partNumber)) {
      return S3Error.INVALID_PART_NUMBER.createException("The object has no part %d", partNumber);
    }
    return S3Error.INVALID_RANGE
        .createException("The range is outside the object's %d bytes", info.getSize())
        .addHeader(HttpHeaderNames.CONTENT_RANGE, "bytes */" + info.getSize());
  }
}

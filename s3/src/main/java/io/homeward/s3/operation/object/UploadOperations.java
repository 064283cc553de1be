package io.homeward.s3.operation.object;

import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.s3.activity.UploadTracker;
import io.homeward.s3.body.ContentVerifier;
import io.homeward.s3.body.ContentVerifier.VerifiedContent;
import io.homeward.s3.body.PayloadReader;
import io.homeward.s3.operation.Conditions;
import io.homeward.s3.operation.EncryptionHeaders;
import io.homeward.s3.operation.ExpirationHeaders;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.multipart.UploadEncryption;
import io.homeward.s3.operation.multipart.UploadIds;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.VersionHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** PutObject and UploadPart. The body is read only after authorization and admission. */
public final class UploadOperations {
  private UploadOperations() {}

  public static CompletableFuture<S3Response> putObject(
      RequestContext context, UploadTracker tracker) {
    ObjectMetadata metadata = TagOperations.parseTaggedMetadata(context);
    WriteCondition condition = Conditions.parseWriteCondition(context.getHeaders());
    String key = context.getKey();
    RequestedEncryption encryption = EncryptionHeaders.parseWrite(context, context.getHeaders());
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(access -> EncryptionHeaders.applyToWrite(context, access, encryption))
        .thenCompose(
            access ->
                upload(
                    context,
                    access,
                    tracker,
                    size -> context.store().beginObject(access, key, size, metadata, condition)))
        .thenApply(
            info -> {
              S3Response response = S3Response.createEmpty(HttpResponseStatus.OK);
              response.setHeader(AmzHeaders.ETAG, EntityTags.format(info));
              writeChecksumHeaders(response.headers(), info);
              EncryptionHeaders.addHeaders(response, info.getEncryption(), encryption);
              ExpirationHeaders.addExpiration(response, context, key, info);
              return VersionHeaders.addWrittenVersion(response, info);
            });
  }

  public static CompletableFuture<S3Response> uploadPart(
      RequestContext context, UploadTracker tracker) {
    String uploadId = UploadIds.getUploadId(context.request());
    UploadIds.checkRepeatedCondition(context.request());
    int partNumber = context.request().getPartNumber();
    String key = context.getKey();
    RequestedEncryption encryption = UploadEncryption.resolveForPart(context, uploadId);
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(access -> EncryptionHeaders.applyToWrite(context, access, encryption))
        .thenCompose(access -> requireChecksumOfUpload(context, access, uploadId))
        .thenCompose(
            access ->
                upload(
                    context,
                    access,
                    tracker,
                    size -> context.store().beginPart(access, key, uploadId, partNumber, size)))
        .thenApply(
            part -> {
              S3Response response = S3Response.createEmpty(HttpResponseStatus.OK);
              response.setHeader(AmzHeaders.ETAG, EntityTags.format(part.getMd5()));
              ChecksumFormat.writeHeader(response.headers(), part.getChecksum(), 0);
              return EncryptionHeaders.addHeaders(response, part.getEncryption(), encryption);
            });
  }

  static void writeChecksumHeaders(HttpHeaders headers, ObjectInfo info) {
    ChecksumFormat.writeHeader(headers, info.getChecksum(), info.getPartCount());
    ChecksumFormat.writeTypeHeader(headers, info.getChecksum());
  }

  static void checkUploadSize(long size) {
    if (size > S3Limits.MAX_UPLOAD_BYTES) {
      throw S3Error.ENTITY_TOO_LARGE.createException(
          "One request may store %d bytes, not %d; use a multipart upload",
          S3Limits.MAX_UPLOAD_BYTES, size);
    }
  }

  /** Commits {@code sink} once its content is verified, and aborts it otherwise. */
  static <T> CompletableFuture<T> commitOrAbort(
      UploadSink<T> sink,
      CompletableFuture<VerifiedContent> verification,
      BucketAccess access,
      String key,
      UploadTracker tracker) {
    return verification
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                sink.abort();
              }
            })
        .thenCompose(
            content -> {
              long lastByteNanos = tracker.getNanoTime();
              return sink.commit(content.md5(), content.checksum())
                  .thenApply(
                      result -> {
                        tracker.recordUpload(access, key, content.size(), lastByteNanos);
                        return result;
                      });
            });
  }

  private static CompletableFuture<BucketAccess> requireChecksumOfUpload(
      RequestContext context, BucketAccess access, String uploadId) {
    return UploadIds.findChecksumAlgorithm(context, access, uploadId)
        .thenApply(
            algorithm -> {
              ChecksumFormat format = ChecksumFormat.find(algorithm);
              if (format != null) {
                ContentVerifier.requireChecksum(context.getHeaders(), format);
              }
              return access;
            });
  }

  private static <T> CompletableFuture<T> upload(
      RequestContext context,
      BucketAccess access,
      UploadTracker tracker,
      LongFunction<CompletableFuture<UploadSink<T>>> admit) {
    PayloadReader payload = context.createPayloadReader();
    checkUploadSize(payload.getDeclaredSize());
    return admit
        .apply(payload.getDeclaredSize())
        .thenCompose(
            sink ->
                commitOrAbort(
                    sink,
                    payload.read(context.body(), bytes -> sink.write(bytes.retain())),
                    access,
                    context.getKey(),
                    tracker));
  }
}

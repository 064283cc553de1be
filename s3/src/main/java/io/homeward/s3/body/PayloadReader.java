package io.homeward.s3.body;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import io.homeward.objectapi.Digests;
import io.homeward.s3.auth.ChunkVerifier;
import io.homeward.s3.body.ContentVerifier.VerifiedContent;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.RequestBody.Consumer;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.security.MessageDigest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one request's payload: removes its framing, and verifies size, signatures and digests. */
public final class PayloadReader {
  private static final String UNSIGNED = "UNSIGNED-PAYLOAD";
  private static final String CHUNKED_PREFIX = "STREAMING-";
  private static final int SHA256_HEX_LENGTH = 64;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final ContentVerifier verifier;
  private final String payloadHash;
  private final long declaredSize;
  private final @Nullable AwsChunkedDecoder decoder;
  private final @Nullable MessageDigest payloadDigest;
  private Consumer consumer = _ -> Consumer.READY;
  private CompletableFuture<Void> readiness = Consumer.READY;

  /** Validates the headers that describe the payload. */
  public PayloadReader(HttpHeaders headers, @Nullable ChunkVerifier chunkVerifier) {
    verifier = new ContentVerifier(headers);
    payloadHash = headers.get(AmzHeaders.CONTENT_SHA256, UNSIGNED);
    // The framing follows from this header alone: minio-go sends no Content-Encoding.
    boolean isChunked = payloadHash.startsWith(CHUNKED_PREFIX);
    boolean isHashed = !isChunked && !payloadHash.equals(UNSIGNED);
    if (isHashed && payloadHash.length() != SHA256_HEX_LENGTH) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "x-amz-content-sha256=%s must be a SHA-256, %s or a streaming mode",
          payloadHash, UNSIGNED);
    }
    if (!isChunked
        && headers.containsValue(HttpHeaderNames.CONTENT_ENCODING, "aws-chunked", true)
        && headers.contains(AmzHeaders.DECODED_CONTENT_LENGTH)) {
      throw S3Error.INVALID_REQUEST.createException(
          "An aws-chunked body needs an x-amz-content-sha256 that starts with %s", CHUNKED_PREFIX);
    }
    payloadDigest = isHashed ? Digests.SHA256.create() : null;
    decoder =
        isChunked
            ? new AwsChunkedDecoder(selectVerifier(payloadHash, chunkVerifier), this::deliver)
            : null;
    declaredSize = findDeclaredSize(headers);
  }

  /** Returns the size of the payload without its framing, or -1 if no header declares it. */
  public static long findDeclaredSize(HttpHeaders headers) {
    CharSequence sizeHeader =
        headers.get(AmzHeaders.CONTENT_SHA256, UNSIGNED).startsWith(CHUNKED_PREFIX)
            ? AmzHeaders.DECODED_CONTENT_LENGTH
            : HttpHeaderNames.CONTENT_LENGTH;
    String size = headers.get(sizeHeader);
    return size == null
        ? -1
        : S3Request.parseNumber(sizeHeader.toString(), size, 0, Long.MAX_VALUE);
  }

  /** Returns the declared size of the payload, or throws if there is none. */
  public long getDeclaredSize() {
    if (declaredSize < 0) {
      throw S3Error.MISSING_CONTENT_LENGTH.createException(
          "An upload needs Content-Length, or x-amz-decoded-content-length if it is aws-chunked");
    }
    return declaredSize;
  }

  /** Streams the payload. It is authentic only once the returned future has succeeded. */
  public CompletableFuture<VerifiedContent> read(RequestBody body, Consumer newConsumer) {
    consumer = newConsumer;
    return body.read(this::accept).thenApply(_ -> finish());
  }

  /**
   * Reads a payload of at most {@code maxSize} bytes of UTF-8, and reserves memory as they arrive.
   */
  public CompletableFuture<String> readText(RequestBody body, String accessKeyId, int maxSize) {
    checkTextSize(declaredSize, maxSize);
    ByteBuf text = Unpooled.buffer();
    Consumer collector =
        bytes -> {
          checkTextSize(verifier.getSize(), maxSize);
          text.writeBytes(bytes);
          body.reserveMemory(accessKeyId, text.capacity());
          return Consumer.READY;
        };
    return read(body, collector).thenApply(_ -> decodeText(ByteBufUtil.getBytes(text)));
  }

  private CompletableFuture<Void> accept(ByteBuf bytes) {
    readiness = Consumer.READY;
    if (decoder == null) {
      deliver(bytes, payloadDigest);
    } else {
      decoder.decode(bytes);
    }
    return readiness;
  }

  private void deliver(ByteBuf bytes, @Nullable MessageDigest signedDigest) {
    verifier.update(bytes, signedDigest);
    if (declaredSize >= 0 && verifier.getSize() > declaredSize) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "The body exceeds its declared size of %d bytes", declaredSize);
    }
    CompletableFuture<Void> next = consumer.accept(bytes);
    boolean wasReady = readiness.isDone() && !readiness.isCompletedExceptionally();
    readiness = wasReady ? next : readiness.thenCompose(_ -> next);
  }

  private VerifiedContent finish() {
    Map<String, String> trailers = decoder == null ? Map.of() : decoder.finish();
    if (verifier.getSize() < declaredSize) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "The body has %d of its declared %d bytes", verifier.getSize(), declaredSize);
    }
    if (payloadDigest != null
        && !Ascii.equalsIgnoreCase(ByteBufUtil.hexDump(payloadDigest.digest()), payloadHash)) {
      throw S3Error.X_AMZ_CONTENT_SHA256_MISMATCH.createException(
          "The x-amz-content-sha256 does not match the body");
    }
    return verifier.finish(trailers);
  }

  private static @Nullable ChunkVerifier selectVerifier(
      String mode, @Nullable ChunkVerifier chunkVerifier) {
    return switch (mode) {
      case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> null;
      case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" -> {
        if (chunkVerifier == null) {
          throw S3Error.INVALID_REQUEST.createException("Signed chunks need a SigV4 request");
        }
        yield chunkVerifier;
      }
      default ->
          throw S3Error.NOT_IMPLEMENTED.createException(
              "x-amz-content-sha256=%s is not supported", mode);
    };
  }

  private static void checkTextSize(long size, int maxSize) {
    if (size > maxSize) {
      throw S3Error.MAX_MESSAGE_LENGTH_EXCEEDED.createException(
          "The body of this operation is limited to %d bytes", maxSize);
    }
  }

  private static String decodeText(byte[] bytes) {
    if (!Utf8.isWellFormed(bytes)) {
      throw S3Error.INVALID_REQUEST.createException("The body is not valid UTF-8");
    }
    String text = new String(bytes, UTF_8);
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
  }
}

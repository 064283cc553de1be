package io.homeward.s3.body;

import com.google.protobuf.ByteString;
import io.homeward.objectapi.ContentDigester;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.S3Error;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.security.MessageDigest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes a body's MD5 and checksum, and compares them with those that the client declared. */
public final class ContentVerifier {
  private static final int MD5_BYTES = 16;

  /** A body that matched everything the client declared. */
  public record VerifiedContent(long size, ByteString md5, Checksum checksum) {}

  private final ByteString expectedMd5;
  private final Checksum headerChecksum;
  private final @Nullable ChecksumFormat trailerFormat;
  private final ContentDigester digester;
  private long size;

  public ContentVerifier(HttpHeaders headers) {
    String md5 = headers.get(HttpHeaderNames.CONTENT_MD5);
    expectedMd5 =
        md5 == null
            ? ByteString.EMPTY
            : ChecksumFormat.decodeDigest("Content-MD5", md5, MD5_BYTES, S3Error.INVALID_DIGEST);
    headerChecksum = ChecksumFormat.parseHeaders(headers);
    trailerFormat = parseTrailerName(headers.get(AmzHeaders.TRAILER));
    digester = new ContentDigester(selectAlgorithm(headers, headerChecksum, trailerFormat));
  }

  /**
   * Makes a verifier of {@code headers} compute the checksum {@code required}. Throws if they
   * announce the value of another one.
   */
  public static void requireChecksum(HttpHeaders headers, ChecksumFormat required) {
    ChecksumFormat sent = ChecksumFormat.find(ChecksumFormat.parseHeaders(headers).getAlgorithm());
    if (sent == null) {
      sent = parseTrailerName(headers.get(AmzHeaders.TRAILER));
    }
    if (sent != null && sent != required) {
      throw S3Error.INVALID_REQUEST.createException(
          "The part has a %s checksum, but the upload was created with %s", sent, required);
    }
    headers.set(AmzHeaders.SDK_CHECKSUM_ALGORITHM, required.name());
  }

  /** Adds bytes, and adds them to {@code otherDigest} in the same pass. */
  public void update(ByteBuf bytes, @Nullable MessageDigest otherDigest) {
    size += bytes.readableBytes();
    digester.update(bytes, otherDigest);
  }

  public long getSize() {
    return size;
  }

  /** Throws unless the digests match the headers and {@code trailers}. */
  public VerifiedContent finish(Map<String, String> trailers) {
    var content = new VerifiedContent(size, digester.finishMd5(), digester.finishChecksum());
    if (!expectedMd5.isEmpty() && !expectedMd5.equals(content.md5())) {
      throw S3Error.BAD_DIGEST.createException("The Content-MD5 does not match the body");
    }
    Checksum expected = headerChecksum;
    if (trailerFormat != null) {
      String value = trailers.get(trailerFormat.getHeaderName().toString());
      if (value == null) {
        throw S3Error.MALFORMED_TRAILER.createException(
            "The announced trailer %s is missing", trailerFormat.getHeaderName());
      }
      expected = trailerFormat.parseValue(value);
    }
    if (trailers.size() > (trailerFormat == null ? 0 : 1)) {
      throw S3Error.MALFORMED_TRAILER.createException(
          "x-amz-trailer does not announce all of the trailers %s", trailers.keySet());
    }
    if (ChecksumFormat.isPresent(expected)
        && !expected.getValue().equals(content.checksum().getValue())) {
      throw S3Error.BAD_DIGEST.createException(
          "The %s checksum does not match the body", ChecksumFormat.find(expected.getAlgorithm()));
    }
    return content;
  }

  private static @Nullable ChecksumFormat parseTrailerName(@Nullable String name) {
    if (name == null) {
      return null;
    }
    if (!AmzHeaders.hasPrefix(name, ChecksumFormat.HEADER_PREFIX)) {
      throw S3Error.INVALID_REQUEST.createException("x-amz-trailer=%s must name a checksum", name);
    }
    return ChecksumFormat.parseName(name.substring(ChecksumFormat.HEADER_PREFIX.length()));
  }

  private static ChecksumAlgorithm selectAlgorithm(
      HttpHeaders headers, Checksum headerChecksum, @Nullable ChecksumFormat trailerFormat) {
    if (ChecksumFormat.isPresent(headerChecksum)) {
      if (trailerFormat != null) {
        throw S3Error.INVALID_REQUEST.createException(
            "A checksum must be in either a header or the trailer");
      }
      return headerChecksum.getAlgorithm();
    }
    if (trailerFormat != null) {
      return trailerFormat.getAlgorithm();
    }
    String name =
        headers.get(AmzHeaders.SDK_CHECKSUM_ALGORITHM, headers.get(AmzHeaders.CHECKSUM_ALGORITHM));
    return name == null
        ? ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE
        : ChecksumFormat.parseName(name).getAlgorithm();
  }
}

package io.homeward.s3.operation;

import com.google.common.base.Ascii;
import io.homeward.protocol.object.MetadataEntry;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Converts between headers and the metadata that is stored with an object. */
public final class MetadataHeaders {
  private static final String DEFAULT_CONTENT_TYPE = "binary/octet-stream";

  private MetadataHeaders() {}

  public static ObjectMetadata parse(HttpHeaders headers) {
    ObjectMetadata.Builder builder =
        ObjectMetadata.newBuilder()
            .setContentType(headers.get(HttpHeaderNames.CONTENT_TYPE, ""))
            .setContentEncoding(parseContentEncoding(headers))
            .setContentDisposition(headers.get(HttpHeaderNames.CONTENT_DISPOSITION, ""))
            .setContentLanguage(HeaderValues.getJoined(headers, HttpHeaderNames.CONTENT_LANGUAGE))
            .setCacheControl(HeaderValues.getJoined(headers, HttpHeaderNames.CACHE_CONTROL))
            .setExpires(headers.get(HttpHeaderNames.EXPIRES, ""));
    int userBytes = 0;
    for (Map.Entry<String, String> entry : parseUserMetadata(headers).entrySet()) {
      userBytes += entry.getKey().length() + entry.getValue().length();
      builder.addUserMetadata(
          MetadataEntry.newBuilder().setName(entry.getKey()).setValue(entry.getValue()));
    }
    ObjectMetadata metadata = builder.build();
    if (userBytes > S3Limits.MAX_USER_METADATA_BYTES
        || metadata.getSerializedSize() > S3Limits.MAX_METADATA_BYTES) {
      throw S3Error.METADATA_TOO_LARGE.createException(
          "User metadata is limited to %d bytes, and all stored headers to %d",
          S3Limits.MAX_USER_METADATA_BYTES, S3Limits.MAX_METADATA_BYTES);
    }
    return metadata;
  }

  /** Adds the headers that a 304 response repeats. */
  public static void writeCacheHeaders(HttpHeaders headers, ObjectMetadata metadata) {
    setIfNotEmpty(headers, HttpHeaderNames.CACHE_CONTROL, metadata.getCacheControl());
    setIfNotEmpty(headers, HttpHeaderNames.EXPIRES, metadata.getExpires());
  }

  public static void writeContentHeaders(HttpHeaders headers, ObjectMetadata metadata) {
    String contentType = metadata.getContentType();
    headers.set(
        HttpHeaderNames.CONTENT_TYPE, contentType.isEmpty() ? DEFAULT_CONTENT_TYPE : contentType);
    setIfNotEmpty(headers, HttpHeaderNames.CONTENT_ENCODING, metadata.getContentEncoding());
    setIfNotEmpty(headers, HttpHeaderNames.CONTENT_DISPOSITION, metadata.getContentDisposition());
    setIfNotEmpty(headers, HttpHeaderNames.CONTENT_LANGUAGE, metadata.getContentLanguage());
    for (MetadataEntry entry : metadata.getUserMetadataList()) {
      headers.set(AmzHeaders.USER_METADATA_PREFIX + entry.getName(), entry.getValue());
    }
  }

  /** The coding aws-chunked describes the request, not the object. The other text is kept. */
  private static String parseContentEncoding(HttpHeaders headers) {
    String codings = HeaderValues.getJoined(headers, HttpHeaderNames.CONTENT_ENCODING);
    if (!codings.contains("aws-chunked")) {
      return codings;
    }
    return Arrays.stream(codings.split(","))
        .filter(coding -> !coding.strip().equals("aws-chunked"))
        .collect(Collectors.joining(","))
        .strip();
  }

  private static Map<String, String> parseUserMetadata(HttpHeaders headers) {
    Map<String, String> userMetadata = new TreeMap<>();
    Iterator<Map.Entry<CharSequence, CharSequence>> entries = headers.iteratorCharSequence();
    while (entries.hasNext()) {
      Map.Entry<CharSequence, CharSequence> entry = entries.next();
      if (AmzHeaders.hasPrefix(entry.getKey(), AmzHeaders.USER_METADATA_PREFIX)) {
        userMetadata.merge(
            Ascii.toLowerCase(entry.getKey()).substring(AmzHeaders.USER_METADATA_PREFIX.length()),
            entry.getValue().toString(),
            (first, second) -> first + ',' + second);
      }
    }
    return userMetadata;
  }

  private static void setIfNotEmpty(HttpHeaders headers, CharSequence name, String value) {
    if (!value.isEmpty()) {
      headers.set(name, value);
    }
  }
}

package io.homeward.s3.operation;

import static io.homeward.s3.operation.Operation.COMPLETE_MULTIPART_UPLOAD;
import static io.homeward.s3.operation.Operation.COPY_OBJECT;
import static io.homeward.s3.operation.Operation.CREATE_MULTIPART_UPLOAD;
import static io.homeward.s3.operation.Operation.DELETE_OBJECT;
import static io.homeward.s3.operation.Operation.POST_OBJECT;
import static io.homeward.s3.operation.Operation.PUT_BUCKET_ACL;
import static io.homeward.s3.operation.Operation.PUT_OBJECT;
import static io.homeward.s3.operation.Operation.PUT_OBJECT_ACL;
import static io.homeward.s3.operation.Operation.UPLOAD_PART;
import static io.homeward.s3.operation.Operation.UPLOAD_PART_COPY;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.homeward.s3.body.PayloadReader;
import io.homeward.s3.operation.bucket.AclOperations;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses headers that an operation would otherwise ignore although they change its meaning: those
 * of a missing feature, such as object lock, and those that only other operations apply.
 */
public final class UnsupportedHeaders {
  /** Headers whose names start with {@code namePrefix} may have only the accepted values. */
  private record Restriction(String namePrefix, Set<String> acceptedValues) {
    Restriction(String nameSuffix, String... acceptedValues) {
      this(AmzHeaders.PREFIX + nameSuffix, Set.of(acceptedValues));
    }
  }

  private static final List<Restriction> RESTRICTIONS =
      List.of(
          new Restriction("acl", "private", "bucket-owner-full-control", "bucket-owner-read"),
          new Restriction("bucket-namespace", "global"),
          new Restriction("bucket-object-lock-enabled", "false"),
          new Restriction("grant-"),
          new Restriction("if-match-"),
          // MinIO's clients expect the server to unpack the archive.
          new Restriction("meta-snowball-auto-extract", "false"),
          new Restriction("mfa"),
          new Restriction("object-lock-"),
          new Restriction("object-ownership", "bucketownerenforced"),
          new Restriction("rename-source"),
          new Restriction("server-side-encryption-context"),
          new Restriction("storage-class", "standard"),
          new Restriction("tagging"),
          new Restriction("website-redirect-location"),
          new Restriction("write-offset-bytes"));

  private static final Set<Operation> CONDITIONAL_WRITES =
      Set.of(
          PUT_OBJECT,
          POST_OBJECT,
          COPY_OBJECT,
          CREATE_MULTIPART_UPLOAD,
          UPLOAD_PART,
          COMPLETE_MULTIPART_UPLOAD,
          DELETE_OBJECT);
  private static final Set<Operation> COPIES = Set.of(COPY_OBJECT, UPLOAD_PART_COPY);
  private static final Set<Operation> SINGLE_PART_WRITES =
      Set.of(PUT_OBJECT, POST_OBJECT, COPY_OBJECT);

  /** The writes that apply each header. A read that does not apply one changes nothing. */
  private static final Map<String, Set<Operation>> WRITES_BY_HEADER =
      ImmutableMap.<String, Set<Operation>>builder()
          .put(
              Extensions.IF_NEWEST_SEQUENCE,
              Set.of(COPY_OBJECT, COMPLETE_MULTIPART_UPLOAD, DELETE_OBJECT))
          .put(Extensions.IF_SEQUENCE_EXISTS, Set.of(DELETE_OBJECT))
          .put(Extensions.METADATA_VERSION_ID, Set.of(CREATE_MULTIPART_UPLOAD))
          .put("if-match", CONDITIONAL_WRITES)
          .put("if-none-match", CONDITIONAL_WRITES)
          .put("if-modified-since", Set.of())
          .put("if-unmodified-since", Set.of())
          .put("range", Set.of())
          .put("x-amz-tagging", Set.of(PUT_OBJECT, COPY_OBJECT, CREATE_MULTIPART_UPLOAD))
          .put("x-amz-copy-source-if-match", COPIES)
          .put("x-amz-copy-source-if-none-match", COPIES)
          .put("x-amz-copy-source-if-modified-since", COPIES)
          .put("x-amz-copy-source-if-unmodified-since", COPIES)
          .put("x-amz-copy-source-range", Set.of(UPLOAD_PART_COPY))
          .buildOrThrow();

  private UnsupportedHeaders() {}

  public static void check(Operation operation, HttpHeaders headers) {
    Iterator<Map.Entry<CharSequence, CharSequence>> entries = headers.iteratorCharSequence();
    while (entries.hasNext()) {
      Map.Entry<CharSequence, CharSequence> entry = entries.next();
      if (!entry.getValue().isEmpty()) {
        String name = Ascii.toLowerCase(entry.getKey().toString());
        if (!isSupported(operation, name, entry.getValue())) {
          throw createRefusal(operation, name);
        }
      }
    }
    if (operation.isWrite()) {
      checkContentRange(headers);
    }
  }

  private static boolean isSupported(Operation operation, String name, CharSequence value) {
    Set<Operation> writes = WRITES_BY_HEADER.get(name);
    if (writes != null) {
      return !operation.isWrite() || writes.contains(operation);
    }
    return switch (name) {
      case "transfer-encoding" -> Ascii.equalsIgnoreCase(value, "chunked");
      case "x-amz-checksum-type" ->
          !SINGLE_PART_WRITES.contains(operation) || Ascii.equalsIgnoreCase(value, "FULL_OBJECT");

      case "x-amz-checksum-algorithm", "x-amz-checksum-mode", "x-amz-tagging-directive" -> true;
      default ->
          name.startsWith(ChecksumFormat.HEADER_PREFIX)
              ? ChecksumFormat.isHeaderName(name)
                  && !COPIES.contains(operation)
                  && operation != CREATE_MULTIPART_UPLOAD
              : !name.startsWith(AmzHeaders.PREFIX) || meetsRestrictions(name, value);
    };
  }

  private static boolean meetsRestrictions(String name, CharSequence value) {
    for (Restriction restriction : RESTRICTIONS) {
      if (name.startsWith(restriction.namePrefix())) {
        return restriction.acceptedValues().contains(Ascii.toLowerCase(value));
      }
    }
    return true;
  }

  /**
   * Storing the body of a resumed upload, as from "curl -C", would replace an object by its tail.
   */
  private static void checkContentRange(HttpHeaders headers) {
    if (!headers.contains(HttpHeaderNames.CONTENT_RANGE)) {
      return;
    }
    String range = HeaderValues.getJoined(headers, HttpHeaderNames.CONTENT_RANGE);
    long size = PayloadReader.findDeclaredSize(headers);
    if (size <= 0 || !range.equals("bytes 0-" + (size - 1) + '/' + size)) {
      throw S3Error.INVALID_REQUEST.createException(
          "Content-Range=%s is not the whole body; use a multipart upload to resume", range);
    }
  }

  /** The value is not quoted, because it may be an encryption key. */
  private static S3Exception createRefusal(Operation operation, String name) {
    boolean isAclChange =
        (operation == PUT_BUCKET_ACL || operation == PUT_OBJECT_ACL)
            && (name.equals("x-amz-acl") || name.startsWith("x-amz-grant-"));
    return isAclChange
        ? AclOperations.createRefusal()
        : S3Error.NOT_IMPLEMENTED.createException(
            "The header %s asks for a feature that %s does not support",
            name, operation.getApiName());
  }
}

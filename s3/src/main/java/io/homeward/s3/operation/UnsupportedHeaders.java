package io.homeward.s3.operation;

import com.google.common.base.Ascii;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Error;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses headers that ask for a missing feature, such as encryption, instead of ignoring them. */
final class UnsupportedHeaders {
  /** Headers whose names start with {@code namePrefix} may have only the accepted values. */
  private record Restriction(String namePrefix, Set<String> acceptedValues) {
    Restriction(String nameSuffix, String... acceptedValues) {
      this(AmzHeaders.PREFIX + nameSuffix, Set.of(acceptedValues));
    }
  }

  private static final List<Restriction> RESTRICTIONS =
      List.of(
          new Restriction("acl", "private", "bucket-owner-full-control", "bucket-owner-read"),
          new Restriction("bucket-object-lock-enabled", "false"),
          new Restriction("checksum-md5"),
          new Restriction("checksum-sha512"),
          new Restriction("checksum-xxhash"),
          new Restriction("copy-source-server-side-encryption"),
          new Restriction("grant-"),
          new Restriction("if-match-"),
          new Restriction("object-lock-"),
          new Restriction("rename-source"),
          new Restriction("server-side-encryption"),
          new Restriction("storage-class", "standard"),
          new Restriction("tagging"),
          new Restriction("website-redirect-location"),
          new Restriction("write-offset-bytes"));

  private UnsupportedHeaders() {}

  static void check(HttpHeaders headers) {
    Iterator<Map.Entry<CharSequence, CharSequence>> entries = headers.iteratorCharSequence();
    while (entries.hasNext()) {
      Map.Entry<CharSequence, CharSequence> entry = entries.next();
      if (AmzHeaders.hasPrefix(entry.getKey(), AmzHeaders.PREFIX) && !entry.getValue().isEmpty()) {
        checkHeader(Ascii.toLowerCase(entry.getKey().toString()), entry.getValue());
      }
    }
  }

  private static void checkHeader(String name, CharSequence value) {
    if (name.equals("x-amz-tagging-directive")) {
      return; // Copying no tags and replacing them by none are the same.
    }
    for (Restriction restriction : RESTRICTIONS) {
      if (name.startsWith(restriction.namePrefix())
          && !restriction.acceptedValues().contains(Ascii.toLowerCase(value))) {
        // The value is not quoted, because it may be an encryption key.
        throw S3Error.NOT_IMPLEMENTED.createException(
            "The header %s asks for a feature that is not supported", name);
      }
    }
  }
}

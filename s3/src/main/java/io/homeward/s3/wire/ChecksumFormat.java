package io.homeward.s3.wire;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ChecksumType;
import io.homeward.protocol.object.ObjectInfo;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How each checksum algorithm appears in headers and XML. A constant's name is its S3 name. */
@SuppressWarnings("ImmutableEnumChecker") // The header name is never modified.
public enum ChecksumFormat {
  CRC32(ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC32, 4),
  CRC32C(ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC32C, 4),
  CRC64NVME(ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC64NVME, 8),
  SHA1(ChecksumAlgorithm.CHECKSUM_ALGORITHM_SHA1, 20),
  SHA256(ChecksumAlgorithm.CHECKSUM_ALGORITHM_SHA256, 32);

  public static final String HEADER_PREFIX = "x-amz-checksum-";
  private static final String ELEMENT_PREFIX = "Checksum";
  private static final List<ChecksumFormat> ALL = List.of(values());
  private static final Map<ChecksumAlgorithm, ChecksumFormat> BY_ALGORITHM =
      Maps.immutableEnumMap(Maps.uniqueIndex(ALL, (ChecksumFormat format) -> format.algorithm));

  private final ChecksumAlgorithm algorithm;
  private final int byteCount;
  private final AsciiString headerName;

  ChecksumFormat(ChecksumAlgorithm algorithm, int byteCount) {
    this.algorithm = algorithm;
    this.byteCount = byteCount;
    this.headerName = AsciiString.cached(HEADER_PREFIX + Ascii.toLowerCase(name()));
  }

  /** Returns the format of an algorithm, or null for none. */
  public static @Nullable ChecksumFormat find(ChecksumAlgorithm algorithm) {
    return BY_ALGORITHM.get(algorithm);
  }

  /** Parses a name such as {@code CRC32}, in any case. */
  public static ChecksumFormat parseName(String name) {
    for (ChecksumFormat format : ALL) {
      if (Ascii.equalsIgnoreCase(format.name(), name)) {
        return format;
      }
    }
    throw S3Error.NOT_IMPLEMENTED.createException(
        "The checksum algorithm %s is not supported; use one of %s", name, ALL);
  }

  /** Returns the one checksum among {@code headers}, or the default instance. */
  public static Checksum parseHeaders(HttpHeaders headers) {
    Checksum found = Checksum.getDefaultInstance();
    for (ChecksumFormat format : ALL) {
      String text = headers.get(format.headerName);
      if (text != null) {
        if (isPresent(found)) {
          throw S3Error.INVALID_REQUEST.createException("Only one x-amz-checksum- is allowed");
        }
        found = format.parseValue(text);
      }
    }
    return found;
  }

  /** Returns the one checksum among the children of {@code element}, or the default instance. */
  public static Checksum parseChildren(XmlElement element) {
    Checksum found = Checksum.getDefaultInstance();
    for (XmlElement child : element.children()) {
      if (child.name().startsWith(ELEMENT_PREFIX) && !child.text().isEmpty()) {
        if (isPresent(found)) {
          throw S3Error.INVALID_REQUEST.createException(
              "Only one checksum is allowed in %s", element.name());
        }
        found = parseName(child.name().substring(ELEMENT_PREFIX.length())).parseValue(child.text());
      }
    }
    return found;
  }

  /** Returns whether the header {@code name} holds a checksum of a supported algorithm. */
  public static boolean isHeaderName(String name) {
    return ALL.stream().anyMatch(format -> format.headerName.contentEqualsIgnoreCase(name));
  }

  public static boolean isPresent(Checksum checksum) {
    return checksum.getAlgorithm() != ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE;
  }

  /** Adds the header of {@code checksum}, if there is one. */
  public static void writeHeader(HttpHeaders headers, Checksum checksum, int partCount) {
    ChecksumFormat format = find(checksum.getAlgorithm());
    if (format != null) {
      headers.set(format.headerName, formatValue(checksum, partCount));
    }
  }

  /** Adds the header with the type of {@code checksum}, if there is one. */
  public static void writeTypeHeader(HttpHeaders headers, Checksum checksum) {
    if (isPresent(checksum)) {
      headers.set(AmzHeaders.CHECKSUM_TYPE, formatType(checksum.getType()));
    }
  }

  /** Adds the element of {@code checksum}, if there is one. */
  public static void writeElement(XmlWriter document, Checksum checksum, int partCount) {
    ChecksumFormat format = find(checksum.getAlgorithm());
    if (format != null) {
      document.add(ELEMENT_PREFIX + format.name(), formatValue(checksum, partCount));
    }
  }

  /** Adds the elements of an object's checksum and its type, if it has one. */
  public static void writeObjectElements(XmlWriter document, ObjectInfo info) {
    if (isPresent(info.getChecksum())) {
      writeElement(document, info.getChecksum(), info.getPartCount());
      document.add("ChecksumType", formatType(info.getChecksum().getType()));
    }
  }

  /** Adds the elements that name an algorithm and a type, unless the algorithm is none. */
  public static void writeAlgorithmElements(
      XmlWriter document, ChecksumAlgorithm algorithm, ChecksumType type) {
    ChecksumFormat format = find(algorithm);
    if (format != null) {
      document.add("ChecksumAlgorithm", format.name()).add("ChecksumType", formatType(type));
    }
  }

  public static String formatType(ChecksumType type) {
    return type == ChecksumType.CHECKSUM_TYPE_COMPOSITE ? "COMPOSITE" : "FULL_OBJECT";
  }

  public static ChecksumType parseType(String name) {
    return switch (Ascii.toUpperCase(name)) {
      case "COMPOSITE" -> ChecksumType.CHECKSUM_TYPE_COMPOSITE;
      case "FULL_OBJECT" -> ChecksumType.CHECKSUM_TYPE_FULL_OBJECT;
      default ->
          throw S3Error.INVALID_REQUEST.createException(
              "x-amz-checksum-type=%s must be COMPOSITE or FULL_OBJECT", name);
    };
  }

  /** Decodes a Base64 digest of {@code byteCount} bytes, or fails with {@code error}. */
  public static ByteString decodeDigest(
      CharSequence name, String text, int byteCount, S3Error error) {
    byte[] value;
    try {
      value = Base64.getDecoder().decode(text.trim());
    } catch (IllegalArgumentException e) {
      throw error.createException("%s=%s is not Base64: %s", name, text, e.getMessage());
    }
    if (value.length != byteCount) {
      throw error.createException("%s=%s must encode %d bytes", name, text, byteCount);
    }
    return ByteString.copyFrom(value);
  }

  public ChecksumAlgorithm getAlgorithm() {
    return algorithm;
  }

  public AsciiString getHeaderName() {
    return headerName;
  }

  /** Parses a value. The part count that follows a composite checksum is ignored. */
  public Checksum parseValue(String text) {
    int suffixIndex = text.indexOf('-');
    String digest = suffixIndex < 0 ? text : text.substring(0, suffixIndex);
    return Checksum.newBuilder()
        .setAlgorithm(algorithm)
        .setValue(decodeDigest(headerName, digest, byteCount, S3Error.INVALID_REQUEST))
        .build();
  }

  private static String formatValue(Checksum checksum, int partCount) {
    String digest = Base64.getEncoder().encodeToString(checksum.getValue().toByteArray());
    return checksum.getType() == ChecksumType.CHECKSUM_TYPE_COMPOSITE
        ? digest + '-' + partCount
        : digest;
  }
}

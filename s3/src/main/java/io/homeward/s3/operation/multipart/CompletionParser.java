package io.homeward.s3.operation.multipart;

import com.google.protobuf.ByteString;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumType;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.XmlElement;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.HexFormat;
import java.util.List;

/** Parses one CompleteMultipartUpload: its headers first, and its body once it is authorized. */
final class CompletionParser {
  private static final int MD5_HEX_LENGTH = 32;
  private static final String OBJECT_SIZE_HEADER = "x-amz-mp-object-size";

  private final UploadCompletion.Builder completion = UploadCompletion.newBuilder();

  /** The "-N" that ends the expected checksum, or an empty string. */
  private String partCountSuffix = "";

  /** Removes the checksum header, because here it describes the object instead of the body. */
  CompletionParser(S3Request request) {
    HttpHeaders headers = request.headers();
    completion
        .setUploadId(UploadIds.getUploadId(request))
        .setCondition(UploadIds.resolveCompletionCondition(request));
    String typeName = headers.get(AmzHeaders.CHECKSUM_TYPE);
    if (typeName != null) {
      completion.setExpectedChecksumType(ChecksumFormat.parseType(typeName));
    }
    Checksum checksum = ChecksumFormat.parseHeaders(headers);
    ChecksumFormat format = ChecksumFormat.find(checksum.getAlgorithm());
    if (format != null) {
      String text = headers.get(format.getHeaderName());
      partCountSuffix = text.contains("-") ? text.substring(text.indexOf('-')) : "";
      ChecksumType type =
          partCountSuffix.isEmpty()
              ? completion.getExpectedChecksumType()
              : ChecksumType.CHECKSUM_TYPE_COMPOSITE;
      completion.setExpectedChecksum(checksum.toBuilder().setType(type));
      headers.remove(format.getHeaderName());
    }
    String size = headers.get(OBJECT_SIZE_HEADER);
    if (size != null) {
      completion.setExpectedSize(
          S3Request.parseNumber(OBJECT_SIZE_HEADER, size, 0, Long.MAX_VALUE));
    }
  }

  UploadCompletion parseDocument(String document) {
    List<XmlElement> parts =
        XmlElement.parse(document, "CompleteMultipartUpload").getChildren("Part");
    if (parts.isEmpty() || parts.size() > S3Limits.MAX_PART_NUMBER) {
      throw S3Error.MALFORMED_XML.createException(
          "A completion must name 1 to %d parts, not %d", S3Limits.MAX_PART_NUMBER, parts.size());
    }
    if (!partCountSuffix.isEmpty() && !partCountSuffix.equals("-" + parts.size())) {
      throw S3Error.BAD_DIGEST.createException(
          "The checksum ends with %s, but the completion names %d parts",
          partCountSuffix, parts.size());
    }
    parts.forEach(part -> completion.addParts(parsePart(part)));
    return completion.build();
  }

  /** A malformed ETag matches no part, which the index reports only for an upload that exists. */
  private static CompletedPart parsePart(XmlElement element) {
    long partNumber =
        S3Request.parseNumber(
            "PartNumber", element.getChildText("PartNumber"), 1, S3Limits.MAX_PART_NUMBER);
    CompletedPart.Builder part = CompletedPart.newBuilder().setPartNumber((int) partNumber);
    String entityTag = EntityTags.unquote(element.getChildText("ETag"));
    if (entityTag.length() == MD5_HEX_LENGTH && entityTag.chars().allMatch(HexFormat::isHexDigit)) {
      part.setMd5(ByteString.fromHex(entityTag));
    }
    Checksum checksum = ChecksumFormat.parseChildren(element);
    if (ChecksumFormat.isPresent(checksum)) {
      part.setChecksum(checksum);
    }
    return part.build();
  }
}

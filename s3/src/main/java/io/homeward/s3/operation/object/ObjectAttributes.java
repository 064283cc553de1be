package io.homeward.s3.operation.object;

import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectParts;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.s3.operation.Conditions;
import io.homeward.s3.operation.EncryptionHeaders;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.HttpDates;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.VersionHeaders;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One GetObjectAttributes. */
public final class ObjectAttributes {
  private static final Set<String> SUPPORTED_NAMES =
      Set.of("ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize");

  private final RequestContext context;
  private final List<String> names;
  private final int partNumberMarker;
  private final int maxPartCount;

  public ObjectAttributes(RequestContext context) {
    this.context = context;
    names =
        HeaderValues.splitList(
            HeaderValues.getJoined(context.getHeaders(), AmzHeaders.OBJECT_ATTRIBUTES));
    if (names.isEmpty() || !SUPPORTED_NAMES.containsAll(names)) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "x-amz-object-attributes=%s must name some of %s", names, SUPPORTED_NAMES);
    }
    partNumberMarker = parseHeader("x-amz-part-number-marker", 0);
    maxPartCount =
        Math.min(parseHeader("x-amz-max-parts", Integer.MAX_VALUE), S3Limits.MAX_PAGE_ENTRY_COUNT);
  }

  public CompletableFuture<S3Response> getAttributes() {
    int pageSize = names.contains("ObjectParts") ? maxPartCount : 0;
    RequestedEncryption encryption = EncryptionHeaders.parseRead(context);
    return context
        .authorize(Action.ACTION_READ)
        .thenApply(access -> access.withEncryption(encryption))
        .thenCompose(
            access ->
                context
                    .store()
                    .findObjectParts(
                        access,
                        context.getKey(),
                        context.getVersionName(),
                        partNumberMarker,
                        pageSize)
                    .thenApply(object -> createResponse(access, object)));
  }

  private int parseHeader(String name, int defaultValue) {
    String text = context.getHeaders().get(name);
    return text == null
        ? defaultValue
        : (int) S3Request.parseNumber(name, text, 0, Integer.MAX_VALUE);
  }

  private S3Response createResponse(BucketAccess access, ObjectParts object) {
    ObjectInfo info = object.info();
    if (info.getEncryption() == EncryptionKind.ENCRYPTION_KIND_CUSTOMER
        && !access.encryption().hasCustomerKey()) {
      throw S3Error.INVALID_REQUEST.createException(
          "The object is encrypted with a customer-provided key, which the request lacks");
    }
    if (!Conditions.evaluateReadConditions(context, access, "", info)) {
      return ReadOperations.createCacheableResponse(HttpResponseStatus.NOT_MODIFIED, access, info);
    }
    var document = new XmlWriter("GetObjectAttributesResponse");
    if (names.contains("ETag")) {
      document.add("ETag", EntityTags.unquote(EntityTags.format(info)));
    }
    if (names.contains("Checksum") && ChecksumFormat.isPresent(info.getChecksum())) {
      ChecksumFormat.writeObjectElements(document.open("Checksum"), info);
      document.close();
    }
    if (names.contains("ObjectParts") && info.getPartCount() > 0) {
      describeParts(document.open("ObjectParts"), object).close();
    }
    if (names.contains("StorageClass")) {
      document.add("StorageClass", "STANDARD");
    }
    if (names.contains("ObjectSize")) {
      document.add("ObjectSize", info.getSize());
    }
    return VersionHeaders.addReadVersion(S3Response.createXml(document), access.bucket(), info)
        .setHeader(HttpHeaderNames.LAST_MODIFIED, HttpDates.format(info.getLastModifiedMillis()));
  }

  private XmlWriter describeParts(XmlWriter document, ObjectParts object) {
    document
        .add("PartsCount", object.info().getPartCount())
        .add("PartNumberMarker", partNumberMarker)
        .add("MaxParts", maxPartCount)
        .add("IsTruncated", object.isTruncated());
    if (!object.parts().isEmpty()) {
      document.add("NextPartNumberMarker", object.parts().getLast().getPartNumber());
    }
    for (PartInfo part : object.parts()) {
      document.open("Part").add("PartNumber", part.getPartNumber()).add("Size", part.getSize());
      ChecksumFormat.writeElement(document, part.getChecksum(), 0);
      document.close();
    }
    return document;
  }
}

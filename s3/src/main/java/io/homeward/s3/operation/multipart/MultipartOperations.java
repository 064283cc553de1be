package io.homeward.s3.operation.multipart;

import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.object.ChecksumType;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.s3.operation.EncryptionHeaders;
import io.homeward.s3.operation.ExpirationHeaders;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.object.TagOperations;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.VersionHeaders;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates, completes, aborts and inspects a multipart upload. */
public final class MultipartOperations {
  private MultipartOperations() {}

  public static CompletableFuture<S3Response> createUpload(RequestContext context) {
    HttpHeaders headers = context.getHeaders();
    String algorithmName = headers.get(AmzHeaders.CHECKSUM_ALGORITHM);
    ChecksumFormat format = algorithmName == null ? null : ChecksumFormat.parseName(algorithmName);
    ChecksumType type = selectChecksumType(format, headers.get(AmzHeaders.CHECKSUM_TYPE));
    UploadInfo.Builder upload =
        UploadInfo.newBuilder()
            .setKey(context.getKey())
            .setMetadata(TagOperations.parseTaggedMetadata(context));
    if (format != null) {
      upload.setChecksumAlgorithm(format.getAlgorithm()).setChecksumType(type);
    }
    RequestedEncryption encryption = EncryptionHeaders.parseWrite(context, headers);
    String nonceSuffix = UploadIds.createNonceSuffix();
    upload.setUploadIdSuffix(
        nonceSuffix
            + UploadEncryption.createSuffix(nonceSuffix, encryption)
            + UploadIds.createConditionSuffix(context)
            + UploadIds.createSuffix(upload.getChecksumAlgorithm()));
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(access -> EncryptionHeaders.applyToWrite(context, access, encryption))
        .thenCompose(
            access ->
                inheritMetadata(context, upload)
                    .thenCompose(info -> context.store().createUpload(access, info))
                    .thenApply(
                        created ->
                            ExpirationHeaders.addAbortDate(
                                describeCreation(context, access, created), context, created)));
  }

  private static S3Response describeCreation(
      RequestContext context, BucketAccess access, UploadInfo upload) {
    S3Response response =
        S3Response.createXml(
            startDocument("InitiateMultipartUploadResult", context)
                .add("UploadId", upload.getUploadId()));
    ChecksumFormat format = ChecksumFormat.find(upload.getChecksumAlgorithm());
    if (format != null) {
      response.setHeader(AmzHeaders.CHECKSUM_ALGORITHM, format.name());
      response.setHeader(
          AmzHeaders.CHECKSUM_TYPE, ChecksumFormat.formatType(upload.getChecksumType()));
    }
    RequestedEncryption requested = access.encryption();
    if (!requested.isRequired()
        && !context.store().encryptsByDefault(context.getLatestBucket(access))) {
      return response;
    }
    return EncryptionHeaders.addHeaders(
        response,
        requested.hasCustomerKey()
            ? EncryptionKind.ENCRYPTION_KIND_CUSTOMER
            : EncryptionKind.ENCRYPTION_KIND_SERVER,
        requested);
  }

  public static CompletableFuture<S3Response> completeUpload(RequestContext context) {
    var parser = new CompletionParser(context.request());
    String uploadId = UploadIds.getUploadId(context.request());
    RequestedEncryption encryption = UploadEncryption.resolveWithOptionalKey(context, uploadId);
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(
            access ->
                context
                    .readText(S3Limits.MAX_LIST_DOCUMENT_BYTES)
                    .thenApply(parser::parseDocument)
                    .thenCompose(
                        request ->
                            context.store().completeUpload(access, context.getKey(), request)))
        .thenApply(
            info -> {
              XmlWriter document =
                  startDocument("CompleteMultipartUploadResult", context)
                      .add("Location", context.getObjectUrl(context.getKey()))
                      .add("ETag", EntityTags.format(info));
              if (UploadEncryption.mayRevealChecksums(uploadId, encryption)) {
                ChecksumFormat.writeObjectElements(document, info);
              }
              S3Response response = S3Response.createXml(document);
              EncryptionHeaders.addHeaders(response, info.getEncryption(), encryption);
              ExpirationHeaders.addExpiration(response, context, context.getKey(), info);
              return VersionHeaders.addWrittenVersion(response, info);
            });
  }

  public static CompletableFuture<S3Response> abortUpload(RequestContext context) {
    String uploadId = UploadIds.getUploadId(context.request());
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(access -> context.store().abortUpload(access, context.getKey(), uploadId))
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT));
  }

  public static CompletableFuture<S3Response> listParts(RequestContext context) {
    S3Request request = context.request();
    String uploadId = UploadIds.getUploadId(request);
    String markerText = request.getParameter("part-number-marker");
    int marker =
        markerText.isEmpty()
            ? 0
            : (int) S3Request.parseNumber("part-number-marker", markerText, 0, Integer.MAX_VALUE);
    int maxPartCount = request.getPageSize("max-parts");
    boolean includesChecksums =
        UploadEncryption.mayRevealChecksums(
            uploadId, UploadEncryption.resolveWithOptionalKey(context, uploadId));
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(
            access ->
                context
                    .store()
                    .listParts(access, request.key(), uploadId, marker, Math.max(1, maxPartCount)))
        .thenApply(
            page ->
                maxPartCount > 0 ? page : page.toBuilder().clearParts().clearTruncated().build())
        .thenApply(
            page ->
                ExpirationHeaders.addAbortDate(
                    S3Response.createXml(
                        describeParts(
                                startDocument("ListPartsResult", context), page, includesChecksums)
                            .add("UploadId", uploadId)
                            .add("PartNumberMarker", marker)
                            .add("MaxParts", maxPartCount)),
                    context,
                    page.getUpload()));
  }

  private static CompletableFuture<UploadInfo> inheritMetadata(
      RequestContext context, UploadInfo.Builder upload) {
    String versionName = context.getHeaders().get(Extensions.METADATA_VERSION_ID);
    if (versionName == null) {
      return CompletableFuture.completedFuture(upload.build());
    }
    VersionNames.checkExplicitName(versionName);
    return context
        .authorize(Action.ACTION_READ)
        .thenCompose(
            access ->
                context
                    .store()
                    .findObjectParts(access, context.getKey(), versionName, 0, 0)
                    .thenApply(
                        source -> {
                          TagOperations.checkTagsReadable(
                              context, access, context.getKey(), versionName, source.info());
                          return upload.setMetadata(source.info().getMetadata()).build();
                        }));
  }

  private static XmlWriter describeParts(
      XmlWriter document, PartPage page, boolean includesChecksums) {
    UploadInfo upload = page.getUpload();
    document.addAccount("Initiator").addAccount("Owner").add("StorageClass", "STANDARD");
    ChecksumFormat.writeAlgorithmElements(
        document, upload.getChecksumAlgorithm(), upload.getChecksumType());
    for (PartInfo part : page.getPartsList()) {
      document
          .open("Part")
          .add("PartNumber", part.getPartNumber())
          .addTime("LastModified", part.getLastModifiedMillis())
          .add("ETag", EntityTags.format(part.getMd5()))
          .add("Size", part.getSize());
      if (includesChecksums) {
        ChecksumFormat.writeElement(document, part.getChecksum(), 0);
      }
      document.close();
    }
    if (page.getPartsCount() > 0) {
      document.add("NextPartNumberMarker", page.getPartsList().getLast().getPartNumber());
    }
    return document.add("IsTruncated", page.getTruncated());
  }

  private static XmlWriter startDocument(String rootName, RequestContext context) {
    return new XmlWriter(rootName)
        .add("Bucket", context.request().bucketName())
        .addEcho("Key", context.getKey());
  }

  /** Only CRCs can be combined into the checksum of the whole, and CRC64NVME always is. */
  private static ChecksumType selectChecksumType(
      @Nullable ChecksumFormat format, @Nullable String typeName) {
    List<ChecksumType> supportedTypes =
        switch (format) {
          case CRC32, CRC32C ->
              List.of(ChecksumType.CHECKSUM_TYPE_COMPOSITE, ChecksumType.CHECKSUM_TYPE_FULL_OBJECT);
          case SHA1, SHA256 -> List.of(ChecksumType.CHECKSUM_TYPE_COMPOSITE);
          case CRC64NVME -> List.of(ChecksumType.CHECKSUM_TYPE_FULL_OBJECT);
          case null -> List.of(ChecksumType.CHECKSUM_TYPE_FULL_OBJECT);
        };
    for (ChecksumType type : supportedTypes) {
      if (typeName == null || ChecksumFormat.parseType(typeName) == type) {
        return type;
      }
    }
    throw S3Error.INVALID_REQUEST.createException(
        "x-amz-checksum-type=%s cannot be used with the algorithm %s", typeName, format);
  }
}

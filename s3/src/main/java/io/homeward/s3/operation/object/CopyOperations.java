package io.homeward.s3.operation.object;

import io.homeward.common.Futures;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.s3.body.PayloadReader;
import io.homeward.s3.operation.Conditions;
import io.homeward.s3.operation.EncryptionHeaders;
import io.homeward.s3.operation.ExpirationHeaders;
import io.homeward.s3.operation.MetadataHeaders;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.multipart.UploadEncryption;
import io.homeward.s3.operation.multipart.UploadIds;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.ChecksumFormat;
import io.homeward.s3.wire.EntityTags;
import io.homeward.s3.wire.RangeHeader;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.VersionHeaders;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** CopyObject and UploadPartCopy. The status is sent after the copy, so a 200 holds no error. */
public final class CopyOperations {
  private static final String VERSION_QUERY = "?versionId=";
  private static final int MAX_SELF_COPY_ATTEMPT_COUNT = 3;

  /** The attempts share the request's deadline, and one needs two round trips to home. */
  private static final Duration MIN_SELF_COPY_ATTEMPT_TIME = Duration.ofSeconds(1);

  private record Source(String bucketName, String key, String versionName) {}

  private CopyOperations() {}

  public static CompletableFuture<S3Response> copyObject(RequestContext context) {
    HttpHeaders headers = context.getHeaders();
    Source source = parseSource(headers);
    ObjectMetadata newMetadata = parseReplacementMetadata(headers);
    WriteCondition condition = Conditions.parseWriteCondition(headers);
    RequestedEncryption encryption = EncryptionHeaders.parseWrite(context, headers);
    boolean mayBeSelfCopy =
        source.bucketName().equals(context.request().bucketName())
            && source.key().equals(context.getKey());
    if (mayBeSelfCopy && source.versionName().isEmpty()) {
      checkSelfCopy(newMetadata, encryption);
    }
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(access -> EncryptionHeaders.applyToWrite(context, access, encryption))
        .thenCompose(
            access ->
                mayBeSelfCopy
                    ? copyOntoSource(context, access, source, newMetadata, condition, 1)
                    : useSource(
                        context,
                        source,
                        new ByteSelection.All(),
                        reader -> copyToObject(context, access, reader, newMetadata, condition)));
  }

  public static CompletableFuture<S3Response> copyPart(RequestContext context) {
    Source source = parseSource(context.getHeaders());
    ByteSelection selection = parseSourceRange(context.getHeaders());
    String uploadId = UploadIds.getUploadId(context.request());
    int partNumber = context.request().getPartNumber();
    RequestedEncryption encryption = UploadEncryption.resolveForPart(context, uploadId);
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(access -> EncryptionHeaders.applyToWrite(context, access, encryption))
        .thenCompose(
            access ->
                useSource(
                    context,
                    source,
                    selection,
                    reader -> copyToPart(context, access, reader, uploadId, partNumber)));
  }

  /**
   * Commits only while the source's name selects the version that was read, with the tags that were
   * copied, since the copy would otherwise undo a concurrent write. After a conflict it evaluates
   * all conditions again, on the new version.
   */
  private static CompletableFuture<S3Response> copyOntoSource(
      RequestContext context,
      BucketAccess access,
      Source source,
      @Nullable ObjectMetadata newMetadata,
      WriteCondition condition,
      int attemptNumber) {
    var isSourceCurrent = new AtomicBoolean();
    Function<ObjectReader, CompletableFuture<S3Response>> copy =
        reader -> {
          ObjectInfo info = reader.getInfo();
          // A copy of a numbered or noncurrent version restores it, and so may replace any other.
          boolean isRestore =
              info.getIsNoncurrent() || VersionNames.isNumbered(source.versionName());
          if (!isRestore) {
            checkSelfCopy(newMetadata, access.encryption());
            isSourceCurrent.set(true);
          }
          WriteCondition keyCondition =
              isRestore ? condition : Conditions.requireVersion(condition, info);
          return copyToObject(
              context,
              access,
              reader,
              newMetadata,
              Conditions.requireSource(keyCondition, info, !TagOperations.replacesTags(context)));
        };
    return useSource(context, source, new ByteSelection.All(), copy)
        .exceptionallyCompose(
            failure -> {
              boolean isConflict =
                  hasReason(failure, ObjectStoreException.Reason.SOURCE_CHANGED)
                      || (isSourceCurrent.get()
                          && hasReason(failure, ObjectStoreException.Reason.PRECONDITION_FAILED));
              if (!isConflict) {
                return CompletableFuture.failedFuture(failure);
              }
              if (attemptNumber == MAX_SELF_COPY_ATTEMPT_COUNT
                  || context.deadline().startTimedWait().compareTo(MIN_SELF_COPY_ATTEMPT_TIME)
                      < 0) {
                throw S3Error.SLOW_DOWN.createException(
                    "The object changed during each of %d attempts to copy it onto itself",
                    attemptNumber);
              }
              return copyOntoSource(
                  context, access, source, newMetadata, condition, attemptNumber + 1);
            });
  }

  private static void checkSelfCopy(
      @Nullable ObjectMetadata newMetadata, RequestedEncryption encryption) {
    if (newMetadata == null && !encryption.isRequired()) {
      throw S3Error.INVALID_REQUEST.createException(
          "A copy of an object to itself needs x-amz-metadata-directive: REPLACE or an encryption header");
    }
  }

  private static CompletableFuture<S3Response> copyToObject(
      RequestContext context,
      BucketAccess access,
      ObjectReader reader,
      @Nullable ObjectMetadata newMetadata,
      WriteCondition condition) {
    String algorithmName = context.getHeaders().get(AmzHeaders.CHECKSUM_ALGORITHM);
    ChecksumAlgorithm algorithm =
        algorithmName == null
            ? reader.getInfo().getChecksum().getAlgorithm()
            : ChecksumFormat.parseName(algorithmName).getAlgorithm();
    ObjectMetadata metadata =
        TagOperations.selectCopyTags(
            context,
            newMetadata == null ? reader.getInfo().getMetadata() : newMetadata,
            reader.getInfo());
    return context
        .store()
        .copyObject(reader, access, context.getKey(), metadata, algorithm, condition)
        .thenApply(
            info ->
                EncryptionHeaders.addHeaders(
                    ExpirationHeaders.addExpiration(
                        describeObject(info), context, context.getKey(), info),
                    info.getEncryption(),
                    access.encryption()));
  }

  private static S3Response describeObject(ObjectInfo info) {
    XmlWriter document =
        new XmlWriter("CopyObjectResult")
            .addTime("LastModified", info.getLastModifiedMillis())
            .add("ETag", EntityTags.format(info));
    ChecksumFormat.writeObjectElements(document, info);
    return VersionHeaders.addWrittenVersion(S3Response.createXml(document), info);
  }

  /** The request names no checksum algorithm, so the part takes that of its upload. */
  private static CompletableFuture<S3Response> copyToPart(
      RequestContext context,
      BucketAccess access,
      ObjectReader reader,
      String uploadId,
      int partNumber) {
    String key = context.getKey();
    return UploadIds.findChecksumAlgorithm(context, access, uploadId)
        .thenCompose(
            algorithm ->
                context.store().copyPart(reader, access, key, uploadId, partNumber, algorithm))
        .thenApply(
            part ->
                EncryptionHeaders.addHeaders(
                    describePart(part), part.getEncryption(), access.encryption()));
  }

  private static S3Response describePart(PartInfo part) {
    XmlWriter document =
        new XmlWriter("CopyPartResult")
            .addTime("LastModified", part.getLastModifiedMillis())
            .add("ETag", EntityTags.format(part.getMd5()));
    ChecksumFormat.writeElement(document, part.getChecksum(), 0);
    return S3Response.createXml(document);
  }

  private static CompletableFuture<S3Response> useSource(
      RequestContext context,
      Source source,
      ByteSelection selection,
      Function<ObjectReader, CompletableFuture<S3Response>> copy) {
    return context
        .accessControl()
        .authorize(
            context.caller(),
            Action.ACTION_READ,
            source.bucketName(),
            source.key(),
            context.deadline())
        .thenApply(access -> access.withEncryption(EncryptionHeaders.parseCopySource(context)))
        .thenCompose(
            access ->
                openSource(context, access, source, selection)
                    .thenCompose(
                        reader ->
                            CompletableFuture.completedFuture(reader)
                                .thenRun(
                                    () -> checkSource(context, access, source, selection, reader))
                                .thenCompose(_ -> copy.apply(reader))
                                .thenApply(
                                    response ->
                                        VersionHeaders.addCopiedVersion(
                                            response, access.bucket(), reader.getInfo()))
                                .whenComplete((_, _) -> reader.close())));
  }

  private static CompletableFuture<ObjectReader> openSource(
      RequestContext context, BucketAccess access, Source source, ByteSelection selection) {
    return context
        .store()
        .openObject(access, source.key(), source.versionName(), selection, ReadIntent.LOCATE)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    hasReason(failure, ObjectStoreException.Reason.VERSION_IS_DELETE_MARKER)
                        ? S3Error.INVALID_REQUEST.createException(
                            "The copy's source versionId=%s is a delete marker",
                            source.versionName())
                        : failure));
  }

  private static boolean hasReason(Throwable failure, ObjectStoreException.Reason reason) {
    return Futures.unwrap(failure) instanceof ObjectStoreException e && e.getReason() == reason;
  }

  private static void checkSource(
      RequestContext context,
      BucketAccess access,
      Source source,
      ByteSelection selection,
      ObjectReader reader) {
    if (PayloadReader.findDeclaredSize(context.getHeaders()) > 0) {
      throw S3Error.INVALID_REQUEST.createException(
          "A request with x-amz-copy-source must have no body");
    }
    ObjectInfo info = reader.getInfo();
    if (!Conditions.evaluateReadConditions(context, access, Conditions.COPY_SOURCE_PREFIX, info)) {
      throw S3Error.PRECONDITION_FAILED.createException("The copy source is not modified");
    }
    if (selection instanceof ByteSelection.Range range && range.lastOffset() >= info.getSize()) {
      S3Error error =
          range.firstOffset() >= info.getSize()
              ? S3Error.INVALID_REQUEST
              : S3Error.INVALID_ARGUMENT;
      throw error.createException(
          "x-amz-copy-source-range is outside the source's %d bytes", info.getSize());
    }
    if (!context.request().hasParameter("uploadId") && !TagOperations.replacesTags(context)) {
      TagOperations.checkTagsReadable(context, access, source.key(), source.versionName(), info);
    }
    UploadOperations.checkUploadSize(reader.getSpan().orElseThrow().length());
  }

  public static boolean namesSourceVersion(HttpHeaders headers) {
    return !parseSource(headers).versionName().isEmpty();
  }

  private static Source parseSource(HttpHeaders headers) {
    String header = headers.get(AmzHeaders.COPY_SOURCE, "");
    int versionIndex = header.indexOf(VERSION_QUERY);
    String versionName =
        versionIndex < 0
            ? VersionNames.CURRENT
            : VersionNames.checkExplicitName(
                header.substring(versionIndex + VERSION_QUERY.length()));
    String path = UriEncoding.decode(versionIndex < 0 ? header : header.substring(0, versionIndex));
    int bucketIndex = path.startsWith("/") ? 1 : 0;
    int slashIndex = path.indexOf('/', bucketIndex);
    if (slashIndex <= bucketIndex || slashIndex == path.length() - 1) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "x-amz-copy-source=%s must have the form bucket/key", header);
    }
    return new Source(
        path.substring(bucketIndex, slashIndex),
        S3Request.checkKeyLength(path.substring(slashIndex + 1)),
        versionName);
  }

  private static ByteSelection parseSourceRange(HttpHeaders headers) {
    String header = headers.get("x-amz-copy-source-range");
    ByteSelection selection = RangeHeader.parse(header);
    if (header != null && !(selection instanceof ByteSelection.Range)) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "x-amz-copy-source-range=%s must have the form bytes=first-last", header);
    }
    return selection;
  }

  private static @Nullable ObjectMetadata parseReplacementMetadata(HttpHeaders headers) {
    String directive = headers.get("x-amz-metadata-directive", "COPY");
    return switch (directive) {
      case "COPY" -> null;
      case "REPLACE" -> MetadataHeaders.parse(headers);
      default ->
          throw S3Error.INVALID_ARGUMENT.createException(
              "x-amz-metadata-directive=%s must be COPY or REPLACE", directive);
    };
  }
}

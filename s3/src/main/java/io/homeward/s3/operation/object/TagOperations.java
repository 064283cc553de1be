package io.homeward.s3.operation.object;

import io.homeward.common.Futures;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.Tag;
import io.homeward.s3.operation.MetadataHeaders;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.TagFormat;
import io.homeward.s3.wire.VersionHeaders;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The tags of objects. A bucket policy makes an object public, but never its tags. */
public final class TagOperations {
  private TagOperations() {}

  public static CompletableFuture<S3Response> getTagging(RequestContext context) {
    return context
        .authorize(Action.ACTION_READ)
        .thenCompose(
            access ->
                ReadOperations.findInfo(context, access)
                    .exceptionallyCompose(
                        failure -> CompletableFuture.failedFuture(refuseMarker(failure)))
                    .thenApply(
                        info -> {
                          checkTagsReadable(
                              context, access, context.getKey(), context.getVersionName(), info);
                          XmlWriter document =
                              TagFormat.formatDocument(info.getMetadata().getTagsList());
                          return VersionHeaders.addReadVersion(
                              S3Response.createXml(document), access.bucket(), info);
                        }));
  }

  public static CompletableFuture<S3Response> putTagging(RequestContext context) {
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(
            access ->
                context
                    .readText(S3Limits.MAX_SETTINGS_DOCUMENT_BYTES)
                    .thenApply(
                        document ->
                            TagFormat.parseDocument(document, S3Limits.MAX_OBJECT_TAG_COUNT))
                    .thenCompose(
                        tags -> replaceTags(context, access, tags, HttpResponseStatus.OK)));
  }

  public static CompletableFuture<S3Response> deleteTagging(RequestContext context) {
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(
            access -> replaceTags(context, access, List.of(), HttpResponseStatus.NO_CONTENT));
  }

  /** Returns the metadata and tags that the request's headers give a new object. */
  public static ObjectMetadata parseTaggedMetadata(RequestContext context) {
    return addTags(MetadataHeaders.parse(context.getHeaders()), parseHeader(context));
  }

  /** Returns {@code metadata} with the tags of a form's field, which holds an XML document. */
  static ObjectMetadata addFormTags(RequestContext context, ObjectMetadata metadata, String field) {
    return field.isBlank()
        ? metadata
        : addTags(metadata, TagFormat.parseDocument(field, S3Limits.MAX_OBJECT_TAG_COUNT));
  }

  /** Returns {@code metadata} with the tags that x-amz-tagging-directive selects for a copy. */
  static ObjectMetadata selectCopyTags(
      RequestContext context, ObjectMetadata metadata, ObjectInfo source) {
    List<Tag> tags =
        replacesTags(context) ? parseHeader(context) : source.getMetadata().getTagsList();
    return addTags(metadata.toBuilder().clearTags().build(), tags);
  }

  static boolean replacesTags(RequestContext context) {
    String directive = context.getHeaders().get("x-amz-tagging-directive", "COPY");
    return switch (directive) {
      case "COPY" -> false;
      case "REPLACE" -> true;
      default ->
          throw S3Error.INVALID_ARGUMENT.createException(
              "x-amz-tagging-directive=%s must be COPY or REPLACE", directive);
    };
  }

  /** A public read may see an empty list, because the AWS CLI asks for it before a large copy. */
  public static void checkTagsReadable(
      RequestContext context,
      BucketAccess access,
      String key,
      String versionName,
      ObjectInfo info) {
    if (info.getMetadata().getTagsCount() > 0 && !mayReadTags(context, access, key, versionName)) {
      throw S3Error.ACCESS_DENIED.createException(
          "%s does not allow reading or copying this object's tags",
          access.accessKey() == null ? "A public policy" : "The session policy");
    }
  }

  static void writeCountHeader(
      RequestContext context, HttpHeaders headers, BucketAccess access, ObjectInfo info) {
    int tagCount = info.getMetadata().getTagsCount();
    if (tagCount > 0 && mayReadTags(context, access, context.getKey(), context.getVersionName())) {
      headers.set("x-amz-tagging-count", tagCount);
    }
  }

  /** Unlike other reads, that of tags gets 405 also for a marker that it does not name. */
  private static Throwable refuseMarker(Throwable failure) {
    return Futures.unwrap(failure) instanceof ObjectStoreException cause
            && cause.findDeleteMarker().isPresent()
        ? ObjectStoreException.createForDeleteMarker(
            ObjectStoreException.Reason.VERSION_IS_DELETE_MARKER,
            "A delete marker has no tags.",
            cause.findDeleteMarker().get())
        : failure;
  }

  private static boolean mayReadTags(
      RequestContext context, BucketAccess access, String key, String versionName) {
    return access.accessKey() != null
        && !context.caller().isDeniedTags(access.bucket().getName(), key, !versionName.isEmpty());
  }

  private static List<Tag> parseHeader(RequestContext context) {
    return context.getHeaders().contains(AmzHeaders.TAGGING)
        ? TagFormat.parseHeader(String.join("&", context.getHeaders().getAll(AmzHeaders.TAGGING)))
        : List.of();
  }

  private static ObjectMetadata addTags(ObjectMetadata metadata, List<Tag> tags) {
    if (tags.isEmpty()) {
      return metadata;
    }

    return metadata.toBuilder().addAllTags(tags).build();
  }

  private static CompletableFuture<S3Response> replaceTags(
      RequestContext context, BucketAccess access, List<Tag> tags, HttpResponseStatus status) {
    return context
        .store()
        .setObjectTags(access, context.getKey(), context.getVersionName(), tags)
        .thenApply(
            info ->
                VersionHeaders.addReadVersion(
                    S3Response.createEmpty(status), access.bucket(), info));
  }
}

package io.homeward.s3.operation.bucket;

import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.object.Tag;
import io.homeward.s3.auth.AccessControl;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.BucketNames;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.TagFormat;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Creates, deletes, lists and locates buckets. A bucket's region is its home region. */
public final class BucketOperations {

  private static final int MAX_BUCKET_PAGE_SIZE = 10_000;

  /** An empty {@code homeRegion} selects the default. */
  private record Configuration(String homeRegion, List<Tag> tags) {}

  private BucketOperations() {}

  public static CompletableFuture<S3Response> createBucket(RequestContext context) {
    String name = context.request().bucketName();
    if (!BucketNames.isValid(name)) {
      throw S3Error.INVALID_BUCKET_NAME.createException(
          "The bucket name %s must be 3 to 63 lower-case letters, digits, hyphens and single dots,"
              + " start and end with a letter or digit, and not be an IP address",
          name);
    }
    if (!context.caller().isAllowed(Action.ACTION_MANAGE, name, "")) {
      return refuseCreation(context, name);
    }
    return context
        .readText(S3Limits.MAX_CONFIGURATION_BYTES)
        .thenApply(BucketOperations::parseConfiguration)
        .thenCompose(
            configuration ->
                checkBucketAbsent(context, name)
                    .thenCompose(
                        _ -> context.changeMap(() -> addBucket(context, name, configuration))))
        .thenApply(
            _ ->
                S3Response.createEmpty(HttpResponseStatus.OK)
                    .setHeader(HttpHeaderNames.LOCATION, "/" + name));
  }

  public static CompletableFuture<S3Response> deleteBucket(RequestContext context) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(
            access ->
                context.changeMap(
                    () ->
                        context
                            .store()
                            .deleteBucket(access.bucket(), context.getBucketChangeCaller())))
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.NO_CONTENT));
  }

  public static CompletableFuture<S3Response> headBucket(RequestContext context) {
    return context
        .findVisibleBucket()
        .thenApply(
            access ->
                S3Response.createEmpty(HttpResponseStatus.OK)
                    .setHeader(AmzHeaders.BUCKET_REGION, access.bucket().getHomeRegion()));
  }

  public static CompletableFuture<S3Response> getLocation(RequestContext context) {
    return context
        .findVisibleBucket()
        .thenApply(
            access ->
                S3Response.createXml(
                    new XmlWriter("LocationConstraint").addText(access.bucket().getHomeRegion())));
  }

  public static CompletableFuture<S3Response> listBuckets(RequestContext context) {
    Caller caller = context.caller();
    if (caller.accessKey() == null) {
      throw S3Error.ACCESS_DENIED.createException("%s may not list buckets", caller);
    }
    S3Request request = context.request();
    String pageSizeText = request.getParameter("max-buckets");
    long pageSize =
        pageSizeText.isEmpty()
            ? Long.MAX_VALUE
            : S3Request.parseNumber("max-buckets", pageSizeText, 1, MAX_BUCKET_PAGE_SIZE);
    return context
        .refreshAuthorization()
        .thenApply(
            buckets ->
                buckets.stream()
                    .filter(bucket -> caller.canSeeBucket(bucket.getName()))
                    .filter(bucket -> isSelected(bucket, request))
                    .sorted(Comparator.comparing(Bucket::getName))
                    .toList())
        .thenApply(buckets -> S3Response.createXml(describeBuckets(buckets, pageSize)));
  }

  /** rclone creates the bucket before each upload, and gives up after a 403 but not after a 409. */
  private static CompletableFuture<S3Response> refuseCreation(RequestContext context, String name) {
    return confirmBucketAbsent(context, name)
        .thenApply(
            _ -> {
              throw AccessControl.createDenial(context.caller(), Action.ACTION_MANAGE, name, "");
            });
  }

  /**
   * The home of an existing bucket can refuse its creation while the cluster map is unreachable.
   */
  private static CompletableFuture<Void> checkBucketAbsent(RequestContext context, String name) {
    return context.store().findCachedBucket(name).isPresent()
        ? confirmBucketAbsent(context, name)
        : CompletableFuture.completedFuture(null);
  }

  private static CompletableFuture<Void> confirmBucketAbsent(RequestContext context, String name) {
    return context
        .findVisibleBucket()
        .handle(
            (_, failure) -> {
              if (failure == null) {
                throw S3Error.BUCKET_ALREADY_OWNED_BY_YOU.createException(
                    "The bucket %s exists", name);
              }
              S3Exception cause = S3Exception.from(failure);
              if (cause.getError() != S3Error.NO_SUCH_BUCKET) {
                throw cause;
              }
              return null;
            });
  }

  private static CompletableFuture<Void> addBucket(
      RequestContext context, String name, Configuration configuration) {
    return context
        .store()
        .createBucket(
            name, configuration.homeRegion(), configuration.tags(), context.getBucketChangeCaller())
        .thenAccept(_ -> {});
  }

  private static Configuration parseConfiguration(String document) {
    if (document.isBlank()) {
      return new Configuration("", List.of());
    }
    XmlElement root = XmlElement.parse(document, "CreateBucketConfiguration");
    root.checkContent(Set.of("LocationConstraint", "Tags"));
    String region = root.getChildText("LocationConstraint").trim();
    return new Configuration(
        region.equals("auto") ? "" : region,
        root.findChild("Tags")
            .map(tags -> TagFormat.parseTagSet(tags, S3Limits.MAX_BUCKET_TAG_COUNT))
            .orElse(List.of()));
  }

  private static boolean isSelected(Bucket bucket, S3Request request) {
    String region = request.getParameter("bucket-region");
    return bucket.getName().startsWith(request.getParameter("prefix"))
        && bucket.getName().compareTo(request.getParameter("continuation-token")) > 0
        && (region.isEmpty() || region.equals(bucket.getHomeRegion()));
  }

  private static XmlWriter describeBuckets(List<Bucket> buckets, long pageSize) {
    List<Bucket> page = buckets.stream().limit(pageSize).toList();
    XmlWriter document =
        new XmlWriter("ListAllMyBucketsResult").addAccount("Owner").open("Buckets");
    for (Bucket bucket : page) {
      document
          .open("Bucket")
          .add("Name", bucket.getName())
          .addTime("CreationDate", bucket.getCreatedAtMillis())
          .add("BucketRegion", bucket.getHomeRegion())
          .close();
    }
    document.close();
    if (page.size() < buckets.size()) {
      // A name may look like a number. The suffix sorts before every character of a name.
      document.add("ContinuationToken", page.getLast().getName() + '!');
    }
    return document;
  }
}

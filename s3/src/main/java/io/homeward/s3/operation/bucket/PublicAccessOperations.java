package io.homeward.s3.operation.bucket;

import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.PublicAccessBlock;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A bucket's public access block. The cluster map enforces BlockPublicPolicy, and {@code
 * AccessControl} RestrictPublicBuckets. Public ACLs are refused in every bucket.
 */
public final class PublicAccessOperations {
  private static final String ROOT_NAME = "PublicAccessBlockConfiguration";
  private static final String BLOCK_ACLS = "BlockPublicAcls";
  private static final String IGNORE_ACLS = "IgnorePublicAcls";
  private static final String BLOCK_POLICY = "BlockPublicPolicy";
  private static final String RESTRICT_BUCKETS = "RestrictPublicBuckets";

  private PublicAccessOperations() {}

  public static CompletableFuture<S3Response> getBlock(RequestContext context) {
    return SettingsRequests.readSettings(context)
        .thenApply(
            settings -> {
              if (!settings.hasPublicAccessBlock()) {
                throw S3Error.NO_SUCH_PUBLIC_ACCESS_BLOCK.createException(
                    "The bucket has no public access block");
              }
              PublicAccessBlock block = settings.getPublicAccessBlock();
              return S3Response.createXml(
                  new XmlWriter(ROOT_NAME)
                      .add(BLOCK_ACLS, block.getBlockPublicAcls())
                      .add(IGNORE_ACLS, block.getIgnorePublicAcls())
                      .add(BLOCK_POLICY, block.getBlockPublicPolicy())
                      .add(RESTRICT_BUCKETS, block.getRestrictPublicBuckets()));
            });
  }

  public static CompletableFuture<S3Response> putBlock(RequestContext context) {
    return SettingsRequests.putDocument(
            context,
            PublicAccessOperations::parseBlock,
            BucketSettings.Builder::setPublicAccessBlock)
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.OK));
  }

  public static CompletableFuture<S3Response> deleteBlock(RequestContext context) {
    return SettingsRequests.deleteDocument(context, BucketSettings.Builder::clearPublicAccessBlock);
  }

  /** Every supported policy is public. */
  public static CompletableFuture<S3Response> getPolicyStatus(RequestContext context) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(_ -> SettingsRequests.readBucket(context))
        .thenApply(
            bucket ->
                S3Response.createXml(
                    new XmlWriter("PolicyStatus")
                        .add("IsPublic", !bucket.getPolicyJson().isEmpty())));
  }

  private static PublicAccessBlock parseBlock(String document) {
    XmlElement root = XmlElement.parse(document, ROOT_NAME);
    root.checkContent(Set.of(BLOCK_ACLS, IGNORE_ACLS, BLOCK_POLICY, RESTRICT_BUCKETS));
    return PublicAccessBlock.newBuilder()
        .setBlockPublicAcls(root.findChildBoolean(BLOCK_ACLS).orElse(false))
        .setIgnorePublicAcls(root.findChildBoolean(IGNORE_ACLS).orElse(false))
        .setBlockPublicPolicy(root.findChildBoolean(BLOCK_POLICY).orElse(false))
        .setRestrictPublicBuckets(root.findChildBoolean(RESTRICT_BUCKETS).orElse(false))
        .build();
  }
}

package io.homeward.s3.operation.bucket;

import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.encryption.BucketEncryption;
import io.homeward.s3.operation.EncryptionHeaders;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Get, Put and DeleteBucketEncryption. As in Amazon S3, a bucket without one reports SSE-S3. */
public final class EncryptionOperations {
  private static final String ROOT_NAME = "ServerSideEncryptionConfiguration";
  private static final String DEFAULT_NAME = "ApplyServerSideEncryptionByDefault";
  private static final String BUCKET_KEY_NAME = "BucketKeyEnabled";
  private static final String BLOCKED_TYPES_NAME = "BlockedEncryptionTypes";

  private EncryptionOperations() {}

  public static CompletableFuture<S3Response> getEncryption(RequestContext context) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(_ -> SettingsRequests.readBucket(context))
        .thenApply(bucket -> describeEncryption(context, bucket));
  }

  public static CompletableFuture<S3Response> putEncryption(RequestContext context) {
    return SettingsRequests.putDocument(
            context, EncryptionOperations::parseDocument, BucketSettings.Builder::setEncryption)
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.OK));
  }

  public static CompletableFuture<S3Response> deleteEncryption(RequestContext context) {
    return SettingsRequests.deleteDocument(context, BucketSettings.Builder::clearEncryption);
  }

  private static S3Response describeEncryption(RequestContext context, Bucket bucket) {
    if (!context.store().encryptsByDefault(bucket)) {
      throw S3Error.ENCRYPTION_CONFIGURATION_NOT_FOUND.createException(
          "This gateway does not encrypt the bucket's uploads by default");
    }
    BucketEncryption encryption = bucket.getSettings().getEncryption();
    XmlWriter document = new XmlWriter(ROOT_NAME).open("Rule");
    document.open(DEFAULT_NAME).add("SSEAlgorithm", EncryptionHeaders.ALGORITHM).close();
    document.add(BUCKET_KEY_NAME, encryption.getIsBucketKeyEnabled());
    if (encryption.hasBlocksCustomerKeys()) {
      document
          .open(BLOCKED_TYPES_NAME)
          .add("EncryptionType", encryption.getBlocksCustomerKeys() ? "SSE-C" : "NONE")
          .close();
    }
    return S3Response.createXml(document.close());
  }

  private static BucketEncryption parseDocument(String document) {
    XmlElement root = XmlElement.parse(document, ROOT_NAME);
    root.checkContent(Set.of("Rule"));
    XmlElement rule = root.getChild("Rule");
    rule.checkContent(Set.of(DEFAULT_NAME, BUCKET_KEY_NAME, BLOCKED_TYPES_NAME));
    rule.findChild(DEFAULT_NAME).ifPresent(EncryptionOperations::checkDefault);
    BucketEncryption.Builder encryption =
        BucketEncryption.newBuilder()
            .setIsBucketKeyEnabled(rule.findChildBoolean(BUCKET_KEY_NAME).orElse(false));
    rule.findChild(BLOCKED_TYPES_NAME)
        .filter(types -> !types.children().isEmpty())
        .map(EncryptionOperations::parseBlockedType)
        .ifPresent(encryption::setBlocksCustomerKeys);
    return encryption.build();
  }

  private static void checkDefault(XmlElement element) {
    element.checkContent(Set.of("SSEAlgorithm", "KMSMasterKeyID"));
    EncryptionHeaders.checkServerAlgorithm(
        "SSEAlgorithm", element.getChildText("SSEAlgorithm").strip(), S3Error.MALFORMED_XML);
    if (!element.getChildText("KMSMasterKeyID").isBlank()) {
      throw S3Error.INVALID_ARGUMENT.createException("KMSMasterKeyID needs SSEAlgorithm=aws:kms");
    }
  }

  /** Returns whether SSE-C is blocked. */
  private static boolean parseBlockedType(XmlElement types) {
    types.checkContent(Set.of("EncryptionType"));
    String type = types.getChildText("EncryptionType").strip();
    return switch (type) {
      case "SSE-C" -> true;
      case "NONE" -> false;
      default ->
          throw S3Error.MALFORMED_XML.createException(
              "EncryptionType=%s must be SSE-C or NONE", type);
    };
  }
}

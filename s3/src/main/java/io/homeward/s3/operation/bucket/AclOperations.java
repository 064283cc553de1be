package io.homeward.s3.operation.bucket;

import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.cluster.Action;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.UnsupportedHeaders;
import io.homeward.s3.operation.object.ReadOperations;
import io.homeward.s3.wire.Account;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Answers as S3 does with the ownership BucketOwnerEnforced: the owner has full control, and only
 * that ACL can be set. {@link UnsupportedHeaders} refuses the headers of any other.
 */
public final class AclOperations {
  private static final String FULL_CONTROL = "FULL_CONTROL";
  private static final String USER_ATTRIBUTES =
      " xmlns:xsi=\"http://www.w3.org/2001/XMLSchema-instance\" xsi:type=\"CanonicalUser\"";

  private AclOperations() {}

  public static S3Exception createRefusal() {
    return S3Error.ACCESS_CONTROL_LIST_NOT_SUPPORTED.createException(
        "The bucket does not allow ACLs; use a bucket policy for public reads");
  }

  public static CompletableFuture<S3Response> getBucketAcl(RequestContext context) {
    return context.findVisibleBucket().thenApply(_ -> describeAcl());
  }

  public static CompletableFuture<S3Response> getObjectAcl(RequestContext context) {
    return context
        .authorize(Action.ACTION_READ)
        .thenApply(AclOperations::checkNotPublic)
        .thenCompose(access -> ReadOperations.findInfo(context, access))
        .thenApply(_ -> describeAcl());
  }

  public static CompletableFuture<S3Response> putBucketAcl(RequestContext context) {
    return context
        .authorize(Action.ACTION_MANAGE)
        .thenCompose(_ -> context.findVisibleBucket())
        .thenCompose(_ -> acceptOwnerAcl(context));
  }

  public static CompletableFuture<S3Response> putObjectAcl(RequestContext context) {
    return context
        .authorize(Action.ACTION_WRITE)
        .thenCompose(access -> ReadOperations.findInfo(context, access))
        .thenCompose(_ -> acceptOwnerAcl(context));
  }

  private static BucketAccess checkNotPublic(BucketAccess access) {
    if (access.accessKey() == null) {
      throw S3Error.ACCESS_DENIED.createException("A public policy does not allow GetObjectAcl");
    }
    return access;
  }

  private static CompletableFuture<S3Response> acceptOwnerAcl(RequestContext context) {
    return context
        .readText(S3Limits.MAX_CONFIGURATION_BYTES)
        .thenApply(
            text -> {
              boolean isCanned = text.isBlank() && context.getHeaders().contains("x-amz-acl");
              if (!isCanned && !isOwnerAcl(XmlElement.parse(text, "AccessControlPolicy"))) {
                throw createRefusal();
              }
              return S3Response.createEmpty(HttpResponseStatus.OK);
            });
  }

  private static boolean isOwnerAcl(XmlElement root) {
    root.checkContent(Set.of("Owner", "AccessControlList"));
    List<XmlElement> grants =
        root.getChildren("AccessControlList").stream()
            .flatMap(list -> list.children().stream())
            .toList();
    return root.getChildren("Owner").stream().allMatch(AclOperations::isAccount)
        && !grants.isEmpty()
        && grants.stream().allMatch(AclOperations::isOwnerGrant);
  }

  private static boolean isOwnerGrant(XmlElement grant) {
    List<XmlElement> grantees = grant.getChildren("Grantee");
    return grant.getChildText("Permission").equals(FULL_CONTROL)
        && grantees.size() == 1
        && isAccount(grantees.getFirst());
  }

  private static boolean isAccount(XmlElement element) {
    return element.getChildText("ID").equals(Account.ID);
  }

  private static S3Response describeAcl() {
    return S3Response.createXml(
        new XmlWriter("AccessControlPolicy")
            .addAccount("Owner")
            .open("AccessControlList")
            .open("Grant")
            .open("Grantee", USER_ATTRIBUTES)
            .addAccountElements()
            .close()
            .add("Permission", FULL_CONTROL));
  }
}

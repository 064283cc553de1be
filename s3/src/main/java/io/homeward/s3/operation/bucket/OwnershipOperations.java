package io.homeward.s3.operation.bucket;

import com.google.common.collect.ImmutableBiMap;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ObjectOwnership;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A bucket's ownership controls. One account owns every object, so all values have one effect. */
public final class OwnershipOperations {
  private static final String ROOT_NAME = "OwnershipControls";
  private static final ImmutableBiMap<String, ObjectOwnership> VALUES_BY_NAME =
      ImmutableBiMap.of(
          "BucketOwnerEnforced", ObjectOwnership.OBJECT_OWNERSHIP_BUCKET_OWNER_ENFORCED,
          "BucketOwnerPreferred", ObjectOwnership.OBJECT_OWNERSHIP_BUCKET_OWNER_PREFERRED,
          "ObjectWriter", ObjectOwnership.OBJECT_OWNERSHIP_OBJECT_WRITER);

  private OwnershipOperations() {}

  public static CompletableFuture<S3Response> getControls(RequestContext context) {
    return SettingsRequests.readBucket(context)
        .thenApply(
            bucket -> {
              String name = VALUES_BY_NAME.inverse().get(bucket.getSettings().getObjectOwnership());
              if (name == null) {
                throw S3Error.OWNERSHIP_CONTROLS_NOT_FOUND.createException(
                    "The bucket's ownership controls were deleted");
              }
              return S3Response.createXml(
                  new XmlWriter(ROOT_NAME).open("Rule").add("ObjectOwnership", name));
            });
  }

  public static CompletableFuture<S3Response> putControls(RequestContext context) {
    return SettingsRequests.putDocument(
            context, OwnershipOperations::parseControls, BucketSettings.Builder::setObjectOwnership)
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.OK));
  }

  public static CompletableFuture<S3Response> deleteControls(RequestContext context) {
    return SettingsRequests.deleteDocument(
        context, settings -> settings.setObjectOwnership(ObjectOwnership.OBJECT_OWNERSHIP_DELETED));
  }

  private static ObjectOwnership parseControls(String document) {
    XmlElement root = XmlElement.parse(document, ROOT_NAME);
    root.checkContent(Set.of("Rule"));
    XmlElement rule = root.getChild("Rule");
    rule.checkContent(Set.of("ObjectOwnership"));
    String name = rule.getChildText("ObjectOwnership").strip();
    ObjectOwnership ownership = VALUES_BY_NAME.get(name);
    if (ownership == null) {
      throw S3Error.MALFORMED_XML.createException(
          "ObjectOwnership=%s must be one of %s", name, VALUES_BY_NAME.keySet());
    }
    return ownership;
  }
}

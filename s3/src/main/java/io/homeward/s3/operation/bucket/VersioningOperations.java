package io.homeward.s3.operation.bucket;

import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** GetBucketVersioning and PutBucketVersioning. */
public final class VersioningOperations {
  private static final String ROOT_NAME = "VersioningConfiguration";

  private VersioningOperations() {}

  /** Every write that begins after the answer follows the state that it shows. */
  public static CompletableFuture<S3Response> getVersioning(RequestContext context) {
    return SettingsRequests.readBucket(context)
        .thenApply(
            bucket ->
                S3Response.createXml(
                    new XmlWriter(ROOT_NAME)
                        .addIfNotEmpty(
                            "Status", formatState(bucket.getSettings().getVersioning()))));
  }

  public static CompletableFuture<S3Response> putVersioning(RequestContext context) {
    return SettingsRequests.putDocument(
            context, VersioningOperations::parseState, BucketSettings.Builder::setVersioning)
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.OK));
  }

  private static VersioningState parseState(String document) {
    XmlElement root = XmlElement.parse(document, ROOT_NAME);
    root.checkContent(Set.of("Status", "MfaDelete"));
    String mfaDelete = root.getChildText("MfaDelete").strip();
    if (mfaDelete.equals("Enabled")) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "MfaDelete is not supported; withhold action=delete-version from access keys instead");
    }
    if (!mfaDelete.isEmpty() && !mfaDelete.equals("Disabled")) {
      throw S3Error.MALFORMED_XML.createException("MfaDelete=%s must be Disabled", mfaDelete);
    }
    String status = root.getChildText("Status").strip();
    return switch (status) {
      case "Enabled" -> VersioningState.VERSIONING_STATE_ENABLED;
      case "Suspended" -> VersioningState.VERSIONING_STATE_SUSPENDED;
      case "" ->
          throw S3Error.ILLEGAL_VERSIONING_CONFIGURATION.createException(
              "The element Status is missing");
      default ->
          throw S3Error.MALFORMED_XML.createException(
              "Status=%s must be Enabled or Suspended", status);
    };
  }

  private static String formatState(VersioningState state) {
    return switch (state) {
      case VERSIONING_STATE_ENABLED -> "Enabled";
      case VERSIONING_STATE_SUSPENDED -> "Suspended";
      case VERSIONING_STATE_UNVERSIONED, UNRECOGNIZED -> "";
    };
  }
}

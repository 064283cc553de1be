package io.homeward.s3.operation.lifecycle;

import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.LifecycleConfiguration;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.operation.bucket.SettingsRequests;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;

/** Gets, puts and deletes a bucket's lifecycle rules. */
public final class LifecycleOperations {
  /**
   * It only affects transitions, but Terraform waits until it reads back the value that it sent.
   */
  private static final String MINIMUM_SIZE_HEADER = "x-amz-transition-default-minimum-object-size";

  private static final String DEFAULT_MINIMUM_SIZE = "all_storage_classes_128K";
  private static final String VARYING_MINIMUM_SIZE = "varies_by_storage_class";

  private LifecycleOperations() {}

  public static CompletableFuture<S3Response> getRules(RequestContext context) {
    return SettingsRequests.readSettings(context)
        .thenApply(
            settings -> {
              if (!settings.hasLifecycle()) {
                throw S3Error.NO_SUCH_LIFECYCLE_CONFIGURATION.createException(
                    "The bucket has no lifecycle rules");
              }
              LifecycleConfiguration lifecycle = settings.getLifecycle();
              return addMinimumSize(
                  S3Response.createXml(LifecycleWriter.formatRules(lifecycle.getRulesList())),
                  lifecycle);
            });
  }

  public static CompletableFuture<S3Response> putRules(RequestContext context) {
    return SettingsRequests.putDocument(
            context,
            document -> parseConfiguration(context, document),
            BucketSettings.Builder::setLifecycle)
        .thenApply(
            lifecycle -> addMinimumSize(S3Response.createEmpty(HttpResponseStatus.OK), lifecycle));
  }

  public static CompletableFuture<S3Response> deleteRules(RequestContext context) {
    return SettingsRequests.deleteDocument(context, BucketSettings.Builder::clearLifecycle);
  }

  private static LifecycleConfiguration parseConfiguration(
      RequestContext context, String document) {
    String minimumSize = context.getHeaders().get(MINIMUM_SIZE_HEADER, DEFAULT_MINIMUM_SIZE);
    if (!minimumSize.equals(DEFAULT_MINIMUM_SIZE) && !minimumSize.equals(VARYING_MINIMUM_SIZE)) {
      throw S3Error.INVALID_REQUEST.createException(
          "%s=%s must be %s or %s",
          MINIMUM_SIZE_HEADER, minimumSize, DEFAULT_MINIMUM_SIZE, VARYING_MINIMUM_SIZE);
    }
    return LifecycleConfiguration.newBuilder()
        .addAllRules(LifecycleParser.parseRules(document))
        .setVariesByStorageClass(minimumSize.equals(VARYING_MINIMUM_SIZE))
        .build();
  }

  private static S3Response addMinimumSize(S3Response response, LifecycleConfiguration lifecycle) {
    return response.setHeader(
        MINIMUM_SIZE_HEADER,
        lifecycle.getVariesByStorageClass() ? VARYING_MINIMUM_SIZE : DEFAULT_MINIMUM_SIZE);
  }
}

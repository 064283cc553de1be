package io.homeward.operations.console;

import io.homeward.cluster.bucket.BucketClient;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminMethod;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.s3.auth.Presigner;
import io.homeward.s3.wire.S3Exception;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;

/**
 * Presigns the upload and the playback of the console's demo. The demo has its own bucket, so that
 * it never changes the CORS rules of another.
 */
final class Demo {
  static final AdminMethod<Request, Urls> METHOD =
      new AdminMethod<>("/api/demo", AdminMethod.Kind.CHANGE, Request.class, Urls.class);

  private static final String BUCKET_NAME = "homeward-demo";
  private static final Duration URL_LIFETIME = Duration.ofHours(1);
  private static final String CORS_XML =
      """
      <CORSConfiguration><CORSRule>
        <AllowedOrigin>*</AllowedOrigin>
        <AllowedMethod>PUT</AllowedMethod>
        <AllowedHeader>content-type</AllowedHeader>
      </CORSRule></CORSConfiguration>
      """;

  /** Names the gateways through which {@code key} is uploaded and played. */
  public record Request(String key, String uploadNode, String playNode) {
    /** Omits the object's name, since changes are logged. */
    @Override
    public String toString() {
      return "uploadNode=%s playNode=%s".formatted(uploadNode, playNode);
    }
  }

  public record Urls(String bucket, String uploadUrl, String playUrl) {}

  private final OperationsContext context;

  Demo(OperationsContext context) {
    this.context = context;
  }

  /** Blocks until the bucket exists. */
  Urls prepareUrls(AccessKey caller, Request request) {
    var presigner =
        new Presigner(
            caller,
            Instant.ofEpochMilli(context.rpc().getScheduler().getEpochMillis()),
            URL_LIFETIME);
    Urls urls;
    try {
      urls =
          new Urls(
              BUCKET_NAME,
              presigner.createUrl(
                  HttpMethod.PUT, getEndpoint(request.uploadNode()), BUCKET_NAME, request.key()),
              presigner.createUrl(
                  HttpMethod.GET, getEndpoint(request.playNode()), BUCKET_NAME, request.key()));
    } catch (S3Exception e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    BucketClient buckets = context.services().buckets();
    Bucket bucket =
        context
            .getSnapshot()
            .findBucket(BUCKET_NAME)
            .orElseGet(() -> buckets.createBucket(BUCKET_NAME, "").join());
    if (bucket.getCorsXml().isEmpty()) {
      buckets.setCors(BUCKET_NAME, CORS_XML).join();
    }
    return urls;
  }

  private URI getEndpoint(String nodeName) {
    String endpoint = context.getNode(nodeName).getS3Endpoint();
    if (endpoint.isEmpty()) {
      throw new IllegalArgumentException("node=%s is not a gateway".formatted(nodeName));
    }
    return URI.create(endpoint);
  }
}

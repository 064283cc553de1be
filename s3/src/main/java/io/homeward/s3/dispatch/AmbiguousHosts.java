package io.homeward.s3.dispatch;

import com.google.common.base.Ascii;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.NetUtil;
import java.util.List;

/**
 * Refuses a path-style request that is also a valid virtual-hosted request under a domain that
 * {@code s3.domains} lacks. The two interpretations address different objects.
 */
final class AmbiguousHosts {
  private static final int MAX_BUCKET_NAME_LENGTH = 63;

  private AmbiguousHosts() {}

  /**
   * Throws if the host starts with the name of a bucket that the caller can access, unless {@code
   * domains} or the server certificate lists the host as an endpoint. This node's map may lack that
   * bucket, so the returned context repeats the check with each newer map.
   */
  static RequestContext checkHost(RequestContext context, List<String> domains) {
    String host = context.getHeaders().get(HttpHeaderNames.HOST, "");
    int portIndex = host.lastIndexOf(':');
    String hostName = Ascii.toLowerCase(portIndex < 0 ? host : host.substring(0, portIndex));
    if (context.request().isVirtualHosted()
        || NetUtil.isValidIpV4Address(hostName)
        || hostName.indexOf('.') < 0
        || domains.contains(hostName)
        || context.body().isCertificateName(hostName)) {
      return context;
    }
    checkBucketNames(context, hostName);
    return context.withMapCheck(() -> checkBucketNames(context, hostName));
  }

  private static void checkBucketNames(RequestContext context, String hostName) {
    for (int dotIndex = hostName.indexOf('.');
        dotIndex >= 0 && dotIndex <= MAX_BUCKET_NAME_LENGTH;
        dotIndex = hostName.indexOf('.', dotIndex + 1)) {
      String bucketName = hostName.substring(0, dotIndex);
      Bucket bucket = context.store().findCachedBucket(bucketName).orElse(null);
      if (bucket != null && isAccessible(context, bucket)) {
        throw S3Error.INVALID_REQUEST.createException(
            "The host %s is ambiguous, because a bucket is named %s. For virtual-hosted requests,"
                + " add %s to s3.domains; for path-style requests, add %s.",
            hostName, bucketName, hostName.substring(dotIndex + 1), hostName);
      }
    }
  }

  /** In a virtual-hosted request, the key is the whole path. */
  private static boolean isAccessible(RequestContext context, Bucket bucket) {
    return context.caller().canSeeBucket(bucket.getName())
        || context.accessControl().isPublic(bucket, context.request().path().substring(1));
  }
}

package io.homeward.s3.dispatch;

import com.google.common.base.Ascii;
import io.homeward.s3.wire.BucketNames;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.function.Predicate;

/**
 * Refuses a path-style request that is also a valid virtual-hosted request under a domain that
 * {@code s3.domains} lacks. The two interpretations address different objects. The check ignores
 * which buckets exist, because a client may name one that is deleted, misspelled or too new for
 * this node's cluster map.
 */
final class AmbiguousHosts {
  private static final int MAX_BUCKET_NAME_LENGTH = 63;

  private AmbiguousHosts() {}

  /**
   * Throws if the host starts with a valid bucket name, unless {@code domains} lists the host, or
   * the server certificate lists it literally and does not list the domain after that name. Such a
   * certificate may also be that of one bucket, so it never excuses a bucket that the caller uses.
   */
  static void checkHost(
      S3Request request,
      RequestBody body,
      List<String> domains,
      Predicate<String> isCallersBucket) {
    String host = request.headers().get(HttpHeaderNames.HOST, "");
    int portIndex = host.lastIndexOf(':');
    String hostName = Ascii.toLowerCase(portIndex < 0 ? host : host.substring(0, portIndex));
    if (request.isVirtualHosted()
        || NetUtil.isValidIpV4Address(hostName)
        || domains.contains(hostName)) {
      return;
    }
    boolean isCertificateName = body.isCertificateName(hostName);
    for (int dotIndex = hostName.indexOf('.');
        dotIndex >= 0 && dotIndex <= MAX_BUCKET_NAME_LENGTH;
        dotIndex = hostName.indexOf('.', dotIndex + 1)) {
      String bucketName = hostName.substring(0, dotIndex);
      String domain = hostName.substring(dotIndex + 1);
      if ((!isCertificateName || body.isCertificateName(domain) || isCallersBucket.test(bucketName))
          && BucketNames.isValid(bucketName)) {
        throw S3Error.INVALID_REQUEST.createException(
            "The host %s is ambiguous, because %s may name a bucket. For virtual-hosted requests,"
                + " add %s to s3.domains; for path-style requests, add %s.",
            hostName, bucketName, domain, hostName);
      }
    }
  }
}

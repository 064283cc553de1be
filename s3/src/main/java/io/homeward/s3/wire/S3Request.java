package io.homeward.s3.wire;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The head of a request, with its target decoded. Keys are opaque and never normalized.
 *
 * @param rawPath the path as received
 * @param path the decoded path
 * @param bucketName empty for a request to the service
 * @param key empty for a request to a bucket
 */
public record S3Request(
    HttpMethod method,
    HttpHeaders headers,
    String rawPath,
    String path,
    List<Parameter> parameters,
    boolean isVirtualHosted,
    String bucketName,
    String key) {
  private static final Splitter PARAMETER_SPLITTER = Splitter.on('&').omitEmptyStrings();
  private static final Pattern FIRST_SEGMENT = Pattern.compile("/([^/?]*)");

  /** A decoded query parameter. The value is empty if there is none. */
  public record Parameter(String name, String value) {}

  /** Parses {@code request}. A host {@code <bucket>.<domain>} names the bucket. */
  public static S3Request parse(HttpRequest request, List<String> domains) {
    String uri = removeAuthority(request.uri());
    int queryIndex = uri.indexOf('?');
    String rawPath = queryIndex < 0 ? uri : uri.substring(0, queryIndex);
    String path = UriEncoding.decode(rawPath);
    String bucketName = findHostBucket(request.headers().get(HttpHeaderNames.HOST, ""), domains);
    boolean isVirtualHosted = !bucketName.isEmpty();
    int keyIndex = 1;
    if (!isVirtualHosted) {
      int slashIndex = path.indexOf('/', 1);
      bucketName = path.substring(1, slashIndex < 0 ? path.length() : slashIndex);
      keyIndex = slashIndex < 0 ? path.length() : slashIndex + 1;
    }
    String key = checkKeyLength(path.substring(keyIndex));
    if (bucketName.isEmpty() && !key.isEmpty()) {
      throw S3Error.INVALID_URI.createException("The path has an empty bucket name");
    }
    return new S3Request(
        request.method(),
        request.headers(),
        rawPath,
        path,
        queryIndex < 0 ? List.of() : parseQuery(uri.substring(queryIndex + 1)),
        isVirtualHosted,
        bucketName,
        key);
  }

  /** Returns the bucket that even a malformed {@code request} names, or an empty string. */
  public static String findBucketName(HttpRequest request, List<String> domains) {
    String hostBucket = findHostBucket(request.headers().get(HttpHeaderNames.HOST, ""), domains);
    Matcher firstSegment = FIRST_SEGMENT.matcher(request.uri());
    return hostBucket.isEmpty() && firstSegment.lookingAt() ? firstSegment.group(1) : hostBucket;
  }

  /** Returns {@code key} if it is within the limit. */
  public static String checkKeyLength(String key) {
    int length = Utf8.encodedLength(key);
    if (length > S3Limits.MAX_KEY_BYTES) {
      throw S3Error.KEY_TOO_LONG.createException(
          "The key has %d bytes; the limit is %d", length, S3Limits.MAX_KEY_BYTES);
    }
    return key;
  }

  /** Parses the value of the header, parameter or element {@code name}. */
  public static long parseNumber(String name, String text, long minimum, long maximum) {
    Long value = Longs.tryParse(text.trim());
    if (value == null || value < minimum || value > maximum) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s=%s must be an integer from %d to %d", name, text, minimum, maximum);
    }
    return value;
  }

  /** Returns the first value of a query parameter. */
  public @Nullable String findParameter(String name) {
    for (int index = 0; index < parameters.size(); index++) {
      if (parameters.get(index).name().equals(name)) {
        return parameters.get(index).value();
      }
    }
    return null;
  }

  public boolean isFromMinioJs() {
    return headers.get(HttpHeaderNames.USER_AGENT, "").contains("minio-js/");
  }

  public boolean hasParameter(String name) {
    return findParameter(name) != null;
  }

  /** Returns the first value of a query parameter, or an empty string. */
  public String getParameter(String name) {
    String value = findParameter(name);
    return value == null ? "" : value;
  }

  public int getPartNumber() {
    return (int) parseNumber("partNumber", getParameter("partNumber"), 1, S3Limits.MAX_PART_NUMBER);
  }

  /** Returns a parameter such as {@code max-keys}, lowered to the size of a page. */
  public int getPageSize(String name) {
    String text = getParameter(name);
    long requested =
        text.isEmpty() ? Integer.MAX_VALUE : parseNumber(name, text, 0, Integer.MAX_VALUE);
    return (int) Math.min(requested, S3Limits.MAX_PAGE_ENTRY_COUNT);
  }

  /** Returns the encoded path of {@code objectKey} in this request's bucket and style. */
  public String getObjectPath(String objectKey) {
    return UriEncoding.encodePath((isVirtualHosted ? "/" : "/" + bucketName + "/") + objectKey);
  }

  /** Omits the query and the headers, which hold signatures. */
  @Override
  public String toString() {
    return method + " /" + UriEncoding.encodePath(bucketName + "/" + key);
  }

  private static String removeAuthority(String uri) {
    if (uri.startsWith("/")) {
      return uri;
    }
    int pathIndex = uri.indexOf('/', "https://".length());
    if (pathIndex < 0 || !(uri.startsWith("http://") || uri.startsWith("https://"))) {
      throw S3Error.INVALID_URI.createException("The request target has no absolute path");
    }
    return uri.substring(pathIndex);
  }

  private static String findHostBucket(String host, List<String> domains) {
    int portIndex = host.lastIndexOf(':');
    int nameLength = portIndex < 0 ? host.length() : portIndex;
    // The longest domain wins, so that "usw.example.com" can be a domain beside "example.com".
    int longestLength = 0;
    for (String domain : domains) {
      int domainIndex = nameLength - domain.length();
      if (host.regionMatches(true, domainIndex, domain, 0, domain.length())
          && (domainIndex == 0 || host.charAt(domainIndex - 1) == '.')) {
        longestLength = Math.max(longestLength, domain.length());
      }
    }
    return longestLength == 0 || longestLength == nameLength
        ? ""
        : Ascii.toLowerCase(host.substring(0, nameLength - longestLength - 1));
  }

  /** Parses a query or a URL-encoded form, of which each character stands for one byte. */
  public static List<Parameter> parseQuery(String query) {
    List<Parameter> parameters = new ArrayList<>();
    for (String pair : PARAMETER_SPLITTER.split(query)) {
      int equalsIndex = pair.indexOf('=');
      parameters.add(
          equalsIndex < 0
              ? new Parameter(UriEncoding.decode(pair), "")
              : new Parameter(
                  UriEncoding.decode(pair.substring(0, equalsIndex)),
                  UriEncoding.decode(pair.substring(equalsIndex + 1))));
    }
    return parameters;
  }
}

package io.homeward.bench.client;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A request to the target's bucket. Keys must consist of characters that need no URL encoding. */
public final class S3Request {
  final HttpMethod method;
  final String key;
  final SortedMap<String, String> query = new TreeMap<>();
  Map<String, String> headers = Map.of();
  String text = "";
  @Nullable Content content;
  long contentOffset;
  long contentLength;
  @Nullable ContentVerifier verifier;
  boolean isResponseIgnored;

  public S3Request(HttpMethod method, String key) {
    this.method = method;
    this.key = key;
  }

  public static S3Request createPut(String key, Content content) {
    return new S3Request(HttpMethod.PUT, key).withContent(content, 0, content.size());
  }

  /** Returns a GET whose body, if the status is 200, goes to {@code verifier}. */
  public static S3Request createGet(String key, ContentVerifier verifier) {
    var request = new S3Request(HttpMethod.GET, key);
    request.verifier = verifier;
    return request;
  }

  /** Returns a GET whose response stays in the socket, like that of a paused video player. */
  public static S3Request createStalledGet(String key) {
    var request = new S3Request(HttpMethod.GET, key);
    request.isResponseIgnored = true;
    return request;
  }

  public static S3Request createList(String prefix) {
    return new S3Request(HttpMethod.GET, "")
        .withQuery("list-type", "2")
        .withQuery("prefix", prefix);
  }

  public S3Request withQuery(String name, String value) {
    query.put(name, value);
    return this;
  }

  /** Sets the one extra header, which is not signed. */
  public S3Request withHeader(String name, String value) {
    headers = Map.of(name, value);
    return this;
  }

  public S3Request withContent(Content body, long offset, long length) {
    content = body;
    contentOffset = offset;
    contentLength = length;
    return this;
  }

  /** Sets an ASCII body. */
  public S3Request withText(String body) {
    text = body;
    contentLength = body.length();
    return this;
  }
}

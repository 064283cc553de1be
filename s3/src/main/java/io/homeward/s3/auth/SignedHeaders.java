package io.homeward.s3.auth;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.S3Error;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The validated value of SigV4's SignedHeaders. Clients repeat a few values, which are cached. */
final class SignedHeaders {
  private static final int MAX_CACHED_COUNT = 256;
  private static final int MAX_CACHED_LENGTH = 1024;
  private static final Map<String, SignedHeaders> CACHE = new ConcurrentHashMap<>();
  private static final CharMatcher BLANK = CharMatcher.anyOf(" \t");

  /** These cannot change what a request does. The last one is added by CloudFront. */
  private static final AsciiString[] OPTIONALLY_SIGNED_NAMES = {
    AmzHeaders.CONTENT_SHA256,
    AsciiString.cached("x-amz-user-agent"),
    AsciiString.cached("x-amz-cf-id")
  };

  private final AsciiString[] names;

  private SignedHeaders(String text) {
    List<AsciiString> parsed = new ArrayList<>();
    String previousName = "";
    for (String name : Splitter.on(';').split(text)) {
      // A repeated name would let a small request make a large canonical request.
      if (name.compareTo(previousName) <= 0
          || !name.equals(Ascii.toLowerCase(name))
          || !CharMatcher.ascii().matchesAllOf(name)) {
        throw S3Error.ACCESS_DENIED.createException(
            "SignedHeaders must be distinct, sorted and in lower case");
      }
      previousName = name;
      parsed.add(AsciiString.cached(name));
    }
    names = parsed.toArray(AsciiString[]::new);
    if (!containsName(names, "host")) {
      throw S3Error.ACCESS_DENIED.createException("The header host must be signed");
    }
  }

  static SignedHeaders parse(String text) {
    SignedHeaders parsed = CACHE.get(text);
    if (parsed == null) {
      parsed = new SignedHeaders(text);
      if (CACHE.size() >= MAX_CACHED_COUNT) {
        CACHE.clear();
      }
      if (text.length() <= MAX_CACHED_LENGTH) {
        CACHE.put(text, parsed);
      }
    }
    return parsed;
  }

  /** Without this check, the holder of a presigned PUT could add x-amz-copy-source. */
  void checkCoverage(HttpHeaders headers) {
    Iterator<Map.Entry<CharSequence, CharSequence>> entries = headers.iteratorCharSequence();
    while (entries.hasNext()) {
      CharSequence name = entries.next().getKey();
      if (AmzHeaders.hasPrefix(name, AmzHeaders.PREFIX)
          && !containsName(names, name)
          && !containsName(OPTIONALLY_SIGNED_NAMES, name)) {
        throw S3Error.ACCESS_DENIED.createException("The header %s is not signed", name);
      }
    }
  }

  /** Appends the canonical request's line for each name. */
  void appendLines(StringBuilder canonical, HttpHeaders headers) {
    for (AsciiString name : names) {
      canonical.append(name.toString()).append(':');
      // This iterator allocates no list, but does not keep the order of several values.
      Iterator<? extends CharSequence> values = headers.valueCharSequenceIterator(name);
      String value = values.hasNext() ? values.next().toString() : "";
      if (values.hasNext()) {
        value = String.join(",", headers.getAll(name));
      }
      boolean isCollapsed = value.indexOf(' ') < 0 && value.indexOf('\t') < 0;
      canonical.append(isCollapsed ? value : BLANK.collapseFrom(value, ' ')).append('\n');
    }
  }

  private static boolean containsName(AsciiString[] candidates, CharSequence name) {
    for (AsciiString candidate : candidates) {
      if (candidate.contentEqualsIgnoreCase(name)) {
        return true;
      }
    }
    return false;
  }
}

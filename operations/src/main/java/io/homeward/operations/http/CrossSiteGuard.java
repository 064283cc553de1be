package io.homeward.operations.http;

import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMethod;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Set;

/**
 * Refuses requests that a page of another origin makes with the credentials that a browser has
 * cached.
 */
final class CrossSiteGuard {
  private static final Set<String> OWN_SITE_VALUES = Set.of("same-origin", "none");

  private CrossSiteGuard() {}

  /** A link from anywhere may open the console's start page, which has no effect. */
  static void checkOrigin(AdminRequest request) {
    HttpHeaders headers = request.headers();
    String site = headers.get("Sec-Fetch-Site");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    // Browsers omit Sec-Fetch-Site over plain HTTP. It comes first, because a proxy may change
    // Host.
    boolean isForeign =
        site != null
            ? !OWN_SITE_VALUES.contains(site)
            : origin != null && !origin.endsWith("://" + headers.get(HttpHeaderNames.HOST));
    if (isForeign && !request.getRawPath().equals("/")) {
      throw new AdminException(
          AdminException.FORBIDDEN, "A page of another origin may not call the admin port");
    }
  }

  /** An image or a link can cause a GET that names no origin, but cannot add a header to it. */
  static void requireClientHeader(AdminRequest request) {
    if (!request.headers().contains(AdminMethod.CLIENT_HEADER)) {
      throw new AdminException(
          AdminException.FORBIDDEN,
          "path=%s needs the header %s, with any value"
              .formatted(request.getRawPath(), AdminMethod.CLIENT_HEADER));
    }
  }
}

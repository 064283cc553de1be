package io.homeward.s3.auth;

import com.google.common.base.Ascii;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.XmlElement;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Set;

/** A bucket's CORS configuration. The first rule that allows a request applies. */
public record CorsRules(List<Rule> rules) {
  public static final String VARY_VALUE =
      "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";

  private static final int MAX_RULE_COUNT = 100;
  private static final Set<String> METHODS = Set.of("GET", "PUT", "POST", "DELETE", "HEAD");
  private static final Set<String> RULE_ELEMENTS =
      Set.of(
          "ID", "AllowedOrigin", "AllowedMethod", "AllowedHeader", "ExposeHeader", "MaxAgeSeconds");

  /** Origins and allowed headers may hold one wildcard. {@code maxAgeSeconds} may be empty. */
  public record Rule(
      List<String> origins,
      List<String> methods,
      List<String> allowedHeaders,
      List<String> exposedHeaders,
      String maxAgeSeconds) {}

  public static CorsRules parse(String document) {
    XmlElement root = XmlElement.parse(document, "CORSConfiguration");
    root.checkChildNames(Set.of("CORSRule"));
    if (root.children().isEmpty() || root.children().size() > MAX_RULE_COUNT) {
      throw S3Error.MALFORMED_XML.createException(
          "A CORS configuration must have 1 to %d rules", MAX_RULE_COUNT);
    }
    return new CorsRules(root.children().stream().map(CorsRules::parseRule).toList());
  }

  /** Adds the CORS headers to {@code response} and returns true, if a rule allows the request. */
  public boolean addHeaders(
      HttpHeaders response, String origin, String method, List<String> requestedHeaders) {
    for (Rule rule : rules) {
      if (rule.methods().contains(method)
          && matchesAny(rule.origins(), origin)
          && requestedHeaders.stream().allMatch(name -> matchesAny(rule.allowedHeaders(), name))) {
        if (rule.origins().contains("*")) {
          response.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
        } else {
          response.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
          response.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_CREDENTIALS, "true");
        }
        setList(response, HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, rule.methods());
        setList(response, HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, requestedHeaders);
        setList(response, HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, rule.exposedHeaders());
        if (!rule.maxAgeSeconds().isEmpty()) {
          response.set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, rule.maxAgeSeconds());
        }
        return true;
      }
    }
    return false;
  }

  private static Rule parseRule(XmlElement element) {
    element.checkChildNames(RULE_ELEMENTS);
    var rule =
        new Rule(
            getValues(element, "AllowedOrigin"),
            getValues(element, "AllowedMethod"),
            getValues(element, "AllowedHeader"),
            getValues(element, "ExposeHeader"),
            element.getChildText("MaxAgeSeconds").trim());
    if (rule.origins().isEmpty() || rule.methods().isEmpty()) {
      throw S3Error.MALFORMED_XML.createException(
          "A CORS rule needs an AllowedOrigin and an AllowedMethod");
    }
    if (!METHODS.containsAll(rule.methods())) {
      throw S3Error.INVALID_REQUEST.createException(
          "AllowedMethod=%s must be GET, PUT, POST, DELETE or HEAD", rule.methods());
    }
    if (!rule.maxAgeSeconds().isEmpty()) {
      S3Request.parseNumber("MaxAgeSeconds", rule.maxAgeSeconds(), 0, Integer.MAX_VALUE);
    }
    return rule;
  }

  private static List<String> getValues(XmlElement rule, String name) {
    List<String> values =
        rule.getChildren(name).stream()
            .map(child -> HeaderValues.fromText(name, child.text().trim()))
            .toList();
    for (String value : values) {
      if (value.indexOf('*') != value.lastIndexOf('*')) {
        throw S3Error.INVALID_REQUEST.createException("%s=%s has several wildcards", name, value);
      }
    }
    return values;
  }

  private static boolean matchesAny(List<String> patterns, String text) {
    String lowerCaseText = Ascii.toLowerCase(text);
    return patterns.stream()
        .anyMatch(pattern -> matches(Ascii.toLowerCase(pattern), lowerCaseText));
  }

  private static boolean matches(String pattern, String text) {
    int wildcardIndex = pattern.indexOf('*');
    return wildcardIndex < 0
        ? text.equals(pattern)
        : text.length() >= pattern.length() - 1
            && text.startsWith(pattern.substring(0, wildcardIndex))
            && text.endsWith(pattern.substring(wildcardIndex + 1));
  }

  private static void setList(HttpHeaders headers, CharSequence name, List<String> values) {
    if (!values.isEmpty()) {
      headers.set(name, String.join(", ", values));
    }
  }
}

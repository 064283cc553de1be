package io.homeward.s3.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.JsonDocuments;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Evaluates the signed policy of a browser form. Every field needs a condition that allows it. */
public final class FormPolicy {
  private static final Set<String> EXEMPT_FIELDS =
      Set.of("policy", "signature", "awsaccesskeyid", "x-amz-signature");

  private final Map<String, String> fields;
  private final Set<String> allowedNames = new HashSet<>(EXEMPT_FIELDS);
  private long minFileSize;
  private long maxFileSize = S3Limits.MAX_UPLOAD_BYTES;

  private FormPolicy(Map<String, String> fields) {
    this.fields = fields;
  }

  /**
   * Throws unless the field {@code policy} allows the other fields, whose names are in lower case
   * and include {@code bucket}. The file's size remains to be checked.
   */
  public static FormPolicy evaluate(Map<String, String> fields, Instant now) {
    JsonNode root = decode(fields.getOrDefault("policy", ""));
    if (now.isAfter(parseExpiration(root.path("expiration").asText()))) {
      throw S3Error.ACCESS_DENIED.createException("Invalid according to Policy: Policy expired");
    }
    if (!root.path("conditions").isArray()) {
      throw S3Error.INVALID_POLICY_DOCUMENT.createException("The policy has no conditions");
    }
    var policy = new FormPolicy(fields);
    root.path("conditions").forEach(policy::applyCondition);
    for (String name : fields.keySet()) {
      if (!policy.allowedNames.contains(name) && !name.startsWith("x-ignore-")) {
        throw S3Error.ACCESS_DENIED.createException(
            "Invalid according to Policy: Extra input fields: %s", name);
      }
    }
    return policy;
  }

  public long getMaxFileSize() {
    return maxFileSize;
  }

  /** Throws if the policy forbids a file of at least {@code size} bytes. */
  public void checkMaxFileSize(long size) {
    if (size > maxFileSize) {
      throw S3Error.ENTITY_TOO_LARGE.createException(
          "The file exceeds the allowed %d bytes", maxFileSize);
    }
  }

  public void checkMinFileSize(long size) {
    if (size < minFileSize) {
      throw S3Error.ENTITY_TOO_SMALL.createException(
          "The file has %d bytes; the policy demands %d", size, minFileSize);
    }
  }

  private void applyCondition(JsonNode condition) {
    if (condition.isObject() && !condition.isEmpty()) {
      for (var entry : condition.properties()) {
        compareField(condition, entry.getKey(), entry.getValue().asText(), false);
      }
      return;
    }
    String operator = condition.size() == 3 ? Ascii.toLowerCase(condition.path(0).asText()) : "";
    String first = condition.path(1).asText();
    String second = condition.path(2).asText();
    if (operator.equals("content-length-range")) {
      minFileSize =
          Math.max(minFileSize, S3Request.parseNumber(operator, first, 0, Long.MAX_VALUE));
      maxFileSize =
          Math.min(maxFileSize, S3Request.parseNumber(operator, second, 0, Long.MAX_VALUE));
    } else if ((operator.equals("eq") || operator.equals("starts-with")) && first.startsWith("$")) {
      compareField(condition, first.substring(1), second, operator.equals("starts-with"));
    } else {
      throw S3Error.INVALID_POLICY_DOCUMENT.createException("Invalid condition %s", condition);
    }
  }

  private void compareField(JsonNode condition, String name, String operand, boolean isPrefix) {
    String fieldName = Ascii.toLowerCase(name);
    String value = fields.getOrDefault(fieldName, "");
    boolean holds = isPrefix ? value.startsWith(operand) : value.equals(operand);
    if (isPrefix && fieldName.equals("content-type")) {
      // A browser renders "image/png, text/html" as HTML.
      holds &= HeaderValues.splitList(value).stream().allMatch(type -> type.startsWith(operand));
    }
    if (!holds) {
      throw S3Error.ACCESS_DENIED.createException(
          "Invalid according to Policy: Policy Condition failed: %s", condition);
    }
    allowedNames.add(fieldName);
  }

  private static JsonNode decode(String encodedPolicy) {
    byte[] document;
    try {
      document = Base64.getMimeDecoder().decode(encodedPolicy);
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_POLICY_DOCUMENT.createException(
          "The policy is not Base64: %s", e.getMessage());
    }
    return JsonDocuments.parseObject(new String(document, UTF_8), S3Error.INVALID_POLICY_DOCUMENT);
  }

  private static Instant parseExpiration(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw S3Error.INVALID_POLICY_DOCUMENT.createException(
          "The policy's expiration is not an ISO 8601 time: %s", e.getMessage());
    }
  }
}

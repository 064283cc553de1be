package io.homeward.s3.auth;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import io.homeward.s3.wire.JsonDocuments;
import io.homeward.s3.wire.S3Error;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The supported subset of bucket policies: statements that let everyone get objects. Anything else
 * is refused, because ignoring a Deny or a Condition would publish more than was meant.
 */
public record BucketPolicy(List<String> publicKeys, List<String> publicPrefixes) {
  private static final Set<String> POLICY_FIELDS = Set.of("Version", "Id", "Statement");
  private static final Set<String> STATEMENT_FIELDS =
      Set.of("Sid", "Effect", "Principal", "Action", "Resource");

  /** Wildcards, and the start of a policy variable. */
  private static final CharMatcher SPECIAL_CHARACTER = CharMatcher.anyOf("*?$");

  public static BucketPolicy parse(String document, String bucketName) {
    JsonNode root = JsonDocuments.parseObject(document, S3Error.MALFORMED_POLICY);
    checkFieldNames(root, POLICY_FIELDS);
    List<String> keys = new ArrayList<>();
    List<String> prefixes = new ArrayList<>();
    String resourcePrefix = "arn:aws:s3:::" + bucketName + "/";
    for (JsonNode statement : getValues(root, "Statement")) {
      checkFieldNames(statement, STATEMENT_FIELDS);
      checkValues(statement, "Effect", "Allow");
      checkValues(statement, "Action", "s3:GetObject");
      JsonNode principal = statement.path("Principal");
      if (principal.isObject()) {
        checkFieldNames(principal, Set.of("AWS"));
        checkValues(principal, "AWS", "*");
      } else {
        checkValues(statement, "Principal", "*");
      }
      for (JsonNode resource : getValues(statement, "Resource")) {
        String name = resource.asText();
        boolean isPrefix = name.endsWith("*");
        String literal = isPrefix ? name.substring(0, name.length() - 1) : name;
        if (!literal.startsWith(resourcePrefix) || SPECIAL_CHARACTER.matchesAnyOf(literal)) {
          throw S3Error.MALFORMED_POLICY.createException(
              "Resource=%s must be %s<key> or %s<prefix>*", name, resourcePrefix, resourcePrefix);
        }
        (isPrefix ? prefixes : keys).add(literal.substring(resourcePrefix.length()));
      }
    }
    return new BucketPolicy(keys, prefixes);
  }

  public boolean allowsRead(String key) {
    return publicKeys.contains(key) || publicPrefixes.stream().anyMatch(key::startsWith);
  }

  /** Returns the members of a field that holds one value or a non-empty array. */
  private static List<JsonNode> getValues(JsonNode parent, String name) {
    JsonNode field = parent.path(name);
    if (field.isMissingNode() || (field.isArray() && field.isEmpty())) {
      throw S3Error.MALFORMED_POLICY.createException("The policy lacks %s", name);
    }
    return field.isArray() ? ImmutableList.copyOf(field) : List.of(field);
  }

  private static void checkValues(JsonNode parent, String name, String supportedValue) {
    for (JsonNode value : getValues(parent, name)) {
      if (!value.asText().equals(supportedValue)) {
        throw S3Error.MALFORMED_POLICY.createException(
            "%s=%s is not supported; only \"%s\" is", name, value, supportedValue);
      }
    }
  }

  private static void checkFieldNames(JsonNode object, Set<String> supportedNames) {
    for (var field : object.properties()) {
      if (!supportedNames.contains(field.getKey())) {
        throw S3Error.MALFORMED_POLICY.createException(
            "The policy field %s is not supported", field.getKey());
      }
    }
  }
}

package io.homeward.s3.auth;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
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
  private static final PolicyFields FIELDS = new PolicyFields(S3Error.MALFORMED_POLICY);
  private static final Set<String> STATEMENT_FIELDS =
      Set.of("Sid", "Effect", "Principal", "Action", "Resource");

  /** Wildcards, and the start of a policy variable. */
  private static final CharMatcher SPECIAL_CHARACTER = CharMatcher.anyOf("*?$");

  public static BucketPolicy parse(String document, String bucketName) {
    JsonNode root = JsonDocuments.parseObject(document, S3Error.MALFORMED_POLICY);
    FIELDS.checkNames(root, PolicyFields.DOCUMENT_NAMES);
    List<String> keys = new ArrayList<>();
    List<String> prefixes = new ArrayList<>();
    String resourcePrefix = PolicyFields.ARN_PREFIX + bucketName + "/";
    for (JsonNode statement : FIELDS.getValues(root, "Statement")) {
      FIELDS.checkNames(statement, STATEMENT_FIELDS);
      FIELDS.checkValues(statement, "Effect", "Allow");
      FIELDS.checkValues(statement, "Action", "s3:GetObject");
      JsonNode principal = statement.path("Principal");
      if (principal.isObject()) {
        FIELDS.checkNames(principal, Set.of("AWS"));
        FIELDS.checkValues(principal, "AWS", "*");
      } else {
        FIELDS.checkValues(statement, "Principal", "*");
      }
      for (JsonNode resource : FIELDS.getValues(statement, "Resource")) {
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
}

package io.homeward.s3.auth;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.homeward.s3.wire.JsonDocuments;
import io.homeward.s3.wire.S3Error;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The supported subset of session policies: statements that allow actions on keys and prefixes.
 * Anything else is refused, because ignoring it could allow more than was meant.
 */
public final class SessionPolicy {
  /** Leaves the parent key as the only limit. */
  static final SessionPolicy UNRESTRICTED =
      new SessionPolicy(
          List.of(
              new Statement(
                  EnumSet.allOf(PolicyAction.class),
                  List.of(NamePattern.ANY),
                  List.of(NamePattern.ANY))));

  private static final S3Error ERROR = S3Error.MALFORMED_POLICY_DOCUMENT;
  private static final PolicyFields FIELDS = new PolicyFields(ERROR);
  private static final Set<String> STATEMENT_NAMES =
      Set.of("Sid", "Effect", "Action", "Resource", "Condition");
  private static final String PREFIX_CONDITION = "s3:prefix";

  /** A literal name, or one that ends with a wildcard. */
  private record NamePattern(String literal, boolean isPrefix) {
    static final NamePattern ANY = new NamePattern("", true);

    static NamePattern parse(String text) {
      boolean isPrefix = text.endsWith("*");
      return new NamePattern(isPrefix ? text.substring(0, text.length() - 1) : text, isPrefix);
    }

    boolean matches(String name) {
      return isPrefix ? name.startsWith(literal) : name.equals(literal);
    }
  }

  /** {@code resources} match "bucket" or "bucket/key". */
  private record Statement(
      Set<PolicyAction> actions, List<NamePattern> resources, List<NamePattern> listingPrefixes) {}

  private final List<Statement> statements;

  private SessionPolicy(List<Statement> statements) {
    this.statements = statements;
  }

  /** Validates {@code document}, and returns it without insignificant white space. */
  public static String normalize(String document) {
    JsonNode root = JsonDocuments.parseObject(document, ERROR);
    parse(root);
    return root.toString();
  }

  static SessionPolicy parse(String document) {
    return parse(JsonDocuments.parseObject(document, ERROR));
  }

  private static SessionPolicy parse(JsonNode root) {
    FIELDS.checkNames(root, PolicyFields.DOCUMENT_NAMES);
    return new SessionPolicy(
        FIELDS.getValues(root, "Statement").stream().map(SessionPolicy::parseStatement).toList());
  }

  /** {@code keyOrPrefix} is a listing's prefix if {@code action} applies to a bucket. */
  boolean allows(PolicyAction action, String bucketName, String keyOrPrefix) {
    String resource = action.appliesToBucket() ? bucketName : bucketName + '/' + keyOrPrefix;
    return statements.stream()
        .anyMatch(
            statement ->
                statement.actions().contains(action)
                    && matchesAny(statement.resources(), resource)
                    && matchesAny(statement.listingPrefixes(), keyOrPrefix));
  }

  /** Returns whether a statement names the bucket or any of its keys. */
  boolean namesBucket(String bucketName) {
    return statements.stream()
        .flatMap(statement -> statement.resources().stream())
        .anyMatch(
            resource ->
                resource.matches(bucketName) || resource.literal().startsWith(bucketName + '/'));
  }

  private static boolean matchesAny(List<NamePattern> patterns, String name) {
    return patterns.stream().anyMatch(pattern -> pattern.matches(name));
  }

  private static Statement parseStatement(JsonNode statement) {
    FIELDS.checkNames(statement, STATEMENT_NAMES);
    FIELDS.checkValues(statement, "Effect", "Allow");
    Set<PolicyAction> actions = EnumSet.noneOf(PolicyAction.class);
    FIELDS.getTexts(statement, "Action").forEach(text -> actions.addAll(parseActions(text)));
    List<NamePattern> resources =
        FIELDS.getTexts(statement, "Resource").stream().map(SessionPolicy::parseResource).toList();
    if (!statement.has("Condition")) {
      return new Statement(actions, resources, List.of(NamePattern.ANY));
    }
    if (!actions.stream().allMatch(PolicyAction::isListing)) {
      throw ERROR.createException(
          "A statement with a Condition may only allow listings, such as s3:ListBucket");
    }
    return new Statement(actions, resources, parseCondition(statement.path("Condition")));
  }

  private static Set<PolicyAction> parseActions(String text) {
    if (text.equals("*") || Ascii.equalsIgnoreCase(text, "s3:*")) {
      return EnumSet.allOf(PolicyAction.class);
    }
    NamePattern pattern = NamePattern.parse(Ascii.toLowerCase(text));
    Set<PolicyAction> actions = EnumSet.complementOf(EnumSet.of(PolicyAction.MANAGE_BUCKET));
    actions.removeIf(action -> !pattern.matches(Ascii.toLowerCase(action.getApiName())));
    if (actions.isEmpty()) {
      throw ERROR.createException("Action=%s is not supported in a session policy", text);
    }
    return actions;
  }

  private static NamePattern parseResource(String text) {
    if (text.equals("*")) {
      return NamePattern.ANY;
    }
    if (!text.startsWith(PolicyFields.ARN_PREFIX)) {
      throw ERROR.createException("Resource=%s must start with %s", text, PolicyFields.ARN_PREFIX);
    }
    return parsePattern("Resource", text.substring(PolicyFields.ARN_PREFIX.length()));
  }

  private static List<NamePattern> parseCondition(JsonNode condition) {
    FIELDS.checkNames(condition, Set.of("StringLike", "StringEquals"));
    if (!condition.isObject() || condition.size() != 1) {
      throw ERROR.createException("A Condition must have either StringLike or StringEquals");
    }
    Map.Entry<String, JsonNode> operator = condition.properties().iterator().next();
    FIELDS.checkNames(operator.getValue(), Set.of(PREFIX_CONDITION));
    List<NamePattern> prefixes = new ArrayList<>();
    for (String text : FIELDS.getTexts(operator.getValue(), PREFIX_CONDITION)) {
      prefixes.add(
          operator.getKey().equals("StringLike")
              ? parsePattern(PREFIX_CONDITION, text)
              : checkLiteral(PREFIX_CONDITION, new NamePattern(text, false), CharMatcher.none()));
    }
    return prefixes;
  }

  private static NamePattern parsePattern(String fieldName, String text) {
    return checkLiteral(fieldName, NamePattern.parse(text), CharMatcher.anyOf("*?"));
  }

  private static NamePattern checkLiteral(
      String fieldName, NamePattern pattern, CharMatcher wildcard) {
    if (wildcard.matchesAnyOf(pattern.literal()) || pattern.literal().contains("${")) {
      throw ERROR.createException(
          "%s has %s; variables and wildcards other than one final * are not supported",
          fieldName, pattern.literal());
    }
    return pattern;
  }
}

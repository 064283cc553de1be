package io.homeward.s3.operation.lifecycle;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Booleans;
import io.homeward.protocol.cluster.FilterForm;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.TagFormat;
import io.homeward.s3.wire.XmlElement;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Validates lifecycle rules. It refuses whatever it would ignore, since that could widen a rule.
 */
final class LifecycleParser {
  private static final int MAX_RULE_COUNT = 1000;
  private static final int MAX_ID_LENGTH = 255;
  private static final int MAX_RETAINED_VERSION_COUNT = 100;
  private static final Set<String> CONDITION_NAMES =
      Set.of("Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan");
  private static final Set<String> ACTION_NAMES =
      ImmutableSet.of(
          "Expiration", "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload");

  private LifecycleParser() {}

  static List<LifecycleRule> parseRules(String document) {
    XmlElement root = XmlElement.parse(document, "LifecycleConfiguration");
    root.checkContent(Set.of("Rule"));
    if (root.children().isEmpty() || root.children().size() > MAX_RULE_COUNT) {
      throw S3Error.MALFORMED_XML.createException(
          "A configuration has 1 to %d rules, not %d", MAX_RULE_COUNT, root.children().size());
    }
    Map<String, LifecycleRule> rulesById = new LinkedHashMap<>();
    for (XmlElement element : root.children()) {
      LifecycleRule.Builder rule = parseRule(element);
      if (rule.getId().isEmpty()) {
        rule.setId(
            "rule-"
                + (rulesById.size() + 1)
                + '-'
                + Hashing.crc32().hashBytes(rule.build().toByteArray()));
      }
      if (rulesById.put(rule.getId(), rule.build()) != null) {
        throw S3Error.INVALID_ARGUMENT.createException("Two rules have ID=%s", rule.getId());
      }
    }
    return List.copyOf(rulesById.values());
  }

  private static LifecycleRule.Builder parseRule(XmlElement element) {
    for (String name : List.of("Transition", "NoncurrentVersionTransition")) {
      if (!element.getChildren(name).isEmpty()) {
        throw S3Error.NOT_IMPLEMENTED.createException(
            "%s is not supported, because STANDARD is the only storage class", name);
      }
    }
    element.checkContent(Sets.union(ACTION_NAMES, Set.of("ID", "Status", "Filter", "Prefix")));
    LifecycleRule.Builder rule = LifecycleRule.newBuilder().setId(element.getChildText("ID"));
    if (rule.getId().length() > MAX_ID_LENGTH) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "A rule's ID may have %d characters, not %d", MAX_ID_LENGTH, rule.getId().length());
    }
    String status = element.getChildText("Status").strip();
    if (!status.equals("Enabled") && !status.equals("Disabled")) {
      throw S3Error.MALFORMED_XML.createException("Status=%s must be Enabled or Disabled", status);
    }
    rule.setIsEnabled(status.equals("Enabled"));
    parseFilter(element, rule);
    parseActions(element, rule);
    return rule;
  }

  private static void parseFilter(XmlElement element, LifecycleRule.Builder rule) {
    if (element.findChild("Filter").isPresent() == element.findChild("Prefix").isPresent()) {
      throw S3Error.MALFORMED_XML.createException(
          "A rule needs either Filter or Prefix; an empty Filter selects all objects");
    }
    if (element.findChild("Prefix").isPresent()) {
      parseConditions(element, rule.setFilterForm(FilterForm.FILTER_FORM_LEGACY));
      return;
    }
    XmlElement filter = element.getChild("Filter");
    if (filter.children().size() > 1) {
      throw S3Error.MALFORMED_XML.createException(
          "Several conditions of a Filter must be inside And");
    }
    filter.checkContent(Sets.union(CONDITION_NAMES, Set.of("And")));
    Optional<XmlElement> conjunction = filter.findChild("And");
    XmlElement conditions = conjunction.orElse(filter);
    conditions.checkContent(CONDITION_NAMES);
    if (conjunction.isPresent() && conditions.children().isEmpty()) {
      throw S3Error.MALFORMED_XML.createException(
          "And has no condition; an empty Filter selects all objects");
    }
    parseConditions(
        conditions,
        rule.setFilterForm(
            conjunction.isPresent() ? FilterForm.FILTER_FORM_AND : FilterForm.FILTER_FORM_SINGLE));
  }

  private static void parseConditions(XmlElement parent, LifecycleRule.Builder rule) {
    if (parent.findChild("Prefix").isPresent()) {
      rule.setPrefix(S3Request.checkKeyLength(parent.getChildText("Prefix")));
    }
    rule.addAllTags(TagFormat.parseChildren(parent, S3Limits.MAX_OBJECT_TAG_COUNT));
    findNumber(parent, "ObjectSizeGreaterThan", 0, Long.MAX_VALUE)
        .ifPresent(rule::setSizeGreaterThan);
    findNumber(parent, "ObjectSizeLessThan", rule.getSizeGreaterThan() + 1, Long.MAX_VALUE)
        .ifPresent(rule::setSizeLessThan);
  }

  private static void parseActions(XmlElement element, LifecycleRule.Builder rule) {
    if (ACTION_NAMES.stream().allMatch(name -> element.findChild(name).isEmpty())) {
      throw S3Error.INVALID_REQUEST.createException("A rule needs one of %s", ACTION_NAMES);
    }
    element.findChild("Expiration").ifPresent(action -> parseExpiration(action, rule));
    element
        .findChild("NoncurrentVersionExpiration")
        .ifPresent(
            action -> {
              action.checkContent(Set.of("NoncurrentDays", "NewerNoncurrentVersions"));
              rule.setNoncurrentDays(parseDays(action, "NoncurrentDays"));
              findNumber(action, "NewerNoncurrentVersions", 0, MAX_RETAINED_VERSION_COUNT)
                  .ifPresent(count -> rule.setRetainedVersionCount(count.intValue()));
            });
    element
        .findChild("AbortIncompleteMultipartUpload")
        .ifPresent(
            action -> {
              action.checkContent(Set.of("DaysAfterInitiation"));
              rule.setAbortUploadDays(parseDays(action, "DaysAfterInitiation"));
            });
    if ((rule.getAbortUploadDays() > 0 || rule.getExpiresLoneMarkers())
        && (rule.getTagsCount() > 0 || rule.hasSizeGreaterThan() || rule.hasSizeLessThan())) {
      throw S3Error.INVALID_REQUEST.createException(
          "AbortIncompleteMultipartUpload and ExpiredObjectDeleteMarker cannot select by tags or size");
    }
  }

  private static void parseExpiration(XmlElement action, LifecycleRule.Builder rule) {
    action.checkContent(Set.of("Days", "Date", "ExpiredObjectDeleteMarker"));
    action.findChildBoolean("ExpiredObjectDeleteMarker").ifPresent(rule::setExpiresLoneMarkers);
    boolean hasDays = action.findChild("Days").isPresent();
    boolean hasDate = action.findChild("Date").isPresent();
    if (action.children().isEmpty()
        || Booleans.countTrue(hasDays, hasDate, rule.getExpiresLoneMarkers()) > 1) {
      throw S3Error.MALFORMED_XML.createException(
          "Expiration needs exactly one of Days, Date and ExpiredObjectDeleteMarker");
    }
    if (hasDays) {
      rule.setExpirationDays(parseDays(action, "Days"));
    }
    if (hasDate) {
      rule.setExpirationDateMillis(parseDate(action.getChildText("Date").strip()));
    }
  }

  private static long parseDate(String text) {
    try {
      Instant date = OffsetDateTime.parse(text).toInstant();
      if (date.equals(date.truncatedTo(ChronoUnit.DAYS)) && !date.isBefore(Instant.EPOCH)) {
        return date.toEpochMilli();
      }
    } catch (DateTimeParseException | ArithmeticException _) {
      // The message below names the expected form.
    }
    throw S3Error.INVALID_ARGUMENT.createException(
        "Date=%s must be a midnight in UTC, such as 2030-01-01T00:00:00Z", text);
  }

  private static int parseDays(XmlElement action, String name) {
    return findNumber(action, name, 1, Integer.MAX_VALUE)
        .orElseThrow(
            () ->
                S3Error.MALFORMED_XML.createException(
                    "The element %s lacks %s", action.name(), name))
        .intValue();
  }

  private static Optional<Long> findNumber(XmlElement parent, String name, long min, long max) {
    return parent
        .findChild(name)
        .map(_ -> S3Request.parseNumber(name, parent.getChildText(name).strip(), min, max));
  }
}

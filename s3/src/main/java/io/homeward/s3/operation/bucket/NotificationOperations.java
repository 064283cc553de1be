package io.homeward.s3.operation.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.homeward.common.Futures;
import io.homeward.objectapi.EventNames;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.cluster.NotificationRule;
import io.homeward.s3.operation.RequestContext;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.UriEncoding;
import io.homeward.s3.wire.XmlElement;
import io.homeward.s3.wire.XmlWriter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Get and PutBucketNotificationConfiguration. */
public final class NotificationOperations {
  private static final String ROOT_NAME = "NotificationConfiguration";
  private static final String RULE_NAME = "QueueConfiguration";
  private static final List<String> UNSUPPORTED_NAMES =
      List.of("TopicConfiguration", "CloudFunctionConfiguration", "EventBridgeConfiguration");
  private static final int MAX_RULE_COUNT = 100;
  private static final int MAX_ID_LENGTH = 255;
  private static final int MAX_FILTER_LENGTH = 1024;

  private NotificationOperations() {}

  public static CompletableFuture<S3Response> getConfiguration(RequestContext context) {
    return SettingsRequests.readSettings(context)
        .thenApply(
            settings -> {
              var document = new XmlWriter(ROOT_NAME);
              settings.getNotificationRulesList().forEach(rule -> writeRule(document, rule));
              return S3Response.createXml(document);
            });
  }

  public static CompletableFuture<S3Response> putConfiguration(RequestContext context) {
    return SettingsRequests.putDocument(
            context,
            NotificationOperations::parseRules,
            (settings, rules) -> settings.clearNotificationRules().addAllNotificationRules(rules))
        .thenApply(_ -> S3Response.createEmpty(HttpResponseStatus.OK))
        .exceptionallyCompose(
            failure ->
                // Amazon S3 has this code for a destination that does not exist.
                CompletableFuture.failedFuture(
                    Futures.unwrap(failure) instanceof ObjectStoreException refusal
                            && refusal.getReason() == ObjectStoreException.Reason.INVALID_REQUEST
                        ? S3Error.INVALID_ARGUMENT.createException(
                            "%s", String.valueOf(refusal.getMessage()))
                        : failure));
  }

  static List<NotificationRule> parseRules(String document) {
    XmlElement root = XmlElement.parse(document, ROOT_NAME);
    for (String name : UNSUPPORTED_NAMES) {
      if (!root.getChildren(name).isEmpty()) {
        throw S3Error.NOT_IMPLEMENTED.createException(
            "%s is not supported; name a notification target in a %s", name, RULE_NAME);
      }
    }
    root.checkContent(Set.of(RULE_NAME));
    if (root.children().size() > MAX_RULE_COUNT) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "A bucket has at most %d notification rules", MAX_RULE_COUNT);
    }
    List<NotificationRule> rules = new ArrayList<>();
    for (XmlElement element : root.children()) {
      NotificationRule rule = parseRule(element);
      rules.forEach(earlier -> checkCompatible(earlier, rule));
      rules.add(rule);
    }
    return rules;
  }

  private static NotificationRule parseRule(XmlElement element) {
    element.checkContent(Set.of("Id", "Queue", "Event", "Filter"));
    var rule =
        NotificationRule.newBuilder()
            .setId(element.getChildText("Id"))
            .setTargetArn(element.getChildText("Queue").strip());
    if (rule.getTargetArn().isEmpty() || element.getChildren("Event").isEmpty()) {
      throw S3Error.MALFORMED_XML.createException("A %s needs a Queue and an Event", RULE_NAME);
    }
    if (rule.getId().length() > MAX_ID_LENGTH) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "An Id has at most %d characters", MAX_ID_LENGTH);
    }
    element.getChildren("Event").stream()
        .map(event -> event.text().strip())
        .distinct()
        .forEach(rule::addEventNames);
    rule.addAllEventTypes(
        rule.getEventNamesList().stream()
            .flatMap(name -> parseEvent(name).stream())
            .distinct()
            .toList());
    for (XmlElement filter : element.getChildren("Filter")) {
      filter.checkContent(Set.of("S3Key"));
      for (XmlElement keyFilter : filter.children()) {
        keyFilter.checkContent(Set.of("FilterRule"));
        keyFilter.children().forEach(filterRule -> addFilter(rule, filterRule));
      }
    }
    if (rule.getId().isEmpty()) {
      rule.setId(UUID.nameUUIDFromBytes(rule.build().toByteArray()).toString());
    }
    return rule.build();
  }

  private static List<EventType> parseEvent(String name) {
    List<EventType> types = EventNames.listTypes(name);
    if (types.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "Event=%s is not supported; use those of s3:ObjectCreated:*, s3:ObjectRemoved:*, s3:LifecycleExpiration:* or s3:ObjectTagging:*",
          name);
    }
    return types;
  }

  private static void addFilter(NotificationRule.Builder rule, XmlElement element) {
    element.checkContent(Set.of("Name", "Value"));
    String name = element.getChildText("Name").strip();
    String value = element.getChildText("Value");
    if (rule.getFiltersList().stream()
        .anyMatch(other -> Ascii.equalsIgnoreCase(other.getName(), name))) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "A Filter has several rules with Name=%s", name);
    }
    switch (Ascii.toLowerCase(name)) {
      case "prefix" -> rule.setPrefix(decodeFilter(value));
      case "suffix" -> rule.setSuffix(decodeFilter(value));
      default ->
          throw S3Error.INVALID_ARGUMENT.createException(
              "Name=%s of a FilterRule must be prefix or suffix", name);
    }
    rule.addFiltersBuilder().setName(name).setValue(value);
  }

  /** As in Amazon S3, a value is URL-encoded like the keys in events. */
  private static String decodeFilter(String value) {
    if (value.length() > MAX_FILTER_LENGTH) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The Value of a FilterRule has at most %d characters", MAX_FILTER_LENGTH);
    }
    try {
      return UriEncoding.decode(new String(value.getBytes(UTF_8), StandardCharsets.ISO_8859_1));
    } catch (S3Exception _) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "Value=%s of a FilterRule must be URL-encoded; write %%25 for a percent sign", value);
    }
  }

  /** Unlike in Amazon S3, the rules of different targets may overlap. */
  private static void checkCompatible(NotificationRule first, NotificationRule second) {
    if (first.getId().equals(second.getId())) {
      throw S3Error.INVALID_ARGUMENT.createException("Several rules have Id=%s", first.getId());
    }
    if (first.getTargetArn().equals(second.getTargetArn())
        && !Collections.disjoint(first.getEventTypesList(), second.getEventTypesList())
        && (first.getPrefix().startsWith(second.getPrefix())
            || second.getPrefix().startsWith(first.getPrefix()))
        && (first.getSuffix().endsWith(second.getSuffix())
            || second.getSuffix().endsWith(first.getSuffix()))) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The rules Id=%s and Id=%s overlap: they select the same event for the same Queue",
          first.getId(), second.getId());
    }
  }

  private static void writeRule(XmlWriter document, NotificationRule rule) {
    document.open(RULE_NAME).add("Id", rule.getId()).add("Queue", rule.getTargetArn());
    rule.getEventNamesList().forEach(name -> document.add("Event", name));
    if (rule.getFiltersCount() > 0) {
      document.open("Filter").open("S3Key");
      rule.getFiltersList()
          .forEach(
              filter ->
                  document
                      .open("FilterRule")
                      .add("Name", filter.getName())
                      .add("Value", filter.getValue())
                      .close());
      document.close().close();
    }
    document.close();
  }
}

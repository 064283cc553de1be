package io.homeward.s3.operation.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.cluster.NotificationRule;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NotificationRulesTest {
  private static final String CREATED = "s3:ObjectCreated:*";

  @Test
  void expandsWildcardsDecodesFiltersAndAssignsIds() {
    List<NotificationRule> rules =
        parseRules(
            formatRule("a", "s3:ObjectRemoved:*", "Prefix", "cam+1/%40\u00e9 "),
            formatRule("a", CREATED, "suffix", ".mp4"));

    assertThat(rules.getFirst().getEventTypesList())
        .containsExactly(EventType.EVENT_TYPE_DELETE, EventType.EVENT_TYPE_DELETE_MARKER);
    assertThat(rules.getFirst().getPrefix()).isEqualTo("cam 1/@\u00e9 ");
    assertThat(rules).map(NotificationRule::getId).doesNotHaveDuplicates().doesNotContain("");
  }

  @ParameterizedTest
  @CsvSource({
    "a, s3:ObjectCreated:Put, suffix, pg, true",
    "a, s3:ObjectCreated:Put, prefix, images/, true",
    "a, s3:ObjectCreated:Put, suffix, png, false",
    "a, s3:ObjectRemoved:*, suffix, jpg, false",
    "b, s3:ObjectCreated:*, suffix, jpg, false"
  })
  void refusesOverlappingRulesOfOneTarget(
      String queue, String event, String name, String value, boolean overlaps) {
    String[] rules = {
      formatRule("a", CREATED, "suffix", "jpg"), formatRule(queue, event, name, value)
    };

    if (overlaps) {
      assertThatThrownBy(() -> parseRules(rules)).hasMessageContaining("overlap");
    } else {
      assertThat(parseRules(rules)).hasSize(2);
    }
  }

  @Test
  void namesWhatItRefuses() {
    Map.of(
            "<TopicConfiguration/>",
            "TopicConfiguration is not supported",
            "<CloudFunctionConfiguration/>",
            "CloudFunctionConfiguration is not supported",
            "<EventBridgeConfiguration/>",
            "EventBridgeConfiguration is not supported",
            "<QueueConfiguration><Queue>a</Queue></QueueConfiguration>",
            "needs a Queue and an Event",
            formatRule("a", "s3:ObjectRestore:*", "prefix", ""),
            "Event=s3:ObjectRestore:* is not supported",
            formatRule("a", CREATED, "infix", ""),
            "Name=infix",
            formatRule("a", CREATED, "prefix", "100%"),
            "must be URL-encoded",
            formatRule("a", CREATED, "prefix", "").repeat(101),
            "at most 100")
        .forEach(
            (rule, expectedMessage) ->
                assertThatThrownBy(() -> parseRules(rule)).hasMessageContaining(expectedMessage));
  }

  private static String formatRule(String queue, String event, String filterName, String value) {
    return """
        <QueueConfiguration><Queue>%s</Queue><Event>%s</Event><Filter><S3Key>
        <FilterRule><Name>%s</Name><Value>%s</Value></FilterRule>
        </S3Key></Filter></QueueConfiguration>"""
        .formatted(queue, event, filterName, value);
  }

  private static List<NotificationRule> parseRules(String... rules) {
    return NotificationOperations.parseRules(
        "<NotificationConfiguration>" + String.join("", rules) + "</NotificationConfiguration>");
  }
}

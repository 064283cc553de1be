package io.homeward.bench.history;

import static io.homeward.bench.history.Operation.Outcome.OK;
import static io.homeward.bench.history.Operation.Outcome.PRECONDITION_FAILED;
import static io.homeward.bench.history.Operation.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event is written "etag@sequencer", and that of a delete "@sequencer". */
class EventCheckerTest {
  private static final String KEY = "p/key";
  private static final List<Operation> HISTORY =
      List.of(
          createWrite(Operation.Type.PUT, 0, OK, "a"),
          createWrite(Operation.Type.DELETE, 2, OK, ""),
          createWrite(Operation.Type.PUT, 4, OK, "b"),
          createWrite(Operation.Type.PUT, 4, OK, "c"),
          createWrite(Operation.Type.PUT, 6, UNKNOWN, "unknown"),
          createWrite(Operation.Type.PUT, 6, PRECONDITION_FAILED, "refused"));

  @ParameterizedTest
  @ValueSource(strings = {"a@1 @2 b@3 c@4", "b@4 c@3 @2 a@1 a@1", "a@1 @2 b@3 c@4 unknown@5"})
  void acceptsRepetitionsAnyArrivalOrderAndUnansweredWrites(String events) {
    assertThat(EventChecker.findViolations(HISTORY, parseEvents(events))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "a@1 @2 b@3, is missing",
    "a@1 b@3 c@4, is missing",
    "a@1 @2 b@3 c@4 refused@5, No write caused",
    "a@1 @2 b@3 c@4 c@5, No write caused",
    "a@1 @2 b@3 c@4 @5, No write caused",
    "a@1 @2 b@3 c@3, share a sequencer",
    "a@5 @2 b@3 c@4, below that of an earlier write",
    "a@1 @5 b@3 c@4, out of order"
  })
  void rejectsMissingInventedAndMisorderedEvents(String events, String expectedViolation) {
    assertThat(EventChecker.findViolations(HISTORY, parseEvents(events)))
        .anyMatch(violation -> violation.contains(expectedViolation));
  }

  private static List<ReceivedEvent> parseEvents(String text) {
    return Splitter.on(' ')
        .splitToStream(text)
        .map(event -> event.split("@", -1))
        .map(
            parts ->
                new ReceivedEvent(
                    parts[0].isEmpty() ? "ObjectRemoved:Delete" : "ObjectCreated:Put",
                    KEY,
                    parts[0],
                    "",
                    parts[1]))
        .toList();
  }

  private static Operation createWrite(
      Operation.Type type, long startNanos, Operation.Outcome outcome, String etag) {
    return new Operation(
        type, KEY, "usw", "", startNanos, startNanos + 1, outcome, etag, 0, "", List.of(), "", "");
  }
}

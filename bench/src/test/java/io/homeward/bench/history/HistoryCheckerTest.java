package io.homeward.bench.history;

import static io.homeward.bench.history.Operation.IF_ABSENT;
import static io.homeward.bench.history.Operation.Outcome.CORRUPT;
import static io.homeward.bench.history.Operation.Outcome.ERROR;
import static io.homeward.bench.history.Operation.Outcome.NOT_FOUND;
import static io.homeward.bench.history.Operation.Outcome.NOT_SENT;
import static io.homeward.bench.history.Operation.Outcome.OK;
import static io.homeward.bench.history.Operation.Outcome.PRECONDITION_FAILED;
import static io.homeward.bench.history.Operation.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.bench.history.Operation.Entry;
import io.homeward.bench.history.Operation.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
  private static final String KEY = "p/key";

  @Test
  void acceptsEitherOrderOfConcurrentWrites() {
    assertAccepted(put(0, 9, "a", OK), put(1, 8, "b", OK), get(10, 11, "a"));
    assertAccepted(put(0, 9, "a", OK), put(1, 8, "b", OK), get(10, 11, "b"));
  }

  @Test
  void acceptsTheExpiryOnlyOfAPutThatAllowsIt() {
    assertAccepted(putExpiring(0, 1, "a", OK), get(2, 3, "a"), get(4, 5, ""));
    assertAccepted(putExpiring(0, 1, "a", OK), putIf(2, 3, "b", Operation.IF_ABSENT, OK));
    assertAccepted(put(0, 1, "a", OK), putExpiring(2, 3, "b", Outcome.UNKNOWN), get(4, 5, ""));

    assertRejected(putExpiring(0, 1, "a", OK), put(2, 3, "b", OK), get(4, 5, ""));
    assertRejected(putExpiring(0, 1, "a", OK), get(2, 3, ""), get(4, 5, "a"));
    assertRejected(put(0, 1, "a", OK), putExpiring(2, 3, "b", OK), get(4, 5, "a"));
  }

  @Test
  void rejectsLostStaleAndResurrectedObjects() {
    assertRejected(put(0, 1, "a", OK), get(2, 3, ""));
    assertRejected(put(0, 1, "a", OK), put(2, 3, "b", OK), get(4, 5, "a"));
    assertRejected(put(0, 1, "a", OK), delete(2, 3, OK), get(4, 5, "a"));
  }

  @Test
  void rejectsReadsThatGoBackDuringOneWrite() {
    assertRejected(put(0, 1, "a", OK), put(2, 9, "b", OK), get(3, 4, "b"), get(5, 6, "a"));
  }

  @Test
  void letsAWriteWithoutAnAnswerHappenAtMostOnce() {
    assertAccepted(put(0, 1, "a", UNKNOWN), get(2, 3, ""));
    assertAccepted(put(0, 1, "a", UNKNOWN), put(2, 3, "b", OK), get(4, 5, "a"));
    assertRejected(put(0, 1, "a", UNKNOWN), get(2, 3, "a"), put(4, 5, "b", OK), get(6, 7, "a"));
    assertRejected(put(0, 1, "a", NOT_SENT), get(2, 3, "a"));
    assertRejected(get(0, 1, "a"), put(2, 3, "a", UNKNOWN));
  }

  @Test
  void rejectsARefusedWriteThatOvertakesALaterOne() {
    assertAccepted(put(0, 1, "a", ERROR), get(2, 3, ""), get(4, 5, "a"));
    assertRejected(put(0, 1, "a", ERROR), put(2, 3, "b", OK), get(4, 5, "a"));
    assertRejected(put(0, 1, "a", ERROR), delete(2, 3, OK), get(4, 5, "a"));
    assertRejected(delete(0, 1, ERROR), put(2, 3, "b", OK), get(4, 5, ""));
  }

  @Test
  void checksConditions() {
    assertRejected(putIf(0, 5, "a", IF_ABSENT, OK), putIf(0, 5, "b", IF_ABSENT, OK));
    assertRejected(put(0, 1, "a", OK), putIf(2, 3, "b", "a", PRECONDITION_FAILED));
    assertRejected(put(0, 1, "a", OK), putIf(2, 3, "b", "c", PRECONDITION_FAILED), get(4, 5, "b"));
    assertAccepted(put(0, 1, "a", UNKNOWN), putIf(2, 3, "b", IF_ABSENT, PRECONDITION_FAILED));
  }

  @Test
  void checksListings() {
    var entry = new Entry(KEY, "a");
    assertAccepted(put(0, 1, "a", OK), list(2, 3, entry));
    assertRejected(put(0, 1, "a", OK), list(2, 3));
    assertRejected(put(0, 1, "a", OK), put(2, 3, "b", OK), list(4, 5, entry));
    assertRejected(put(0, 1, "a", OK), list(2, 3, entry, entry));
    assertRejected(put(0, 1, "a", OK), list(2, 3, entry, new Entry("p/other", "a")));
  }

  @Test
  void rejectsDamagedBytesAndBytesOfAnotherVersion() {
    assertRejected(put(0, 1, "a", OK), create(Operation.Type.GET, 2, 3, CORRUPT, "a", ""));
    assertRejected(
        put(0, 1, "a", OK),
        new Operation(Operation.Type.GET, KEY, "", "", 2, 3, OK, "a", 5, "", List.of(), "", ""));
  }

  @Test
  void acceptsALongHistoryOfACorrectRegisterAfterARoundTripThroughAFile(@TempDir Path directory)
      throws IOException {
    var random = new Random(1);
    List<Operation> history = new ArrayList<>();
    String value = "";
    for (int i = 0; i < 5000; i++) {
      long start = 10L * i - random.nextInt(40);
      long end = 10L * i + random.nextInt(40);
      Outcome outcome = List.of(OK, OK, OK, OK, ERROR, UNKNOWN).get(random.nextInt(6));
      if (random.nextBoolean()) {
        history.add(get(start, end, value));
        continue;
      }
      Operation write =
          random.nextInt(5) == 0 ? delete(start, end, outcome) : put(start, end, "v" + i, outcome);
      history.add(write);
      value = outcome == OK || random.nextBoolean() ? write.etag() : value;
    }
    HistoryFile.write(directory.resolve("history"), history);

    assertThat(HistoryFile.read(directory.resolve("history"))).isEqualTo(history);
    assertThat(HistoryChecker.findViolations(history)).isEmpty();
  }

  private static void assertAccepted(Operation... history) {
    assertThat(HistoryChecker.findViolations(List.of(history))).isEmpty();
  }

  private static void assertRejected(Operation... history) {
    assertThat(HistoryChecker.findViolations(List.of(history))).isNotEmpty();
  }

  private static Operation put(long start, long end, String etag, Outcome outcome) {
    return putIf(start, end, etag, "", outcome);
  }

  private static Operation putExpiring(long start, long end, String etag, Outcome outcome) {
    return new Operation(
        Operation.Type.PUT,
        KEY,
        "",
        "",
        start,
        end,
        outcome,
        etag,
        etag.hashCode(),
        "",
        List.of(),
        "",
        "",
        true);
  }

  private static Operation putIf(
      long start, long end, String etag, String condition, Outcome outcome) {
    return create(Operation.Type.PUT, start, end, outcome, etag, condition);
  }

  private static Operation delete(long start, long end, Outcome outcome) {
    return create(Operation.Type.DELETE, start, end, outcome, "", "");
  }

  private static Operation get(long start, long end, String etag) {
    return create(Operation.Type.GET, start, end, etag.isEmpty() ? NOT_FOUND : OK, etag, "");
  }

  private static Operation list(long start, long end, Entry... entries) {
    return new Operation(
        Operation.Type.LIST, "p/", "", "", start, end, OK, "", 0, "", List.of(entries), "", "");
  }

  private static Operation create(
      Operation.Type type, long start, long end, Outcome outcome, String etag, String condition) {
    return new Operation(
        type,
        KEY,
        "",
        "",
        start,
        end,
        outcome,
        etag,
        etag.hashCode(),
        condition,
        List.of(),
        "",
        "");
  }
}

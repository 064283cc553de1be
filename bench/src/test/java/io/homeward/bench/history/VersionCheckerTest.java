package io.homeward.bench.history;

import static io.homeward.bench.history.Operation.Outcome.ERROR;
import static io.homeward.bench.history.Operation.Outcome.NOT_FOUND;
import static io.homeward.bench.history.Operation.Outcome.OK;
import static io.homeward.bench.history.Operation.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.bench.history.Operation.Entry;
import io.homeward.bench.history.Operation.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operation at time t lasts until t + 1. An entry is written "versionId=etag". */
class VersionCheckerTest {
  private static final String KEY = "p/key";
  private static final Operation PUT_A = create(Operation.Type.PUT, 0, OK, "1", "a");
  private static final Operation PUT_B = create(Operation.Type.PUT, 2, OK, "2", "b");

  @Test
  void acceptsVersionsAndMarkersNewestFirst() {
    assertAccepted(
        PUT_A,
        PUT_B,
        create(Operation.Type.DELETE, 4, OK, "3", ""),
        createListing(6, "3=", "2=b", "1=a"),
        create(Operation.Type.GET_VERSION, 6, OK, "1", "a"));
  }

  @Test
  void rejectsALostVersion() {
    assertRejected("is lost", PUT_A, PUT_B, createListing(4, "2=b"));
    assertRejected(
        "is lost", PUT_A, PUT_B, create(Operation.Type.GET_VERSION, 4, NOT_FOUND, "1", ""));
    assertAccepted(
        PUT_A,
        PUT_B,
        create(Operation.Type.DELETE_VERSION, 4, UNKNOWN, "1", ""),
        createListing(6, "2=b"));
  }

  @Test
  void rejectsAResurrectedVersion() {
    assertRejected(
        "is present",
        PUT_A,
        PUT_B,
        create(Operation.Type.DELETE_VERSION, 4, OK, "1", ""),
        createListing(6, "2=b", "1=a"));
  }

  @Test
  void rejectsAVersionWithTheBytesOfAnother() {
    assertRejected(
        "no write created", PUT_A, PUT_B, create(Operation.Type.GET_VERSION, 4, OK, "1", "b"));
  }

  @Test
  void letsAFailedWriteCreateAtMostOneVersion() {
    Operation put = create(Operation.Type.PUT, 0, ERROR, "", "a");
    Operation delete = create(Operation.Type.DELETE, 0, ERROR, "", "");

    assertAccepted(put, createListing(2, "1=a"));
    assertAccepted(delete, createListing(2, "1="));
    assertRejected("no write created", put, createListing(2, "2=a", "1=a"));
    assertRejected("no write created", delete, createListing(2, "2=", "1="));
  }

  @Test
  void rejectsAWrongOrderAndARepeatedId() {
    assertRejected(
        "after an older one",
        PUT_A,
        PUT_B,
        create(Operation.Type.PUT, 4, OK, "3", "c"),
        createListing(6, "3=c", "1=a", "2=b"));
    assertRejected(
        "id of its own",
        PUT_A,
        create(Operation.Type.PUT, 2, OK, "1", "b"),
        createListing(4, "1=b"));
  }

  @Test
  void expectsThePreviousVersionAfterTheNewestIsDeleted() {
    Operation deletion = create(Operation.Type.DELETE_VERSION, 4, OK, "2", "a");

    assertAccepted(PUT_A, PUT_B, deletion, create(Operation.Type.GET, 6, OK, "1", "a"));
    assertRejected(
        "no legal order", PUT_A, PUT_B, deletion, create(Operation.Type.GET, 6, NOT_FOUND, "", ""));
  }

  @Test
  void readsAHistoryFileWithoutVersionIds(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history");
    List<Operation> history = List.of(createListing(0, "=a"));
    HistoryFile.write(file, history);
    Files.writeString(file, Files.readString(file).replace(",\"version_id\":\"\"", ""));

    assertThat(file).content().doesNotContain("version_id");
    assertThat(HistoryFile.read(file)).isEqualTo(history);
  }

  private static void assertAccepted(Operation... history) {
    assertThat(HistoryChecker.findViolations(List.of(history))).isEmpty();
  }

  private static void assertRejected(String expectedText, Operation... history) {
    assertThat(HistoryChecker.findViolations(List.of(history)))
        .anyMatch(violation -> violation.contains(expectedText));
  }

  private static Operation createListing(long time, String... entries) {
    List<Entry> parsed =
        Arrays.stream(entries)
            .map(entry -> entry.split("=", -1))
            .map(fields -> new Entry(KEY, fields[1], fields[0]))
            .toList();
    return new Operation(
        Operation.Type.LIST_VERSIONS, "p/", "", "", time, time + 1, OK, "", 0, "", parsed, "", "");
  }

  private static Operation create(
      Operation.Type type, long time, Outcome outcome, String versionId, String etag) {
    return new Operation(
        type,
        KEY,
        "",
        "",
        time,
        time + 1,
        outcome,
        etag,
        etag.hashCode(),
        "",
        List.of(),
        "",
        versionId);
  }
}

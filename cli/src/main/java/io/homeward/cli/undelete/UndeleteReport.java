package io.homeward.cli.undelete;

import com.google.common.base.Ascii;
import io.homeward.operations.api.AdminJson;
import java.io.PrintWriter;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints and counts the outcome of each changed key. Any thread may call. */
final class UndeleteReport {
  /** What happened to a key. */
  enum Outcome {
    RESTORED("restored"),
    WOULD_RESTORE("to restore"),
    UNCHANGED("with the same content as then"),
    NO_EARLIER_VERSION("kept because they had no object then"),
    VERSION_DESTROYED("kept because their version of that time is destroyed"),
    NEWER_WRITE("skipped because of a newer write"),
    FAILED("failed");

    private final String description;

    Outcome(String description) {
      this.description = description;
    }
  }

  private final PrintWriter output;
  private final ProgressBar bar;
  private final long totalCount;
  private final Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);
  private long doneCount;
  private int consecutiveFailureCount;

  UndeleteReport(PrintWriter output, ProgressBar bar, long totalCount) {
    this.output = output;
    this.bar = bar;
    this.totalCount = totalCount;
  }

  /** {@code error} is empty unless the outcome is {@code FAILED}. */
  synchronized void addOutcome(KeyChange change, Outcome outcome, String error) {
    var line =
        AdminJson.MAPPER
            .createObjectNode()
            .put("key", change.newest().key())
            .put("outcome", Ascii.toLowerCase(outcome.name()));
    if (change.target() != null) {
      line.put("version_id", change.target().versionId());
    }
    if (!error.isEmpty()) {
      line.put("error", error);
    }
    bar.eraseLine();
    output.println(line);
    output.flush();
    counts.merge(outcome, 1L, Long::sum);
    consecutiveFailureCount = outcome == Outcome.FAILED ? consecutiveFailureCount + 1 : 0;
    bar.showProgress(++doneCount, totalCount);
  }

  synchronized int getConsecutiveFailureCount() {
    return consecutiveFailureCount;
  }

  synchronized boolean hasUnrestoredKeys() {
    return counts.containsKey(Outcome.VERSION_DESTROYED)
        || counts.containsKey(Outcome.NEWER_WRITE)
        || counts.containsKey(Outcome.FAILED);
  }

  synchronized String formatSummary() {
    return counts.isEmpty()
        ? "No key has changed since that time."
        : counts.entrySet().stream()
            .map(entry -> entry.getValue() + " " + entry.getKey().description)
            .collect(Collectors.joining(", ", "Keys: ", "."));
  }
}

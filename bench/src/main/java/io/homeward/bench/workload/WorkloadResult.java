package io.homeward.bench.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.homeward.bench.history.Operation;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A checked history. {@code operations} omits the final read-back. */
public record WorkloadResult(List<Operation> operations, List<String> violations) {
  private static final int MAX_REPORTED_VIOLATIONS = 10;

  /** Throws unless the history has no violation and at least one acknowledged write. */
  public void assertConsistent() {
    if (!violations.isEmpty()) {
      throw new AssertionError(describeViolations());
    }
    if (!hasAcknowledgedWrite()) {
      throw new AssertionError("No write was acknowledged: " + countOutcomes());
    }
  }

  /** Without one, a history says nothing about consistency. */
  public boolean hasAcknowledgedWrite() {
    return operations.stream()
        .anyMatch(each -> each.isWrite() && each.outcome() == Operation.Outcome.OK);
  }

  public void printOutcomes(PrintWriter output) {
    countOutcomes().forEach((outcome, count) -> output.printf("%9d %s%n", count, outcome));
  }

  /** Returns the operations that ended without an answer or with an error. */
  public List<Operation> getFailures() {
    return operations.stream().filter(Operation::hasFailed).toList();
  }

  /** Returns the number of operations for each type, outcome and error. */
  public Map<String, Long> countOutcomes() {
    return operations.stream()
        .collect(
            groupingBy(
                each -> (each.type() + " " + each.outcome() + " " + each.detail()).strip(),
                TreeMap::new,
                counting()));
  }

  public String describeViolations() {
    return "%d violations in %d operations".formatted(violations.size(), operations.size())
        + violations.stream()
            .limit(MAX_REPORTED_VIOLATIONS)
            .map(violation -> "\n" + violation)
            .collect(joining());
  }
}

package io.homeward.bench.history;

import com.google.common.collect.Comparators;
import io.homeward.bench.history.Operation.Entry;
import io.homeward.bench.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks the versions of one key in a bucket whose versioning is enabled throughout the history:
 *
 * <ul>
 *   <li>Each acknowledged put or delete has created a version with an id of its own.
 *   <li>A version exists from its acknowledgment until a deletion of its id begins, and not after
 *       that deletion's acknowledgment.
 *   <li>Each version comes from one write, and no write creates two.
 *   <li>A listing has the newer of two versions first.
 * </ul>
 */
final class VersionChecker {
  private static final Set<Operation.Type> VERSION_TYPES =
      Set.of(
          Operation.Type.GET_VERSION, Operation.Type.DELETE_VERSION, Operation.Type.LIST_VERSIONS);

  private final String key;
  private final List<String> violations;

  /** By version id. That of a failed put is known once a listing has shown its ETag. */
  private final Map<String, Operation> writes = new HashMap<>();

  private final Map<String, Operation> failedPutsByEtag = new HashMap<>();
  private final List<Operation> failedDeletes = new ArrayList<>();
  private final Set<String> unacknowledgedMarkerIds = new HashSet<>();
  private final Map<String, Long> deletionStartNanos = new HashMap<>();
  private final Map<String, Long> deletionEndNanos = new HashMap<>();
  private final List<Operation> reads = new ArrayList<>();

  private VersionChecker(String key, List<String> violations) {
    this.key = key;
    this.violations = violations;
  }

  /** Returns none for a history without a request for versions. */
  static List<String> findViolations(List<Operation> history) {
    List<String> violations = new ArrayList<>();
    if (history.stream().map(Operation::type).noneMatch(VERSION_TYPES::contains)) {
      return violations;
    }
    NavigableMap<String, VersionChecker> checkers = new TreeMap<>();
    for (Operation operation : history) {
      if (operation.type() != Operation.Type.LIST
          && operation.type() != Operation.Type.LIST_VERSIONS) {
        checkers
            .computeIfAbsent(operation.key(), key -> new VersionChecker(key, violations))
            .addOperation(operation);
      }
    }
    history.stream()
        .filter(each -> each.type() == Operation.Type.LIST_VERSIONS && each.outcome() == Outcome.OK)
        .sorted(Comparator.comparingLong(Operation::endNanos))
        .forEach(listing -> checkListing(listing, checkers, violations));
    checkers.values().forEach(checker -> checker.reads.forEach(checker::checkRead));
    return violations;
  }

  private static void checkListing(
      Operation listing, NavigableMap<String, VersionChecker> checkers, List<String> violations) {
    if (!Comparators.isInOrder(listing.entries(), Comparator.comparing(Entry::key))) {
      violations.add("Keys are out of order: " + listing.describe());
    }
    Map<String, List<Entry>> entriesByKey = new HashMap<>();
    listing
        .entries()
        .forEach(
            entry -> entriesByKey.computeIfAbsent(entry.key(), _ -> new ArrayList<>()).add(entry));
    checkers
        .subMap(listing.key(), listing.key() + Character.MAX_VALUE)
        .forEach(
            (key, checker) ->
                checker.checkEntries(
                    listing, Objects.requireNonNullElse(entriesByKey.remove(key), List.of())));
    if (!entriesByKey.isEmpty()) {
      violations.add(
          "Versions of unexpected keys " + entriesByKey.keySet() + ": " + listing.describe());
    }
  }

  private void addOperation(Operation operation) {
    String versionId = operation.versionId();
    boolean isAcknowledged = operation.outcome() == Outcome.OK;
    boolean isUncertain = operation.hasFailed() && operation.outcome() != Outcome.NOT_SENT;
    if (operation.isWrite() && isAcknowledged) {
      if (versionId.isEmpty() || writes.putIfAbsent(versionId, operation) != null) {
        addViolation("a write has no version id of its own", operation);
      }
    } else if (operation.type() == Operation.Type.PUT && isUncertain) {
      failedPutsByEtag.put(operation.etag(), operation);
    } else if (operation.type() == Operation.Type.DELETE && isUncertain) {
      failedDeletes.add(operation);
    } else if (operation.type() == Operation.Type.DELETE_VERSION
        && (isAcknowledged || isUncertain)) {
      deletionStartNanos.merge(versionId, operation.startNanos(), Math::min);
      if (isAcknowledged) {
        deletionEndNanos.merge(versionId, operation.endNanos(), Math::min);
      }
    } else if (operation.type() == Operation.Type.GET_VERSION
        ? !operation.hasFailed()
        : isAcknowledged) {
      reads.add(operation);
    }
  }

  private void checkEntries(Operation listing, List<Entry> entries) {
    Set<String> listedIds = new HashSet<>();
    // No write of a later entry may have begun after this time.
    long earliestEndNanos = Long.MAX_VALUE;
    for (Entry entry : entries) {
      if (!listedIds.add(entry.versionId())) {
        addViolation("version " + entry.versionId() + " is listed twice", listing);
      }
      checkPresentVersion(entry.versionId(), entry.etag(), listing);
      Operation write = writes.get(entry.versionId());
      if (write != null && write.startNanos() > earliestEndNanos) {
        addViolation("version " + entry.versionId() + " is listed after an older one", listing);
      }
      if (write != null && write.outcome() != Outcome.UNKNOWN) {
        earliestEndNanos = Math.min(earliestEndNanos, write.endNanos());
      }
    }
    writes.keySet().stream()
        .filter(versionId -> !listedIds.contains(versionId))
        .forEach(versionId -> checkAbsentVersion(versionId, listing));
  }

  private void checkRead(Operation read) {
    if (read.outcome() == Outcome.OK) {
      checkPresentVersion(read.versionId(), read.etag(), read);
    } else {
      checkAbsentVersion(read.versionId(), read);
    }
  }

  /** {@code etag} is empty for a delete marker. */
  private void checkPresentVersion(String versionId, String etag, Operation read) {
    Operation failedPut = writes.containsKey(versionId) ? null : failedPutsByEtag.remove(etag);
    if (failedPut != null) {
      writes.put(versionId, failedPut);
    }
    Operation write = writes.get(versionId);
    boolean wasWritten;
    if (write != null) {
      wasWritten = write.etag().equals(etag) && write.startNanos() <= read.endNanos();
    } else {
      unacknowledgedMarkerIds.add(versionId);
      wasWritten =
          etag.isEmpty()
              && unacknowledgedMarkerIds.size()
                  <= failedDeletes.stream()
                      .filter(each -> each.startNanos() <= read.endNanos())
                      .count();
    }
    if (!wasWritten) {
      addViolation("no write created version %s with etag=%s".formatted(versionId, etag), read);
    }
    if (deletionEndNanos.getOrDefault(versionId, Long.MAX_VALUE) < read.startNanos()) {
      addViolation("the deleted version " + versionId + " is present", read);
    }
  }

  private void checkAbsentVersion(String versionId, Operation read) {
    Operation write = writes.get(versionId);
    if (write != null
        && write.outcome() == Outcome.OK
        && write.endNanos() < read.startNanos()
        && deletionStartNanos.getOrDefault(versionId, Long.MAX_VALUE) > read.endNanos()) {
      addViolation("version " + versionId + " is lost", read);
    }
  }

  private void addViolation(String description, Operation operation) {
    violations.add("Key %s: %s: %s".formatted(key, description, operation.describe()));
  }
}

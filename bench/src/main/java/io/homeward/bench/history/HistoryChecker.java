package io.homeward.bench.history;

import com.google.common.collect.Comparators;
import io.homeward.bench.history.Operation.Entry;
import io.homeward.bench.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks a history in which every key starts absent and every PUT writes a different value. A
 * listing counts as a read of each key under its prefix, whether or not it returned the key.
 */
public final class HistoryChecker {
  private final NavigableMap<String, List<Operation>> operationsByKey = new TreeMap<>();
  private final List<String> violations = new ArrayList<>();

  private HistoryChecker() {}

  /** Returns a description of each violation. */
  public static List<String> findViolations(List<Operation> history) {
    return new HistoryChecker().check(history);
  }

  private List<String> check(List<Operation> history) {
    Map<String, Long> contentIdsByEtag = new HashMap<>();
    for (Operation operation : history) {
      if (operation.type() == Operation.Type.PUT) {
        contentIdsByEtag.put(operation.etag(), operation.contentId());
      }
    }
    for (Operation operation : history) {
      if (operation.outcome() == Outcome.CORRUPT) {
        violations.add("Wrong answer: " + operation.describe());
      } else if (operation.type() == Operation.Type.GET
          && operation.outcome() == Outcome.OK
          && contentIdsByEtag.getOrDefault(operation.etag(), 0L) != operation.contentId()) {
        violations.add("The bytes do not belong to the ETag: " + operation.describe());
      } else if (operation.type() != Operation.Type.LIST) {
        operationsByKey.computeIfAbsent(operation.key(), _ -> new ArrayList<>()).add(operation);
      }
    }
    history.stream()
        .filter(
            operation ->
                operation.type() == Operation.Type.LIST && operation.outcome() == Outcome.OK)
        .forEach(this::addListing);
    operationsByKey.forEach(
        (key, operations) ->
            new RegisterChecker(operations)
                .findViolation()
                .ifPresent(violation -> violations.add("Key " + key + ": " + violation)));
    return violations;
  }

  private void addListing(Operation listing) {
    List<String> keys = listing.entries().stream().map(Entry::key).toList();
    if (!Comparators.isInStrictOrder(keys, Comparator.naturalOrder())) {
      violations.add("Keys are repeated or out of order: " + listing.describe());
    }
    Map<String, String> etagsByKey = new HashMap<>();
    listing.entries().forEach(entry -> etagsByKey.put(entry.key(), entry.etag()));
    operationsByKey
        .subMap(listing.key(), listing.key() + Character.MAX_VALUE)
        .forEach(
            (key, operations) -> {
              String etag = etagsByKey.remove(key);
              operations.add(
                  new Operation(
                      Operation.Type.LIST,
                      key,
                      listing.region(),
                      listing.endpoint(),
                      listing.startNanos(),
                      listing.endNanos(),
                      etag == null ? Outcome.NOT_FOUND : Outcome.OK,
                      etag == null ? "" : etag,
                      0,
                      "",
                      List.of(),
                      ""));
            });
    if (!etagsByKey.isEmpty()) {
      violations.add("Unexpected keys " + etagsByKey.keySet() + ": " + listing.describe());
    }
  }
}

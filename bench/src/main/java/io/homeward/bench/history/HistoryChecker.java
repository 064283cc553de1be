package io.homeward.bench.history;

import com.google.common.collect.Comparators;
import io.homeward.bench.history.Operation.Entry;
import io.homeward.bench.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks a history in which every key starts absent and every PUT writes a different value. A
 * listing counts as a read of each key under its prefix, whether or not it returned the key. {@link
 * VersionChecker} adds the rules for versions.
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
      } else if ((operation.type() == Operation.Type.GET
              || operation.type() == Operation.Type.GET_VERSION)
          && operation.outcome() == Outcome.OK
          && contentIdsByEtag.getOrDefault(operation.etag(), 0L) != operation.contentId()) {
        violations.add("The bytes do not belong to the ETag: " + operation.describe());
      } else {
        addRegisterOperation(operation);
      }
    }
    history.stream()
        .filter(
            operation ->
                (operation.type() == Operation.Type.LIST
                        || operation.type() == Operation.Type.LIST_VERSIONS)
                    && operation.outcome() == Outcome.OK)
        .forEach(this::addListing);
    operationsByKey.forEach(
        (key, operations) ->
            new RegisterChecker(operations)
                .findViolation()
                .ifPresent(violation -> violations.add("Key " + key + ": " + violation)));
    violations.addAll(VersionChecker.findViolations(history));
    return violations;
  }

  private void addRegisterOperation(Operation operation) {
    switch (operation.type()) {
      case PUT, DELETE, GET, HEAD ->
          operationsByKey.computeIfAbsent(operation.key(), _ -> new ArrayList<>()).add(operation);
      case DELETE_VERSION -> {
        if (!operation.etag().isEmpty()) {
          addRegisterOperation(
              deriveOperation(
                  operation,
                  Operation.Type.PUT,
                  operation.key(),
                  operation.outcome(),
                  operation.etag()));
        }
      }
      case LIST, LIST_VERSIONS, GET_VERSION -> {}
    }
  }

  /** Returns the entries of {@code listing} that are current objects. */
  private static List<Entry> listCurrentEntries(Operation listing) {
    if (listing.type() == Operation.Type.LIST) {
      return listing.entries();
    }
    Map<String, Entry> newestByKey = new LinkedHashMap<>();
    listing.entries().forEach(entry -> newestByKey.putIfAbsent(entry.key(), entry));
    return newestByKey.values().stream().filter(entry -> !entry.etag().isEmpty()).toList();
  }

  /** Returns an operation with the times and the endpoint of {@code request}. */
  private static Operation deriveOperation(
      Operation request, Operation.Type type, String key, Outcome outcome, String etag) {
    return new Operation(
        type,
        key,
        request.region(),
        request.endpoint(),
        request.startNanos(),
        request.endNanos(),
        outcome,
        etag,
        0,
        "",
        List.of(),
        "",
        request.versionId());
  }

  private void addListing(Operation listing) {
    List<Entry> entries = listCurrentEntries(listing);
    List<String> keys = entries.stream().map(Entry::key).toList();
    if (!Comparators.isInStrictOrder(keys, Comparator.naturalOrder())) {
      violations.add("Keys are repeated or out of order: " + listing.describe());
    }
    Map<String, String> etagsByKey = new HashMap<>();
    entries.forEach(entry -> etagsByKey.put(entry.key(), entry.etag()));
    operationsByKey
        .subMap(listing.key(), listing.key() + Character.MAX_VALUE)
        .forEach(
            (key, operations) -> {
              String etag = etagsByKey.remove(key);
              operations.add(
                  deriveOperation(
                      listing,
                      listing.type(),
                      key,
                      etag == null ? Outcome.NOT_FOUND : Outcome.OK,
                      etag == null ? "" : etag));
            });
    if (!etagsByKey.isEmpty()) {
      violations.add("Unexpected keys " + etagsByKey.keySet() + ": " + listing.describe());
    }
  }
}

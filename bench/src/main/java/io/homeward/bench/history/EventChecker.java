package io.homeward.bench.history;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import io.homeward.bench.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks the events of a history's keys: each acknowledged write has one, each belongs to a write
 * that may have happened, and sequencers follow the order of the writes. Repetitions are ignored.
 */
public final class EventChecker {
  /** A write and the index of its event, in the order of the key's sequencers. */
  private record Match(Operation write, int eventIndex) {}

  private final List<String> violations;
  private final List<ReceivedEvent> events;
  private final BitSet matchedIndexes = new BitSet();
  private final List<Match> acknowledgedMatches = new ArrayList<>();

  private EventChecker(List<ReceivedEvent> keyEvents, List<String> violations) {
    this.violations = violations;
    events =
        keyEvents.stream()
            .distinct()
            .sorted(Comparator.comparing(ReceivedEvent::sequencer))
            .toList();
  }

  /** Returns a description of each violation. It ignores events outside the history's prefix. */
  public static List<String> findViolations(List<Operation> history, List<ReceivedEvent> events) {
    Map<String, List<Operation>> writesByKey =
        history.stream()
            .filter(each -> each.isWrite() || each.type() == Operation.Type.DELETE_VERSION)
            .collect(Collectors.groupingBy(Operation::key));
    String prefix = writesByKey.keySet().stream().reduce(Strings::commonPrefix).orElse("");
    Map<String, List<ReceivedEvent>> eventsByKey =
        events.stream()
            .filter(event -> event.key().startsWith(prefix))
            .collect(Collectors.groupingBy(ReceivedEvent::key));
    List<String> violations = new ArrayList<>();
    for (String key : new TreeSet<>(Sets.union(writesByKey.keySet(), eventsByKey.keySet()))) {
      new EventChecker(eventsByKey.getOrDefault(key, List.of()), violations)
          .checkKey(writesByKey.getOrDefault(key, List.of()));
    }
    return violations;
  }

  private void checkKey(List<Operation> writes) {
    for (int index = 1; index < events.size(); index++) {
      if (events.get(index).sequencer().equals(events.get(index - 1).sequencer())) {
        violations.add("Two events share a sequencer: " + events.subList(index - 1, index + 1));
      }
    }
    List<Operation> acknowledged =
        writes.stream()
            .filter(write -> write.outcome() == Outcome.OK)
            .sorted(Comparator.comparingLong(Operation::endNanos))
            .toList();
    acknowledged.stream().filter(EventChecker::hasIdentity).forEach(this::matchByIdentity);
    acknowledgedMatches.forEach(this::checkOrder);
    acknowledged.stream().filter(write -> !hasIdentity(write)).forEach(this::matchByOrder);
    for (Operation write : writes) {
      if (write.outcome() == Outcome.ERROR || write.outcome() == Outcome.UNKNOWN) {
        findUnmatchedEvent(write, 0, events.size()).ifPresent(matchedIndexes::set);
      }
    }
    IntStream.range(0, events.size())
        .filter(index -> !matchedIndexes.get(index))
        .forEach(index -> violations.add("No write caused " + events.get(index)));
  }

  /** The deletes of an unversioned key all have the same event. */
  private static boolean hasIdentity(Operation write) {
    return write.type() == Operation.Type.PUT || !write.versionId().isEmpty();
  }

  private void matchByIdentity(Operation write) {
    OptionalInt index = findUnmatchedEvent(write, 0, events.size());
    if (index.isPresent()) {
      matchedIndexes.set(index.getAsInt());
    }
    // Several requests can delete one version, but only the first has an effect.
    if (write.type() == Operation.Type.DELETE_VERSION
        ? events.stream().noneMatch(event -> describesWrite(event, write))
        : index.isEmpty()) {
      violations.add("The event is missing: " + write.describe());
    } else if (write.type() != Operation.Type.DELETE_VERSION) {
      acknowledgedMatches.add(new Match(write, index.orElseThrow()));
    }
  }

  private void checkOrder(Match match) {
    if (match.eventIndex() < getFirstPossibleIndex(match.write())) {
      violations.add(
          "The sequencer is below that of an earlier write: " + match.write().describe());
    }
  }

  /** Call it in the order of the writes' ends, so that each takes the first event that it can. */
  private void matchByOrder(Operation delete) {
    int endIndex =
        acknowledgedMatches.stream()
            .filter(match -> match.write().startNanos() > delete.endNanos())
            .mapToInt(Match::eventIndex)
            .min()
            .orElse(events.size());
    findUnmatchedEvent(delete, getFirstPossibleIndex(delete), endIndex)
        .ifPresentOrElse(
            matchedIndexes::set,
            () -> violations.add("The event is missing or out of order: " + delete.describe()));
  }

  private int getFirstPossibleIndex(Operation write) {
    return acknowledgedMatches.stream()
        .filter(match -> match.write().endNanos() < write.startNanos())
        .mapToInt(match -> match.eventIndex() + 1)
        .max()
        .orElse(0);
  }

  private OptionalInt findUnmatchedEvent(Operation write, int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .filter(index -> !matchedIndexes.get(index) && describesWrite(events.get(index), write))
        .findFirst();
  }

  private static boolean describesWrite(ReceivedEvent event, Operation write) {
    boolean hasSameVersion =
        write.versionId().isEmpty() || write.versionId().equals(event.versionId());
    return hasSameVersion
        && switch (write.type()) {
          case PUT ->
              event.isCreation() && event.etag().equals(CharMatcher.is('"').trimFrom(write.etag()));
          case DELETE ->
              event
                  .name()
                  .equals(
                      event.versionId().isEmpty()
                          ? "ObjectRemoved:Delete"
                          : "ObjectRemoved:DeleteMarkerCreated");
          default -> event.name().equals("ObjectRemoved:Delete");
        };
  }
}

package io.homeward.bench.history;

import static java.util.Comparator.comparingLong;

import io.homeward.bench.history.Operation.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether the operations on one key, which starts absent, are linearizable, by a
 * depth-first search for a legal order.
 *
 * <p>A write without a definite outcome is optional, and its condition is ignored. The search
 * applies one only directly before an operation that needs it. One that was answered with an error
 * may not follow a write that began after that answer. An expiry is likewise applied only before an
 * operation that needs it, and only to a value whose PUT allows it.
 */
final class RegisterChecker {
  private static final String ABSENT = "";
  private static final int MAX_STATE_COUNT = 2_000_000;

  /**
   * {@code applied} has a bit for each definite operation, and then one for each optional write.
   */
  private record State(BitSet applied, String value, long latestWriteStartNanos) {}

  private final List<Operation> definite = new ArrayList<>();
  private final List<Operation> optional = new ArrayList<>();
  private final Set<String> observedValues = new HashSet<>();
  private final Set<String> expirableValues = new HashSet<>();

  RegisterChecker(List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.mayExpire()) {
        expirableValues.add(operation.etag());
      }
      if (!operation.hasFailed()) {
        definite.add(operation);
        observedValues.add(operation.isWrite() ? operation.condition() : operation.etag());
      } else if (operation.isWrite() && operation.outcome() != Outcome.NOT_SENT) {
        optional.add(operation);
      }
    }
    observedValues.remove(ABSENT);
    definite.sort(comparingLong(Operation::startNanos));
    optional.sort(comparingLong(RegisterChecker::getExpiryNanos));
  }

  /** Returns a description of the violation, if there is no legal order. */
  Optional<String> findViolation() {
    var furthest = new State(new BitSet(), ABSENT, Long.MIN_VALUE);
    var stack = new ArrayDeque<>(List.of(furthest));
    Set<State> visited = new HashSet<>();
    while (!stack.isEmpty()) {
      State state = stack.pop();
      if (getFirstPendingIndex(state) >= definite.size()) {
        return Optional.empty();
      }
      if (visited.size() > MAX_STATE_COUNT) {
        return Optional.of("undecided: too many concurrent operations");
      }
      furthest = getFirstPendingIndex(state) > getFirstPendingIndex(furthest) ? state : furthest;
      listSuccessors(state).reversed().stream().filter(visited::add).forEach(stack::push);
    }
    return Optional.of(describeDeadEnd(furthest));
  }

  private List<State> listSuccessors(State state) {
    // An operation may come next only if it began before every pending one ended.
    List<Integer> candidates = new ArrayList<>();
    long earliestEndNanos = Long.MAX_VALUE;
    for (int i = getFirstPendingIndex(state);
        i < definite.size() && definite.get(i).startNanos() <= earliestEndNanos;
        i = state.applied().nextClearBit(i + 1)) {
      candidates.add(i);
      earliestEndNanos = Math.min(earliestEndNanos, definite.get(i).endNanos());
    }
    List<State> successors = new ArrayList<>();
    for (int index : candidates) {
      Operation operation = definite.get(index);
      if (isLegal(operation, state.value())) {
        if (!changesValue(operation)) {
          // Applying a legal observation at once never rules out an order.
          return List.of(apply(state, index, operation));
        }
        successors.add(apply(state, index, operation));
      }
    }
    for (int index : candidates) {
      if (!isLegal(definite.get(index), state.value())) {
        if (isLegalAfterExpiry(definite.get(index), state.value())) {
          successors.add(applyAfterExpiry(state, index));
        }
        addOptionalWrites(state, index, earliestEndNanos, successors);
      }
    }
    return successors;
  }

  private void addOptionalWrites(State state, int index, long nowNanos, List<State> successors) {
    Operation operation = definite.get(index);
    // Deletes, and values that nobody saw, are interchangeable: the first to expire suffices.
    Set<Map.Entry<Operation.Type, Boolean>> usedKinds = new HashSet<>();
    for (int i = 0; i < optional.size(); i++) {
      Operation write = optional.get(i);
      if (!state.applied().get(definite.size() + i)
          && write.startNanos() <= nowNanos
          && getExpiryNanos(write) >= state.latestWriteStartNanos()
          && (isLegal(operation, write.etag()) || isLegalAfterExpiry(operation, write.etag()))
          && (observedValues.contains(write.etag())
              || usedKinds.add(Map.entry(write.type(), write.mayExpire())))) {
        State written = apply(state, definite.size() + i, write);
        successors.add(
            isLegal(operation, write.etag())
                ? apply(written, index, operation)
                : applyAfterExpiry(written, index));
      }
    }
  }

  private boolean isLegalAfterExpiry(Operation operation, String value) {
    return expirableValues.contains(value) && isLegal(operation, ABSENT);
  }

  private State applyAfterExpiry(State state, int index) {
    return apply(
        new State(state.applied(), ABSENT, state.latestWriteStartNanos()),
        index,
        definite.get(index));
  }

  private static boolean isLegal(Operation operation, String value) {
    if (operation.outcome() == Outcome.NOT_FOUND) {
      return value.equals(ABSENT);
    }
    if (!operation.isWrite()) {
      return value.equals(operation.etag());
    }
    boolean isConditionMet =
        operation.condition().isEmpty()
            || value.equals(
                operation.condition().equals(Operation.IF_ABSENT) ? ABSENT : operation.condition());
    return isConditionMet == (operation.outcome() == Outcome.OK);
  }

  private static boolean changesValue(Operation operation) {
    return operation.isWrite() && (operation.outcome() == Outcome.OK || operation.hasFailed());
  }

  private static State apply(State state, int bitIndex, Operation operation) {
    var applied = (BitSet) state.applied().clone();
    applied.set(bitIndex);
    return changesValue(operation)
        ? new State(
            applied,
            operation.etag(),
            Math.max(state.latestWriteStartNanos(), operation.startNanos()))
        : new State(applied, state.value(), state.latestWriteStartNanos());
  }

  private static long getExpiryNanos(Operation write) {
    return write.outcome() == Outcome.ERROR ? write.endNanos() : Long.MAX_VALUE;
  }

  private static int getFirstPendingIndex(State state) {
    return state.applied().nextClearBit(0);
  }

  private String describeDeadEnd(State state) {
    int index = getFirstPendingIndex(state);
    Operation stuck = definite.get(index);
    List<Operation> context =
        new ArrayList<>(
            definite.subList(Math.max(0, index - 8), Math.min(definite.size(), index + 5)));
    long fromNanos = context.getFirst().startNanos();
    optional.stream()
        .filter(
            write ->
                write.etag().equals(stuck.etag())
                    || (write.endNanos() >= fromNanos && write.startNanos() <= stuck.endNanos()))
        .limit(8)
        .forEach(context::add);
    return "no legal order includes "
        + stuck.describe()
        + context.stream()
            .sorted(comparingLong(Operation::startNanos))
            .map(Operation::describe)
            .collect(Collectors.joining("\n    ", "\n    ", ""));
  }
}

package io.homeward.shard.leader.task;

import io.homeward.shard.leader.task.Task.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The leader's bounded cache of the extents that have a task. An entry is only a hint: its task is
 * derived again from the row when its turn comes, and a dropped entry is found again by a scan.
 */
final class TaskQueue {
  /** {@code order} is a rank in a route, or the due time of a deferred extent. */
  record Entry(long order, long extentId) {}

  private record Position(NavigableSet<Entry> set, Entry entry) {}

  private static final int CAPACITY = 16_384;
  private static final Comparator<Entry> ORDER =
      Comparator.comparingLong(Entry::order).thenComparingLong(Entry::extentId);

  private final Map<Route, NavigableSet<Entry>> routes = new LinkedHashMap<>();
  private final NavigableSet<Entry> deferred = new TreeSet<>(ORDER);
  private final Map<Long, Position> positions = new HashMap<>();
  private final List<NavigableSet<Entry>> overflowedSets = new ArrayList<>();

  void add(Task task) {
    insert(getEntries(task.route()), new Entry(task.rank(), task.extentId()));
  }

  void defer(long extentId, long dueNanos) {
    insert(deferred, new Entry(dueNanos, extentId));
  }

  void remove(long extentId) {
    Position position = positions.remove(extentId);
    if (position != null) {
      position.set().remove(position.entry());
    }
  }

  boolean contains(long extentId) {
    return positions.containsKey(extentId);
  }

  Optional<Entry> findFirst(Route route) {
    NavigableSet<Entry> entries = getEntries(route);
    return entries.isEmpty() ? Optional.empty() : Optional.of(entries.first());
  }

  int getSize(Route route) {
    return getEntries(route).size();
  }

  List<Route> listRoutes() {
    return List.copyOf(routes.keySet());
  }

  /** Removes and returns up to {@code limit} deferred extents that are due. */
  List<Long> takeDue(long nowNanos, int limit) {
    List<Long> due =
        deferred.stream()
            .takeWhile(entry -> entry.order() - nowNanos <= 0)
            .limit(limit)
            .map(Entry::extentId)
            .toList();
    due.forEach(this::remove);
    return due;
  }

  /** Returns true, once, when a queue that dropped entries has room for them again. */
  boolean takeRefillRequest() {
    return overflowedSets.removeIf(set -> set.size() < CAPACITY / 2);
  }

  private NavigableSet<Entry> getEntries(Route route) {
    return routes.computeIfAbsent(route, _ -> new TreeSet<>(ORDER));
  }

  @SuppressWarnings("ReferenceEquality") // Two queues with equal entries are still two queues.
  private void insert(NavigableSet<Entry> set, Entry entry) {
    remove(entry.extentId());
    set.add(entry);
    positions.put(entry.extentId(), new Position(set, entry));
    if (set.size() > CAPACITY) {
      remove(set.last().extentId());
      if (overflowedSets.stream().noneMatch(overflowed -> overflowed == set)) {
        overflowedSets.add(set);
      }
    }
  }
}

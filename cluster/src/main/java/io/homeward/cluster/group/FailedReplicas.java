package io.homeward.cluster.group;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Measures for how long each of this node's replicas has had no usable disk. Not thread-safe. */
public final class FailedReplicas {
  /** A replaced replica's failure is reported this long, so that its node is no spare meanwhile. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private record Failure(long firstNanos, long lastNanos) {}

  private final LocalGroups groups;
  private final Map<Integer, Failure> failuresByGroupId = new HashMap<>();

  public FailedReplicas(LocalGroups groups) {
    this.groups = groups;
  }

  /** Examines the replicas, and returns the duration of each failure in seconds, by group id. */
  public Map<Integer, Integer> measureFailures(long nowNanos) {
    for (int groupId : groups.getGroupIds()) {
      if (groups.isDiskUnusable(groupId)) {
        failuresByGroupId.merge(
            groupId,
            new Failure(nowNanos, nowNanos),
            (earlier, _) -> new Failure(earlier.firstNanos(), nowNanos));
      } else {
        failuresByGroupId.remove(groupId);
      }
    }
    failuresByGroupId
        .values()
        .removeIf(failure -> nowNanos - failure.lastNanos() > RETENTION.toNanos());
    Map<Integer, Integer> secondsByGroupId = new TreeMap<>();
    failuresByGroupId.forEach(
        (groupId, failure) ->
            secondsByGroupId.put(
                groupId, (int) Duration.ofNanos(nowNanos - failure.firstNanos()).toSeconds()));
    return secondsByGroupId;
  }
}

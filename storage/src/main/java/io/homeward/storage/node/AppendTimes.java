package io.homeward.storage.node;

import io.homeward.protocol.storage.AppendAge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * When the bytes of recent uploads arrived, to the second. The age of a backlog needs it, since an
 * extent's first bytes may be home or deleted already.
 */
final class AppendTimes {
  private static final int MAX_REPLICA_COUNT = 4096;
  private static final int MAX_MARK_COUNT = 128;
  private static final Duration MIN_MARK_INTERVAL = Duration.ofSeconds(1);

  private record Mark(long offset, long nanos) {}

  private final LinkedHashMap<ReplicaId, List<Mark>> marksByReplica = new LinkedHashMap<>();

  void recordAppend(ReplicaId id, long offset, long nowNanos) {
    List<Mark> marks = marksByReplica.computeIfAbsent(id, _ -> new ArrayList<>());
    if (marks.isEmpty() || nowNanos - marks.getLast().nanos() >= MIN_MARK_INTERVAL.toNanos()) {
      marks.add(new Mark(offset, nowNanos));
    }
    if (marks.size() > MAX_MARK_COUNT) {
      marks.removeFirst();
    }
    if (marksByReplica.size() > MAX_REPLICA_COUNT) {
      marksByReplica.pollFirstEntry();
    }
  }

  List<AppendAge> listAges(ReplicaId id, long nowNanos) {
    return marksByReplica.getOrDefault(id, List.of()).stream()
        .map(
            mark ->
                AppendAge.newBuilder()
                    .setOffset(mark.offset())
                    .setAgeMillis(Duration.ofNanos(nowNanos - mark.nanos()).toMillis())
                    .build())
        .toList();
  }
}

package io.homeward.shard.leader.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.homeward.common.Futures;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ReadSize;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ReplicaKeyList;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.session.SessionManager;
import io.homeward.shard.leader.session.SessionRecovery;
import io.homeward.shard.leader.task.TaskPlanner;
import io.homeward.shard.leader.task.TaskScheduler;
import io.homeward.shard.state.catalog.ExtentFlag;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Inspects the open extents that no writer can seal, because its region is cut off or its session
 * has ended. If a replica has failed, it ends the session, so that recovery seals the extent for a
 * regular repair. Extents in an unreachable region are left to that region's interim repair.
 *
 * <p>Every replica has synced each committed byte, so one that lacks any is shorter than an intact
 * one. But so is one that lacks an interrupted append, and only all shards together know which
 * bytes are committed. While one of them is unavailable, a short replica gets a copy beside it, but
 * no mark, which would outlast the seal.
 */
final class UnattendedExtentMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(UnattendedExtentMonitor.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final SessionManager sessions;
  private final SessionRecovery recovery;
  private final TaskPlanner planner;
  private final TaskScheduler tasks;

  /**
   * The longest replica of each extent in the earlier rounds. An append that was in flight then has
   * since reached every working replica.
   */
  private Map<Long, Long> replicaLengthsByExtentId = Map.of();

  /** The ids of the replicas that the last round found short and could not judge, by extent id. */
  private SetMultimap<Long, Long> shortReplicaIds = HashMultimap.create();

  private CompletableFuture<?> round = completedFuture(null);
  private long dueNanos;

  UnattendedExtentMonitor(
      LeaderEnvironment environment,
      CatalogLog log,
      SessionManager sessions,
      SessionRecovery recovery,
      TaskPlanner planner,
      TaskScheduler tasks) {
    this.environment = environment;
    this.log = log;
    this.sessions = sessions;
    this.recovery = recovery;
    this.planner = planner;
    this.tasks = tasks;
    dueNanos = environment.getNanoTime();
  }

  void tick() {
    if (round.isDone() && environment.getNanoTime() - dueNanos >= 0) {
      round =
          listUnattendedExtents()
              .thenCompose(this::inspectExtents)
              .whenComplete(
                  (_, failure) -> {
                    dueNanos = environment.getNanoTime() + ROUND_INTERVAL.toNanos();
                    UnexpectedFailures.report(failure);
                    if (failure != null && !log.isClosed()) {
                      LOG.info(
                          "The inspection of open extents will be retried: {}", failure.toString());
                    }
                  });
    }
  }

  /** Includes the extents that were sealed while they had a short replica. */
  private CompletableFuture<List<ExtentRow>> listUnattendedExtents() {
    Set<Long> sessionIds =
        log.getLocalState().listSessionIds().stream()
            .filter(sessions::isEndedOrCutOff)
            .collect(Collectors.toSet());
    List<Long> unjudgedIds = List.copyOf(shortReplicaIds.keySet());
    if (sessionIds.isEmpty() && unjudgedIds.isEmpty()) {
      return completedFuture(List.of());
    }
    return log.readInBackground(
            ReadSize.MANY_ROWS,
            catalog ->
                Stream.concat(
                        catalog.listFlaggedExtents(ExtentFlag.OPEN).stream()
                            .filter(row -> sessionIds.contains(row.getSessionId())),
                        catalog.findExtents(unjudgedIds).stream().filter(ExtentRows::hasLiveBytes))
                    .toList())
        .thenApply(
            rows ->
                rows.stream()
                    .filter(
                        row -> environment.health().isRegionReachable(ExtentRows.getRegion(row)))
                    .toList());
  }

  private CompletableFuture<Void> inspectExtents(List<ExtentRow> rows) {
    var inspection = new ReplicaInspection();
    for (ExtentRow row : rows) {
      listReplicas(row).forEach(replica -> inspection.addReplica(ExtentRows.getId(row), replica));
    }
    return inspection
        .run(environment.rpc(), INSPECTION_TIMEOUT)
        .thenCompose(
            _ -> {
              Map<Long, Long> lengths = new HashMap<>();
              SetMultimap<Long, Long> unjudgedIds = LinkedHashMultimap.create();
              List<CompletableFuture<Void>> evaluations = new ArrayList<>();
              for (ExtentRow row : rows) {
                long extentId = ExtentRows.getId(row);
                long knownLength = replicaLengthsByExtentId.getOrDefault(extentId, 0L);
                if (knownLength > 0) {
                  evaluations.add(evaluateExtent(row, knownLength, inspection, unjudgedIds));
                }
                lengths.put(extentId, Math.max(knownLength, findMaxLength(row, inspection)));
              }
              replicaLengthsByExtentId = lengths;
              return Futures.collectAll(evaluations)
                  .thenRun(() -> requestCopies(rows, unjudgedIds));
            });
  }

  private static long findMaxLength(ExtentRow row, ReplicaInspection inspection) {
    return listReplicas(row).stream()
        .flatMap(replica -> inspection.findReplica(ExtentRows.getId(row), replica).stream())
        .mapToLong(ReplicaInfo::getLength)
        .max()
        .orElse(0);
  }

  private CompletableFuture<Void> evaluateExtent(
      ExtentRow row,
      long knownLength,
      ReplicaInspection inspection,
      SetMultimap<Long, Long> unjudgedIds) {
    List<Replica> defective = listDefectiveReplicas(row, 0, inspection);
    List<Replica> suspects = listDefectiveReplicas(row, knownLength, inspection);
    if (row.getSealed() || suspects.equals(defective)) {
      startRepair(row, listDefectiveReplicas(row, ExtentRows.getReplicaLength(row), inspection));
      return completedFuture(null);
    }
    return recovery
        .listCommittedRanges(ExtentRows.getId(row))
        .handle(
            (ranges, failure) -> {
              long requiredLength = 0;
              if (failure != null) {
                suspects.forEach(
                    each -> unjudgedIds.put(ExtentRows.getId(row), each.getReplicaId()));
              } else if (!ranges.isEmpty()) {
                // A range may have been appended and committed after the inspection.
                requiredLength =
                    Math.min(
                        knownLength,
                        Placements.getReplicaLength(
                            ExtentRows.getPlacement(row).getLayout(),
                            Placements.getEndOffset(ranges.getLast())));
              }
              startRepair(row, listDefectiveReplicas(row, requiredLength, inspection));
              return null;
            });
  }

  private void startRepair(ExtentRow row, List<Replica> defective) {
    if (log.isClosed()) {
      return;
    }
    long extentId = ExtentRows.getId(row);
    if (!defective.isEmpty()) {
      LOG.warn(
          "The unattended extentId={} has replicaCount={} missing, short or corrupt replicas",
          "%016x".formatted(extentId),
          defective.size());
      var damaged = ReplicaKeyList.newBuilder();
      defective.forEach(
          each -> damaged.addKeys(Placements.createKey(extentId, each.getReplicaId())));
      log.propose(CatalogCommand.newBuilder().setMarkDamaged(damaged));
    }
    if (!defective.isEmpty() || planner.needsRepair(row)) {
      scheduleTask(row);
    }
  }

  private void requestCopies(List<ExtentRow> rows, SetMultimap<Long, Long> unjudgedIds) {
    shortReplicaIds = unjudgedIds;
    tasks.setShortReplicas(unjudgedIds);
    rows.stream()
        .filter(row -> unjudgedIds.containsKey(ExtentRows.getId(row)) && !log.isClosed())
        .forEach(this::scheduleTask);
  }

  private void scheduleTask(ExtentRow row) {
    sessions.expireIfCutOff(row.getSessionId());
    tasks.scheduleIfAbsent(ExtentRows.getId(row));
  }

  private static List<Replica> listDefectiveReplicas(
      ExtentRow row, long replicaLength, ReplicaInspection inspection) {
    return listReplicas(row).stream()
        .filter(replica -> !ExtentRows.isDamaged(row, replica))
        .filter(replica -> isDefective(row, replica, replicaLength, inspection))
        .toList();
  }

  private static boolean isDefective(
      ExtentRow row, Replica replica, long replicaLength, ReplicaInspection inspection) {
    long extentId = ExtentRows.getId(row);
    long copiedLength =
        Placements.getReplicaLength(
            ExtentRows.getPlacement(row).getLayout(), replica.getPrefixLength());
    long requiredLength = replica.hasPrefixLength() ? copiedLength : replicaLength;
    return inspection.isAnswered(extentId, replica)
        && inspection
            .findReplica(extentId, replica)
            .filter(found -> !found.getCorrupt() && found.getLength() >= requiredLength)
            .isEmpty();
  }

  private static List<Replica> listReplicas(ExtentRow row) {
    return ExtentRows.getPlacement(row).getReplicasList();
  }
}

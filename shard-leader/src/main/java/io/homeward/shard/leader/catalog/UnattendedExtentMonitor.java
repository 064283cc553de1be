package io.homeward.shard.leader.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.consensus.ReadSize;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ReplicaKeyList;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.session.SessionManager;
import io.homeward.shard.leader.task.TaskPlanner;
import io.homeward.shard.leader.task.TaskScheduler;
import io.homeward.shard.state.catalog.ExtentFlag;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Inspects the open extents that no writer can seal, because its region is cut off or its session
 * has ended. If a replica has failed, it ends the session, so that recovery seals the extent for a
 * regular repair. Extents in an unreachable region are left to that region's interim repair.
 *
 * <p>Every replica has synced each committed byte, so one that lacks any is shorter than an intact
 * one. The comparison needs no other shard, and so also works while one blocks the recovery.
 */
final class UnattendedExtentMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(UnattendedExtentMonitor.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final SessionManager sessions;
  private final TaskPlanner planner;
  private final TaskScheduler tasks;

  /**
   * The longest replica of each extent in the earlier rounds. An append that was in flight then has
   * since reached every working replica.
   */
  private Map<Long, Long> replicaLengthsByExtentId = Map.of();

  private CompletableFuture<?> round = completedFuture(null);
  private long dueNanos;

  UnattendedExtentMonitor(
      LeaderEnvironment environment,
      CatalogLog log,
      SessionManager sessions,
      TaskPlanner planner,
      TaskScheduler tasks) {
    this.environment = environment;
    this.log = log;
    this.sessions = sessions;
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
                    if (failure != null && !log.isClosed()) {
                      LOG.info(
                          "The inspection of open extents will be retried: {}", failure.toString());
                    }
                  });
    }
  }

  private CompletableFuture<List<ExtentRow>> listUnattendedExtents() {
    Set<Long> sessionIds =
        log.getLocalState().listSessionIds().stream()
            .filter(sessions::isEndedOrCutOff)
            .collect(Collectors.toSet());
    if (sessionIds.isEmpty()) {
      return completedFuture(List.of());
    }
    return log.readInBackground(
            ReadSize.MANY_ROWS, catalog -> catalog.listFlaggedExtents(ExtentFlag.OPEN))
        .thenApply(
            rows ->
                rows.stream()
                    .filter(row -> sessionIds.contains(row.getSessionId()))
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
        .thenRun(
            () -> {
              Map<Long, Long> lengths = new HashMap<>();
              for (ExtentRow row : rows) {
                long extentId = ExtentRows.getId(row);
                long knownLength = replicaLengthsByExtentId.getOrDefault(extentId, 0L);
                if (knownLength > 0 && !log.isClosed()) {
                  evaluateExtent(row, knownLength, inspection);
                }
                lengths.put(extentId, Math.max(knownLength, findMaxLength(row, inspection)));
              }
              replicaLengthsByExtentId = lengths;
            });
  }

  private static long findMaxLength(ExtentRow row, ReplicaInspection inspection) {
    return listReplicas(row).stream()
        .flatMap(replica -> inspection.findReplica(ExtentRows.getId(row), replica).stream())
        .mapToLong(ReplicaInfo::getLength)
        .max()
        .orElse(0);
  }

  private void evaluateExtent(ExtentRow row, long replicaLength, ReplicaInspection inspection) {
    long extentId = ExtentRows.getId(row);
    var damaged = ReplicaKeyList.newBuilder();
    listReplicas(row).stream()
        .filter(replica -> !ExtentRows.isDamaged(row, replica))
        .filter(replica -> isDefective(row, replica, replicaLength, inspection))
        .forEach(
            replica -> damaged.addKeys(Placements.createKey(extentId, replica.getReplicaId())));
    if (damaged.getKeysCount() > 0) {
      LOG.warn(
          "The open extentId={} has replicaCount={} missing, short or corrupt replicas",
          "%016x".formatted(extentId),
          damaged.getKeysCount());
      log.propose(CatalogCommand.newBuilder().setMarkDamaged(damaged));
    }
    if (damaged.getKeysCount() > 0 || planner.needsRepair(row)) {
      sessions.expireIfCutOff(row.getSessionId());
      tasks.scheduleIfAbsent(extentId);
    }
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

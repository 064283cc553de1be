package io.homeward.shard.leader.task;

import com.google.common.collect.Comparators;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.shard.api.ExtentBackoff;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ReplicaSpread;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.api.TaskPriority;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.shard.leader.catalog.OpenExtentReports;
import io.homeward.shard.leader.placement.LeasePlanner;
import io.homeward.shard.leader.task.Task.Action;
import io.homeward.shard.leader.task.Task.Route;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Derives an extent's next task from its row and the state of its nodes. */
public final class TaskPlanner {
  /** The longest wait before the repair of a pending extent or of a last copy. */
  private static final Duration MAX_SHORT_REPAIR_DELAY = Duration.ofSeconds(5);

  /** A sealed extent that has been pending for longer shows a backlog, which goes first. */
  private static final Duration MAX_BACKLOG_AGE_FOR_STREAMS = Duration.ofSeconds(5);

  private final LeaderEnvironment environment;
  private final NodeStates nodes;
  private final LeasePlanner leasePlanner;
  private final ExtentBackoff backoff;
  private final OpenExtentReports reports;
  private final String homeRegion;

  public TaskPlanner(
      LeaderEnvironment environment,
      LeasePlanner leasePlanner,
      ExtentBackoff backoff,
      OpenExtentReports reports,
      String homeRegion) {
    this.reports = reports;
    this.backoff = backoff;
    this.environment = environment;
    this.nodes = new NodeStates(environment.view(), environment.health());
    this.leasePlanner = leasePlanner;
    this.homeRegion = homeRegion;
  }

  public Duration getShortRepairDelay() {
    return Comparators.min(MAX_SHORT_REPAIR_DELAY, environment.settings().repairDelay());
  }

  private Duration getRepairDelay(ExtentRow row) {
    return ExtentRows.getRegion(row).equals(homeRegion) && nodes.countSpareReplicas(row) > 0
        ? environment.settings().repairDelay()
        : getShortRepairDelay();
  }

  /** Returns whether a replica is damaged, or its node has been down for the repair delay. */
  public boolean needsRepair(ExtentRow row) {
    return !listFailedReplicas(row, getRepairDelay(row), Set.of()).isEmpty();
  }

  /**
   * Plans for a sealed extent.
   *
   * @param isAwaited a request waits for the extent's repair or its copy home
   * @param silentReplicaIds replicas that did not answer that request
   */
  Optional<Task> planSealed(ExtentRow row, boolean isAwaited, Set<Long> silentReplicaIds) {
    if (ExtentRows.isFullyReleased(row)) {
      return createTimedTask(row, Action.DROP, row.getLastDropAfterMillis());
    }
    if (row.getLost()) {
      return Optional.empty();
    }
    if (row.hasLease()) {
      return planPreemption(row, isAwaited, silentReplicaIds);
    }
    if (ExtentRows.countSpareReplicas(
            ExtentRows.getPlacement(row), replica -> !nodes.isRemoved(replica.getNodeId()))
        < 0) {
      // A displaced copy may have read all of its bytes already.
      return row.hasDisplacedLease() ? Optional.empty() : createTimedTask(row, Action.MARK_LOST, 0);
    }
    boolean isHome = ExtentRows.getRegion(row).equals(homeRegion);
    boolean isLastCopy = nodes.countSpareReplicas(row) <= 0;
    List<Replica> failed =
        listFailedReplicas(row, isAwaited ? Duration.ZERO : getRepairDelay(row), silentReplicaIds);
    Optional<Task> prefixRepair = planHomePrefixRepair(row, !failed.isEmpty());
    if (prefixRepair.isPresent()) {
      return prefixRepair;
    }
    if (!failed.isEmpty()) {
      TaskPriority priority = isAwaited ? TaskPriority.AWAITED : TaskPriority.REPAIR;
      return planRepair(row, failed, isLastCopy ? TaskPriority.LAST_COPY : priority);
    }
    if (!isHome) {
      long sinceMillis = isAwaited ? 0 : row.getSealedAtMillis();
      return createTask(
          row, Action.RELOCATE, TaskPriority.NORMAL.createRank(sinceMillis), List.of());
    }
    return planMaintenance(row);
  }

  /**
   * While the nearby replicas can be read, their own repair goes first, and the prefix takes no
   * headroom.
   */
  private Optional<Task> planHomePrefixRepair(ExtentRow row, boolean needsNearbyRepair) {
    if (!row.getLocation().hasHomePrefix() || row.hasDisplacedLease()) {
      return Optional.empty();
    }
    boolean isOnlyCopy =
        row.getUnreadable()
            || !nodes.isReadable(row)
            || !environment.health().isRegionReachable(ExtentRows.getRegion(row));
    ExtentRow prefix = ExtentRows.createHomePrefixRow(row);
    boolean isLastCopy = nodes.countSpareReplicas(prefix) == 0;
    Duration delay = isLastCopy ? getShortRepairDelay() : environment.settings().repairDelay();
    List<Replica> failed = listFailedReplicas(prefix, delay, Set.of());
    if (failed.isEmpty()
        || nodes.countSpareReplicas(prefix) < 0
        || (needsNearbyRepair && !isOnlyCopy)
        || !leasePlanner.canReplace(prefix, failed, /* mayUseHeadroom= */ isOnlyCopy)) {
      return Optional.empty();
    }
    TaskPriority priority = isLastCopy ? TaskPriority.LAST_COPY : TaskPriority.REPAIR;
    return createTask(prefix, Action.REPAIR_HOME_PREFIX, priority, failed);
  }

  /** A copy home may take minutes on a slow link, which is too long to wait with fewer replicas. */
  private Optional<Task> planPreemption(
      ExtentRow row, boolean isAwaited, Set<Long> silentReplicaIds) {
    if (ExtentRows.getRegion(row).equals(homeRegion)
        || row.getLease().getPurpose() != WritePurpose.WRITE_PURPOSE_RELOCATION) {
      return Optional.empty();
    }
    List<Replica> failed =
        listFailedReplicas(
            row, isAwaited ? Duration.ZERO : getShortRepairDelay(), silentReplicaIds);
    if (failed.isEmpty() || !canRepairInPlace(row, failed)) {
      return Optional.empty();
    }
    return createTimedTask(row, Action.PREEMPT, 0);
  }

  /**
   * Returns the copy home of a pending extent that waits for a throttled {@code repair}. It ranks
   * below all other copies, so it only uses a link that would be idle.
   */
  Optional<Task> planCopyHomeBeforeRepair(ExtentRow row, Task repair) {
    return repair.action() == Action.REPAIR
            && !TaskPriority.isUrgent(repair.rank())
            && !ExtentRows.getRegion(row).equals(homeRegion)
        ? createTask(row, Action.RELOCATE, TaskPriority.MOVE, List.of())
        : Optional.empty();
  }

  /** A pending extent tries the headroom of full disks only once, since it can go home instead. */
  private boolean canRepairInPlace(ExtentRow row, List<Replica> failed) {
    boolean mayUseHeadroom =
        ExtentRows.getRegion(row).equals(homeRegion) || !backoff.hasFailed(ExtentRows.getId(row));
    return leasePlanner.canReplace(row, failed, mayUseHeadroom);
  }

  /**
   * Plans for an open extent. A live writer seals it when one of its replicas fails.
   *
   * @param isAwaited a request waits for the extent's repair
   * @param silentReplicaIds replicas that did not answer that request
   * @param shortReplicaIds replicas that may lack committed bytes
   */
  Optional<Task> planOpen(
      ExtentRow row,
      CatalogReader catalog,
      boolean isAwaited,
      Set<Long> silentReplicaIds,
      Set<Long> shortReplicaIds) {
    if (isAwaited) {
      // A silent writer's session outlasts the request, so the request cannot wait for the seal.
      List<Replica> failed = listFailedReplicas(row, Duration.ZERO, silentReplicaIds);
      int writerNodeId = SessionIds.getNodeId(row.getSessionId());
      if (failed.stream().anyMatch(replica -> replica.getNodeId() == writerNodeId)) {
        return planPrefixCopy(row, failed, TaskPriority.AWAITED);
      }
    }
    return catalog.isSessionActive(row.getSessionId())
        ? planStream(row, catalog)
        : planOrphaned(row, shortReplicaIds);
  }

  private Optional<Task> planStream(ExtentRow row, CatalogReader catalog) {
    String region = ExtentRows.getRegion(row);
    if (row.hasLease() || row.getLocation().hasHomePrefix() || region.equals(homeRegion)) {
      return Optional.empty();
    }
    return reports
        .findHistory(ExtentRows.getId(row))
        .filter(_ -> !hasBacklog(region, catalog))
        .map(
            history ->
                new Task(
                    ExtentRows.getId(row),
                    Action.STREAM,
                    new Route(region, homeRegion),
                    TaskPriority.NORMAL.createRank(history.firstReportMillis),
                    0,
                    List.of()));
  }

  private boolean hasBacklog(String region, CatalogReader catalog) {
    long limitMillis =
        environment.getScheduler().getEpochMillis() - MAX_BACKLOG_AGE_FOR_STREAMS.toMillis();
    return catalog.listOldestPendingExtents(region, 1).stream()
        .anyMatch(oldest -> oldest.getSealedAtMillis() < limitMillis);
  }

  /** Plans for an open extent whose session has expired, but cannot be recovered yet. */
  private Optional<Task> planOrphaned(ExtentRow row, Set<Long> shortReplicaIds) {
    List<Replica> failed = listFailedReplicas(row, getShortRepairDelay(), shortReplicaIds);
    return failed.isEmpty() ? Optional.empty() : planPrefixCopy(row, failed, TaskPriority.REPAIR);
  }

  private Optional<Task> planPrefixCopy(
      ExtentRow row, List<Replica> failed, TaskPriority priority) {
    Predicate<Replica> isUsable =
        replica -> nodes.isIntact(row, replica) && !failed.contains(replica);
    int spareCount = ExtentRows.countSpareReplicas(ExtentRows.getPlacement(row), isUsable);
    if (spareCount >= ExtentRows.TOLERATED_FAILURE_COUNT) {
      return Optional.empty();
    }
    if (row.getLease().getKind() == TaskKind.TASK_KIND_STREAM) {
      return createTimedTask(row, Action.PREEMPT, 0);
    }
    // A failed replica stays in the placement, also once an earlier copy stands in for it.
    Set<Integer> codeIndexes = new HashSet<>();
    filterReplicas(row, isUsable).forEach(replica -> codeIndexes.add(replica.getCodeIndex()));
    boolean isCoded = Placements.isCoded(ExtentRows.getPlacement(row).getLayout());
    List<Replica> replaced =
        failed.stream()
            .filter(replica -> !isCoded || codeIndexes.add(replica.getCodeIndex()))
            .limit(ExtentRows.TOLERATED_FAILURE_COUNT - spareCount)
            .toList();
    return row.hasLease() || replaced.isEmpty()
        ? Optional.empty()
        : createTask(row, Action.COPY_PREFIX, priority, replaced);
  }

  /** Repairs within the extent's region if it has room, and otherwise rewrites it at home. */
  private Optional<Task> planRepair(ExtentRow row, List<Replica> failed, TaskPriority priority) {
    // The home prefix alone completes the copy once the objects after it are deleted.
    boolean needsHomePrefix = row.getUnreadable() && row.getLocation().hasHomePrefix();
    boolean isHome = ExtentRows.getRegion(row).equals(homeRegion);
    // A compaction replaces the failed replicas too, and adds fewer bytes to a full region.
    boolean prefersCompaction =
        isHome
            && isCompactionDue(row)
            && !leasePlanner.canReplace(row, failed, /* mayUseHeadroom= */ false);
    if (!needsHomePrefix && !prefersCompaction && canRepairInPlace(row, failed)) {
      return createTask(row, Action.REPAIR, priority, failed);
    }
    return createTask(row, isHome ? Action.COMPACT : Action.RELOCATE, priority, List.of());
  }

  private Optional<Task> planMaintenance(ExtentRow row) {
    long compactAtMillis = row.getCompactAtMillis();
    if (isCompactionDue(row)) {
      return createTimedTask(row, Action.COMPACT, compactAtMillis);
    }
    if (row.getNeedsCoding()) {
      return createTask(row, Action.RELOCATE, TaskPriority.NORMAL, List.of());
    }
    List<Replica> leaving =
        filterReplicas(
            row,
            replica ->
                nodes.isDecommissioning(replica.getNodeId())
                    || row.getEvictedReplicaIdsList().contains(replica.getReplicaId()));
    if (!leaving.isEmpty()) {
      return leasePlanner.canMove(row, leaving)
          ? createTask(row, Action.MOVE, TaskPriority.MOVE, leaving)
          : createTask(row, Action.RELOCATE, TaskPriority.MOVE, List.of());
    }
    return planSpread(row)
        .or(
            () ->
                compactAtMillis > 0
                    ? createTimedTask(row, Action.COMPACT, compactAtMillis)
                    : Optional.empty());
  }

  /** Plans for a home extent that would not survive the loss of one failure domain. */
  private Optional<Task> planSpread(ExtentRow row) {
    ReplicaSpread spread = leasePlanner.getSpread(row);
    if (!spread.isConcentrated(homeRegion)) {
      return Optional.empty();
    }
    if (spread.needsNarrowerCode()) {
      return createTask(row, Action.RELOCATE, TaskPriority.MOVE, List.of());
    }
    List<Replica> movable = leasePlanner.listMovableExcessReplicas(row);
    return movable.isEmpty()
        ? Optional.empty()
        : createTask(row, Action.MOVE, TaskPriority.MOVE, movable);
  }

  private boolean isCompactionDue(ExtentRow row) {
    return row.getCompactAtMillis() > 0
        && row.getCompactAtMillis() <= environment.getScheduler().getEpochMillis();
  }

  private List<Replica> listFailedReplicas(
      ExtentRow row, Duration delay, Set<Long> silentReplicaIds) {
    return filterReplicas(
        row,
        replica ->
            ExtentRows.isDamaged(row, replica)
                || nodes.isGoneFor(replica.getNodeId(), delay)
                || silentReplicaIds.contains(replica.getReplicaId()));
  }

  private static List<Replica> filterReplicas(ExtentRow row, Predicate<Replica> predicate) {
    return ExtentRows.getPlacement(row).getReplicasList().stream().filter(predicate).toList();
  }

  private Optional<Task> createTask(
      ExtentRow row, Action action, TaskPriority priority, List<Replica> replaced) {
    return createTask(row, action, priority.createRank(row.getSealedAtMillis()), replaced);
  }

  private Optional<Task> createTask(
      ExtentRow row, Action action, long rank, List<Replica> replaced) {
    if (row.hasDisplacedLease() && action != Action.REPAIR) {
      return Optional.empty();
    }
    String region = ExtentRows.getRegion(row);
    var route = new Route(region, action == Action.RELOCATE ? homeRegion : region);
    return Optional.of(new Task(ExtentRows.getId(row), action, route, rank, 0, replaced));
  }

  private Optional<Task> createTimedTask(ExtentRow row, Action action, long dueMillis) {
    long delayMillis = Math.max(0, dueMillis - environment.getScheduler().getEpochMillis());
    return Optional.of(
        new Task(
            ExtentRows.getId(row),
            action,
            new Route(homeRegion, homeRegion),
            TaskPriority.NORMAL.createRank(dueMillis),
            delayMillis,
            List.of()));
  }
}

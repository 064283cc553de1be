package io.homeward.shard.leader.task;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import io.homeward.common.UnexpectedFailures;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.GrantLease;
import io.homeward.protocol.extents.LeaseRef;
import io.homeward.protocol.extents.RelocationTask;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.shard.api.ExtentBackoff;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.TaskPriority;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.shard.leader.placement.LeasePlanner;
import io.homeward.shard.leader.task.Task.Action;
import io.homeward.shard.leader.task.Task.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Queues the extents that have a task, and leases them to the workers that ask, lowest rank first.
 * It hands out nothing for a region that is unreachable, or while the home region is full, so its
 * retry traffic does not grow with the backlog.
 */
public final class TaskScheduler {
  /** Tasks that are due later than this stay in the durable queue only. */
  static final Duration HORIZON = Duration.ofSeconds(10);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** How long smaller extents pass one that fits on too few home nodes. */
  private static final Duration OVERSIZED_RETRY_DELAY = Duration.ofSeconds(5);

  private static final Duration AWAITED_DURATION = Duration.ofSeconds(5);
  private static final int MAX_ENTRIES_PER_STEP = 64;

  /** A request waits for the extent's repair, and could not confirm some of its replicas. */
  private record AwaitedRepair(long untilNanos, Set<Long> silentReplicaIds, boolean requiresHome) {}

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final TaskPlanner planner;
  private final LeasePlanner leasePlanner;
  private final WorkerHints hints;
  private final NodeStates nodes;
  private final TaskQueue queue = new TaskQueue();

  /** The copies home of extents whose task in {@link #queue} is a throttled repair. */
  private final TaskQueue unrepairedCopies = new TaskQueue();

  private final ExtentBackoff backoff;
  private final Map<Long, AwaitedRepair> awaitedRepairsByExtentId = new HashMap<>();
  private final Map<Route, Long> blockedUntilNanosByRoute = new HashMap<>();

  private SetMultimap<Long, Long> shortReplicaIds = ImmutableSetMultimap.of();

  /** Extents for which a command of this scheduler is in flight. */
  private final Set<Long> proposedExtentIds = new HashSet<>();

  public TaskScheduler(
      LeaderEnvironment environment,
      CatalogLog log,
      TaskPlanner planner,
      LeasePlanner leasePlanner,
      ExtentBackoff backoff,
      WorkerHints hints) {
    this.backoff = backoff;
    this.environment = environment;
    this.log = log;
    this.planner = planner;
    this.leasePlanner = leasePlanner;
    this.hints = hints;
    this.nodes = new NodeStates(environment.view(), environment.health());
    log.addListener(response -> response.getRowsList().forEach(this::schedule));
  }

  /** Derives the extent's task again, for example because one of its nodes has failed. */
  void reschedule(long extentId) {
    queue.remove(extentId);
    log.getLocalState().findExtent(extentId).ifPresent(this::schedule);
  }

  public void scheduleIfAbsent(long extentId) {
    if (!queue.contains(extentId)) {
      reschedule(extentId);
    }
  }

  /**
   * For a few seconds, raises the task's priority and treats {@code silentReplicaIds} as failed.
   */
  public void expedite(long extentId, Set<Long> silentReplicaIds) {
    markAwaited(extentId, silentReplicaIds, /* requiresHome= */ false);
  }

  /** Like {@link #expedite}, and also asks the writer of an open extent to seal it. */
  public void expediteCopyHome(long extentId) {
    markAwaited(extentId, Set.of(), /* requiresHome= */ true);
  }

  boolean isCopyHomeAwaited(long extentId) {
    AwaitedRepair awaited = awaitedRepairsByExtentId.get(extentId);
    return awaited != null && awaited.requiresHome();
  }

  private void markAwaited(long extentId, Set<Long> silentReplicaIds, boolean requiresHome) {
    long untilNanos = environment.getNanoTime() + AWAITED_DURATION.toNanos();
    awaitedRepairsByExtentId.put(
        extentId, new AwaitedRepair(untilNanos, silentReplicaIds, requiresHome));
    reschedule(extentId);
  }

  /** Names the replicas of open extents that may lack committed bytes, by extent id. */
  public void setShortReplicas(SetMultimap<Long, Long> replicaIds) {
    shortReplicaIds = replicaIds;
  }

  /** Returns whether the extent has a running rebuild, and is awaited or survives no loss. */
  public boolean isRebuildUrgent(long extentId) {
    ExtentRow row = log.getLocalState().findExtent(extentId).orElse(null);
    if (row == null || row.getLease().getKind() != TaskKind.TASK_KIND_REBUILD) {
      return false;
    }
    boolean isPrefixRepair =
        row.getLease().getRepairsHomePrefix() && row.getLocation().hasHomePrefix();
    return awaitedRepairsByExtentId.containsKey(extentId)
        || nodes.countSpareReplicas(isPrefixRepair ? ExtentRows.createHomePrefixRow(row) : row)
            <= 0;
  }

  boolean takeRefillRequest() {
    return queue.takeRefillRequest();
  }

  public void tick() {
    long nowNanos = environment.getNanoTime();
    awaitedRepairsByExtentId.values().removeIf(awaited -> awaited.untilNanos() - nowNanos < 0);
    queue.takeDue(nowNanos, 4 * MAX_ENTRIES_PER_STEP).forEach(this::reschedule);
    sendHints(queue);
    sendHints(unrepairedCopies);
  }

  private void sendHints(TaskQueue tasks) {
    for (Route route : tasks.listRoutes()) {
      if (isOpen(route)) {
        tasks
            .findFirst(route)
            .ifPresent(first -> hints.remind(route, first.order(), tasks.getSize(route)));
      }
    }
  }

  /** Leases the first task of {@code route} that can run now. The response may hold none. */
  public CompletableFuture<CatalogResponse> acquire(
      Route route, int workerNodeId, boolean onlyUrgent) {
    int unleasedCount = 0;
    for (int step = 0; step < MAX_ENTRIES_PER_STEP && isOpen(route); step++) {
      TaskQueue.Entry first = queue.findFirst(route).orElse(null);
      if (first == null || (onlyUrgent && !TaskPriority.isUrgent(first.order()))) {
        break;
      }
      queue.remove(first.extentId());
      ExtentRow row = log.getLocalState().findExtent(first.extentId()).orElse(null);
      Task task = row == null ? null : plan(row).orElse(null);
      if (row == null || task == null) {
        continue;
      }
      if (!task.needsWorker() || !task.route().equals(route) || task.rank() > first.order()) {
        schedule(row);
        continue;
      }
      Optional<TaskLease> lease = planLease(task.getSourceRow(row), task, workerNodeId);
      if (lease.isPresent()) {
        return grant(row, task, lease.get());
      }
      if (++unleasedCount == MAX_ENTRIES_PER_STEP && !route.isLocal() && nodes.isReadable(row)) {
        blockRoute(route);
      }
    }
    return onlyUrgent || queue.getSize(route) > 0
        ? CompletableFuture.completedFuture(createResponse(route).build())
        : acquireUnrepairedCopy(route, workerNodeId);
  }

  /** An extent that gets no lease here still has its repair queued. */
  private CompletableFuture<CatalogResponse> acquireUnrepairedCopy(Route route, int workerNodeId) {
    for (int step = 0; step < MAX_ENTRIES_PER_STEP && isOpen(route); step++) {
      TaskQueue.Entry first = unrepairedCopies.findFirst(route).orElse(null);
      if (first == null) {
        break;
      }
      unrepairedCopies.remove(first.extentId());
      ExtentRow row = log.getLocalState().findExtent(first.extentId()).orElse(null);
      if (row == null) {
        continue;
      }
      Optional<Task> copy = plan(row).flatMap(task -> planner.planCopyHomeBeforeRepair(row, task));
      Optional<TaskLease> lease =
          copy.flatMap(task -> leasePlanner.planLease(row, task, workerNodeId));
      if (lease.isPresent()) {
        queue.remove(first.extentId());
        return grant(row, copy.orElseThrow(), lease.get());
      }
    }
    return CompletableFuture.completedFuture(createResponse(route).build());
  }

  /** Returns no lease, and puts the task back, if its sources or its targets are unavailable. */
  private Optional<TaskLease> planLease(ExtentRow row, Task task, int workerNodeId) {
    long retryNanos = environment.getNanoTime() + RETRY_DELAY.toNanos();
    boolean isReadable = nodes.isReadable(row);
    Optional<TaskLease> lease =
        isReadable ? leasePlanner.planLease(row, task, workerNodeId) : Optional.empty();
    if (lease.isEmpty()) {
      if (!isReadable || task.route().isLocal()) {
        queue.defer(task.extentId(), retryNanos);
      } else if (leasePlanner.hasFreeSpace(task.route().workerRegion())) {
        queue.defer(task.extentId(), environment.getNanoTime() + OVERSIZED_RETRY_DELAY.toNanos());
      } else {
        blockRoute(task.route());
        queue.add(task);
      }
    }
    return lease;
  }

  private void blockRoute(Route route) {
    blockedUntilNanosByRoute.put(route, environment.getNanoTime() + RETRY_DELAY.toNanos());
  }

  private CompletableFuture<CatalogResponse> grant(ExtentRow row, Task task, TaskLease lease) {
    var grant =
        GrantLease.newBuilder()
            .setExtentId(task.extentId())
            .setEpoch(row.getLocation().getEpoch())
            .setLease(lease);
    return propose(task.extentId(), CatalogCommand.newBuilder().setGrantLease(grant))
        .thenApply(
            result -> {
              CatalogResponse.Builder response = createResponse(task.route());
              result.getRowsList().forEach(leased -> response.setTask(describeTask(leased, task)));
              return response.build();
            });
  }

  private RelocationTask describeTask(ExtentRow row, Task task) {
    TaskLease lease = row.getLease();
    // A prefix copy first asks every source for its length, and waits 2 s for a silent one.
    Set<Long> omittedReplicaIds =
        task.action() == Action.COPY_PREFIX ? getSilentReplicaIds(task.extentId()) : Set.of();
    RelocationTask.Builder description =
        RelocationTask.newBuilder()
            .setSource(omitRemovedNodes(task.getSourceRow(row).getLocation(), omittedReplicaIds))
            .setLease(lease)
            .setSealedLength(row.getLength())
            .setRank(task.rank());
    if (lease.getKind() == TaskKind.TASK_KIND_REWRITE) {
      description.addAllRanges(log.getLocalState().listRewrittenRanges(row, lease));
    } else if (lease.getKind() == TaskKind.TASK_KIND_STREAM) {
      description.setSealedLength(leasePlanner.getReportedLength(row));
    }
    return description.build();
  }

  /**
   * A worker would wait for a removed node forever, instead of reporting that bytes are missing.
   */
  private ExtentLocation omitRemovedNodes(ExtentLocation location, Set<Long> omittedReplicaIds) {
    ExtentLocation.Builder source = location.toBuilder();
    source
        .getPlacementBuilder()
        .clearReplicas()
        .addAllReplicas(
            location.getPlacement().getReplicasList().stream()
                .filter(replica -> !nodes.isRemoved(replica.getNodeId()))
                .filter(replica -> !omittedReplicaIds.contains(replica.getReplicaId()))
                .toList());
    return source.build();
  }

  private CatalogResponse.Builder createResponse(Route route) {
    CatalogResponse.Builder response = CatalogResponse.newBuilder();
    if (isOpen(route)) {
      queue
          .findFirst(route)
          .or(() -> unrepairedCopies.findFirst(route))
          .ifPresent(first -> response.setNextRank(first.order()));
    }
    return response;
  }

  private void schedule(ExtentRow row) {
    long extentId = ExtentRows.getId(row);
    boolean wasQueued = queue.contains(extentId);
    queue.remove(extentId);
    unrepairedCopies.remove(extentId);
    Task task = plan(row).orElse(null);
    if (task == null || task.delayMillis() > HORIZON.toMillis()) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    long delayNanos =
        Math.max(
            Duration.ofMillis(task.delayMillis()).toNanos(),
            backoff.getRemainingNanos(extentId, nowNanos));
    if (delayNanos > 0) {
      queue.defer(extentId, nowNanos + delayNanos);
    } else if (task.needsWorker()) {
      queue.add(task);
      planner.planCopyHomeBeforeRepair(row, task).ifPresent(unrepairedCopies::add);
      if (!wasQueued && isOpen(task.route())) {
        hints.announce(task.route(), task.rank(), queue.getSize(task.route()));
      }
    } else if (task.action() == Action.DROP) {
      propose(extentId, CatalogCommand.newBuilder().setDropExtentId(extentId));
    } else if (task.action() == Action.PREEMPT) {
      var lease =
          LeaseRef.newBuilder().setExtentId(extentId).setLeaseId(row.getLease().getLeaseId());
      CatalogCommand.Builder command = CatalogCommand.newBuilder();
      propose(
          extentId,
          row.getSealed() ? command.setDisplaceLease(lease) : command.setRevokeLease(lease));
    } else {
      markLost(row);
    }
  }

  /**
   * An adoption revives a lost extent, but cannot undo the promotion of a home prefix, which
   * retires the nearby replicas. So that waits until no interim replica can be offered.
   */
  private void markLost(ExtentRow row) {
    long extentId = ExtentRows.getId(row);
    CatalogCommand.Builder command = CatalogCommand.newBuilder().setMarkLost(row.getLocation());
    if (!row.getLocation().hasHomePrefix()) {
      propose(extentId, command);
      return;
    }
    proposedExtentIds.add(extentId);
    InterimReplicaSearch.mayHaveUnadoptedReplica(environment, row)
        .thenAccept(
            mustWait -> {
              if (mustWait) {
                proposedExtentIds.remove(extentId);
                queue.defer(extentId, environment.getNanoTime() + RETRY_DELAY.toNanos());
              } else {
                propose(extentId, command);
              }
            });
  }

  private Optional<Task> plan(ExtentRow row) {
    long extentId = ExtentRows.getId(row);
    if (proposedExtentIds.contains(extentId)) {
      return Optional.empty();
    }
    boolean isAwaited = awaitedRepairsByExtentId.containsKey(extentId);
    return row.getSealed()
        ? planner.planSealed(row, isAwaited, getSilentReplicaIds(extentId))
        : planner.planOpen(
            row,
            log.getLocalState(),
            isAwaited,
            getSilentReplicaIds(extentId),
            shortReplicaIds.get(extentId));
  }

  private Set<Long> getSilentReplicaIds(long extentId) {
    AwaitedRepair awaited = awaitedRepairsByExtentId.get(extentId);
    return awaited == null ? Set.of() : awaited.silentReplicaIds();
  }

  /** Whatever the outcome, the extent is examined again in the next tick. */
  private CompletableFuture<CatalogResponse> propose(
      long extentId, CatalogCommand.Builder command) {
    proposedExtentIds.add(extentId);
    return log.propose(command)
        .whenComplete(
            (_, failure) -> {
              UnexpectedFailures.report(failure);
              proposedExtentIds.remove(extentId);
              queue.defer(extentId, environment.getNanoTime());
            });
  }

  private boolean isOpen(Route route) {
    long nowNanos = environment.getNanoTime();
    return environment.health().isRegionReachable(route.sourceRegion())
        && blockedUntilNanosByRoute.getOrDefault(route, nowNanos) - nowNanos <= 0;
  }
}

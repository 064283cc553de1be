package io.homeward.relocation.worker;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.AbandonTask;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.extents.LeaseList;
import io.homeward.protocol.extents.LeaseRef;
import io.homeward.protocol.extents.RelocationTask;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.relocation.placement.PlacementRecords;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.TaskPriority;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.CopySource;
import io.homeward.storage.ExtentCopier;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs leased tasks: copies, then asks the shard to swap. It never deletes a replica, because only
 * the shard knows whether a swap took effect.
 */
final class TaskRunner {
  /** How a task ended. */
  enum Outcome {
    SWAPPED,
    /** The lease ended first, or the shard did not answer. */
    LEASE_ENDED,
    SOURCE_UNREACHABLE,
    FAILED
  }

  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);
  private static final int MAX_COMPLETION_ATTEMPTS = 10;
  private static final Duration COMPLETION_RETRY_DELAY = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final ShardRouter router;
  private final ExtentCopier copier;
  private final PlacementRecords placements;
  private final MeterRegistry registry;
  private final Map<LeaseRef, CompletableFuture<?>> copiesByLease = new LinkedHashMap<>();
  private final Map<LeaseRef, CopySource> sourcesByLease = new LinkedHashMap<>();

  /** The running tasks that are not urgent. A renewal may end that. */
  private final Set<LeaseRef> throttledLeases = new HashSet<>();

  TaskRunner(
      Scheduler scheduler,
      ShardRouter router,
      ExtentCopier copier,
      PlacementRecords placements,
      MeterRegistry registry) {
    this.placements = placements;
    this.scheduler = scheduler;
    this.router = router;
    this.copier = copier;
    this.registry = registry;
  }

  /** Returns the logical bytes that {@code task} reads; for a stream, in its first round. */
  private static long getSize(RelocationTask task) {
    if (task.getLease().getKind() == TaskKind.TASK_KIND_REWRITE) {
      return Placements.sumLengths(task.getRangesList());
    }
    var placement = task.getSource().getPlacement();
    return placement.hasPacking()
        ? placement.getPacking().getPackedLength()
        : task.getSealedLength();
  }

  /** The result never fails. */
  CompletableFuture<Outcome> runTask(RelocationTask task) {
    LeaseRef lease =
        LeaseRef.newBuilder()
            .setExtentId(task.getSource().getExtentId())
            .setLeaseId(task.getLease().getLeaseId())
            .build();
    LOG.debug(
        "Copying extentId={} as {}, bytes={}",
        "%016x".formatted(lease.getExtentId()),
        task.getLease().getKind(),
        getSize(task));
    if (!TaskPriority.isUrgent(task.getRank())) {
      throttledLeases.add(lease);
    }
    CompletableFuture<CompleteTask> copy = copy(task, lease);
    return copy.thenCompose(
            completion -> placements.recordOnTargets(task, completion).thenApply(_ -> completion))
        .thenCompose(completion -> complete(completion, MAX_COMPLETION_ATTEMPTS))
        .exceptionally(failure -> abandon(lease, Futures.unwrap(failure)))
        .thenApply(
            outcome -> {
              copiesByLease.remove(lease);
              sourcesByLease.remove(lease);
              throttledLeases.remove(lease);
              recordOutcome(task, copy, outcome);
              return outcome;
            });
  }

  /** Renews the leases of all running tasks, and stops the copies whose lease has ended. */
  void renewLeases() {
    Map<Integer, LeaseList.Builder> leasesByShardId = new TreeMap<>();
    for (LeaseRef lease : copiesByLease.keySet()) {
      leasesByShardId
          .computeIfAbsent(ExtentIds.getShardId(lease.getExtentId()), _ -> LeaseList.newBuilder())
          .addLeases(lease);
    }
    leasesByShardId.forEach(
        (shardId, leases) ->
            router
                .callCatalog(shardId, CatalogRequest.newBuilder().setRenewLeases(leases).build())
                .thenAccept(this::handleRenewal));
  }

  private void handleRenewal(CatalogResponse response) {
    response.getEndedLeasesList().forEach(this::cancelCopy);
    response.getUrgentLeasesList().forEach(throttledLeases::remove);
    for (ExtentLocation repaired : response.getLocationsList()) {
      sourcesByLease.values().forEach(source -> source.updateReplicas(repaired));
    }
  }

  void cancelAll() {
    List.copyOf(copiesByLease.keySet()).forEach(this::cancelCopy);
  }

  private void cancelCopy(LeaseRef lease) {
    CompletableFuture<?> copy = copiesByLease.get(lease);
    if (copy != null) {
      copy.cancel(false);
    }
  }

  private CompletableFuture<CompleteTask> copy(RelocationTask task, LeaseRef reference) {
    ExtentLocation source = task.getSource();
    var copySource = new CopySource(source);
    sourcesByLease.put(reference, copySource);
    TaskLease lease = task.getLease();
    CompleteTask.Builder completion =
        CompleteTask.newBuilder().setLease(reference).setEpoch(source.getEpoch());
    return switch (lease.getKind()) {
      case TASK_KIND_REWRITE ->
          track(
              reference,
              copier.copyExtent(
                  copySource,
                  task.getRangesList(),
                  lease.getLayout(),
                  lease.getTargetsList(),
                  lease.getPurpose()),
              placement -> completion.setPacking(placement.getPacking()).build());
      case TASK_KIND_REBUILD ->
          track(
              reference,
              copier.rebuildReplicas(
                  source,
                  task.getSealedLength(),
                  lease.getTargetsList(),
                  lease.getPurpose(),
                  () -> throttledLeases.contains(reference)),
              _ -> completion.build());
      case TASK_KIND_COPY_PREFIX ->
          track(
              reference,
              copier.copyOpenPrefix(source, lease.getTargetsList()),
              length -> {
                if (length == 0) {
                  throw new StorageException(Reason.SOURCE_DAMAGED, 0, "The extent has no bytes");
                }
                return completion.setPrefixLength(length).build();
              });
      case TASK_KIND_STREAM ->
          track(
              reference,
              new StreamCopy(scheduler, router, copier, copySource, task, reference)
                  .start(task.getSealedLength()),
              Function.identity());
      case TASK_KIND_UNSPECIFIED, UNRECOGNIZED ->
          CompletableFuture.failedFuture(
              new IllegalArgumentException("Unknown task kind=" + lease.getKindValue()));
    };
  }

  private <T> CompletableFuture<CompleteTask> track(
      LeaseRef lease, CompletableFuture<T> copy, Function<T, CompleteTask> createCompletion) {
    copiesByLease.put(lease, copy);
    return copy.thenApply(createCompletion);
  }

  private CompletableFuture<Outcome> complete(CompleteTask completion, int remainingAttempts) {
    return callShard(completion.getLease(), CatalogRequest.newBuilder().setCompleteTask(completion))
        .thenApply(
            response ->
                response.getStatus() == CatalogResponse.Status.STATUS_OK
                    ? Outcome.SWAPPED
                    : Outcome.LEASE_ENDED)
        .exceptionallyCompose(
            _ ->
                remainingAttempts <= 1
                    ? CompletableFuture.completedFuture(Outcome.LEASE_ENDED)
                    : Futures.sleep(scheduler, COMPLETION_RETRY_DELAY)
                        .thenCompose(_ -> complete(completion, remainingAttempts - 1)));
  }

  /** Gives the lease back. If that request is lost, the lease times out. */
  private Outcome abandon(LeaseRef lease, Throwable failure) {
    AbandonTask.Builder abandon = AbandonTask.newBuilder().setLease(lease);
    Outcome outcome = Outcome.FAILED;
    String extentId = "%016x".formatted(lease.getExtentId());
    switch (failure) {
      case CancellationException _ -> outcome = Outcome.LEASE_ENDED;
      case StorageException storage -> {
        LOG.info("The copy of extentId={} will be retried: {}", extentId, storage.getMessage());
        switch (storage.getReason()) {
          case SOURCE_UNREACHABLE -> outcome = Outcome.SOURCE_UNREACHABLE;
          case SOURCE_DAMAGED -> abandon.setIsExtentAtFault(true);
          case TARGET_FULL, TARGET_FAILED -> abandon.setFailedTargetNodeId(storage.getNodeId());
        }
      }
      default -> {
        LOG.error("The copy of extentId={} failed", extentId, failure);
        abandon.setIsExtentAtFault(true);
      }
    }
    callShard(lease, CatalogRequest.newBuilder().setAbandonTask(abandon));
    return outcome;
  }

  private CompletableFuture<CatalogResponse> callShard(
      LeaseRef lease, CatalogRequest.Builder request) {
    return router.callCatalog(ExtentIds.getShardId(lease.getExtentId()), request.build());
  }

  private void recordOutcome(
      RelocationTask task, CompletableFuture<CompleteTask> copy, Outcome outcome) {
    String sourceRegion = task.getSource().getRegion();
    String outcomeName = outcome.name().toLowerCase(Locale.ROOT);
    Counter.builder("homeward.relocation.tasks")
        .description("Finished relocation tasks, by outcome")
        .tags("source_region", sourceRegion, "outcome", outcomeName)
        .register(registry)
        .increment();
    if (outcome == Outcome.SWAPPED) {
      Counter.builder("homeward.relocation.bytes")
          .description("Bytes that relocation tasks have copied")
          .tags("source_region", sourceRegion)
          .register(registry)
          .increment((double) Math.max(getSize(task), copy.join().getPacking().getPackedLength()));
    }
  }
}

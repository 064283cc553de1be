package io.homeward.extents.leader;

import io.homeward.extents.ExtentRows;
import io.homeward.extents.catalog.ExtentFlag;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.LeaseList;
import io.homeward.protocol.extents.LeaseRef;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Revokes the task leases that their workers no longer renew. Renewals are not logged, so a new
 * leader starts every lease anew. A late worker is stopped by the lease id, never by a clock.
 */
final class LeaseManager {
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);

  private record Lease(long leaseId, int workerNodeId, long renewedNanos, boolean isNeeded) {}

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final NodeStates nodes;
  private final Map<Long, Lease> leasesByExtentId = new TreeMap<>();
  private final Set<Long> finishingLeaseIds = new HashSet<>();

  LeaseManager(LeaderEnvironment environment, CatalogLog log) {
    this.environment = environment;
    this.log = log;
    this.nodes = new NodeStates(environment.view(), environment.health());
    log.getLocalState().listFlaggedExtents(ExtentFlag.LEASED).forEach(this::track);
    log.addListener(response -> response.getRowsList().forEach(this::track));
  }

  /** Extends the leases, and lists those that have ended. */
  CatalogResponse renew(LeaseList renewal) {
    CatalogResponse.Builder response = CatalogResponse.newBuilder();
    for (LeaseRef reference : renewal.getLeasesList()) {
      if (isHeld(reference)) {
        if (renewal.getFinishingLeaseIdsList().contains(reference.getLeaseId())) {
          finishingLeaseIds.add(reference.getLeaseId());
        } else {
          finishingLeaseIds.remove(reference.getLeaseId());
        }
        leasesByExtentId.computeIfPresent(
            reference.getExtentId(),
            (_, lease) ->
                new Lease(
                    lease.leaseId(),
                    lease.workerNodeId(),
                    environment.getNanoTime(),
                    lease.isNeeded()));
      } else {
        response.addEndedLeases(reference);
      }
    }
    return response.build();
  }

  /** Returns whether the lease's worker expects its copy to end within seconds. */
  boolean isFinishing(long leaseId) {
    return finishingLeaseIds.contains(leaseId);
  }

  boolean isHeld(LeaseRef reference) {
    Lease lease = leasesByExtentId.get(reference.getExtentId());
    return lease != null && lease.leaseId() == reference.getLeaseId();
  }

  void tick() {
    long nowNanos = environment.getNanoTime();
    List<LeaseRef> ended =
        leasesByExtentId.entrySet().stream()
            .filter(entry -> hasEnded(entry.getValue(), nowNanos))
            .map(
                entry ->
                    LeaseRef.newBuilder()
                        .setExtentId(entry.getKey())
                        .setLeaseId(entry.getValue().leaseId())
                        .build())
            .toList();
    ended.forEach(this::revoke);
    finishingLeaseIds.retainAll(
        leasesByExtentId.values().stream().map(Lease::leaseId).collect(Collectors.toSet()));
  }

  private boolean hasEnded(Lease lease, long nowNanos) {
    return !lease.isNeeded()
        || nowNanos - lease.renewedNanos() > LEASE_TIMEOUT.toNanos()
        || nodes.isGoneFor(lease.workerNodeId(), LEASE_TIMEOUT.dividedBy(2));
  }

  private void revoke(LeaseRef lease) {
    long extentId = lease.getExtentId();
    leasesByExtentId.remove(extentId);
    log.propose(CatalogCommand.newBuilder().setRevokeLease(lease))
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !log.isClosed()) {
                log.getLocalState().findExtent(extentId).ifPresent(this::track);
              }
            });
  }

  private void track(ExtentRow row) {
    long extentId = ExtentRows.getId(row);
    Lease known = leasesByExtentId.remove(extentId);
    if (row.hasLease()) {
      long leaseId = row.getLease().getLeaseId();
      long renewedNanos =
          known != null && known.leaseId() == leaseId
              ? known.renewedNanos()
              : environment.getNanoTime();
      leasesByExtentId.put(
          extentId,
          new Lease(
              leaseId,
              row.getLease().getWorkerNodeId(),
              renewedNanos,
              !ExtentRows.isFullyReleased(row)));
    }
  }
}

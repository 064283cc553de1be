package io.homeward.shard.leader.task;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.homeward.common.UnexpectedFailures;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.LeaseList;
import io.homeward.protocol.extents.LeaseRef;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.shard.state.catalog.ExtentFlag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Revokes the task leases that their workers no longer renew. Renewals are not logged, so a new
 * leader starts every lease anew. A late worker is stopped by the lease id, never by a clock.
 */
public final class LeaseManager {
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(10);

  /** {@code repairedLocation} is null unless the extent was repaired beside this lease's copy. */
  private record Lease(
      LeaseRef reference,
      int workerNodeId,
      long renewedNanos,
      boolean isNeeded,
      @Nullable ExtentLocation repairedLocation) {}

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final NodeStates nodes;

  /** By extent id and lease id. */
  private final Table<Long, Long, Lease> leases = TreeBasedTable.create();

  public LeaseManager(LeaderEnvironment environment, CatalogLog log) {
    this.environment = environment;
    this.log = log;
    this.nodes = new NodeStates(environment.view(), environment.health());
    log.getLocalState().listFlaggedExtents(ExtentFlag.LEASED).forEach(this::track);
    log.addListener(response -> response.getRowsList().forEach(this::track));
  }

  /** Extends the leases, and lists those that have ended and the repaired sources of the rest. */
  public CatalogResponse renew(LeaseList renewal) {
    CatalogResponse.Builder response = CatalogResponse.newBuilder();
    for (LeaseRef reference : renewal.getLeasesList()) {
      Lease lease = leases.get(reference.getExtentId(), reference.getLeaseId());
      if (lease != null) {
        leases.put(
            reference.getExtentId(),
            reference.getLeaseId(),
            new Lease(
                reference,
                lease.workerNodeId(),
                environment.getNanoTime(),
                lease.isNeeded(),
                lease.repairedLocation()));
        if (lease.repairedLocation() != null) {
          response.addLocations(lease.repairedLocation());
        }
      } else {
        response.addEndedLeases(reference);
      }
    }
    return response.build();
  }

  public boolean isHeld(LeaseRef reference) {
    return leases.contains(reference.getExtentId(), reference.getLeaseId());
  }

  public void tick() {
    long nowNanos = environment.getNanoTime();
    List<LeaseRef> ended =
        leases.values().stream()
            .filter(lease -> hasEnded(lease, nowNanos))
            .map(Lease::reference)
            .toList();
    ended.forEach(this::revoke);
  }

  private boolean hasEnded(Lease lease, long nowNanos) {
    return !lease.isNeeded()
        || nowNanos - lease.renewedNanos() > LEASE_TIMEOUT.toNanos()
        || nodes.isGoneFor(lease.workerNodeId(), LEASE_TIMEOUT.dividedBy(2));
  }

  private void revoke(LeaseRef lease) {
    long extentId = lease.getExtentId();
    leases.remove(extentId, lease.getLeaseId());
    log.propose(CatalogCommand.newBuilder().setRevokeLease(lease))
        .whenComplete(
            (_, failure) -> {
              UnexpectedFailures.report(failure);
              if (failure != null && !log.isClosed()) {
                log.getLocalState().findExtent(extentId).ifPresent(this::track);
              }
            });
  }

  private void track(ExtentRow row) {
    long extentId = ExtentRows.getId(row);
    Map<Long, Lease> knownLeases = Map.copyOf(leases.row(extentId));
    leases.rowMap().remove(extentId);
    for (TaskLease lease : ExtentRows.listLeases(row)) {
      Lease known = knownLeases.get(lease.getLeaseId());
      long renewedNanos = known == null ? environment.getNanoTime() : known.renewedNanos();
      leases.put(
          extentId,
          lease.getLeaseId(),
          new Lease(
              LeaseRef.newBuilder().setExtentId(extentId).setLeaseId(lease.getLeaseId()).build(),
              lease.getWorkerNodeId(),
              renewedNanos,
              !ExtentRows.isFullyReleased(row),
              lease.getRepairCount() > 0 ? row.getLocation() : null));
    }
  }
}

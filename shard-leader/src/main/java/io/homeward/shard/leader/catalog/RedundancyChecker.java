package io.homeward.shard.leader.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.homeward.common.Futures;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CheckRedundancy;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ReplicaKeyList;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.leader.task.TaskScheduler;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether old bytes may be committed. A replica counts only if its node has confirmed it
 * during the request: node health is seconds old, is unknown in a partition, and does not show that
 * a disk was replaced.
 */
final class RedundancyChecker {
  /** Added to the round trip. It covers the handshakes of a new connection. */
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(1);

  /**
   * Added to the round trip. From then on, a check stops waiting for replicas that are replaced.
   */
  private static final Duration REPAIR_CHECK_DELAY = Duration.ofMillis(100);

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final TaskScheduler tasks;
  private final NodeStates nodes;
  private final String homeRegion;

  RedundancyChecker(
      LeaderEnvironment environment, CatalogLog log, TaskScheduler tasks, String homeRegion) {
    this.homeRegion = homeRegion;
    this.environment = environment;
    this.log = log;
    this.tasks = tasks;
    this.nodes = new NodeStates(environment.view(), environment.health());
  }

  /** Also starts the repair of the extents that fail the check. */
  CompletableFuture<CatalogResponse> checkRedundancy(CheckRedundancy request) {
    var check = new Check(request);
    return log.read(catalog -> catalog.findExtents(check.listExtentIds())).thenCompose(check::run);
  }

  /** The state of one request. */
  private final class Check {
    private final ListMultimap<Long, Fragment> fragmentsByExtentId;
    private final Map<Long, Long> endOffsetsByExtentId = new TreeMap<>();
    private final Map<ReplicaKey, ReplicaInfo> suppliedReplicasByKey = new HashMap<>();
    private final ReplicaInspection inspection = new ReplicaInspection();
    private final boolean requiresHome;

    Check(CheckRedundancy request) {
      requiresHome = request.getRequiresHome();
      fragmentsByExtentId = Multimaps.index(request.getFragmentsList(), Fragment::getExtentId);
      for (Fragment fragment : request.getFragmentsList()) {
        endOffsetsByExtentId.merge(
            fragment.getExtentId(), Placements.getFragmentEnd(fragment), Math::max);
      }
      request
          .getInspectedReplicasList()
          .forEach(found -> suppliedReplicasByKey.put(found.getKey(), found));
    }

    List<Long> listExtentIds() {
      return List.copyOf(endOffsetsByExtentId.keySet());
    }

    CompletableFuture<CatalogResponse> run(List<ExtentRow> rows) {
      Map<Long, Long> lostOffsets =
          CatalogQueries.findLostOffsets(
              listExtentIds(), rows.stream().filter(this::holdsFragments).toList());
      if (fragmentsByExtentId.values().stream().anyMatch(new ExtentTails(lostOffsets)::overlaps)) {
        return completedFuture(
            CatalogLeader.createResponse(false).toBuilder().putAllLostOffsets(lostOffsets).build());
      }
      List<ExtentRow> nearbyRows =
          rows.stream().filter(row -> !ExtentRows.getRegion(row).equals(homeRegion)).toList();
      if (requiresHome && !nearbyRows.isEmpty()) {
        return completedFuture(expediteCopiesHome(nearbyRows));
      }
      Duration roundTrip = Duration.ZERO;
      for (ExtentRow row : rows) {
        listCandidates(row).stream()
            .filter(replica -> !isConfirmed(row, replica))
            .forEach(replica -> inspection.addReplica(ExtentRows.getId(row), replica));
        roundTrip =
            Comparators.max(
                roundTrip,
                environment
                    .health()
                    .findRoundTripTime(ExtentRows.getRegion(row))
                    .orElse(Duration.ZERO));
      }
      CompletableFuture<Boolean> isInspected =
          inspection
              .run(environment.rpc(), INSPECTION_TIMEOUT.plus(roundTrip))
              .thenApply(_ -> true);
      Futures.pollUntilDone(
          environment.getScheduler(),
          isInspected,
          roundTrip.plus(REPAIR_CHECK_DELAY),
          () -> {
            if (rows.stream().allMatch(row -> isSufficient(row) || isReplaced(row))) {
              isInspected.complete(false);
            }
          });
      return isInspected.thenApply(
          isComplete ->
              isComplete
                  ? evaluateRows(rows)
                  : CatalogLeader.createResponse(rows.stream().allMatch(this::isSufficient)));
    }

    private CatalogResponse expediteCopiesHome(List<ExtentRow> rows) {
      rows.forEach(row -> tasks.expediteCopyHome(ExtentRows.getId(row)));
      boolean isReachable =
          rows.stream()
              .map(ExtentRows::getRegion)
              .allMatch(environment.health()::isRegionReachable);
      return CatalogLeader.createResponse(false).toBuilder().setIsRepairing(isReachable).build();
    }

    private boolean isSufficient(ExtentRow row) {
      return countSpareReplicas(row) >= ExtentRows.TOLERATED_FAILURE_COUNT;
    }

    private boolean isReplaced(ExtentRow row) {
      return log.getLocalState()
          .findExtent(ExtentRows.getId(row))
          .filter(current -> !ExtentRows.getPlacement(current).equals(ExtentRows.getPlacement(row)))
          .isPresent();
    }

    private boolean holdsFragments(ExtentRow row) {
      return fragmentsByExtentId.get(ExtentRows.getId(row)).stream()
          .allMatch(fragment -> Placements.belongsTo(fragment, row.getLocation()));
    }

    private CatalogResponse evaluateRows(List<ExtentRow> rows) {
      List<ExtentRow> deficientRows = rows.stream().filter(row -> !isSufficient(row)).toList();
      deficientRows.forEach(this::startRepair);
      boolean isRepairing =
          !deficientRows.isEmpty()
              && deficientRows.stream()
                  .allMatch(
                      row -> countSpareReplicas(row) == ExtentRows.TOLERATED_FAILURE_COUNT - 1);
      return CatalogLeader.createResponse(deficientRows.isEmpty()).toBuilder()
          .setIsRepairing(isRepairing)
          .build();
    }

    private void startRepair(ExtentRow row) {
      long extentId = ExtentRows.getId(row);
      var damaged = ReplicaKeyList.newBuilder();
      Set<Long> silentReplicaIds = new HashSet<>();
      for (Replica replica : listCandidates(row)) {
        if (isConfirmed(row, replica)) {
          continue;
        }
        if (inspection.isAnswered(extentId, replica)) {
          damaged.addKeys(Placements.createKey(extentId, replica.getReplicaId()));
        } else {
          silentReplicaIds.add(replica.getReplicaId());
        }
      }
      // Without enough sources the silent replicas cannot be replaced, as in a partition.
      tasks.expedite(extentId, countSpareReplicas(row) >= 0 ? silentReplicaIds : Set.of());
      if (damaged.getKeysCount() > 0) {
        log.propose(CatalogCommand.newBuilder().setMarkDamaged(damaged));
      }
    }

    private int countSpareReplicas(ExtentRow row) {
      List<Replica> confirmed =
          listCandidates(row).stream().filter(replica -> isConfirmed(row, replica)).toList();
      return ExtentRows.countSpareReplicas(
          ExtentRows.getPlacement(row),
          replica ->
              confirmed.contains(replica)
                  && (!replica.hasPrefixLength() || standsInForWriter(row, replica, confirmed)));
    }

    /**
     * A seal beyond the end of {@code prefixCopy} retires it, so it stands in only for the replica
     * on the writer's node, and only while another replica is no longer than it. Such a seal then
     * follows a later append, which shows that the writer's replica has survived.
     */
    private boolean standsInForWriter(ExtentRow row, Replica prefixCopy, List<Replica> confirmed) {
      int writerNodeId = SessionIds.getNodeId(row.getSessionId());
      Placement placement = ExtentRows.getPlacement(row);
      long copyLength =
          Placements.getReplicaLength(placement.getLayout(), prefixCopy.getPrefixLength());
      return placement.getReplicasList().stream()
              .anyMatch(each -> each.getNodeId() == writerNodeId && !confirmed.contains(each))
          && confirmed.stream()
              .filter(each -> !each.hasPrefixLength())
              .flatMap(each -> findReplica(row, each).stream())
              .anyMatch(found -> found.getLength() <= copyLength);
    }

    private Optional<ReplicaInfo> findReplica(ExtentRow row, Replica replica) {
      long extentId = ExtentRows.getId(row);
      ReplicaKey key = Placements.createKey(extentId, replica.getReplicaId());
      return inspection
          .findReplica(extentId, replica)
          .or(() -> Optional.ofNullable(suppliedReplicasByKey.get(key)));
    }

    private List<Replica> listCandidates(ExtentRow row) {
      long endOffset = endOffsetsByExtentId.getOrDefault(ExtentRows.getId(row), 0L);
      return ExtentRows.getPlacement(row).getReplicasList().stream()
          .filter(replica -> !replica.hasPrefixLength() || replica.getPrefixLength() >= endOffset)
          .filter(replica -> nodes.isIntact(row, replica))
          .toList();
    }

    private boolean isConfirmed(ExtentRow row, Replica replica) {
      long endOffset = endOffsetsByExtentId.getOrDefault(ExtentRows.getId(row), 0L);
      return findReplica(row, replica)
          .filter(found -> ReplicaInspection.isComplete(found, row.getLocation(), endOffset))
          .isPresent();
    }
  }
}

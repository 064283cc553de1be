package io.homeward.relocation.interim;

import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import io.homeward.storage.ReplicaInspection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The state of a pending extent's replicas after one inspection. A replica whose node has not
 * answered counts as working, unless that node is known to have failed.
 */
final class ExtentAssessment {
  private final PlacementRecord record;
  private final Layout layout;
  private final Map<Replica, ReplicaInfo> infosByReplica = new LinkedHashMap<>();
  private final List<Replica> workingReplicas = new ArrayList<>();
  private final long replicaLength;

  ExtentAssessment(
      PlacementRecord record, ReplicaInspection inspection, IntPredicate hasNodeFailed) {
    this.record = record;
    layout = record.getLocation().getPlacement().getLayout();
    for (Replica replica : PendingPlacements.listReplicas(record)) {
      inspection
          .findReplica(getExtentId(), replica)
          .ifPresent(info -> infosByReplica.put(replica, info));
      if (!inspection.isAnswered(getExtentId(), replica)
          && !hasNodeFailed.test(replica.getNodeId())) {
        workingReplicas.add(replica);
      }
    }
    replicaLength = computeReplicaLength();
    infosByReplica.forEach(
        (replica, info) -> {
          if (!info.getCorrupt() && (info.getOpen() || info.getLength() >= replicaLength)) {
            workingReplicas.add(replica);
          }
        });
  }

  PlacementRecord getRecord() {
    return record;
  }

  long getExtentId() {
    return PendingPlacements.getExtentId(record);
  }

  /**
   * Returns the length of a new replica, or 0 if the replicas that were found cannot supply one.
   */
  long getReplicaLength() {
    return computeCoveredLength(_ -> true) >= replicaLength ? replicaLength : 0;
  }

  List<Replica> listFoundReplicas() {
    return List.copyOf(infosByReplica.keySet());
  }

  List<Integer> listWorkingNodeIds() {
    return workingReplicas.stream().map(Replica::getNodeId).distinct().toList();
  }

  /** Returns whether {@code nodeId} holds the first replica that was found, and so repairs. */
  boolean isCoordinator(int nodeId) {
    return !infosByReplica.isEmpty() && listFoundReplicas().getFirst().getNodeId() == nodeId;
  }

  /** Returns the replicas to which a writer may still append. */
  List<ReplicaInfo> listGrowingReplicas() {
    return infosByReplica.values().stream()
        .filter(info -> info.getOpen() && !info.getCorrupt() && record.getReplicaLength() == 0)
        .toList();
  }

  int countSpareReplicas() {
    return ExtentRows.countSpareReplicas(
        Placement.newBuilder().setLayout(layout).addAllReplicas(workingReplicas).build(),
        _ -> true);
  }

  /** Returns the code index of a replica that the extent lacks, if any. */
  OptionalInt findMissingCodeIndex() {
    if (!Placements.isCoded(layout)) {
      return countSpareReplicas() < ExtentRows.TOLERATED_FAILURE_COUNT
          ? OptionalInt.of(0)
          : OptionalInt.empty();
    }
    return IntStream.range(0, layout.getDataCount() + layout.getParityCount())
        .filter(index -> workingReplicas.stream().noneMatch(each -> each.getCodeIndex() == index))
        .findFirst();
  }

  /** A node may hold one replica of an extent, or the substitute for its own damaged one. */
  boolean allowsTarget(int nodeId, int codeIndex) {
    return !listWorkingNodeIds().contains(nodeId)
        && infosByReplica.keySet().stream()
            .noneMatch(each -> each.getNodeId() == nodeId && each.getCodeIndex() != codeIndex);
  }

  /**
   * Without a known seal, a copy takes all that the replicas can supply. That covers the committed
   * bytes, which every replica has acknowledged.
   */
  private long computeReplicaLength() {
    if (record.getReplicaLength() > 0) {
      return record.getReplicaLength();
    }
    long intactLength = computeCoveredLength(info -> !info.getCorrupt());
    return intactLength > 0 ? intactLength : computeCoveredLength(_ -> true);
  }

  private long computeCoveredLength(Predicate<ReplicaInfo> isSource) {
    Map<Integer, Long> lengthsByCodeIndex = new HashMap<>();
    infosByReplica.forEach(
        (replica, info) -> {
          if (isSource.test(info)) {
            lengthsByCodeIndex.merge(replica.getCodeIndex(), info.getLength(), Math::max);
          }
        });
    return Placements.getCoveredLength(layout, lengthsByCodeIndex);
  }
}

package io.homeward.shard.api;

import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ExtentRowOrBuilder;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.storage.Placements;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Facts that follow from an extent row alone. */
public final class ExtentRows {
  /** Every placement survives the loss of this many nodes. */
  public static final int TOLERATED_FAILURE_COUNT = 2;

  private ExtentRows() {}

  public static long getId(ExtentRowOrBuilder row) {
    return row.getLocation().getExtentId();
  }

  public static String getRegion(ExtentRowOrBuilder row) {
    return row.getLocation().getRegion();
  }

  public static Placement getPlacement(ExtentRowOrBuilder row) {
    return row.getLocation().getPlacement();
  }

  /** Returns the bytes that are not released, or 0 for an open extent. */
  public static long getLiveBytes(ExtentRowOrBuilder row) {
    return row.getSealed() ? row.getLength() - row.getReleasedBytes() : 0;
  }

  /**
   * Returns the live bytes after the home prefix, if the extent has {@code length}. It is at least
   * 1, because the placement is not home yet. A stored counter sums it, so the result for a row
   * without {@code released_tail_bytes} is part of the format.
   */
  public static long getPendingBytes(ExtentRowOrBuilder row, long length) {
    long releasedBytes =
        row.hasReleasedTailBytes() ? row.getReleasedTailBytes() : row.getReleasedBytes();
    return Math.max(1, length - releasedBytes - Placements.getHomePrefixLength(row.getLocation()));
  }

  /** Returns whether the extent is sealed and every byte of it is released. */
  public static boolean isFullyReleased(ExtentRowOrBuilder row) {
    return row.getSealed() && getLiveBytes(row) == 0;
  }

  /** Returns whether the extent holds live bytes that can be protected: sealed and not lost. */
  public static boolean hasLiveBytes(ExtentRowOrBuilder row) {
    return getLiveBytes(row) > 0 && !row.getLost();
  }

  /** Returns whether the extent is sealed, holds live bytes, and is not known to lack any. */
  public static boolean hasReadableBytes(ExtentRowOrBuilder row) {
    return getLiveBytes(row) > 0 && !isLost(row);
  }

  /** Returns whether the placement is known to lack some of its bytes. */
  public static boolean isLost(ExtentRowOrBuilder row) {
    return row.getLost() || row.getUnreadable();
  }

  /** Returns whether the extent is unreadable now, but is repaired if its nodes' disks return. */
  public static boolean mayRecover(ExtentRowOrBuilder row) {
    return row.getUnreadable() && !row.getLost();
  }

  /** Returns the offset from which bytes are known to be lost, if any are. */
  public static OptionalLong findLostOffset(ExtentRowOrBuilder row) {
    if (isLost(row)) {
      return OptionalLong.of(Placements.getHomePrefixLength(row.getLocation()));
    }
    return row.getLostBytes() > 0 ? OptionalLong.of(row.getLostOffset()) : OptionalLong.empty();
  }

  /** Returns the logical bytes that the placement holds, released or not. */
  public static long getStoredBytes(ExtentRowOrBuilder row) {
    Placement placement = getPlacement(row);
    return placement.hasPacking() ? placement.getPacking().getPackedLength() : row.getLength();
  }

  /** Returns whether the replicas are as their writer left them, and no compaction is scheduled. */
  public static boolean mayHaveUnscheduledTail(ExtentRow row) {
    return hasLiveBytes(row) && !getPlacement(row).hasPacking() && row.getCompactAtMillis() == 0;
  }

  /** Returns the length of each replica of a sealed extent. */
  public static long getReplicaLength(ExtentRowOrBuilder row) {
    return Placements.getRequiredLength(
        getPlacement(row), Replica.getDefaultInstance(), row.getLength());
  }

  /**
   * Returns the replicas of the placement, the leases and the home prefix. All others are retired.
   */
  public static List<Replica> listReferencedReplicas(ExtentRowOrBuilder row) {
    return Stream.of(
            getPlacement(row).getReplicasList(),
            row.getLease().getTargetsList(),
            row.getDisplacedLease().getTargetsList(),
            row.getLocation().getHomePrefix().getPlacement().getReplicasList())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Returns the row's leases: none, one, or a repair and the copy home that it has displaced. */
  public static List<TaskLease> listLeases(ExtentRowOrBuilder row) {
    return Stream.of(row.getLease(), row.getDisplacedLease())
        .filter(lease -> !lease.equals(TaskLease.getDefaultInstance()))
        .toList();
  }

  public static Optional<TaskLease> findLease(ExtentRowOrBuilder row, long leaseId) {
    return listLeases(row).stream().filter(lease -> lease.getLeaseId() == leaseId).findFirst();
  }

  /**
   * Returns the epoch that a swap by {@code lease} names: the row's, less the repairs beside it.
   */
  public static long getSourceEpoch(ExtentRowOrBuilder row, TaskLease lease) {
    return row.getLocation().getEpoch() - lease.getRepairCount();
  }

  /** Returns the placement that a rewrite or a stream writes, without its packing. */
  public static Placement.Builder createTargetPlacement(TaskLease lease) {
    return Placement.newBuilder()
        .setLayout(lease.getLayout())
        .addAllReplicas(lease.getTargetsList());
  }

  /**
   * Returns the home prefix as the row of a home extent, with which its repair is planned. It has
   * no replicas if {@code row} has no prefix.
   */
  public static ExtentRow createHomePrefixRow(ExtentRowOrBuilder row) {
    ExtentLocation location = row.getLocation();
    return ExtentRow.newBuilder()
        .setLocation(location.getHomePrefix().toBuilder().setEpoch(location.getEpoch()))
        .setSealed(true)
        .setLength(Placements.getHomePrefixLength(location))
        .setSealedAtMillis(row.getSealedAtMillis())
        .addAllDamagedReplicaIds(row.getDamagedPrefixReplicaIdsList())
        .build();
  }

  public static boolean isInHomePrefix(ExtentRowOrBuilder row, long replicaId) {
    return row.getLocation().getHomePrefix().getPlacement().getReplicasList().stream()
        .anyMatch(replica -> replica.getReplicaId() == replicaId);
  }

  public static boolean isDamaged(ExtentRow row, Replica replica) {
    return row.getDamagedReplicaIdsList().contains(replica.getReplicaId());
  }

  /**
   * Returns how many of the usable replicas can be lost without losing bytes. It is negative if
   * they do not hold every byte.
   */
  public static int countSpareReplicas(Placement placement, Predicate<Replica> isUsable) {
    boolean isCoded = Placements.isCoded(placement.getLayout());
    long distinctCount =
        placement.getReplicasList().stream()
            .filter(isUsable)
            .mapToInt(replica -> isCoded ? replica.getCodeIndex() : replica.getNodeId())
            .distinct()
            .count();
    return (int) distinctCount - Placements.getRequiredReplicaCount(placement.getLayout());
  }

  /**
   * Returns when the row's own state calls for a task, as the time in the durable queue: 0 for at
   * once. Tasks that follow from the health of nodes are found through the node index.
   */
  public static OptionalLong findTaskDueMillis(ExtentRow row, String homeRegion) {
    if (isFullyReleased(row)) {
      return OptionalLong.of(row.getLastDropAfterMillis());
    }
    if (!hasLiveBytes(row)) {
      return OptionalLong.empty();
    }
    if (!getRegion(row).equals(homeRegion)
        || row.getNeedsCoding()
        || row.getDamagedReplicaIdsCount() > 0
        || row.getEvictedReplicaIdsCount() > 0) {
      return OptionalLong.of(0);
    }
    return row.getCompactAtMillis() > 0
        ? OptionalLong.of(row.getCompactAtMillis())
        : OptionalLong.empty();
  }
}

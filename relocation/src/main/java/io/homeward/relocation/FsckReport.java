package io.homeward.relocation;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The differences between the index and the disks.
 *
 * @param checkedReplicaCount replicas that rows refer to, on the nodes that were checked
 * @param missingExtentCount extents with live bytes that the remaining replicas do not cover
 * @param unrecordedExtentCount those of them with a defective replica on a running node, whose rows
 *     show no loss yet
 * @param danglingObjectCount objects that refer to an extent without a row, or to a released range,
 *     or that need a master key which a gateway or its key file lacks
 * @param underReplicatedExtentCount other extents with a replica that is absent, short, corrupt or
 *     on a node that is down
 * @param concentratedPlacementCount home extents and groups that would not survive the loss of one
 *     failure domain, although the active nodes allow that
 * @param leakedReplicaCount replicas that stayed on a disk although no row refers to them
 * @param damagedIndexReplicaCount replicas of the index with a damaged file or a disk error
 * @param standbyDifferenceCount versions that differ between a bucket and its standby
 * @param unreachable the nodes and shards that could not be checked. A node that is down, and on
 *     which no live extent depends, is not listed.
 * @param problems descriptions of the first findings
 */
public record FsckReport(
    long checkedReplicaCount,
    long missingExtentCount,
    long unrecordedExtentCount,
    long danglingObjectCount,
    long underReplicatedExtentCount,
    long concentratedPlacementCount,
    long leakedReplicaCount,
    long leakedBytes,
    long damagedIndexReplicaCount,
    long standbyDifferenceCount,
    List<String> unreachable,
    List<String> problems) {

  public boolean isClean() {
    return missingExtentCount == 0
        && danglingObjectCount == 0
        && underReplicatedExtentCount == 0
        && concentratedPlacementCount == 0
        && leakedReplicaCount == 0
        && damagedIndexReplicaCount == 0
        && standbyDifferenceCount == 0
        && unreachable.isEmpty();
  }

  /**
   * Adds one description for each faulty index replica, and what could not be checked. {@code
   * storageFaults} are only described: their replicas are counted until repaired.
   */
  public FsckReport withIndexFindings(
      List<String> faults, List<String> unchecked, List<String> storageFaults) {
    return withFindings(
        danglingObjectCount,
        faults.size(),
        standbyDifferenceCount,
        Stream.concat(unreachable.stream(), unchecked.stream()),
        Stream.of(faults, storageFaults, problems));
  }

  /** Adds the outcome of comparing the standbys with their primaries. */
  public FsckReport withStandbyFindings(
      long differenceCount, List<String> unchecked, List<String> descriptions) {
    return withFindings(
        danglingObjectCount,
        damagedIndexReplicaCount,
        differenceCount,
        Stream.concat(unreachable.stream(), unchecked.stream()),
        Stream.of(problems, descriptions));
  }

  /** Adds objects that cannot be read although their bytes exist. */
  public FsckReport withUnreadableObjects(
      long objectCount, List<String> unchecked, List<String> descriptions) {
    return withFindings(
        danglingObjectCount + objectCount,
        damagedIndexReplicaCount,
        standbyDifferenceCount,
        Stream.concat(unreachable.stream(), unchecked.stream()),
        Stream.of(problems, descriptions));
  }

  public FsckReport withoutUnreachable(Set<String> names) {
    return withFindings(
        danglingObjectCount,
        damagedIndexReplicaCount,
        standbyDifferenceCount,
        unreachable.stream().filter(name -> !names.contains(name)),
        Stream.of(problems));
  }

  private FsckReport withFindings(
      long danglingCount,
      long indexFaultCount,
      long differenceCount,
      Stream<String> allUnreachable,
      Stream<List<String>> allProblems) {
    return new FsckReport(
        checkedReplicaCount,
        missingExtentCount,
        unrecordedExtentCount,
        danglingCount,
        underReplicatedExtentCount,
        concentratedPlacementCount,
        leakedReplicaCount,
        leakedBytes,
        indexFaultCount,
        differenceCount,
        allUnreachable.toList(),
        allProblems.flatMap(List::stream).toList());
  }
}

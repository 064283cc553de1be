package io.homeward.consensus.membership;

import io.homeward.consensus.LogPositions;
import io.homeward.consensus.Terms;
import io.homeward.consensus.WitnessReport;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.ReplicaReport;
import io.homeward.protocol.consensus.ReplicaReportOrBuilder;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The reports of a group's replicas, and what follows from them.
 *
 * @param reports by node id; not empty
 * @param initialNodeIds the nodes on which the cluster map places the group, which are its voters
 *     if it has never existed
 * @param witnesses what the nodes outside the group have seen
 */
record ReplicaReports(
    Map<Integer, ReplicaReport> reports, List<Integer> initialNodeIds, WitnessReport witnesses) {
  /** A group has at least four voters, so every commit is on this many disks. */
  private static final int MIN_COMMIT_DISK_COUNT = 3;

  private static final long MAX_WITNESSED_TERM_LEAD = 4L << Integer.SIZE;

  /** Returns the report of the replica that claims the leadership in the highest term. */
  Optional<ReplicaReport> findLeader() {
    return reports.values().stream()
        .filter(ReplicaReports::isLeader)
        .max(Comparator.comparingLong(ReplicaReport::getTerm));
  }

  static boolean isLeader(ReplicaReport report) {
    return report.getLeaderNodeId() == report.getMember().getNodeId();
  }

  /** Returns the report with the highest last term, then the highest last index. */
  ReplicaReport getBestReport() {
    return reports.values().stream()
        .max(
            Comparator.comparingLong(ReplicaReport::getLastLogTerm)
                .thenComparingLong(ReplicaReport::getLastLogIndex)
                .thenComparingInt(report -> report.getMember().getNodeId()))
        .orElseThrow();
  }

  boolean isEveryLogEmpty() {
    return getBestReport().getLastLogIndex() == 0;
  }

  long getHighestTerm() {
    return reports.values().stream().mapToLong(ReplicaReport::getTerm).max().orElseThrow();
  }

  /** Returns the nodes that may hold a commit which the best log lacks, and that log's node. */
  SortedSet<Integer> getVoterNodeIds() {
    if (isEveryLogEmpty()) {
      return new TreeSet<>(initialNodeIds);
    }
    ReplicaReport best = getBestReport();
    var nodeIds = new TreeSet<Integer>();
    Stream.of(best.getVotersList(), best.getOldVotersList(), List.of(best.getMember()))
        .flatMap(List::stream)
        .forEach(member -> nodeIds.add(member.getNodeId()));
    return nodeIds;
  }

  List<Integer> listAbsentNodeIds() {
    return getVoterNodeIds().stream().filter(nodeId -> !reports.containsKey(nodeId)).toList();
  }

  /** Returns whether the best log is known to hold every commit that any disk still has. */
  boolean isComplete() {
    return listAbsentNodeIds().isEmpty() && (!isEveryLogEmpty() || isBeingCreated());
  }

  boolean isBeingCreated() {
    return reports.values().stream().allMatch(ReplicaReport::getMayCreate);
  }

  boolean isFirstStart() {
    return isEveryLogEmpty() && isBeingCreated();
  }

  /** Returns whether the group has existed, and every voter has answered without a log. */
  boolean hasLostEveryLog() {
    return isEveryLogEmpty() && !isBeingCreated() && listAbsentNodeIds().isEmpty();
  }

  /** Counts the voters that answered with an empty or possibly old log. */
  private long countEmptyOrOldVoters() {
    return getVoterNodeIds().stream()
        .map(reports::get)
        .filter(
            report ->
                report != null && (report.getLastLogIndex() == 0 || report.getIsPossiblyOld()))
        .count();
  }

  /**
   * Returns whether so many voters have an empty or possibly old log that a commit may have been on
   * those alone. A group that is still being created has no commit to lose.
   */
  boolean hasLostQuorum() {
    return !isEveryLogEmpty()
        && countEmptyOrOldVoters() >= MIN_COMMIT_DISK_COUNT
        && !isBeingCreated();
  }

  /**
   * Returns the replicas from the other side of a rollback, which may hold commits that the best
   * log lacks. One that is a voter in neither log is skipped, because resumes do not wait for a
   * learner.
   *
   * <p>Returns none if nothing shows that their entries were committed. Each then keeps a copy of
   * its history, which is reported.
   */
  List<Integer> listDivergedNodeIds() {
    Lineage best = Lineage.fromReport(getBestReport());
    List<ReplicaReport> diverged =
        reports.values().stream()
            .filter(
                report ->
                    best.excludesEntryWithoutConsent(Lineage.fromReport(report).getLastEntry()))
            .filter(this::isVoterInEitherLog)
            .toList();
    if (diverged.size() < MIN_COMMIT_DISK_COUNT
        && diverged.stream()
            .allMatch(
                report -> best.mayHaveUncommittedTail(report) && best.mayLackCommitsOf(report))) {
      return List.of();
    }
    return diverged.stream().map(report -> report.getMember().getNodeId()).sorted().toList();
  }

  private boolean isVoterInEitherLog(ReplicaReport report) {
    return getVoterNodeIds().contains(report.getMember().getNodeId()) || isVoterInOwnLog(report);
  }

  static boolean isVoterInOwnLog(ReplicaReportOrBuilder report) {
    return report.getVotersList().stream()
        .anyMatch(voter -> voter.getNodeId() == report.getMember().getNodeId());
  }

  private boolean lacksWitnessedCommit() {
    ReplicaReport best = getBestReport();
    LogPosition end = LogPositions.create(best.getLastLogTerm(), best.getLastLogIndex());
    return Lineage.fromReport(best).excludesWitnessedCommit(witnesses)
        || LogPositions.ORDER.compare(end, witnesses.lastCommit()) < 0;
  }

  /** Returns whether the group may resume without an operator's consent. */
  boolean canRecoverAutomatically() {
    return isLossless() && witnesses.isSufficient();
  }

  /** Returns whether no voter and no witness that answered shows a loss. */
  boolean isLossless() {
    return isComplete()
        && !hasLostQuorum()
        && !lacksWitnessedCommit()
        && listDivergedNodeIds().isEmpty();
  }

  /** Returns the term in which the group starts from these reports. */
  long getNextTerm() {
    if (isFirstStart()) {
      return getHighestTerm() + 1;
    }
    return canRecoverAutomatically()
        ? Terms.getTermAfterResume(getHighestTerm())
        : Terms.getTermAfterForcedResume(Math.max(getHighestTerm(), getWitnessedTerm()));
  }

  /**
   * The lost commits may include forced resumes. The limit keeps a false witness from using up ids.
   */
  private long getWitnessedTerm() {
    return Math.min(witnesses.lastCommit().getTerm(), getHighestTerm() + MAX_WITNESSED_TERM_LEAD);
  }

  /** Returns whether the logs may lack commits, and no voter that the map names is awaited. */
  boolean needsConsent() {
    return isComplete()
        ? !isLossless()
        : replacesFormerVoters() && reports.keySet().containsAll(initialNodeIds);
  }

  /** Returns the voters with which the group starts from these reports. */
  SortedSet<Integer> getNextVoterNodeIds() {
    SortedSet<Integer> nodeIds = getVoterNodeIds();
    if (replacesFormerVoters()) {
      nodeIds.removeAll(listAbsentNodeIds());
      nodeIds.addAll(initialNodeIds);
    }
    return nodeIds;
  }

  /**
   * A restored log may name voters that have since left the group, and deleted their replicas or
   * left the cluster. If it has no majority without them, the map's voters replace them.
   */
  private boolean replacesFormerVoters() {
    return !isEveryLogEmpty()
        && !hasMajorityOf(getVoterNodeIds())
        && !initialNodeIds.containsAll(listAbsentNodeIds())
        && 2 * listAbsentNodeIds().stream().filter(initialNodeIds::contains).count()
            < getVoterNodeIds().size()
        && hasMajorityOf(initialNodeIds);
  }

  /** Returns whether the voters that answered are enough to commit, and to stop the others. */
  boolean hasMajority() {
    return !isEveryLogEmpty() && hasMajorityOf(getNextVoterNodeIds());
  }

  private boolean hasMajorityOf(Collection<Integer> nodeIds) {
    return 2 * nodeIds.stream().filter(reports::containsKey).count() > nodeIds.size();
  }

  boolean isResuming() {
    return reports.values().stream().anyMatch(ReplicaReport::getIsResuming);
  }

  /**
   * Returns whether enough voters still run under their identities to elect a leader. If the best
   * log knows none of them, it belongs to a lost history, from which the group must not resume.
   */
  boolean canElectLeader() {
    ReplicaReport best = getBestReport();
    return isElectable(best)
        || reports.values().stream()
            .filter(report -> Collections.disjoint(report.getVotersList(), best.getVotersList()))
            .anyMatch(this::isElectable);
  }

  private boolean isElectable(ReplicaReport report) {
    return hasRunningMajority(report.getVotersList())
        && (report.getOldVotersCount() == 0 || hasRunningMajority(report.getOldVotersList()));
  }

  private boolean hasRunningMajority(List<Member> voters) {
    long runningCount =
        reports.values().stream()
            .filter(report -> report.getIsRunning() && voters.contains(report.getMember()))
            .count();
    return 2 * runningCount > voters.size();
  }
}

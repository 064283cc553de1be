package io.homeward.consensus.membership;

import io.homeward.consensus.LogPositions;
import io.homeward.consensus.Terms;
import io.homeward.consensus.WitnessReport;
import io.homeward.protocol.consensus.LogLineage;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.consensus.ReplicaReportOrBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * The history of a log, as one segment per resume. Terms and indexes repeat after a rollback of the
 * disks, so only the segments' random ids tell whether one log continues another.
 *
 * @param segmentEnds the last entry of each segment, in ascending order. A {@code resume_id} of
 *     zero is unknown, and so is whatever precedes that segment.
 */
public record Lineage(List<LogPosition> segmentEnds) {
  private static final int MAX_SEGMENT_COUNT = 256;

  /** Omits the stored resumes from which the reported log has no entry. */
  public static Lineage fromReport(ReplicaReportOrBuilder report) {
    LogPosition.Builder lastEntry =
        LogPositions.create(report.getLastLogTerm(), report.getLastLogIndex()).toBuilder();
    long lastResumeNumber = Terms.getResumeNumber(lastEntry.getTerm());
    List<LogPosition> ends = new ArrayList<>();
    for (LogPosition end : report.getLineage().getSegmentEndsList()) {
      if (getResumeNumber(end) < lastResumeNumber) {
        ends.add(end);
      } else if (getResumeNumber(end) == lastResumeNumber) {
        lastEntry.setResumeId(end.getResumeId());
      }
    }
    ends.add(lastEntry.build());
    return new Lineage(ends);
  }

  /** Returns the id of the segment that {@code term} belongs to, or zero if it is unknown. */
  public static long getSegmentId(LogLineage stored, long term) {
    for (LogPosition end : stored.getSegmentEndsList().reversed()) {
      if (getResumeNumber(end) == Terms.getResumeNumber(term)) {
        return end.getResumeId();
      }
    }
    return 0;
  }

  public LogPosition getLastEntry() {
    return segmentEnds.getLast();
  }

  /** Returns what the replicas store when they resume from this log in {@code term}. */
  public LogLineage appendSegment(long term, long resumeId) {
    return LogLineage.newBuilder()
        .addAllSegmentEnds(listRetainedEnds())
        .addSegmentEnds(LogPosition.newBuilder().setTerm(term).setResumeId(resumeId))
        .build();
  }

  private List<LogPosition> listRetainedEnds() {
    return segmentEnds.subList(
        Math.max(0, segmentEnds.size() + 1 - MAX_SEGMENT_COUNT), segmentEnds.size());
  }

  /**
   * Returns whether {@code report} ends in a segment of this lineage, and has applied nothing
   * beyond that segment's end. A power cut leaves such a tail on a leader, whether or not it was
   * committed.
   */
  boolean mayHaveUncommittedTail(ReplicaReportOrBuilder report) {
    LogPosition entry = fromReport(report).getLastEntry();
    return report.hasAppliedIndex()
        && listRetainedEnds().stream()
            .anyMatch(
                end -> mayShareSegment(end, entry) && report.getAppliedIndex() <= end.getIndex());
  }

  /**
   * Returns whether the replica of {@code report} may be the only copy of commits whose loss nobody
   * has accepted. A learner's unapplied tail does not count, because no resume waits for a learner.
   */
  public boolean mayLackCommitsOf(ReplicaReportOrBuilder report) {
    return excludesEntryWithoutConsent(fromReport(report).getLastEntry())
        && (ReplicaReports.isVoterInOwnLog(report) || !mayHaveUncommittedTail(report));
  }

  /**
   * Returns whether {@code entry} is known to belong to another history. The last segment counts as
   * unbounded, because Raft reconciles the logs within it.
   */
  public boolean excludesEntry(LogPosition entry) {
    if (entry.getIndex() == 0 || segmentEnds.isEmpty()) {
      return false;
    }
    for (LogPosition end : segmentEnds) {
      if (getResumeNumber(end) == getResumeNumber(entry)) {
        return !mayShareSegment(end, entry)
            || (!end.equals(getLastEntry()) && LogPositions.ORDER.compare(entry, end) > 0);
      }
      if (getResumeNumber(end) > getResumeNumber(entry)) {
        return end.getResumeId() != 0 && !end.equals(segmentEnds.getFirst());
      }
    }
    return true;
  }

  /**
   * Like {@link #excludesEntry}, unless a forced resume has accepted the loss. That covers the ends
   * of earlier segments, but no segment of another history, which may be younger than the consent.
   */
  boolean excludesEntryWithoutConsent(LogPosition entry) {
    if (!excludesEntry(entry)) {
      return false;
    }
    boolean isLossAccepted =
        Terms.getForcedResumeCount(getLastEntry().getTerm())
                > Terms.getForcedResumeCount(entry.getTerm())
            && segmentEnds.stream().anyMatch(end -> mayShareSegment(end, entry));
    return !isLossAccepted;
  }

  /** Returns whether a witness has seen a commit of another history, and nobody has consented. */
  public boolean excludesWitnessedCommit(WitnessReport witnesses) {
    int forcedResumeCount = Terms.getForcedResumeCount(getLastEntry().getTerm());
    return witnesses.hasDivergedCommit()
        || witnesses.commits().stream()
            .filter(commit -> Terms.getForcedResumeCount(commit.getTerm()) >= forcedResumeCount)
            .map(commit -> commit.toBuilder().setResumeId(commit.getSegmentId()).build())
            .anyMatch(this::excludesEntry);
  }

  private static boolean mayShareSegment(LogPosition first, LogPosition second) {
    return getResumeNumber(first) == getResumeNumber(second)
        && (first.getResumeId() == second.getResumeId()
            || first.getResumeId() == 0
            || second.getResumeId() == 0);
  }

  private static long getResumeNumber(LogPosition position) {
    return Terms.getResumeNumber(position.getTerm());
  }
}

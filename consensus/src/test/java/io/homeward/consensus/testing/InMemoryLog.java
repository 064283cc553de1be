package io.homeward.consensus.testing;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.LeaderClock;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.Terms;
import io.homeward.consensus.membership.Lineage;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.testing.InMemoryConsensus.Connectivity;
import io.homeward.protocol.consensus.LogLineage;
import io.homeward.protocol.consensus.ReplicaReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The log and leader of one group of {@link InMemoryConsensus}. */
final class InMemoryLog {
  record Entry(EntryContext context, MessageLite command) {}

  /** {@code isReplicated} says that the leader had a quorum, so a successor may have the entry. */
  private record Proposal(Entry entry, long dueNanos, boolean isReplicated) {}

  private static final Duration ELECTION_DURATION = Duration.ofMillis(500);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);

  /** How long a deposed leader takes to hear of its successor, once it can. */
  private static final Duration DEPOSITION_NOTICE_DELAY = Duration.ofMillis(400);

  private final Scheduler scheduler;
  private final Duration commitDelay;
  private final @Nullable Connectivity connectivity;
  private final InMemoryVoters voters;
  private final List<Entry> committedEntries = new ArrayList<>();
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private final Map<Integer, InMemoryReplica<?, ?>> replicas = new TreeMap<>();
  private final Set<Integer> stalledNodeIds = new HashSet<>();
  private LogLineage storedLineage = LogLineage.getDefaultInstance();
  private long resumeCount;
  private long term;
  private long termStartNanos;
  private long lastQuorumNanos;
  private int leaderNodeId = Leadership.NO_LEADER;
  private boolean isAvailable = true;

  /** A majority of the voters has stopped, so the group waits for all of them, and resumes. */
  private boolean needsResume;

  /** Without {@code connectivity}, one running voter is a quorum and all news travel at once. */
  InMemoryLog(
      Scheduler scheduler,
      Duration commitDelay,
      @Nullable Connectivity connectivity,
      List<Integer> voterNodeIds) {
    this.scheduler = scheduler;
    this.commitDelay = commitDelay;
    this.connectivity = connectivity;
    voters = new InMemoryVoters(voterNodeIds);
    if (connectivity != null) {
      scheduler.scheduleRepeatedly(HEARTBEAT_INTERVAL, this::runHeartbeat);
    }
  }

  void addReplica(int nodeId, InMemoryReplica<?, ?> replica) {
    removeReplica(nodeId);
    replicas.put(nodeId, replica);
    replica.scheduleCatchUp();
    electIfLeaderless();
    advanceVoters();
  }

  void removeReplica(int nodeId) {
    InMemoryReplica<?, ?> removed = replicas.remove(nodeId);
    if (removed != null) {
      removed.stop();
      needsResume |= connectivity != null && !voters.hasMajority(replicas::containsKey);
    }
    if (leaderNodeId != Leadership.NO_LEADER && (nodeId == leaderNodeId || needsResume)) {
      deposeLeader();
    }
  }

  void setAvailable(boolean isAvailable) {
    this.isAvailable = isAvailable;
    if (isAvailable) {
      electIfLeaderless();
    } else {
      deposeLeader();
    }
  }

  boolean isStalled(int nodeId) {
    return stalledNodeIds.contains(nodeId);
  }

  void setStalled(int nodeId, boolean isStalled) {
    if (isStalled) {
      stalledNodeIds.add(nodeId);
    } else {
      stalledNodeIds.remove(nodeId);
    }
  }

  void setVoters(List<Integer> nodeIds) {
    voters.setTarget(nodeIds);
    advanceVoters();
  }

  void resume(int keptCommitCount, boolean isForced) {
    List<Entry> lostEntries = committedEntries.subList(keptCommitCount, committedEntries.size());
    checkState(lostEntries.isEmpty() || replicas.isEmpty(), "A replica has applied a lost entry");
    proposals.clear();
    if (!lostEntries.isEmpty()) {
      lostEntries.clear();
      term = committedEntries.isEmpty() ? 0 : committedEntries.getLast().context().term();
    }
    startSegment(isForced ? Terms.getTermAfterForcedResume(term) : Terms.getTermAfterResume(term));
    deposeLeader();
  }

  private void startSegment(long firstTerm) {
    term = firstTerm;
    storedLineage = getLineage().appendSegment(term, ++resumeCount);
    needsResume = false;
  }

  Lineage getLineage() {
    ReplicaReport.Builder report = ReplicaReport.newBuilder().setLineage(storedLineage);
    if (!committedEntries.isEmpty()) {
      EntryContext last = committedEntries.getLast().context();
      report.setLastLogTerm(last.term()).setLastLogIndex(last.index());
    }
    return Lineage.fromReport(report);
  }

  long getSegmentId(long entryTerm) {
    return Lineage.getSegmentId(storedLineage, entryTerm);
  }

  /** Has no effect if {@code nodeId} could not win an election. */
  void electLeader(int nodeId) {
    if (hasQuorum(nodeId)) {
      startTerm(nodeId);
    }
  }

  /** Returns the index that {@code command} will have, unless its leader is deposed first. */
  long append(LeaderClock clock, long epochMillis, MessageLite command) {
    long index = committedEntries.size() + proposals.size() + 1L;
    Duration delay = commitDelay.plus(getQuorumRoundTrip(leaderNodeId));
    proposals.add(
        new Proposal(
            new Entry(new EntryContext(term, index, clock.stampMillis(), epochMillis), command),
            scheduler.getNanoTime() + delay.toNanos(),
            hasQuorum(leaderNodeId)));
    scheduler.schedule(delay, this::commitDueProposals);
    return index;
  }

  /** Returns the round trip from {@code nodeId} to the nearest majority, or zero without one. */
  Duration getQuorumRoundTrip(int nodeId) {
    if (connectivity == null) {
      return Duration.ZERO;
    }
    return voters.getNodeIds().stream()
        .filter(voter -> areConnected(nodeId, voter))
        .map(voter -> connectivity.getRoundTrip(nodeId, voter))
        .sorted()
        .skip(voters.getNodeIds().size() / 2)
        .findFirst()
        .orElse(Duration.ZERO);
  }

  /** Returns whether {@code nodeId} exchanges messages with a majority of the voters. */
  boolean hasQuorum(int nodeId) {
    return connectivity == null
        || (!needsResume && voters.hasMajority(voter -> areConnected(nodeId, voter)));
  }

  /** Returns whether the replica on {@code nodeId} learns of the current term and its commits. */
  boolean isInformed(int nodeId, Leadership belief) {
    if (connectivity == null) {
      return true;
    }
    boolean isUnaware =
        belief.isLeader()
            && belief.term() != term
            && scheduler.getNanoTime() - termStartNanos < DEPOSITION_NOTICE_DELAY.toNanos();
    return leaderNodeId != Leadership.NO_LEADER
        && areConnected(leaderNodeId, nodeId)
        && !isUnaware
        && !stalledNodeIds.contains(nodeId);
  }

  List<Entry> getCommittedEntries() {
    return committedEntries;
  }

  InMemoryVoters getVoters() {
    return voters;
  }

  boolean isRunning(int nodeId) {
    return replicas.containsKey(nodeId);
  }

  long getTerm() {
    return term;
  }

  int getLeaderNodeId() {
    return leaderNodeId;
  }

  KeyValueReader getLatestState() {
    return replicas.values().stream()
        .max(Comparator.comparingLong(replica -> replica.getStatus().appliedIndex()))
        .orElseThrow()
        .getLocalState();
  }

  private void runHeartbeat() {
    long nowNanos = scheduler.getNanoTime();
    if (leaderNodeId != Leadership.NO_LEADER && hasQuorum(leaderNodeId)) {
      lastQuorumNanos = nowNanos;
      commitDueProposals();
      advanceVoters();
    } else if (nowNanos - lastQuorumNanos >= ELECTION_DURATION.toNanos()) {
      if (leaderNodeId != Leadership.NO_LEADER) {
        startTerm(Leadership.NO_LEADER);
      }
      electIfLeaderless();
    }
    replicas.values().forEach(replica -> replica.handleHeartbeat(HEARTBEAT_INTERVAL));
  }

  private void commitDueProposals() {
    if (!isProposalDue() || !hasQuorum(leaderNodeId)) {
      return;
    }
    while (isProposalDue()) {
      committedEntries.add(proposals.remove().entry());
    }
    replicas.values().forEach(InMemoryReplica::scheduleCatchUp);
  }

  private boolean isProposalDue() {
    return !proposals.isEmpty() && proposals.element().dueNanos() <= scheduler.getNanoTime();
  }

  private void advanceVoters() {
    if (leaderNodeId != Leadership.NO_LEADER && hasQuorum(leaderNodeId)) {
      voters.advance(nodeId -> areConnected(leaderNodeId, nodeId));
      if (!voters.getNodeIds().contains(leaderNodeId)) {
        deposeLeader();
      }
    }
  }

  private boolean areConnected(int firstNodeId, int secondNodeId) {
    return isRunning(firstNodeId)
        && isRunning(secondNodeId)
        && (connectivity == null
            || (connectivity.canSend(firstNodeId, secondNodeId)
                && connectivity.canSend(secondNodeId, firstNodeId)));
  }

  private void startTerm(int nodeId) {
    proposals.stream()
        .limit((proposals.size() + 1) / 2)
        .takeWhile(Proposal::isReplicated)
        .forEach(proposal -> committedEntries.add(proposal.entry()));
    proposals.clear();
    term++;
    termStartNanos = scheduler.getNanoTime();
    lastQuorumNanos = termStartNanos;
    leaderNodeId = nodeId;
    replicas.values().forEach(InMemoryReplica::scheduleCatchUp);
  }

  private void deposeLeader() {
    startTerm(Leadership.NO_LEADER);
    scheduler.schedule(ELECTION_DURATION, this::electIfLeaderless);
  }

  private void electIfLeaderless() {
    if (!isAvailable || leaderNodeId != Leadership.NO_LEADER) {
      return;
    }
    List<Integer> nodeIds = voters.getNodeIds();
    if (needsResume && nodeIds.stream().allMatch(id -> areConnected(nodeIds.getFirst(), id))) {
      startSegment(Terms.getTermAfterResume(term));
    }
    nodeIds.stream()
        .filter(nodeId -> isRunning(nodeId) && hasQuorum(nodeId))
        .findFirst()
        .ifPresent(this::startTerm);
  }
}

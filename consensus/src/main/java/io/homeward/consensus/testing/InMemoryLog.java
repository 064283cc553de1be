package io.homeward.consensus.testing;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.LeaderClock;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.Terms;
import io.homeward.consensus.store.KeyValueReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/** The log and leader of one group of {@link InMemoryConsensus}. */
final class InMemoryLog {
  record Entry(EntryContext context, MessageLite command) {}

  private static final Duration ELECTION_DURATION = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final Duration commitDelay;
  private final List<Entry> committedEntries = new ArrayList<>();
  private final Queue<Entry> entriesInFlight = new ArrayDeque<>();
  private final Map<Integer, InMemoryReplica<?, ?>> replicas = new TreeMap<>();
  private List<Integer> voterNodeIds;
  private long term;
  private int leaderNodeId = Leadership.NO_LEADER;
  private boolean isAvailable = true;

  InMemoryLog(Scheduler scheduler, Duration commitDelay, List<Integer> voterNodeIds) {
    this.scheduler = scheduler;
    this.commitDelay = commitDelay;
    this.voterNodeIds = voterNodeIds;
  }

  void addReplica(int nodeId, InMemoryReplica<?, ?> replica) {
    removeReplica(nodeId);
    replicas.put(nodeId, replica);
    replica.scheduleCatchUp();
    electIfLeaderless();
  }

  void removeReplica(int nodeId) {
    InMemoryReplica<?, ?> removed = replicas.remove(nodeId);
    if (removed != null) {
      removed.stop();
    }
    if (nodeId == leaderNodeId) {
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

  void setVoters(List<Integer> nodeIds) {
    voterNodeIds = nodeIds.stream().sorted().toList();
    if (!voterNodeIds.contains(leaderNodeId)) {
      deposeLeader();
    }
  }

  void resume(int keptCommitCount, boolean isForced) {
    List<Entry> lostEntries = committedEntries.subList(keptCommitCount, committedEntries.size());
    checkState(lostEntries.isEmpty() || replicas.isEmpty(), "A replica has applied a lost entry");
    entriesInFlight.clear();
    if (!lostEntries.isEmpty()) {
      lostEntries.clear();
      term = committedEntries.isEmpty() ? 0 : committedEntries.getLast().context().term();
    }
    term = isForced ? Terms.getTermAfterForcedResume(term) : Terms.getTermAfterResume(term);
    deposeLeader();
  }

  void electLeader(int nodeId) {
    for (int count = (entriesInFlight.size() + 1) / 2; count > 0; count--) {
      committedEntries.add(entriesInFlight.remove());
    }
    entriesInFlight.clear();
    term++;
    leaderNodeId = nodeId;
    replicas.values().forEach(InMemoryReplica::scheduleCatchUp);
  }

  /** Returns the index that {@code command} will have, unless its leader is deposed first. */
  long append(LeaderClock clock, long epochMillis, MessageLite command) {
    long index = committedEntries.size() + entriesInFlight.size() + 1L;
    entriesInFlight.add(
        new Entry(new EntryContext(term, index, clock.stampMillis(), epochMillis), command));
    scheduler.schedule(
        commitDelay,
        () -> {
          if (term == clock.term()) {
            committedEntries.add(entriesInFlight.remove());
            replicas.values().forEach(InMemoryReplica::scheduleCatchUp);
          }
        });
    return index;
  }

  List<Entry> getCommittedEntries() {
    return committedEntries;
  }

  List<Integer> getVoterNodeIds() {
    return voterNodeIds;
  }

  List<Integer> listStoppedVoterNodeIds() {
    return voterNodeIds.stream().filter(nodeId -> !replicas.containsKey(nodeId)).toList();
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

  private void deposeLeader() {
    electLeader(Leadership.NO_LEADER);
    scheduler.schedule(ELECTION_DURATION, this::electIfLeaderless);
  }

  private void electIfLeaderless() {
    if (isAvailable && leaderNodeId == Leadership.NO_LEADER) {
      voterNodeIds.stream().filter(replicas::containsKey).findFirst().ifPresent(this::electLeader);
    }
  }
}

package io.homeward.cluster.group;

import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;

import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.health.SlownessDetector;
import io.homeward.cluster.topology.GroupPlacements;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupStatus;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands over this node's leaderships: all of them before it leaves or restarts or while it is slow,
 * those whose voters cannot call it, and otherwise one at a time. A busy home spreads its leaders
 * evenly. A calm one with few shards gathers them, because leaders on one node share packets, syncs
 * and wake-ups. See journal/decisions/gathered-leaders.md. Runs on one scheduler.
 */
public final class LeaderBalancer {
  private enum Goal {
    SPREAD,
    STAY,
    GATHER
  }

  private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);

  /** Covers the delay until heartbeats show a transfer, and keeps a flapping node from leading. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(3);

  /** In small requests per second of a whole home. Between the two rates, leaders stay. */
  private static final int MIN_BUSY_RATE = 24_000;

  private static final int MAX_CALM_RATE = 16_000;

  /** Keeps recurring bursts from moving the leaders back and forth. */
  private static final Duration CALM_DURATION = Duration.ofMinutes(5);

  /** A home with more shards is built for a load that one node should not receive even briefly. */
  private static final int MAX_GATHERED_SHARD_COUNT = 4;

  /** Covers the detection of a slowness that begins with a leadership. */
  private static final Duration NEW_LEADER_DURATION = Duration.ofSeconds(8);

  /** A slowness that has followed the leadership from another node is caused by the load. */
  private static final Duration INHERITED_SLOWNESS_DURATION = Duration.ofMinutes(5);

  /** The rounds in which a planned successor leads only one shard. */
  private static final int WARM_UP_ROUND_COUNT = 2;

  private final int nodeId;
  private final ClusterView view;
  private final HealthTable health;
  private final SlownessDetector slowness;
  private final LocalGroups groups;
  private final InboundReachability reachability;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<Integer, Long> lastChangeNanosByNodeId = new HashMap<>();
  private Goal goal = Goal.STAY;
  private long gatherAfterNanos;
  private int busyRoundCount;
  private int handOverRoundCount;
  private int previousLedGroupCount;
  private long lastElectionNanos;
  private boolean wasSlow;
  private long leadWhileSlowUntilNanos;

  public LeaderBalancer(
      int nodeId,
      ClusterView view,
      HealthTable health,
      SlownessDetector slowness,
      LocalGroups groups,
      InboundReachability reachability,
      Scheduler scheduler,
      RandomGenerator random) {
    this.nodeId = nodeId;
    this.view = view;
    this.health = health;
    this.slowness = slowness;
    this.groups = groups;
    this.reachability = reachability;
    this.scheduler = scheduler;
    this.random = random;
    gatherAfterNanos = scheduler.getNanoTime();
    lastElectionNanos = gatherAfterNanos;
    leadWhileSlowUntilNanos = gatherAfterNanos;
    health.addListener(scheduler, this::recordChange);
  }

  public void balanceLeaders() {
    List<Integer> ledGroupIds = groups.getLedGroupIds();
    reachability.probeVoters(ledGroupIds);
    goal = chooseGoal();
    boolean isNewLeader = ledGroupIds.size() > previousLedGroupCount;
    previousLedGroupCount = ledGroupIds.size();
    if (isNewLeader) {
      lastElectionNanos = scheduler.getNanoTime();
      // The last report of a slow predecessor may be older than its slowness.
      recordChange(nodeId);
      // For one election timeout, Raft also takes a dead predecessor for a live voter.
      return;
    }
    if (isTooSlowToLead()) {
      ledGroupIds.forEach(this::handOverLeadership);
      return;
    }
    if (!canLead(nodeId)) {
      handOverGradually(ledGroupIds);
      return;
    }
    handOverRoundCount = 0;
    List<Integer> unreachableGroupIds =
        ledGroupIds.stream().filter(reachability::isUnreachableInGroup).toList();
    if (!unreachableGroupIds.isEmpty()) {
      LOG.warn("Most voters of groupIds={} cannot call this node's RPC port", unreachableGroupIds);
      unreachableGroupIds.forEach(this::handOverLeadership);
      return;
    }
    List<Integer> ledShardIds = ledGroupIds.stream().filter(id -> id != MAP_GROUP_ID).toList();
    if (ledShardIds.isEmpty() || !isSettled(nodeId)) {
      return;
    }
    int shardCount = ledShardIds.size();
    int shardId = ledShardIds.get(random.nextInt(shardCount));
    if (goal == Goal.SPREAD) {
      offerLeadership(shardId, shardCount - 2);
    } else if (goal == Goal.GATHER) {
      gatherLeadership(shardId, shardCount);
    }
  }

  /** Saves the wait for the next round, unless this node has only just been elected. */
  public void handOverIfSlow() {
    List<Integer> ledGroupIds = groups.getLedGroupIds();
    if (ledGroupIds.size() <= previousLedGroupCount && isSettled(nodeId) && isTooSlowToLead()) {
      ledGroupIds.forEach(this::handOverLeadership);
    }
  }

  /**
   * A successor's code has never run, and delays its first commits. So one of the gathered shards
   * goes first, and the others follow once that has compiled the code.
   */
  private void handOverGradually(List<Integer> ledGroupIds) {
    int roundIndex = handOverRoundCount++;
    if (goal != Goal.GATHER || ledGroupIds.size() == 1 || roundIndex >= WARM_UP_ROUND_COUNT) {
      ledGroupIds.forEach(this::handOverLeadership);
    } else if (roundIndex == 0) {
      ledGroupIds.stream().max(Integer::compare).ifPresent(this::handOverLeadership);
    }
  }

  /** Also records when the slowness begins. */
  private boolean isTooSlowToLead() {
    long nowNanos = scheduler.getNanoTime();
    boolean isSlow = SlownessDetector.isSlowLeader(slowness.getDelays());
    if (isSlow
        && !wasSlow
        && nowNanos - lastElectionNanos < NEW_LEADER_DURATION.toNanos()
        && isAnotherIndexNodeSlow()) {
      leadWhileSlowUntilNanos = nowNanos + INHERITED_SLOWNESS_DURATION.toNanos();
    }
    if (!isSlow) {
      leadWhileSlowUntilNanos = nowNanos;
    }
    wasSlow = isSlow;
    return slowness.isSlowLeaderNow() && nowNanos - leadWhileSlowUntilNanos >= 0;
  }

  private boolean isAnotherIndexNodeSlow() {
    return view.getSnapshot().getActiveNodes(getRegion(), Role.ROLE_INDEX).stream()
        .anyMatch(node -> node.getId() != nodeId && isSlow(node.getId()));
  }

  private boolean isSlow(int peerNodeId) {
    return SlownessDetector.isSlowLeader(health.getDelays(peerNodeId));
  }

  private String getRegion() {
    return view.getSnapshot().findNode(nodeId).map(Node::getRegion).orElse("");
  }

  private Goal chooseGoal() {
    ClusterSnapshot snapshot = view.getSnapshot();
    String region = getRegion();
    long rate =
        snapshot.getNodes(region).stream()
            .mapToLong(node -> health.getLeaderRequestRate(node.getId()))
            .sum();
    // One report may include the backlog of a pause.
    busyRoundCount = rate >= MIN_BUSY_RATE ? busyRoundCount + 1 : 0;
    if (busyRoundCount >= 2) {
      gatherAfterNanos = scheduler.getNanoTime() + CALM_DURATION.toNanos();
      return Goal.SPREAD;
    }
    if (snapshot.getShards(region).size() > MAX_GATHERED_SHARD_COUNT) {
      return Goal.SPREAD;
    }
    return rate <= MAX_CALM_RATE && scheduler.getNanoTime() - gatherAfterNanos >= 0
        ? Goal.GATHER
        : Goal.STAY;
  }

  /** Gathered leaders move to one successor, since each further transfer delays commits. */
  private void handOverLeadership(int groupId) {
    if (goal == Goal.GATHER && groupId != MAP_GROUP_ID) {
      gatherLeadership(groupId, /* ownShardCount= */ -1);
    } else {
      offerLeadership(groupId, Long.MAX_VALUE);
    }
  }

  /** Hands over to the voter with the most shards, or with as many and a lower id. */
  private void gatherLeadership(int shardId, int ownShardCount) {
    Comparator<Integer> attraction =
        Comparator.<Integer>comparingLong(id -> id == nodeId ? ownShardCount : countLedShards(id))
            .thenComparing(Comparator.reverseOrder());
    groups
        .getStatus(shardId)
        .thenAcceptAsync(
            status ->
                listTargets(status)
                    .max(attraction)
                    .filter(voter -> attraction.compare(voter, nodeId) > 0)
                    .ifPresent(target -> transferLeadership(shardId, target)),
            scheduler);
  }

  private void offerLeadership(int groupId, long maxTargetShardCount) {
    groups
        .getStatus(groupId)
        .thenAcceptAsync(
            status ->
                chooseTarget(status)
                    .filter(target -> countLedShards(target) <= maxTargetShardCount)
                    .ifPresent(target -> transferLeadership(groupId, target)),
            scheduler);
  }

  private Optional<Integer> chooseTarget(GroupStatus status) {
    int rotation = random.nextInt(GroupPlacements.VOTER_COUNT);
    List<Integer> voters = status.voterNodeIds();
    return listTargets(status)
        .min(
            Comparator.comparingLong(this::countLedShards)
                .thenComparingInt(voter -> (voters.indexOf(voter) + rotation) % voters.size()));
  }

  private Stream<Integer> listTargets(GroupStatus status) {
    List<Integer> targets =
        status.voterNodeIds().stream()
            .filter(voter -> voter != nodeId && status.targetVoterNodeIds().contains(voter))
            .filter(voter -> !status.unavailableNodeIds().contains(voter))
            .filter(
                voter -> health.getHealth(voter).isAlive() && canLead(voter) && isSettled(voter))
            .toList();
    // A node that leaves or restarts needs a successor, even a slow one.
    Predicate<Integer> isSlowTarget =
        voter -> isSlow(voter) || status.laggingNodeIds().contains(voter);
    boolean acceptsSlowTarget = !canLead(nodeId) && targets.stream().allMatch(isSlowTarget);
    return targets.stream().filter(voter -> acceptsSlowTarget || !isSlowTarget.test(voter));
  }

  private void transferLeadership(int groupId, int targetNodeId) {
    LOG.info("Transferring the leadership of group={} to nodeId={}", groupId, targetNodeId);
    recordChange(nodeId);
    groups.transferLeadership(groupId, targetNodeId);
  }

  private boolean canLead(int candidateNodeId) {
    Optional<Node> node = view.getSnapshot().findNode(candidateNodeId);
    return node.isPresent()
        && node.get().getState() == NodeState.NODE_STATE_ACTIVE
        && !node.get().getIsRestartImminent();
  }

  private long countLedShards(int leaderNodeId) {
    return health.getLedGroupIds(leaderNodeId).stream().filter(id -> id != MAP_GROUP_ID).count();
  }

  private void recordChange(int changedNodeId) {
    lastChangeNanosByNodeId.put(changedNodeId, scheduler.getNanoTime());
  }

  private boolean isSettled(int candidateNodeId) {
    Long changeNanos = lastChangeNanosByNodeId.get(candidateNodeId);
    return changeNanos == null
        || scheduler.getNanoTime() - changeNanos >= SETTLING_DURATION.toNanos();
  }
}

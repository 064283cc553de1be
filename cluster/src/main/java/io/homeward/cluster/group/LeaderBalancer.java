package io.homeward.cluster.group;

import static io.homeward.cluster.view.ClusterSnapshot.MAP_GROUP_ID;

import io.homeward.cluster.health.HealthTable;
import io.homeward.cluster.topology.GroupPlacements;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupStatus;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands over this node's leaderships: all of them before it leaves or restarts, those whose voters
 * cannot call it, and otherwise one at a time to a voter that leads at least two shards fewer. Runs
 * on one scheduler.
 */
public final class LeaderBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);

  /** Covers the delay until heartbeats show a transfer, and keeps a flapping node from leading. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(3);

  private final int nodeId;
  private final ClusterView view;
  private final HealthTable health;
  private final LocalGroups groups;
  private final InboundReachability reachability;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<Integer, Long> lastChangeNanosByNodeId = new HashMap<>();

  public LeaderBalancer(
      int nodeId,
      ClusterView view,
      HealthTable health,
      LocalGroups groups,
      InboundReachability reachability,
      Scheduler scheduler,
      RandomGenerator random) {
    this.nodeId = nodeId;
    this.view = view;
    this.health = health;
    this.groups = groups;
    this.reachability = reachability;
    this.scheduler = scheduler;
    this.random = random;
    health.addListener(scheduler, this::recordChange);
  }

  public void balanceLeaders() {
    List<Integer> ledGroupIds = groups.getLedGroupIds();
    reachability.probeVoters(ledGroupIds);
    if (!canLead(nodeId)) {
      ledGroupIds.forEach(groupId -> offerLeadership(groupId, Long.MAX_VALUE));
      return;
    }
    List<Integer> unreachableGroupIds =
        ledGroupIds.stream().filter(reachability::isUnreachableInGroup).toList();
    if (!unreachableGroupIds.isEmpty()) {
      LOG.warn("Most voters of groupIds={} cannot call this node's RPC port", unreachableGroupIds);
      unreachableGroupIds.forEach(groupId -> offerLeadership(groupId, Long.MAX_VALUE));
      return;
    }
    List<Integer> ledShardIds = ledGroupIds.stream().filter(id -> id != MAP_GROUP_ID).toList();
    if (ledShardIds.size() >= 2 && isSettled(nodeId)) {
      offerLeadership(ledShardIds.get(random.nextInt(ledShardIds.size())), ledShardIds.size() - 2);
    }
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
    return voters.stream()
        .filter(voter -> voter != nodeId && status.targetVoterNodeIds().contains(voter))
        .filter(voter -> !status.unavailableNodeIds().contains(voter))
        .filter(voter -> health.getHealth(voter).isAlive() && canLead(voter) && isSettled(voter))
        .min(
            Comparator.comparingLong(this::countLedShards)
                .thenComparingInt(voter -> (voters.indexOf(voter) + rotation) % voters.size()));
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

package io.homeward.consensus.membership;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.jraft.RaftNode;
import io.homeward.consensus.membership.MembershipPlanner.AddVoter;
import io.homeward.consensus.membership.MembershipPlanner.Change;
import io.homeward.consensus.membership.MembershipPlanner.RemoveVoter;
import io.homeward.consensus.membership.MembershipPlanner.SetLearners;
import io.homeward.consensus.membership.MembershipPlanner.TransferLeadership;
import io.homeward.protocol.consensus.AppliedState;
import io.homeward.protocol.consensus.JoinRequest;
import io.homeward.protocol.consensus.JoinResponse;
import io.homeward.protocol.consensus.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a group's voters toward the target, for as long as this replica leads. */
public final class MembershipReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipReconciler.class);
  private static final Duration JOINER_TIMEOUT = Duration.ofSeconds(10);

  /** A joiner has caught up when it has applied what the leader had at most this long ago. */
  private static final Duration MAX_JOINER_LAG = Duration.ofSeconds(1);

  private static final class Joiner {
    final Member member;
    long lastRequestNanos;
    long goalIndex;
    long goalNanos;
    boolean isCaughtUp;

    Joiner(Member member) {
      this.member = member;
    }
  }

  private final int groupId;
  private final Scheduler scheduler;
  private final RaftNode node;
  private final Supplier<AppliedState> getAppliedState;
  private final Map<Integer, Joiner> joinersByNodeId = new TreeMap<>();
  private @Nullable Change runningChange;
  private boolean isClosed;

  public MembershipReconciler(
      int groupId, Scheduler scheduler, RaftNode node, Supplier<AppliedState> getAppliedState) {
    this.groupId = groupId;
    this.scheduler = scheduler;
    this.node = node;
    this.getAppliedState = getAppliedState;
  }

  public JoinResponse handleJoin(JoinRequest request) {
    Member member = request.getMember();
    AppliedState state = getAppliedState.get();
    if (!state.getTargetVoterNodeIdsList().contains(member.getNodeId())) {
      return JoinResponse.getDefaultInstance();
    }
    long nowNanos = scheduler.getNanoTime();
    Joiner joiner = joinersByNodeId.get(member.getNodeId());
    if (joiner == null || !joiner.member.equals(member)) {
      joiner = new Joiner(member);
      joinersByNodeId.put(member.getNodeId(), joiner);
    }
    if (joiner.goalIndex == 0 || nowNanos - joiner.goalNanos > MAX_JOINER_LAG.toNanos()) {
      joiner.goalIndex = state.getAppliedIndex();
      joiner.goalNanos = nowNanos;
    }
    joiner.lastRequestNanos = nowNanos;
    joiner.isCaughtUp |= request.getAppliedIndex() >= joiner.goalIndex;
    reconcile();
    return JoinResponse.newBuilder().setIsAdmitted(true).build();
  }

  /** Returns whether some replica still needs the log that follows the latest snapshot. */
  public boolean hasLaggingJoiner() {
    return joinersByNodeId.values().stream().anyMatch(joiner -> !joiner.isCaughtUp);
  }

  /** Returns the voters, with the change that JRaft has not committed yet. */
  public VoterState getVoterState() {
    return new VoterState(node.listVoters(), node.listLiveVoters(), runningChange);
  }

  public boolean isAddingVoter() {
    return runningChange instanceof AddVoter;
  }

  /** Starts the next change, if one is due and none is running. */
  public void reconcile() {
    if (runningChange != null || isClosed) {
      return;
    }
    List<Integer> targetNodeIds = getAppliedState.get().getTargetVoterNodeIdsList();
    List<Member> voters = node.listVoters();
    long oldestNanos = scheduler.getNanoTime() - JOINER_TIMEOUT.toNanos();
    joinersByNodeId
        .values()
        .removeIf(
            joiner ->
                joiner.lastRequestNanos - oldestNanos < 0
                    || voters.contains(joiner.member)
                    || !targetNodeIds.contains(joiner.member.getNodeId()));
    new MembershipPlanner(
            node.getMember(),
            targetNodeIds,
            voters,
            node.listLiveVoters(),
            node.listLearners(),
            joinersByNodeId.values().stream().map(joiner -> joiner.member).toList(),
            joinersByNodeId.values().stream()
                .filter(joiner -> joiner.isCaughtUp)
                .map(joiner -> joiner.member)
                .toList())
        .planChange()
        .ifPresent(this::startChange);
  }

  public void close() {
    isClosed = true;
  }

  private void startChange(Change change) {
    runningChange = change;
    CompletableFuture<Void> result =
        switch (change) {
          case SetLearners(var learners) -> node.setLearners(learners);
          case AddVoter(var member) -> logChange("adds the voter", member, node.addVoter(member));
          case RemoveVoter(var member) ->
              logChange("removes the voter", member, node.removeVoter(member));
          case TransferLeadership(var member) ->
              logChange("passes its leadership", member, node.transferLeadership(member));
        };
    Futures.completeOn(scheduler, result)
        .whenComplete(
            (_, failure) -> {
              runningChange = null;
              if (failure == null) {
                reconcile();
                return;
              }
              UnexpectedFailures.report(failure);
              LOG.info("Group {} will retry a membership change: {}", groupId, failure.toString());
              if (change instanceof AddVoter(var member)) {
                // It may have died, and must not keep the other joiners waiting.
                joinersByNodeId.remove(member.getNodeId());
              }
            });
  }

  private CompletableFuture<Void> logChange(
      String action, Member member, CompletableFuture<Void> result) {
    LOG.info("Group {} {}: nodeId={}", groupId, action, member.getNodeId());
    return result;
  }
}

package io.homeward.consensus.membership;

import io.homeward.protocol.consensus.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A leader's view of its group, from which the next membership change follows. Each change adds or
 * removes one voter, and the voters never number less than the target minus one.
 *
 * @param joiners the replicas of target nodes that ask to become voters, one per node
 * @param caughtUpJoiners those of {@code joiners} whose state is nearly current
 */
record MembershipPlanner(
    Member leader,
    List<Integer> targetNodeIds,
    List<Member> voters,
    List<Member> liveVoters,
    List<Member> learners,
    List<Member> joiners,
    List<Member> caughtUpJoiners) {

  sealed interface Change {}

  record SetLearners(List<Member> learners) implements Change {}

  record AddVoter(Member member) implements Change {}

  record RemoveVoter(Member member) implements Change {}

  record TransferLeadership(Member member) implements Change {}

  Optional<Change> planChange() {
    if (targetNodeIds.isEmpty()) {
      return Optional.empty();
    }
    return planRemoval().or(this::planAddition);
  }

  private Optional<Change> planRemoval() {
    List<Member> candidates =
        voters.stream()
            .filter(
                voter ->
                    isSuperseded(voter)
                        ? voters.size() >= targetNodeIds.size()
                        : !targetNodeIds.contains(voter.getNodeId())
                            && voters.size() > targetNodeIds.size())
            .filter(this::keepsLiveMajorityWithout)
            // False sorts first: dead voters, then live followers, then the leader.
            .sorted(
                Comparator.<Member, Boolean>comparing(liveVoters::contains)
                    .thenComparing(leader::equals))
            .toList();
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    if (!candidates.getFirst().equals(leader)) {
      return Optional.of(new RemoveVoter(candidates.getFirst()));
    }
    return liveVoters.stream()
        .filter(voter -> targetNodeIds.contains(voter.getNodeId()))
        .findFirst()
        .map(TransferLeadership::new);
  }

  /**
   * Returns whether {@code voter} is an earlier replica instance of a replica that has caught up.
   */
  private boolean isSuperseded(Member voter) {
    // A voter counts as live for a moment after its death, so a joiner overrides that.
    List<Member> successors = liveVoters.contains(voter) ? List.of() : liveVoters;
    return Stream.concat(caughtUpJoiners.stream(), successors.stream())
        .anyMatch(other -> other.getNodeId() == voter.getNodeId() && !other.equals(voter));
  }

  private boolean keepsLiveMajorityWithout(Member voter) {
    int liveCount = liveVoters.size() - (liveVoters.contains(voter) ? 1 : 0);
    return liveCount > (voters.size() - 1) / 2;
  }

  /** JRaft cannot promote a learner, so a joiner that has caught up first stops being one. */
  private Optional<Change> planAddition() {
    List<Member> waiting = joiners.stream().filter(joiner -> !voters.contains(joiner)).toList();
    List<Member> lagging =
        waiting.stream().filter(joiner -> !caughtUpJoiners.contains(joiner)).toList();
    if (!Set.copyOf(lagging).equals(Set.copyOf(learners))) {
      return Optional.of(new SetLearners(lagging));
    }
    return waiting.stream().filter(caughtUpJoiners::contains).findFirst().map(AddVoter::new);
  }
}

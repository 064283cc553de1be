package io.homeward.consensus.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.membership.MembershipPlanner.AddVoter;
import io.homeward.consensus.membership.MembershipPlanner.Change;
import io.homeward.consensus.membership.MembershipPlanner.RemoveVoter;
import io.homeward.consensus.membership.MembershipPlanner.SetLearners;
import io.homeward.consensus.membership.MembershipPlanner.TransferLeadership;
import io.homeward.protocol.consensus.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipPlannerTest {
  private final List<Member> voters = new ArrayList<>(createMembers(1, 1, 2, 3, 4, 5));
  private final List<Member> liveVoters = new ArrayList<>(voters);
  private List<Integer> targetNodeIds = List.of(1, 2, 3, 4, 5);
  private List<Member> learners = List.of();

  @Test
  void keepsADeadVoterUntilItsSuccessorHasCaughtUp() {
    liveVoters.removeLast();
    List<Member> joiners = createMembers(2, 5);

    assertThat(applyChanges(joiners, List.of())).containsExactly(new SetLearners(joiners));
    assertThat(applyChanges(joiners, joiners))
        .containsExactly(
            new RemoveVoter(createMember(1, 5)),
            new SetLearners(List.of()),
            new AddVoter(joiners.getFirst()));
  }

  @Test
  void replacesTwoVotersWithoutFallingBelowFour() {
    liveVoters.removeAll(createMembers(1, 4, 5));
    List<Member> joiners = createMembers(2, 4, 5);

    assertThat(applyChanges(joiners, joiners))
        .containsExactly(
            new RemoveVoter(createMember(1, 4)),
            new AddVoter(createMember(2, 4)),
            new RemoveVoter(createMember(1, 5)),
            new AddVoter(createMember(2, 5)));
  }

  @Test
  void removesAVoterThatRestartedBeforeItsDeathWasNoticed() {
    List<Member> joiners = createMembers(2, 3);

    assertThat(applyChanges(joiners, joiners))
        .containsExactly(new RemoveVoter(createMember(1, 3)), new AddVoter(createMember(2, 3)));
  }

  @Test
  void addsFirstWhenOnlyFourVotersAreLeft() {
    voters.removeLast();
    liveVoters.removeAll(createMembers(1, 4, 5));
    List<Member> joiners = createMembers(2, 4);

    assertThat(applyChanges(joiners, joiners))
        .containsExactly(new AddVoter(createMember(2, 4)), new RemoveVoter(createMember(1, 4)));
  }

  @Test
  void removesDeadVotersFirstAndHandsOverBeforeItLeaves() {
    targetNodeIds = List.of(2, 3, 6, 7, 8);
    liveVoters.removeLast();
    List<Member> joiners = createMembers(1, 6, 7, 8);

    assertThat(applyChanges(joiners, joiners))
        .containsExactly(
            new AddVoter(createMember(1, 6)),
            new RemoveVoter(createMember(1, 5)),
            new AddVoter(createMember(1, 7)),
            new RemoveVoter(createMember(1, 4)),
            new AddVoter(createMember(1, 8)),
            new TransferLeadership(createMember(1, 2)));
  }

  /** Returns the changes of the leader on node 1, until it has none or hands over. */
  private List<Change> applyChanges(List<Member> joiners, List<Member> caughtUpJoiners) {
    List<Change> changes = new ArrayList<>();
    while (true) {
      Optional<Change> change =
          new MembershipPlanner(
                  createMember(1, 1),
                  targetNodeIds,
                  voters,
                  liveVoters,
                  learners,
                  joiners,
                  caughtUpJoiners)
              .planChange();
      if (change.isEmpty()) {
        return changes;
      }
      changes.add(change.get());
      switch (change.get()) {
        case SetLearners(var members) -> learners = members;
        case AddVoter(var member) -> List.of(voters, liveVoters).forEach(list -> list.add(member));
        case RemoveVoter(var member) ->
            List.of(voters, liveVoters).forEach(list -> list.remove(member));
        case TransferLeadership _ -> {
          return changes;
        }
      }
    }
  }

  private static List<Member> createMembers(long instanceId, int... nodeIds) {
    return IntStream.of(nodeIds).mapToObj(nodeId -> createMember(instanceId, nodeId)).toList();
  }

  private static Member createMember(long instanceId, int nodeId) {
    return Member.newBuilder().setNodeId(nodeId).setInstanceId(instanceId).build();
  }
}

package io.homeward.consensus.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.membership.MembershipPlanner.AddVoter;
import io.homeward.consensus.membership.MembershipPlanner.RemoveVoter;
import io.homeward.protocol.consensus.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoterStateTest {
  private static final Member LEADER = Member.newBuilder().setNodeId(1).build();
  private static final Member OLD_IDENTITY = Member.newBuilder().setNodeId(2).build();
  private static final Member NEW_IDENTITY = OLD_IDENTITY.toBuilder().setInstanceId(1).build();
  private static final List<Member> LIVE_VOTERS = List.of(LEADER, NEW_IDENTITY);

  @Test
  void addedVoterIsAvailableOnlyAfterTheChangeIsCommitted() {
    var uncommitted = new VoterState(LIVE_VOTERS, LIVE_VOTERS, new AddVoter(NEW_IDENTITY));

    assertThat(uncommitted.listVoters()).containsExactly(LEADER);
    assertThat(uncommitted.isAvailable(2)).isFalse();
    assertThat(new VoterState(LIVE_VOTERS, LIVE_VOTERS, null).isAvailable(2)).isTrue();
  }

  @Test
  void nodeIsUnavailableUntilTheRemovalOfItsOldIdentityIsCommitted() {
    List<Member> allVoters = List.of(LEADER, OLD_IDENTITY, NEW_IDENTITY);
    var uncommitted = new VoterState(LIVE_VOTERS, LIVE_VOTERS, new RemoveVoter(OLD_IDENTITY));

    assertThat(new VoterState(allVoters, LIVE_VOTERS, null).isAvailable(2)).isFalse();
    assertThat(uncommitted.listVoters()).containsExactlyInAnyOrderElementsOf(allVoters);
    assertThat(uncommitted.isAvailable(2)).isFalse();
    assertThat(uncommitted.isAvailable(1)).isTrue();
  }
}

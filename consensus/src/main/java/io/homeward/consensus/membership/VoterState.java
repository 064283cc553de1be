package io.homeward.consensus.membership;

import io.homeward.consensus.membership.MembershipPlanner.AddVoter;
import io.homeward.consensus.membership.MembershipPlanner.Change;
import io.homeward.consensus.membership.MembershipPlanner.RemoveVoter;
import io.homeward.protocol.consensus.Member;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The voters on which a leader's group can rely.
 *
 * <p>JRaft passes through a joint configuration even to change one voter, and lists the new voters
 * from the start. Until the change is committed, an election may need a majority of the old voters.
 */
public final class VoterState {
  private final List<Member> voters;
  private final List<Member> liveVoters;

  VoterState(List<Member> latestVoters, List<Member> liveVoters, @Nullable Change runningChange) {
    voters = new ArrayList<>(latestVoters);
    this.liveVoters = liveVoters;
    if (runningChange instanceof AddVoter(var member)) {
      voters.remove(member);
    } else if (runningChange instanceof RemoveVoter(var member) && !voters.contains(member)) {
      voters.add(member);
    }
  }

  /** Returns the voters from before the running change. */
  public List<Member> listVoters() {
    return List.copyOf(voters);
  }

  /** Returns whether {@code nodeId} is a live voter with no earlier identity in the quorum. */
  public boolean isAvailable(int nodeId) {
    List<Member> identities = voters.stream().filter(voter -> voter.getNodeId() == nodeId).toList();
    return identities.size() == 1 && liveVoters.contains(identities.getFirst());
  }
}

package io.homeward.consensus.membership;

import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.Leadership;
import io.homeward.protocol.consensus.AppliedState;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.ReplicaReport;
import io.homeward.protocol.consensus.ResumeMark;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a {@link GroupFinder} needs from the replica that it serves. */
public interface LocalReplica {
  GroupOptions getOptions();

  Leadership getLeadership();

  AppliedState getAppliedState();

  /** Returns the identity of the running replica. */
  Member getMember();

  /** Returns the last resume in the rows, or the default. */
  ResumeMark getLastResume();

  /**
   * Stops the replica, keeps a copy of its history of lost commits, and deletes that and the term.
   */
  CompletableFuture<Void> eraseDivergedHistory();

  /** Returns the voters in the running replica's log, or none if it is stopped. */
  List<Member> listVoters();

  /** Returns whether the replica runs under an identity that its own log lists as a voter. */
  boolean isVoter();

  /**
   * Makes the replica run in the history of {@code leader}, and returns its identity. A stopped
   * replica starts under a new one. One that missed a resume is erased first.
   */
  CompletableFuture<Member> prepareToJoin(ReplicaReport leader);

  /** Stores the lineage of {@code leader}, or returns false if it excludes the last entry. */
  CompletableFuture<Boolean> adoptLineage(ReplicaReport leader);
}

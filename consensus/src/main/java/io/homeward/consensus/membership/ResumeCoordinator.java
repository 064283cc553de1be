package io.homeward.consensus.membership;

import io.homeward.common.Futures;
import io.homeward.consensus.ConsensusException;
import io.homeward.protocol.consensus.LogLineage;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.ReplicaReport;
import io.homeward.protocol.consensus.ResumeRequest;
import io.homeward.protocol.consensus.ResumeResponse;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts a group that cannot elect a leader, or starts a new one.
 *
 * <ol>
 *   <li>Each voter freezes: it ends its identity, reserves a new one and reports its final log.
 *   <li>All start under their reserved identities, in a term above all reported.
 *   <li>Only the replica with the best log learns the new configuration. The others receive it as
 *       an entry behind that whole log, so nobody with a worse log can become a candidate.
 * </ol>
 *
 * <p>Concurrent attempts are safe. An identity belongs to one attempt and ends with the next
 * freeze, so whatever an attempt commits is in the reports of any attempt that outlives it.
 */
final class ResumeCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(ResumeCoordinator.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private static final RandomGenerator RANDOM = new SecureRandom();

  private final GroupPeers peers;

  ResumeCoordinator(GroupPeers peers) {
    this.peers = peers;
  }

  /** With an operator's consent, a majority of the voters is enough, and commits may be lost. */
  CompletableFuture<Void> resumeGroup(ReplicaReports survey, ResumeConsent consent) {
    requireResumable(survey, consent);
    List<Integer> nodeIds =
        survey.getNextVoterNodeIds().stream().filter(survey.reports()::containsKey).toList();
    return peers
        .collectReports(nodeIds, MembershipMethods.FREEZE, CALL_TIMEOUT)
        .thenCompose(
            reports -> {
              if (reports.size() < nodeIds.size()) {
                throw createRefusal("not all of nodeIds=" + nodeIds + " stopped");
              }
              var frozen = new ReplicaReports(reports, survey.initialNodeIds(), survey.witnesses());
              requireResumable(frozen, consent);
              return startReplicas(frozen);
            });
  }

  private void requireResumable(ReplicaReports survey, ResumeConsent consent) {
    if (survey.findLeader().isPresent()) {
      throw createRefusal("it has a leader");
    }
    if (survey.canRecoverAutomatically()
        || (consent != ResumeConsent.NONE && survey.hasMajority())
        || (consent == ResumeConsent.LOST_LOG && survey.hasLostEveryLog())) {
      return;
    }
    if (survey.isComplete()) {
      throw createRefusal("it may have lost commits");
    }
    throw createRefusal(
        survey.isEveryLogEmpty()
            ? ConsensusException.NO_LOG
            : "nodeIds=%s of the voters %s do not answer"
                .formatted(survey.listAbsentNodeIds(), survey.getVoterNodeIds()));
  }

  private CompletableFuture<Void> startReplicas(ReplicaReports frozen) {
    ReplicaReport best = frozen.getBestReport();
    Map<Integer, ReplicaReport> reports = frozen.reports();
    // An absent node stays a voter, under an identity that never runs, so that the quorum is as
    // large as before.
    List<Member> voters =
        frozen.getNextVoterNodeIds().stream()
            .map(
                nodeId ->
                    reports.containsKey(nodeId)
                        ? reports.get(nodeId).getMember()
                        : Member.newBuilder().setNodeId(nodeId).build())
            .toList();
    LOG.info(
        "Group {} starts from the log of nodeId={} at index={}, without nodeIds={}",
        peers.groupId(),
        best.getMember().getNodeId(),
        best.getLastLogIndex(),
        frozen.listAbsentNodeIds());
    ResumeRequest request =
        ResumeRequest.newBuilder()
            .setGroupId(peers.groupId())
            .setTerm(frozen.getNextTerm())
            .setBestLogTerm(best.getLastLogTerm())
            .setLineage(createLineage(frozen))
            .build();
    List<CompletableFuture<ResumeResponse>> followerStarts =
        voters.stream()
            .filter(voter -> reports.containsKey(voter.getNodeId()))
            .filter(voter -> !voter.equals(best.getMember()))
            .map(voter -> sendResume(request.toBuilder().setMember(voter)))
            .toList();
    // The candidate starts last, so that its first request for votes is answered.
    return Futures.collectAll(followerStarts)
        .thenCompose(
            _ -> sendResume(request.toBuilder().setMember(best.getMember()).addAllVoters(voters)))
        .thenApply(_ -> null);
  }

  private LogLineage createLineage(ReplicaReports frozen) {
    return !frozen.isFirstStart()
        ? Lineage.fromReport(frozen.getBestReport())
            .appendSegment(frozen.getNextTerm(), RANDOM.nextLong(1, Long.MAX_VALUE))
        : LogLineage.getDefaultInstance();
  }

  private CompletableFuture<ResumeResponse> sendResume(ResumeRequest.Builder request) {
    return peers.call(
        request.getMember().getNodeId(), MembershipMethods.RESUME, request.build(), CALL_TIMEOUT);
  }

  private ConsensusException createRefusal(String cause) {
    return new ConsensusException(
        ConsensusException.Reason.REFUSED,
        "Cannot resume groupId=%d: %s".formatted(peers.groupId(), cause));
  }
}

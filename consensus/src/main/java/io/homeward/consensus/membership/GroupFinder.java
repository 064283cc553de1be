package io.homeward.consensus.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.Terms;
import io.homeward.consensus.WitnessReport;
import io.homeward.protocol.consensus.DepartureRequest;
import io.homeward.protocol.consensus.DepartureResponse;
import io.homeward.protocol.consensus.JoinRequest;
import io.homeward.protocol.consensus.JoinResponse;
import io.homeward.protocol.consensus.ReplicaReport;
import io.homeward.protocol.consensus.ReportRequest;
import io.homeward.protocol.consensus.ResumeMark;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works until the local replica is a voter with a leader. It surveys the group's nodes, and then
 * asks their leader to admit the replica or, if none can be elected, resumes the group.
 */
public final class GroupFinder {
  private static final Logger LOG = LoggerFactory.getLogger(GroupFinder.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration JOIN_INTERVAL = Duration.ofMillis(100);
  private static final Duration SURVEY_INTERVAL = Duration.ofMillis(250);

  /** The interval while nothing is expected to change, which includes ordinary elections. */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  /** A resume is always safe, so it also ends a series of elections that should succeed. */
  private static final Duration MAX_ELECTION_DURATION = Duration.ofSeconds(30);

  private final int nodeId;
  private final LocalReplica replica;
  private final GroupPeers peers;
  private final Scheduler scheduler;
  private final ResumeCoordinator coordinator;

  /** The nodes that the last survey named, through which a group that has moved is found. */
  private final Set<Integer> reportedNodeIds = new TreeSet<>();

  private @Nullable ReplicaReport leaderReport;
  private @Nullable List<Integer> awaitedNodeIds;
  private Supplier<CompletableFuture<WitnessReport>> askWitnesses =
      () -> completedFuture(WitnessReport.NOT_NEEDED);
  private WitnessReport witnesses = WitnessReport.NOT_NEEDED;
  private @Nullable ResumeMark verifiedResume;
  private long lastLeaderNanos;
  private List<Integer> divergedNodeIds = List.of();
  private boolean isConsentNeeded;
  private boolean isClosed;

  public GroupFinder(int nodeId, LocalReplica replica, GroupPeers peers) {
    this.nodeId = nodeId;
    this.replica = replica;
    this.peers = peers;
    scheduler = peers.scheduler();
    coordinator = new ResumeCoordinator(peers);
    lastLeaderNanos = scheduler.getNanoTime();
  }

  public void start() {
    if (!isClosed) {
      runStep()
          .whenComplete(
              (delay, failure) -> {
                if (failure != null) {
                  UnexpectedFailures.report(failure);
                  LOG.debug("Group {} is not found yet", peers.groupId(), failure);
                  leaderReport = null;
                }
                scheduler.schedule(failure == null ? delay : SURVEY_INTERVAL, this::start);
              });
    }
  }

  public void close() {
    isClosed = true;
  }

  /** Returns the voters that do not answer, if the group cannot elect a leader. */
  public Optional<List<Integer>> findAwaitedNodeIds() {
    return Optional.ofNullable(awaitedNodeIds);
  }

  /** Returns the state of a group for which {@link #findAwaitedNodeIds} is present. */
  public GroupStatus.State getAwaitingState() {
    if (isConsentNeeded) {
      return GroupStatus.State.AWAITING_CONSENT;
    }
    return List.of().equals(awaitedNodeIds) && !witnesses.isSufficient()
        ? GroupStatus.State.AWAITING_WITNESS
        : GroupStatus.State.AWAITING_VOTERS;
  }

  /** Returns the replicas that a forced resume would erase, as of the last survey. */
  public List<Integer> getDivergedNodeIds() {
    return divergedNodeIds;
  }

  public CompletableFuture<Void> forceResume(ResumeConsent consent) {
    return surveyGroup().thenCompose(survey -> resumeGroup(survey, consent));
  }

  public CompletableFuture<Boolean> confirmDeparture() {
    return surveyGroup()
        .thenCompose(
            survey ->
                survey
                    .findLeader()
                    .map(this::requestDeparture)
                    .orElseGet(() -> completedFuture(DepartureResponse.getDefaultInstance())))
        .thenApply(DepartureResponse::getIsConfirmed);
  }

  /** A replica that may hold lost commits stays until its next join has copied and erased it. */
  private CompletableFuture<DepartureResponse> requestDeparture(ReplicaReport leader) {
    var reportRequest = ReportRequest.newBuilder().setGroupId(peers.groupId()).build();
    var request = DepartureRequest.newBuilder().setGroupId(peers.groupId()).build();
    return peers
        .call(nodeId, MembershipMethods.INSPECT, reportRequest, CALL_TIMEOUT)
        .thenCompose(
            own ->
                Lineage.fromReport(leader).mayLackCommitsOf(own)
                    ? completedFuture(DepartureResponse.getDefaultInstance())
                    : peers.call(
                        leader.getMember().getNodeId(),
                        MembershipMethods.CONFIRM_DEPARTURE,
                        request,
                        CALL_TIMEOUT));
  }

  public void setCommitWitness(Supplier<CompletableFuture<WitnessReport>> askWitnesses) {
    this.askWitnesses = askWitnesses;
  }

  /** Asks the witnesses before the voters, whose logs must then hold what the witnesses saw. */
  private CompletableFuture<Void> resumeGroup(ReplicaReports earlier, ResumeConsent consent) {
    boolean needsWitnesses =
        (!earlier.isEveryLogEmpty() || consent == ResumeConsent.LOST_LOG)
            && !earlier.isBeingCreated();
    return (needsWitnesses ? askWitnesses.get() : completedFuture(WitnessReport.NOT_NEEDED))
        .thenCompose(
            report -> {
              witnesses = witnesses.mergeLaterReport(report);
              return surveyGroup();
            })
        .thenCompose(survey -> coordinator.resumeGroup(survey, consent));
  }

  /** Returns the delay before the next step. */
  private CompletableFuture<Duration> runStep() {
    if (replica.isVoter() && replica.getLeadership().leaderNodeId() != Leadership.NO_LEADER) {
      noteLeader(null);
      return verifyHistory();
    }
    if (leaderReport != null) {
      return joinLeader(leaderReport);
    }
    return surveyGroup()
        .thenCompose(
            survey -> {
              Optional<ReplicaReport> leader = survey.findLeader();
              return leader.isPresent() ? joinLeader(leader.get()) : handleLeaderless(survey);
            });
  }

  private void noteLeader(@Nullable ReplicaReport report) {
    leaderReport = report;
    awaitedNodeIds = null;
    witnesses = WitnessReport.NOT_NEEDED;
    lastLeaderNanos = scheduler.getNanoTime();
  }

  /** A resume makes a replica a voter without a join, even if its disk is from a lost history. */
  private CompletableFuture<Duration> verifyHistory() {
    Leadership leadership = replica.getLeadership();
    ResumeMark resume = replica.getLastResume();
    boolean isVerified =
        resume.equals(verifiedResume)
            && Terms.getResumeNumber(resume.getTerm()) == Terms.getResumeNumber(leadership.term());
    if (leadership.isLeader() || resume.getId() == 0 || isVerified) {
      return completedFuture(IDLE_INTERVAL);
    }
    return sendJoin(
            leadership.leaderNodeId(),
            leadership.term(),
            JoinRequest.newBuilder().setMember(replica.getMember()))
        .thenApply(
            response -> {
              verifiedResume = response.getHasDiverged() ? null : resume;
              return IDLE_INTERVAL;
            });
  }

  private CompletableFuture<Duration> joinLeader(ReplicaReport leader) {
    noteLeader(leader);
    return replica
        .prepareToJoin(leader)
        .thenCompose(
            member ->
                replica
                    .adoptLineage(leader)
                    .thenApply(
                        isAdopted ->
                            JoinRequest.newBuilder()
                                .setMember(member)
                                .setDivergedFromTerm(isAdopted ? 0 : leader.getTerm())))
        .thenCompose(
            request -> sendJoin(leader.getMember().getNodeId(), leader.getLastLogTerm(), request))
        .thenApply(response -> response.getIsAdmitted() ? JOIN_INTERVAL : IDLE_INTERVAL);
  }

  /** Erases the replica if the leader finds that it has diverged. */
  private CompletableFuture<JoinResponse> sendJoin(
      int leaderNodeId, long term, JoinRequest.Builder builder) {
    JoinRequest request =
        builder
            .setGroupId(peers.groupId())
            .setAppliedIndex(replica.getAppliedState().getAppliedIndex())
            .setLastResume(replica.getLastResume())
            .setForcedResumeCount(Terms.getForcedResumeCount(term))
            .build();
    return peers
        .call(leaderNodeId, MembershipMethods.JOIN, request, CALL_TIMEOUT)
        .thenCompose(
            response ->
                response.getHasDiverged()
                    ? replica.eraseDivergedHistory().thenApply(_ -> response)
                    : completedFuture(response));
  }

  private CompletableFuture<Duration> handleLeaderless(ReplicaReports survey) {
    boolean isElectionExpected = survey.isResuming() || survey.canElectLeader();
    awaitedNodeIds = isElectionExpected ? null : survey.listAbsentNodeIds();
    isConsentNeeded = survey.needsConsent();
    divergedNodeIds = survey.listDivergedNodeIds();
    boolean isOverdue = scheduler.getNanoTime() - lastLeaderNanos > MAX_ELECTION_DURATION.toNanos();
    // Every voter must answer anyway, so the one with the lowest id can coordinate.
    if (survey.isLossless()
        && survey.getVoterNodeIds().getFirst() == nodeId
        && (!isElectionExpected || (isOverdue && !survey.isResuming()))) {
      lastLeaderNanos = scheduler.getNanoTime();
      return resumeGroup(survey, ResumeConsent.NONE).thenApply(_ -> SURVEY_INTERVAL);
    }
    return completedFuture(isOverdue ? IDLE_INTERVAL : SURVEY_INTERVAL);
  }

  private CompletableFuture<ReplicaReports> surveyGroup() {
    List<Integer> initialNodeIds = replica.getOptions().voterNodeIds();
    Set<Integer> nodeIds = new TreeSet<>(reportedNodeIds);
    nodeIds.add(nodeId);
    nodeIds.addAll(initialNodeIds);
    nodeIds.addAll(replica.getAppliedState().getTargetVoterNodeIdsList());
    replica.listVoters().forEach(voter -> nodeIds.add(voter.getNodeId()));
    return peers
        .collectReports(nodeIds, MembershipMethods.INSPECT, CALL_TIMEOUT)
        .thenApply(
            reports -> {
              if (reports.isEmpty()) {
                throw new ConsensusException(
                    ConsensusException.Reason.REFUSED, "None of nodeIds=" + nodeIds + " answers");
              }
              var survey = new ReplicaReports(reports, initialNodeIds, witnesses);
              reportedNodeIds.clear();
              reportedNodeIds.addAll(survey.getVoterNodeIds());
              reports.values().forEach(report -> reportedNodeIds.add(report.getLeaderNodeId()));
              reportedNodeIds.remove(Leadership.NO_LEADER);
              return survey;
            });
  }
}

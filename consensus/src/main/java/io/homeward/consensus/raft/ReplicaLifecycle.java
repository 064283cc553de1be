package io.homeward.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.Terms;
import io.homeward.consensus.disk.CopyDetector;
import io.homeward.consensus.disk.GroupDisk;
import io.homeward.consensus.disk.LogSummary;
import io.homeward.consensus.disk.NodeDisk;
import io.homeward.consensus.jraft.Members;
import io.homeward.consensus.jraft.RaftNode;
import io.homeward.consensus.membership.Lineage;
import io.homeward.protocol.consensus.LogLineage;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.ReplicaReport;
import io.homeward.protocol.consensus.ResumeRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops a replica's replica instances, one operation at a time. A replica begins
 * stopped, and never runs under an identity that it had before (invariant I8).
 */
final class ReplicaLifecycle<C extends MessageLite, R> {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);
  private static final RandomGenerator RANDOM = new SecureRandom();

  /** How long after a resume its election has before another resume may start. */
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicaInstance.Context<C, R> context;
  private final HostContext host;
  private final Scheduler scheduler;
  private final CompletableFuture<GroupDisk> groupDisk;
  private final Scrubber scrubber = new Scrubber();
  private CompletableFuture<?> lastOperation;
  private volatile @Nullable ReplicaInstance<C, R> running;

  /** The stored lineage, as of the resume or join that precedes each admission as a voter. */
  private volatile LogLineage storedLineage = LogLineage.getDefaultInstance();

  private Member member;
  private boolean isFrozen;
  private boolean isClosed;
  private long resumeDeadlineNanos;

  /**
   * Touches the disk only after {@code predecessorClosed}.
   *
   * @param shouldDiagnose whether the predecessor's failure may come from damage to its own files
   */
  ReplicaLifecycle(
      ReplicaInstance.Context<C, R> context,
      CompletableFuture<Void> predecessorClosed,
      boolean shouldDiagnose) {
    this.context = context;
    host = context.host();
    scheduler = context.scheduler();
    member = Member.newBuilder().setNodeId(host.nodeId()).build();
    resumeDeadlineNanos = scheduler.getNanoTime();
    groupDisk =
        predecessorClosed
            .thenCompose(_ -> host.disk())
            .thenCompose(disk -> host.callBlocking(() -> openDisk(disk, shouldDiagnose)));
    lastOperation = groupDisk;
  }

  private GroupDisk openDisk(NodeDisk nodeDisk, boolean shouldDiagnose) throws IOException {
    GroupDisk disk =
        nodeDisk.openGroup(
            context.groupId(), failure -> scheduler.execute(() -> reportFailure(failure)));
    if (shouldDiagnose) {
      disk.diagnoseFailure();
    }
    return disk;
  }

  /** Returns the disk once it is open. */
  Optional<GroupDisk> findDisk() {
    return groupDisk.state() == Future.State.SUCCESS
        ? Optional.of(groupDisk.resultNow())
        : Optional.empty();
  }

  /** Any thread may call it. */
  @Nullable ReplicaInstance<C, R> findRunning() {
    return running;
  }

  long getSegmentId(long term) {
    return Lineage.getSegmentId(storedLineage, term);
  }

  /** Opens the rows, so that the first start need not wait for that. */
  void open() {
    enqueue(
        disk -> {
          host.runBlocking(() -> scrubber.run(disk));
          return disk.isDamaged()
              ? completedFuture(null)
              : failOnError(runBlocking(() -> context.applier().openRows(disk)));
        });
  }

  /** Runs after every earlier operation, and fails if the replica is closed by then. */
  CompletableFuture<ReplicaReport.Builder> inspect() {
    return enqueue(this::createReport);
  }

  CompletableFuture<ReplicaReport.Builder> freeze() {
    return enqueue(
        disk -> {
          if (context.tracker().getLeadership().leaderNodeId() != Leadership.NO_LEADER) {
            throw createRefusal("has a leader");
          }
          requireConfirmedClock();
          return stopRunning()
              .thenCompose(
                  _ -> {
                    member = drawMember();
                    isFrozen = true;
                    return createReport(disk);
                  });
        });
  }

  CompletableFuture<Void> resume(ResumeRequest request) {
    return enqueue(
        disk -> {
          if (!isFrozen || !member.equals(request.getMember())) {
            throw createRefusal("has left the identity that this resume names");
          }
          return failOnError(
                  rebuildIfDamaged(disk)
                      .thenCompose(
                          _ ->
                              eraseIfSuperseded(
                                  disk,
                                  request.getBestLogTerm(),
                                  new Lineage(request.getLineage().getSegmentEndsList())))
                      .thenCompose(_ -> replaceLineage(disk, request.getLineage()))
                      .thenCompose(_ -> start(disk, request.getTerm(), request.getVotersList())))
              .thenRun(
                  () -> resumeDeadlineNanos = scheduler.getNanoTime() + RESUME_TIMEOUT.toNanos());
        });
  }

  CompletableFuture<Member> prepareToJoin(ReplicaReport leader) {
    long leaderTerm = leader.getLastLogTerm();
    return enqueue(
        disk -> {
          ReplicaInstance<C, R> current = running;
          if (current != null && current.getResumeNumber() >= Terms.getResumeNumber(leaderTerm)) {
            return completedFuture(member);
          }
          requireConfirmedClock();
          if (disk.isDamaged() && leaderTerm < disk.getLastEntryTerm()) {
            throw createRefusal(
                "keeps its damaged files, which are newer than leaderTerm=" + leaderTerm);
          }
          return failOnError(
                  stopRunning()
                      .thenCompose(_ -> rebuildIfDamaged(disk))
                      .thenCompose(
                          _ -> eraseIfSuperseded(disk, leaderTerm, Lineage.fromReport(leader)))
                      .thenCompose(
                          _ -> {
                            member = drawMember();
                            return start(disk, leaderTerm, List.of());
                          }))
              .thenApply(_ -> member);
        });
  }

  /** Stores the lineage of {@code leader}, or returns false if it excludes the last entry. */
  CompletableFuture<Boolean> adoptLineage(ReplicaReport leader) {
    return enqueue(
        disk ->
            createReport(disk)
                .thenCompose(
                    own -> {
                      storedLineage = own.getLineage();
                      if (own.getLineage().equals(leader.getLineage())) {
                        return completedFuture(true);
                      }
                      if (Lineage.fromReport(leader)
                          .excludesEntry(Lineage.fromReport(own).getLastEntry())) {
                        return completedFuture(false);
                      }
                      return failOnError(storeLineage(disk, leader.getLineage()))
                          .thenApply(_ -> true);
                    }));
  }

  CompletableFuture<Void> eraseDivergedHistory() {
    return enqueue(
        disk -> {
          LOG.warn("Group {} erases its data, which has lost commits", context.groupId());
          isFrozen = false;
          return failOnError(
              stopRunning()
                  .thenCompose(_ -> eraseHistory(disk, own -> own.getLastLogIndex() > 0))
                  .thenCompose(_ -> runBlocking(disk.getLog()::resetTerm)));
        });
  }

  /** Deletes the damaged files that a rebuild has replaced. */
  void finishRebuild() {
    enqueue(
        disk -> failOnError(Futures.completeOn(scheduler, host.runOnDisk(disk::finishRebuild))));
  }

  /** Ends the replica for good, whatever has failed before. */
  CompletableFuture<Void> close(boolean shouldErase) {
    isClosed = true;
    scrubber.stop();
    CompletableFuture<Void> stopped = stopRunning();
    CompletableFuture<Void> closed =
        CompletableFuture.allOf(lastOperation, stopped)
            .handleAsync((_, _) -> stopRunning(), scheduler)
            .thenCompose(Function.identity())
            .thenComposeAsync(_ -> context.applier().closeRows(), scheduler)
            .thenCompose(
                _ ->
                    shouldErase
                        ? groupDisk.thenCompose(disk -> host.runBlocking(disk::destroy))
                        : completedFuture(null));
    lastOperation = closed;
    return Futures.completeOn(scheduler, closed);
  }

  private <T> CompletableFuture<T> enqueue(Function<GroupDisk, CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        lastOperation
            .handle((_, _) -> groupDisk)
            .thenCompose(Function.identity())
            .whenCompleteAsync((_, failure) -> reportFailure(failure), scheduler)
            .thenCompose(
                disk -> {
                  if (isClosed) {
                    throw createRefusal("is closed");
                  }
                  return operation.apply(disk);
                });
    lastOperation = result;
    return result;
  }

  /** A replica that starts may become the leader, whose wall clock stamps and expires data. */
  private void requireConfirmedClock() {
    if (!scheduler.isWallClockConfirmed()) {
      throw createRefusal("has not compared its wall clock with two other index nodes yet");
    }
  }

  private CompletableFuture<Void> start(GroupDisk disk, long term, List<Member> voters) {
    isFrozen = false;
    var instance = new ReplicaInstance<>(context, disk, member, term);
    RaftNode node = instance.getNode();
    Duration electionTimeout = context.backoff().getTimeout();
    return runBlocking(
            () -> {
              getCopyDetector()
                  .recordStart(
                      context.groupId(),
                      node.getMember(),
                      Members.fromPeerIds(disk.readSummary().voters()));
              disk.getLog().raiseTerm(term);
              node.start(electionTimeout);
            })
        .thenCompose(
            _ -> {
              running = instance;
              return voters.isEmpty()
                  ? completedFuture(null)
                  : runBlocking(() -> node.campaign(voters));
            });
  }

  private CompletableFuture<Void> stopRunning() {
    ReplicaInstance<C, R> current = running;
    running = null;
    resumeDeadlineNanos = scheduler.getNanoTime();
    // Queued behind the last entries that the replica instance has delivered.
    return current == null
        ? completedFuture(null)
        : current.stop().whenCompleteAsync((_, _) -> {}, scheduler);
  }

  private CompletableFuture<Void> rebuildIfDamaged(GroupDisk disk) {
    if (!disk.isDamaged()) {
      return completedFuture(null);
    }
    LOG.warn("Group {} replaces its damaged replica by a copy", context.groupId());
    return host.runOnDisk(disk::startRebuild)
        .thenComposeAsync(_ -> runBlocking(() -> context.applier().openRows(disk)), scheduler)
        .whenCompleteAsync((_, _) -> {}, scheduler);
  }

  /**
   * A disk that missed a resume may have applied commits that the group has lost. Each disk that
   * took part has recorded its term.
   */
  private CompletableFuture<Void> eraseIfSuperseded(
      GroupDisk disk, long currentTerm, Lineage lineage) {
    return Futures.completeOn(scheduler, host.callBlocking(disk::readSummary))
        .thenCompose(
            summary -> {
              long storedTerm = Math.max(disk.getLog().getTerm(), summary.lastId().getTerm());
              if (Terms.getResumeNumber(storedTerm) >= Terms.getResumeNumber(currentTerm)
                  && Terms.getForcedResumeCount(summary.lastId().getTerm())
                      >= Terms.getForcedResumeCount(currentTerm)) {
                return completedFuture(null);
              }
              LOG.warn("Group {} erases its data from before a resume", context.groupId());
              return eraseHistory(disk, lineage::mayLackCommitsOf);
            });
  }

  /** Erases another history first: Raft would take its equal terms and indexes for a match. */
  private CompletableFuture<Void> replaceLineage(GroupDisk disk, LogLineage lineage) {
    return createReport(disk)
        .thenCompose(
            own -> {
              var next = new Lineage(lineage.getSegmentEndsList());
              if (!next.excludesEntry(Lineage.fromReport(own).getLastEntry())) {
                return completedFuture(null);
              }
              LOG.warn(
                  "Group {} erases its data, which belongs to another history", context.groupId());
              return eraseHistory(disk, next::mayLackCommitsOf);
            })
        .thenCompose(_ -> storeLineage(disk, lineage));
  }

  private CompletableFuture<Void> storeLineage(GroupDisk disk, LogLineage lineage) {
    return runBlocking(() -> disk.getLog().writeLineage(lineage))
        .thenRun(() -> storedLineage = lineage);
  }

  private void copyDivergedHistory(GroupDisk disk) throws IOException {
    Path copy = disk.copyDivergedHistory();
    LOG.warn("Group {} keeps its diverged history in directory={}", context.groupId(), copy);
  }

  /** Keeps a copy first if the stopped replica's report matches {@code needsCopy}. */
  private CompletableFuture<Void> eraseHistory(
      GroupDisk disk, Predicate<ReplicaReport.Builder> needsCopy) {
    return createReport(disk)
        .thenCompose(
            own ->
                needsCopy.test(own)
                    ? runBlocking(() -> copyDivergedHistory(disk))
                    : completedFuture(null))
        .thenCompose(_ -> Futures.completeOn(scheduler, context.applier().closeRows()))
        .thenCompose(
            _ ->
                runBlocking(
                    () -> {
                      disk.erase();
                      context.applier().openRows(disk);
                    }));
  }

  private CompletableFuture<ReplicaReport.Builder> createReport(GroupDisk disk) {
    Leadership leadership = context.tracker().getLeadership();
    if (leadership.leaderNodeId() != Leadership.NO_LEADER) {
      resumeDeadlineNanos = scheduler.getNanoTime();
    }
    ReplicaReport.Builder report =
        ReplicaReport.newBuilder()
            .setMember(member)
            .setIsRunning(running != null)
            .setAppliedIndex(context.applier().getAppliedState().getAppliedIndex())
            .setLeaderNodeId(leadership.leaderNodeId())
            .setIsResuming(resumeDeadlineNanos - scheduler.getNanoTime() > 0);
    return Futures.completeOn(scheduler, host.callBlocking(() -> completeReport(report, disk)));
  }

  private ReplicaReport.Builder completeReport(ReplicaReport.Builder report, GroupDisk disk)
      throws IOException {
    LogSummary summary = disk.readSummary();
    if (!disk.isDamaged()) {
      report.setLineage(disk.getLog().readLineage());
    }
    List<Member> voters = Members.fromPeerIds(summary.voters());
    return report
        .setIsPossiblyOld(
            disk.isTruncated() || getCopyDetector().isPossiblyOld(context.groupId(), voters))
        .setTerm(Math.max(disk.getLog().getTerm(), summary.lastId().getTerm()))
        .setLastLogTerm(summary.lastId().getTerm())
        .setLastLogIndex(summary.lastId().getIndex())
        .addAllVoters(voters)
        .addAllOldVoters(Members.fromPeerIds(summary.oldVoters()));
  }

  /** Call it only once the disk is open. */
  private CopyDetector getCopyDetector() {
    return host.disk().resultNow().getCopyDetector();
  }

  private Member drawMember() {
    return member.toBuilder().setInstanceId(RANDOM.nextLong(1, Long.MAX_VALUE)).build();
  }

  private CompletableFuture<Void> runBlocking(HostContext.BlockingTask task) {
    return host.runBlocking(task).whenCompleteAsync((_, _) -> {}, scheduler);
  }

  private CompletableFuture<Void> failOnError(CompletableFuture<Void> operation) {
    return operation.whenComplete((_, failure) -> reportFailure(failure));
  }

  private void reportFailure(@Nullable Throwable failure) {
    if (failure != null) {
      context.onFailure().accept(Futures.unwrap(failure));
    }
  }

  private ConsensusException createRefusal(String cause) {
    return new ConsensusException(
        ConsensusException.Reason.REFUSED,
        "The replica of groupId=%d on nodeId=%d %s"
            .formatted(context.groupId(), host.nodeId(), cause));
  }
}

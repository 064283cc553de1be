package io.homeward.shard.leader.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.homeward.common.Cancellable;
import io.homeward.consensus.ReadSize;
import io.homeward.protocol.extents.AbandonTask;
import io.homeward.protocol.extents.AcquireTask;
import io.homeward.protocol.extents.AdoptReplica;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogResponse.Status;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.extents.LeaseList;
import io.homeward.protocol.extents.RegisterExtents;
import io.homeward.protocol.extents.ReplicaKeyList;
import io.homeward.shard.api.ExtentBackoff;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.erasure.CiphertextScanner;
import io.homeward.shard.leader.erasure.PlaintextEraser;
import io.homeward.shard.leader.placement.CompactionPlanner;
import io.homeward.shard.leader.placement.LeasePlanner;
import io.homeward.shard.leader.placement.PlacementPolicy;
import io.homeward.shard.leader.placement.RebalancePlanner;
import io.homeward.shard.leader.session.SessionManager;
import io.homeward.shard.leader.session.SessionRecovery;
import io.homeward.shard.leader.task.ErasureScanner;
import io.homeward.shard.leader.task.LeaseManager;
import io.homeward.shard.leader.task.SpreadScanner;
import io.homeward.shard.leader.task.StreamCoordinator;
import io.homeward.shard.leader.task.Task.Route;
import io.homeward.shard.leader.task.TaskPlanner;
import io.homeward.shard.leader.task.TaskScanner;
import io.homeward.shard.leader.task.TaskScheduler;
import io.homeward.shard.leader.task.WorkerHints;
import io.homeward.storage.HeadroomShare;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the catalog's requests and drives its background work, for one term in which a replica
 * leads its shard. Everything that it keeps in memory is rebuilt from the rows by the next leader.
 * It runs on the shard's scheduler.
 */
public final class CatalogLeader implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private final LeaderEnvironment environment;
  private final PlacementPolicy policy;
  private final NodeStates nodes;
  private final CatalogLog log;
  private final CatalogQueries queries;
  private final RebalancePlanner rebalancePlanner;
  private final SessionManager sessions;
  private final LeaseManager leases;
  private final TaskScheduler tasks;
  private final RedundancyChecker redundancy;
  private final UnattendedExtentMonitor unattendedExtents;
  private final OpenExtentReports reports;
  private final StreamCoordinator streams;
  private final PlacementRestorer restorer;
  private final ReplicaDeleter deleter;
  private final SpreadScanner spreadScanner;
  private final ErasureScanner erasureScanner;
  private final CiphertextScanner ciphertextScanner;
  private final PlaintextEraser plaintextEraser;
  private final Cancellable ticker;
  private final ExtentBackoff backoff = new ExtentBackoff();

  /** Starts the background work. The replica must have applied every entry of earlier terms. */
  public CatalogLeader(int shardId, ShardHandle shard, LeaderEnvironment environment) {
    this.environment = environment;
    String homeRegion =
        environment.view().getSnapshot().findShard(shardId).orElseThrow().getHomeRegion();
    policy = new PlacementPolicy(environment, homeRegion);
    log = new CatalogLog(shard, environment, policy);
    var recovery = new SessionRecovery(environment, log, homeRegion);
    sessions = new SessionManager(environment, log, recovery);
    leases = new LeaseManager(environment, log);
    nodes = new NodeStates(environment.view(), environment.health());
    reports = new OpenExtentReports(environment.getScheduler());
    var leasePlanner = new LeasePlanner(policy, nodes, log, reports);
    queries = new CatalogQueries(environment, homeRegion);
    rebalancePlanner =
        new RebalancePlanner(nodes, leasePlanner, homeRegion, environment::getNanoTime);
    var planner = new TaskPlanner(environment, leasePlanner, backoff, reports, homeRegion);
    var hints = new WorkerHints(environment, shardId);
    tasks = new TaskScheduler(environment, log, planner, leasePlanner, backoff, hints);
    streams = new StreamCoordinator(log, tasks, reports);
    redundancy = new RedundancyChecker(environment, log, tasks, homeRegion);
    unattendedExtents =
        new UnattendedExtentMonitor(environment, log, sessions, recovery, planner, tasks);
    restorer = new PlacementRestorer(environment, log);
    deleter = new ReplicaDeleter(environment, log);
    spreadScanner = new SpreadScanner(environment, log, tasks, homeRegion);
    erasureScanner = new ErasureScanner(environment, log);
    ciphertextScanner = new CiphertextScanner(environment, log, homeRegion);
    plaintextEraser = new PlaintextEraser(environment, log, homeRegion);
    var scanner = new TaskScanner(environment, log, tasks, planner.getShortRepairDelay());
    environment.getScheduler().execute(scanner::run);
    ticker = environment.getScheduler().scheduleRepeatedly(TICK_INTERVAL, this::tick);
  }

  /** Fails like the shard's own operations, for example if this replica no longer leads. */
  public CompletableFuture<CatalogResponse> handle(CatalogRequest request) {
    CatalogCommand.Builder command = CatalogCommand.newBuilder();
    return switch (request.getRequestCase()) {
      case OPEN_SESSION -> sessions.open(request.getOpenSession());
      case RENEW_SESSION_ID -> sessions.renew(request.getRenewSessionId());
      case CLOSE_SESSION_ID -> sessions.close(request.getCloseSessionId());
      case REGISTER_EXTENTS -> registerExtents(request.getRegisterExtents());
      case UPDATE_EXTENTS ->
          log.proposeForCaller(command.setUpdateExtents(request.getUpdateExtents()));
      case RETAIN_RANGES ->
          new GraceExtender(environment, log)
              .retainRanges(request.getRetainRanges().getFragmentsList());
      case RELEASE_RANGES -> releaseRanges(request);
      case LOCATE_EXTENTS -> locateExtents(request.getLocateExtents().getExtentIdsList());
      case FIND_DEAD_FRAGMENTS ->
          log.readInBackground(
              ReadSize.FEW_ROWS,
              catalog ->
                  CatalogResponse.newBuilder()
                      .addAllDeadFragments(
                          request.getFindDeadFragments().getFragmentsList().stream()
                              .filter(fragment -> !catalog.isLive(fragment))
                              .toList())
                      .build());
      case CHECK_REDUNDANCY -> redundancy.checkRedundancy(request.getCheckRedundancy());
      case ACQUIRE_TASK -> acquireTask(request.getAcquireTask());
      case RENEW_LEASES -> completedFuture(renewLeases(request.getRenewLeases()));
      case REPORT_OPEN_EXTENTS -> streams.handleReports(request.getReportOpenExtents());
      case ADVANCE_STREAM -> streams.advanceStream(request.getAdvanceStream());
      case COMPLETE_TASK -> completeTask(request.getCompleteTask());
      case OFFER_PLACEMENT ->
          restorer
              .handleOffer(request.getOfferPlacement())
              .thenApply(CatalogLeader::createResponse);
      case ADOPT_REPLICA -> adoptReplica(request.getAdoptReplica());
      case ABANDON_TASK -> abandonTask(request.getAbandonTask());
      case REPORT_DAMAGE -> log.proposeForCaller(command.setMarkDamaged(request.getReportDamage()));
      case REPORT_TAILS -> log.proposeForCaller(command.setEraseTails(request.getReportTails()));
      case LIST_REFERENCES ->
          log.readInBackground(
              ReadSize.MANY_ROWS,
              catalog -> queries.listReferences(catalog, request.getListReferences()));
      case LIST_EXTENTS ->
          log.readInBackground(
              ReadSize.MANY_ROWS,
              catalog -> CatalogQueries.listExtents(catalog, request.getListExtents()));
      case REBALANCE ->
          log.readInBackground(ReadSize.MANY_ROWS, rebalancePlanner::planRound)
              .thenCompose(this::startRound);
      case ERASE_PLAINTEXT -> plaintextEraser.handleRequest(request.getErasePlaintext());
      case GET_STATISTICS -> readStatistics();
      case REQUEST_NOT_SET -> completedFuture(createResponse(false));
    };
  }

  /** Starts the recovery of the sessions that a command outside the catalog has expired. */
  public void recoverExpiredSessions() {
    sessions.endExpiredSessions();
  }

  @Override
  public void close() {
    ticker.cancel();
    log.close();
  }

  private void tick() {
    sessions.tick();
    unattendedExtents.tick();
    leases.tick();
    reports.removeExpired();
    tasks.tick();
    deleter.tick();
    spreadScanner.tick();
    erasureScanner.tick();
    ciphertextScanner.tick();
  }

  private CompletableFuture<CatalogResponse> locateExtents(List<Long> extentIds) {
    return log.prefetchExtents(extentIds)
        .thenCompose(_ -> log.read(catalog -> CatalogQueries.locateExtents(catalog, extentIds)));
  }

  private CompletableFuture<CatalogResponse> releaseRanges(CatalogRequest request) {
    var release = request.getReleaseRanges();
    return log.prefetchExtents(
            Lists.transform(release.getFragmentsList(), each -> each.getExtentId()))
        .thenCompose(
            _ -> log.proposeForCaller(CatalogCommand.newBuilder().setReleaseRanges(release)));
  }

  /** The status must not queue behind listings. */
  private CompletableFuture<CatalogResponse> readStatistics() {
    return log.readInBackground(ReadSize.FEW_ROWS, queries::getStatistics)
        .thenApply(
            statistics ->
                statistics.setConcentratedExtentCount(spreadScanner.getConcentratedExtentCount()))
        .thenApply(statistics -> CatalogResponse.newBuilder().setStatistics(statistics).build());
  }

  /** A gateway with an old map must not put replicas on a node that has been removed. */
  private CompletableFuture<CatalogResponse> registerExtents(RegisterExtents register) {
    boolean namesRemovedNode =
        register.getExtentsList().stream()
            .flatMap(spec -> spec.getNodeIdsList().stream())
            .anyMatch(nodes::isRemoved);
    return namesRemovedNode
        ? completedFuture(createResponse(false))
        : log.proposeForCaller(CatalogCommand.newBuilder().setRegisterExtents(addNonces(register)))
            .thenApply(this::requestAnnouncements);
  }

  private CatalogResponse requestAnnouncements(CatalogResponse registration) {
    CatalogResponse.Builder response = registration.toBuilder();
    response
        .getLocationsBuilderList()
        .forEach(
            each -> each.setNeedsAnnouncement(queries.allowsInterimReplicas(each.getRegion())));
    return response.build();
  }

  private CompletableFuture<CatalogResponse> adoptReplica(AdoptReplica offer) {
    AdoptReplica.Builder adoption = offer.toBuilder().clearUnavailableReplicaIds();
    log.getLocalState().findExtent(offer.getReplica().getKey().getExtentId()).stream()
        .flatMap(row -> ExtentRows.getPlacement(row).getReplicasList().stream())
        .filter(replica -> nodes.isGone(replica.getNodeId()))
        .forEach(replica -> adoption.addUnavailableReplicaIds(replica.getReplicaId()));
    return log.proposeForCaller(CatalogCommand.newBuilder().setAdoptReplica(adoption));
  }

  private RegisterExtents addNonces(RegisterExtents register) {
    RegisterExtents.Builder changed = register.toBuilder();
    changed
        .getExtentsBuilderList()
        .forEach(spec -> spec.setNonce(environment.random().nextLong() | 1));
    return changed.build();
  }

  private CatalogResponse renewLeases(LeaseList renewal) {
    CatalogResponse.Builder response = leases.renew(renewal).toBuilder();
    renewal.getLeasesList().stream()
        .filter(lease -> leases.isHeld(lease) && tasks.isRebuildUrgent(lease.getExtentId()))
        .forEach(response::addUrgentLeases);
    return response.build();
  }

  private CompletableFuture<CatalogResponse> acquireTask(AcquireTask acquire) {
    return environment
        .view()
        .getSnapshot()
        .findNode(acquire.getWorkerNodeId())
        .map(
            worker ->
                tasks.acquire(
                    new Route(acquire.getSourceRegion(), worker.getRegion()),
                    worker.getId(),
                    acquire.getOnlyUrgent()))
        .orElseGet(() -> completedFuture(createResponse(false)));
  }

  /** Keeps the old placement if a target has failed since it synced, as after a worker's pause. */
  private CompletableFuture<CatalogResponse> completeTask(CompleteTask completion) {
    boolean hasLostTarget =
        log.getLocalState().findExtent(completion.getLease().getExtentId()).stream()
            .flatMap(row -> ExtentRows.findLease(row, completion.getLease().getLeaseId()).stream())
            .flatMap(lease -> lease.getTargetsList().stream())
            .anyMatch(target -> nodes.isGone(target.getNodeId()));
    return hasLostTarget
        ? log.propose(CatalogCommand.newBuilder().setRevokeLease(completion.getLease()))
            .thenApply(_ -> createResponse(false))
        : log.proposeForCaller(CatalogCommand.newBuilder().setCompleteTask(completion));
  }

  private CompletableFuture<CatalogResponse> abandonTask(AbandonTask abandon) {
    if (abandon.getFailedTargetNodeId() != 0) {
      policy.recordFailedTarget(abandon.getFailedTargetNodeId(), getFailedShare(abandon));
    }
    if (leases.isHeld(abandon.getLease())) {
      backoff.recordFailure(
          abandon.getLease().getExtentId(),
          abandon.getIsExtentAtFault(),
          environment.getNanoTime());
    }
    CatalogCommand.Builder command = CatalogCommand.newBuilder();
    return log.proposeForCaller(
        provesLoss(abandon)
            ? command.setMarkUnreadable(abandon.getLease())
            : command.setRevokeLease(abandon.getLease()));
  }

  private HeadroomShare getFailedShare(AbandonTask abandon) {
    return log.getLocalState()
        .findExtent(abandon.getLease().getExtentId())
        .flatMap(
            row ->
                ExtentRows.findLease(row, abandon.getLease().getLeaseId())
                    .map(
                        lease ->
                            CompactionPlanner.getShare(
                                row, lease, abandon.getFailedTargetNodeId())))
        .orElse(HeadroomShare.NONE);
  }

  /** Damage alone proves no loss: replicas with different bad blocks still repair each other. */
  private boolean provesLoss(AbandonTask abandon) {
    return abandon.getIsExtentAtFault()
        && log.getLocalState()
            .findExtent(abandon.getLease().getExtentId())
            // A displaced copy has not tried the replicas that repairs have added.
            .filter(row -> row.getLease().getLeaseId() == abandon.getLease().getLeaseId())
            .filter(row -> !row.getLease().getRepairsHomePrefix())
            .filter(row -> ExtentRows.hasReadableBytes(row) && nodes.lacksUndamagedReplicas(row))
            .isPresent();
  }

  private CompletableFuture<CatalogResponse> startRound(RebalancePlanner.Round round) {
    var keys = ReplicaKeyList.newBuilder().addAllKeys(round.evictedKeys());
    return log.propose(CatalogCommand.newBuilder().setMarkEvicted(keys))
        .thenApply(_ -> CatalogResponse.newBuilder().setRebalance(round.progress()).build());
  }

  public static CatalogResponse createResponse(boolean isSuccess) {
    return CatalogResponse.newBuilder()
        .setStatus(isSuccess ? Status.STATUS_OK : Status.STATUS_REJECTED)
        .build();
  }
}

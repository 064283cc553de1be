package io.homeward.consensus.raft;

import com.google.protobuf.MessageLite;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.DiskSpace;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.disk.LogOwner;
import io.homeward.consensus.disk.NodeDisk;
import io.homeward.consensus.disk.OrphanedLogs;
import io.homeward.consensus.jraft.JraftRuntime;
import io.homeward.consensus.jraft.LogThread;
import io.homeward.consensus.membership.MembershipMethods;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcServer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a node's replicas on JRaft, with one shared log and a RocksDB store each. */
public final class RaftHost implements GroupHost, AutoCloseable {
  private final HostContext context;
  private final Optional<OrphanedLogs> orphanedLogs;
  private final Map<Integer, RaftGroup<?, ?>> groups = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> spaceMonitoring;
  private final CompletableFuture<Void> deviceProbing;
  private final MarkerRenewer markerRenewer = new MarkerRenewer();
  private final CompletableFuture<Void> markerRenewal;
  private boolean isClosed;

  /**
   * Returns at once, and opens {@code directory} in the background.
   *
   * @param generationFiles files on other devices, by which a rollback of this one is detected
   * @param rpcClient its scheduler sends and receives the Raft messages of all groups
   * @param onFatalError is told when a replica has stopped after a state machine exception, or on a
   *     newer format. Only a restart of the process brings the replica back.
   */
  public RaftHost(
      String clusterId,
      int nodeId,
      Path directory,
      List<Path> generationFiles,
      ConsensusSettings settings,
      RpcClient rpcClient,
      RpcServer rpcServer,
      LogThread logThread,
      MeterRegistry meters,
      Consumer<Throwable> onFatalError) {
    var disk = new CompletableFuture<NodeDisk>();
    var owner = new LogOwner(clusterId, nodeId);
    orphanedLogs = settings.logDirectory().map(path -> new OrphanedLogs(directory, path, owner));
    context =
        new HostContext(
            nodeId,
            settings,
            new JraftRuntime(rpcClient, logThread),
            new ReadThreads(),
            disk,
            new SpaceMonitor(),
            new DeviceProbe(directory),
            meters,
            onFatalError);
    context
        .runBlocking(
            () -> {
              var nodeDisk = new NodeDisk(directory, settings, Optional.of(owner), generationFiles);
              nodeDisk.finishErasures();
              disk.complete(nodeDisk);
            })
        .exceptionally(
            failure -> {
              disk.completeExceptionally(failure);
              return null;
            });
    spaceMonitoring =
        disk.thenAcceptAsync(context.spaceMonitor()::run, context.runtime().getBlockingExecutor());
    markerRenewal =
        disk.thenAcceptAsync(markerRenewer::run, context.runtime().getBlockingExecutor());
    Gauge.builder(DIVERGED_GAUGE_NAME, context.spaceMonitor()::getDivergedCopyCount)
        .description("Kept replicas that may hold commits which their groups have lost")
        .register(meters);
    deviceProbing =
        settings.logDirectory().isPresent()
            ? context.runBlocking(context.deviceProbe()::run)
            : CompletableFuture.completedFuture(null);
    registerHandlers(rpcServer, rpcClient.getScheduler());
  }

  private void registerHandlers(RpcServer server, Scheduler scheduler) {
    server.registerOnAnyThread(
        JraftRuntime.RAFT_METHOD,
        scheduler,
        (_, request) -> {
          request.payload().release();
          return findGroup(request.message().getGroupId())
              .thenCompose(group -> group.handleRaftRequest(request.message()))
              .thenApply(Envelope::of);
        });
    server.register(
        MembershipMethods.INSPECT,
        scheduler,
        (_, request) -> callGroup(request.getGroupId(), RaftGroup::handleInspect));
    server.register(
        MembershipMethods.FREEZE,
        scheduler,
        (_, request) -> callGroup(request.getGroupId(), RaftGroup::handleFreeze));
    server.register(
        MembershipMethods.RESUME,
        scheduler,
        (_, request) -> callGroup(request.getGroupId(), group -> group.handleResume(request)));
    server.register(
        MembershipMethods.JOIN,
        scheduler,
        (_, request) -> callGroup(request.getGroupId(), group -> group.handleJoin(request)));
    server.register(
        MembershipMethods.CONFIRM_DEPARTURE,
        scheduler,
        (nodeId, request) ->
            callGroup(request.getGroupId(), group -> group.handleDeparture(nodeId)));
  }

  @Override
  public synchronized <C extends MessageLite, R> ReplicatedGroup<C, R> openGroup(
      GroupOptions options, Scheduler scheduler, StateMachine<C, R> stateMachine) {
    RaftGroup<?, ?> predecessor = groups.get(options.groupId());
    if (isClosed || (predecessor != null && !predecessor.isClosing())) {
      throw new IllegalStateException(
          "groupId=" + options.groupId() + " is already open, or its host is closed");
    }
    CompletableFuture<Void> predecessorClosed =
        predecessor == null
            ? CompletableFuture.completedFuture(null)
            : predecessor.getClosedFuture();
    var group = new RaftGroup<>(context, options, scheduler, stateMachine, predecessorClosed);
    scheduler.execute(group::start);
    groups.put(options.groupId(), group);
    return group;
  }

  @Override
  public CompletableFuture<Set<Integer>> listStoredGroupIds() {
    return context.disk().thenCompose(disk -> context.callBlocking(disk::listGroupIds));
  }

  @Override
  public CompletableFuture<Void> eraseDeletedEntries() {
    return context.disk().thenCompose(disk -> context.runBlocking(disk::eraseDeletedEntries));
  }

  @Override
  public CompletableFuture<List<Path>> listIndexCopies(Duration minAge) {
    return context
        .disk()
        .thenCompose(disk -> context.callBlocking(() -> disk.listIndexCopies(minAge)));
  }

  @Override
  public CompletableFuture<Void> deleteDivergedCopies(int groupId) {
    return context
        .disk()
        .thenCompose(disk -> context.runBlocking(() -> disk.deleteDivergedCopies(groupId)));
  }

  @Override
  public CompletableFuture<Void> eraseOrphanedEntries(int groupId) {
    return context
        .disk()
        .thenCompose(disk -> context.runBlocking(() -> disk.eraseOrphanedEntries(groupId)));
  }

  @Override
  public CompletableFuture<Void> deleteOrphanedLogs(
      long historyId, Duration minAge, Supplier<CompletableFuture<Boolean>> isSafe) {
    return orphanedLogs
        .map(logs -> deleteDueLogs(logs, historyId, minAge, isSafe))
        .orElse(CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> deleteDueLogs(
      OrphanedLogs logs,
      long historyId,
      Duration minAge,
      Supplier<CompletableFuture<Boolean>> isSafe) {
    return context
        .callBlocking(() -> logs.listDueLogs(historyId, minAge))
        .thenCompose(
            paths ->
                (paths.isEmpty() ? CompletableFuture.completedFuture(false) : isSafe.get())
                    .thenCompose(
                        mayDelete ->
                            mayDelete
                                ? context.runBlocking(() -> OrphanedLogs.deleteLogs(paths))
                                : CompletableFuture.completedFuture(null)));
  }

  @Override
  public DiskSpace getDiskSpace() {
    return context.spaceMonitor().getSpace();
  }

  /**
   * Stops all replicas; a leader first asks another voter to take over. It blocks, and needs the
   * schedulers of the groups and of the RPC client to be running.
   */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    context.spaceMonitor().stop();
    context.deviceProbe().stop();
    List<CompletableFuture<Void>> closings =
        groups.values().stream()
            .map(group -> Futures.startOn(group.getScheduler(), group::close))
            .toList();
    Futures.collectAll(closings).join();
    markerRenewer.stop();
    CompletableFuture.allOf(spaceMonitoring, deviceProbing, markerRenewal)
        .exceptionally(_ -> null)
        .join();
    context.disk().thenAccept(NodeDisk::close).exceptionally(_ -> null).join();
  }

  private <T> CompletableFuture<T> callGroup(
      int groupId, Function<RaftGroup<?, ?>, CompletableFuture<T>> operation) {
    // Queued even on the same thread, so that it follows the group's start.
    return findGroup(groupId)
        .thenCompose(
            group ->
                CompletableFuture.supplyAsync(() -> operation.apply(group), group.getScheduler()))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<RaftGroup<?, ?>> findGroup(int groupId) {
    RaftGroup<?, ?> group = groups.get(groupId);
    return group != null
        ? CompletableFuture.completedFuture(group)
        : CompletableFuture.failedFuture(
            new ConsensusException(
                ConsensusException.Reason.REFUSED, "groupId=" + groupId + " is not open"));
  }
}

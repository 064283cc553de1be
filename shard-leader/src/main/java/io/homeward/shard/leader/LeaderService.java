package io.homeward.shard.leader;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.index.Write;
import io.homeward.rpc.Envelope;
import io.homeward.shard.leader.bucket.ExpiryTask;
import io.homeward.shard.leader.bucket.SettingsFollower;
import io.homeward.shard.leader.bucket.UsageBackfill;
import io.homeward.shard.leader.catalog.CatalogLeader;
import io.homeward.shard.leader.catalog.ShardHandle;
import io.homeward.shard.leader.changes.ChangeDelivery;
import io.homeward.shard.leader.changes.ChangeSinks;
import io.homeward.shard.leader.read.DanglingKeyFinder;
import io.homeward.shard.leader.read.PartLister;
import io.homeward.shard.leader.recovery.ResumeRecovery;
import io.homeward.shard.leader.session.SessionVerifier;
import io.homeward.shard.leader.standby.CheckpointLogger;
import io.homeward.shard.leader.standby.StandbyRepair;
import io.homeward.shard.leader.standby.StandbySweep;
import io.homeward.shard.leader.standby.TombstoneCleanup;
import io.homeward.shard.leader.write.ArrivalTable;
import io.homeward.shard.leader.write.NewKeyMarker;
import io.homeward.shard.leader.write.ReleaseDelivery;
import io.homeward.shard.leader.write.UploadExpiry;
import io.homeward.shard.leader.write.WriteProposer;
import io.homeward.shard.state.ShardQueries;
import io.homeward.shard.state.SubscriptionId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Serves a shard's requests and runs its background work, for one term in which a replica leads.
 */
final class LeaderService implements AutoCloseable {
  private static final ShardResponse SESSION_EXPIRED =
      ShardResponse.newBuilder()
          .setCommandResult(
              CommandResult.newBuilder()
                  .setStatus(IndexStatus.INDEX_STATUS_SESSION_FENCED)
                  .setMessage("The session has expired"))
          .build();

  private final String homeRegion;
  private final ShardLoop loop;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final ResumeRecovery recovery;
  private final SessionVerifier sessions;
  private final WriteProposer writes;
  private final NewKeyMarker newKeys;
  private final CatalogLeader catalog;
  private final ReleaseDelivery releases;
  private final ChangeDelivery changes;
  private final UploadExpiry uploadExpiry;
  private final Cancellable settingsFollower;
  private final Cancellable usageBackfill;
  private final Cancellable standbySweep;
  private final StandbyRepair standbyRepair;
  private final Cancellable tombstoneCleanup;
  private final Cancellable checkpointLogger;
  private final Cancellable expiryTask;
  private boolean isClosed;

  LeaderService(
      Shard shard,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      NewKeyMarker newKeys,
      ArrivalTable arrivals,
      IndexSettings settings,
      LongPredicate mayServeBucket) {
    this.loop = loop;
    this.group = group;
    this.newKeys = newKeys;
    homeRegion = shard.getHomeRegion();
    recovery = new ResumeRecovery(shard, loop, group);
    sessions =
        new SessionVerifier(
            homeRegion, loop.createCatalogClient(), ShardQueries.readHeader(group.getLocalState()));
    writes = new WriteProposer(shard.getId(), loop, group, newKeys, arrivals);
    catalog = new CatalogLeader(shard.getId(), new CatalogHandle(group), loop.catalogEnvironment());
    releases = new ReleaseDelivery(loop, group);
    changes =
        new ChangeDelivery(
            shard,
            loop,
            group,
            settings.maxChangeLogBytes(),
            subscription -> ChangeSinks.createSink(shard, loop, group, subscription));
    uploadExpiry = new UploadExpiry(loop.router(), group, settings.multipartExpiry());
    settingsFollower = SettingsFollower.start(homeRegion, loop.router(), group);
    usageBackfill = UsageBackfill.start(loop.router(), group);
    standbySweep = StandbySweep.start(homeRegion, loop.router(), group);
    standbyRepair = StandbyRepair.start(homeRegion, loop, group);
    tombstoneCleanup = new TombstoneCleanup(loop.router(), group).start();
    checkpointLogger = CheckpointLogger.start(shard, loop.router(), group);
    expiryTask = ExpiryTask.start(homeRegion, loop, group, recovery::isRunning, mayServeBucket);
    getRegionShards().forEach(target -> releases.scheduleDelivery(target.getId()));
  }

  void handleQueuedRelease(int targetShardId) {
    releases.scheduleDelivery(targetShardId);
  }

  void handleSubscriptionChange(SubscriptionId id) {
    changes.handleChange(id);
  }

  /** Returns whether the shard refuses writes until it has fenced the sessions before a resume. */
  boolean isRecovering() {
    return recovery.isRunning();
  }

  CompletableFuture<Envelope<ShardResponse.Builder>> serveRequest(ShardRequest request) {
    if (recovery.defersRequest(request)) {
      return CompletableFuture.completedFuture(Envelope.of(ShardResponse.newBuilder()));
    }
    if (request.hasQuery()) {
      return serveQuery(request.getQuery())
          .thenApply(result -> Envelope.of(ShardResponse.newBuilder().setQueryResult(result)));
    }
    Command command = request.getCommand();
    if (command.getKindCase() == Command.KindCase.KIND_NOT_SET) {
      // Logging it would stop every replica of this release.
      throw new IllegalArgumentException("The command needs a newer release");
    }
    if (command.hasWrite()) {
      return sessions
          .verifySession(command.getWrite().getSessionId())
          .thenCompose(verdict -> serveWrite(request, verdict));
    }
    if (isAheadOfRegion(command)) {
      // An empty response makes the caller send the command again.
      return Futures.completeOn(
              loop.router().getScheduler(), loop.router().getClusterView().refresh())
          .exceptionally(_ -> null)
          .thenCompose(
              _ ->
                  isClosed || isAheadOfRegion(command)
                      ? CompletableFuture.completedFuture(Envelope.of(ShardResponse.newBuilder()))
                      : serveRequest(request));
    }
    if (command.hasSetBucketSettings()) {
      SetBucketSettings change = command.getSetBucketSettings();
      return SettingsFollower.logSettings(group, change.getBucketId(), change.getSettings())
          .thenApply(LeaderService::createResponse);
    }
    if (command.hasStandby()) {
      return newKeys.logStandbyCommand(command).thenApply(LeaderService::createResponse);
    }
    return group
        .propose(command)
        .thenApply(
            result -> {
              if (command.hasMinimumSessionEpoch()) {
                sessions.handleResume();
                catalog.recoverExpiredSessions();
              }
              return createResponse(result);
            });
  }

  /**
   * Returns whether {@code command} requires a map that this region may lack. If the region were
   * then cut off from the map's leader, the shard would refuse its gateways until the partition
   * ends.
   */
  private boolean isAheadOfRegion(Command command) {
    ClusterSnapshot snapshot = loop.router().getClusterView().getSnapshot();
    return command.getMinimumMapVersion() > snapshot.getVersion()
        && MapSpread.spansRegions(snapshot);
  }

  /** An empty response makes the caller send the write again. */
  private CompletableFuture<Envelope<ShardResponse.Builder>> serveWrite(
      ShardRequest request, SessionVerifier.Verdict verdict) {
    Optional<CompletableFuture<ShardResponse>> proposal =
        switch (verdict) {
          case ACTIVE ->
              isClosed ? Optional.empty() : writes.proposeWrite(stripObsoleteCopy(request));
          case EXPIRED -> Optional.of(CompletableFuture.completedFuture(SESSION_EXPIRED));
          case UNKNOWN -> Optional.empty();
        };
    return proposal
        .map(response -> response.thenApply(message -> Envelope.of(message.toBuilder())))
        .orElseGet(
            () -> CompletableFuture.completedFuture(Envelope.of(ShardResponse.newBuilder())));
  }

  /**
   * A standby's copier may commit the bytes of a version that has been erased meanwhile. That write
   * is logged without its key and secret, which suffices for its refusal.
   */
  private ShardRequest stripObsoleteCopy(ShardRequest request) {
    Write write = request.getCommand().getWrite();
    long awaitedNumber = write.getPutObject().getAwaitedNumber();
    if (awaitedNumber == 0
        || ShardQueries.isAwaited(group.getLocalState(), write.getBucketId(), awaitedNumber)) {
      return request;
    }
    ShardRequest.Builder stripped = request.toBuilder();
    stripped
        .getCommandBuilder()
        .getWriteBuilder()
        .getPutObjectBuilder()
        .clear()
        .setAwaitedNumber(awaitedNumber);
    return stripped.build();
  }

  private static Envelope<ShardResponse.Builder> createResponse(CommandResult result) {
    return Envelope.of(ShardResponse.newBuilder().setCommandResult(result));
  }

  @Override
  public void close() {
    isClosed = true;
    writes.close();
    recovery.cancel();
    catalog.close();
    releases.cancel();
    changes.cancel();
    uploadExpiry.cancel();
    settingsFollower.cancel();
    usageBackfill.cancel();
    standbySweep.cancel();
    standbyRepair.cancel();
    tombstoneCleanup.cancel();
    checkpointLogger.cancel();
    expiryTask.cancel();
  }

  private CompletableFuture<QueryResult> serveQuery(Query query) {
    if (query.getErasure().hasStartUploadNumber()) {
      return uploadExpiry.eraseRecords(query.getErasure().getStartUploadNumber());
    }
    if (query.getStandby().hasStandbyState()) {
      // Read first, so that the awaited bytes include whatever a finished search has found.
      boolean isRepairing = standbyRepair.isRepairing(query.getStandby().getBucketId());
      return group.readInBackground(
          ReadSize.MANY_ROWS,
          store -> {
            QueryResult.Builder result = ShardQueries.runQuery(store, query).toBuilder();
            result.getStandbyBuilder().getStandbyStateBuilder().setIsRepairing(isRepairing);
            return result.build();
          });
    }
    if (query.getStandby().hasSourceState()) {
      return group
          .readInBackground(
              ReadSize.MANY_ROWS, store -> ShardQueries.runQuery(store, query).toBuilder())
          .thenApply(
              result -> {
                changes.describeFailure(result.getStandbyBuilder().getSourceStateBuilder());
                return result.build();
              });
    }
    return switch (query.getKindCase()) {
      case CATALOG ->
          catalog
              .handle(query.getCatalog())
              .thenApply(response -> QueryResult.newBuilder().setCatalog(response).build());
      case DANGLING_KEYS_CURSOR ->
          new DanglingKeyFinder(loop, group)
              .scanPage(query.getDanglingKeysCursor())
              .thenApply(keys -> QueryResult.newBuilder().setFoundKeys(keys).build());
      case SUBSCRIPTIONS ->
          changes
              .readStatuses()
              .thenApply(statuses -> QueryResult.newBuilder().setSubscriptions(statuses).build());
      case LIST_PARTS -> new PartLister(loop, group).listParts(query);
      default ->
          group.readInBackground(
              query.hasLookup() ? ReadSize.FEW_ROWS : ReadSize.MANY_ROWS,
              store -> ShardQueries.runQuery(store, query));
    };
  }

  private List<Shard> getRegionShards() {
    return loop.router().getClusterView().getSnapshot().getShards(homeRegion);
  }

  private record CatalogHandle(ReplicatedGroup<Command, CommandResult> group)
      implements ShardHandle {
    @Override
    public CompletableFuture<CatalogResponse> propose(CatalogCommand command) {
      return group
          .propose(Command.newBuilder().setCatalog(command).build())
          .thenApply(CommandResult::getCatalog);
    }

    @Override
    public <T> CompletableFuture<T> read(Function<KeyValueReader, T> query) {
      return group.read(query);
    }

    @Override
    public <T> CompletableFuture<T> readInBackground(
        ReadSize size, Function<KeyValueReader, T> query) {
      return group.readInBackground(size, query);
    }

    @Override
    public CompletableFuture<Void> prefetchRows(Supplier<List<byte[]>> keys) {
      return group.prefetchRows(keys);
    }

    @Override
    public KeyValueReader getLocalState() {
      return group.getLocalState();
    }
  }
}

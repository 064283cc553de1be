package io.homeward.shard.leader.recovery;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.HomeNumbers;
import io.homeward.cluster.view.MapSpread;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.Terms;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ResumeState;
import io.homeward.protocol.index.ShardHeader;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.bucket.SettingsFollower;
import io.homeward.shard.state.ShardQueries;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a shard's leader does after its group has resumed, which may have lost commits.
 *
 * <ol>
 *   <li>Before any other command, it logs a skip of the ids that lost commits may have issued.
 *   <li>It fences all earlier sessions in every shard of the region, since their gateways may hold
 *       extents whose registration is lost.
 *   <li>It waits until the other shards have done the same, so that a new session stays valid.
 * </ol>
 *
 * <p>Until then the shard serves no write and no session, and reads only once it refuses old maps.
 * A new leader continues from the shard's header. Afterwards, each leader runs {@link
 * BucketRecovery} whenever the map changes. So does that of a home whose standby was removed.
 */
public final class ResumeRecovery implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(ResumeRecovery.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Exceeds the sessions that one slot can have opened without any shard's knowledge. */
  private static final int MIN_SESSION_EPOCH_SKIP = 1024;

  private static final int MAX_SESSION_EPOCH_SKIP = 8192;

  private final Shard shard;
  private final ShardLoop loop;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final ClusterView view;
  private final Cancellable mapSubscription;
  private final BucketRecovery buckets;
  private boolean isRunning;
  private boolean hasFencedOldMaps;
  private boolean isRecoveringBuckets;
  private boolean isCancelled;

  /** Construct it before anything else proposes a command in the leader's term. */
  public ResumeRecovery(
      Shard shard, ShardLoop loop, ReplicatedGroup<Command, CommandResult> group) {
    this.shard = shard;
    this.loop = loop;
    this.group = group;
    view = loop.router().getClusterView();
    buckets = new BucketRecovery(shard, loop, group, this::propose);
    mapSubscription = view.addListener(loop.router().getScheduler(), _ -> startIfNeeded());
    startIfNeeded();
  }

  public boolean isRunning() {
    return isRunning;
  }

  /** Returns whether {@code request} must wait for the end of the recovery. */
  public boolean defersRequest(ShardRequest request) {
    return isRunning
        && (request.getCommand().hasWrite()
            || (!hasFencedOldMaps && request.getQuery().getBucketId() != 0)
            || switch (request.getQuery().getCatalog().getRequestCase()) {
              case OPEN_SESSION, RENEW_SESSION_ID, REGISTER_EXTENTS, UPDATE_EXTENTS -> true;
              default -> false;
            });
  }

  @Override
  public void cancel() {
    isCancelled = true;
    mapSubscription.cancel();
  }

  private void startIfNeeded() {
    if (isRunning || isCancelled) {
      return;
    }
    ShardHeader header = ShardQueries.readHeader(group.getLocalState());
    if (header.getIsResuming()
        || header.getResumeNumber() != Terms.getResumeNumber(group.getLeadership().term())) {
      isRunning = true;
      repeatUntilTrue(this::fenceEarlierSessions)
          .thenCompose(_ -> repeatUntilTrue(this::haveAllShardsRecovered))
          .thenRun(
              () -> {
                isRunning = false;
                recoverBuckets();
              });
      repeatUntilTrue(this::fenceOldMaps).thenRun(() -> hasFencedOldMaps = true);
    } else if (header.getResumeNumber() != 0 || buckets.hasRemovedStandby()) {
      recoverBuckets();
    }
  }

  private void recoverBuckets() {
    if (!isRecoveringBuckets) {
      isRecoveringBuckets = true;
      repeatUntilTrue(buckets::runStep).thenRun(() -> isRecoveringBuckets = false);
    }
  }

  /** Reads wait for this, but neither for the other shards nor for an absent leader of the map. */
  private CompletableFuture<Boolean> fenceOldMaps() {
    return Futures.completeOn(loop.router().getScheduler(), view.refresh())
        .exceptionally(_ -> view.getSnapshot())
        // The lost commits may include the fence of a failover.
        .thenCompose(map -> SettingsFollower.logMissingSettings(shard.getHomeRegion(), group, map))
        .thenCompose(map -> propose(Command.newBuilder().setMinimumMapVersion(map.getVersion())))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> fenceEarlierSessions() {
    RandomGenerator random = loop.catalogEnvironment().random();
    Command.Builder start =
        Command.newBuilder()
            .setStartResume(random.nextLong())
            .setResumedAfterIndex(group.getStatus().appliedIndex());
    return propose(start)
        .thenCompose(_ -> collectResumeStates())
        .thenCompose(
            states -> {
              int sessionEpoch =
                  states.stream().mapToInt(ResumeState::getHighestSessionEpoch).max().orElseThrow()
                      + random.nextInt(MIN_SESSION_EPOCH_SKIP, MAX_SESSION_EPOCH_SKIP);
              LOG.info(
                  "Shard {} has resumed, and fences the sessions below sessionEpoch={}",
                  shard.getId(),
                  sessionEpoch);
              return callAllShards(id -> loop.router().fenceSessionsBelow(id, sessionEpoch));
            })
        // The lost commits may include a revocation, a bucket's closing or a bucket's settings.
        .thenCompose(_ -> repeatAttempts())
        .thenCompose(map -> SettingsFollower.logMissingSettings(shard.getHomeRegion(), group, map))
        .thenCompose(map -> propose(Command.newBuilder().setMinimumMapVersion(map.getVersion())))
        .thenCompose(_ -> propose(createFinish(random)))
        .thenApply(_ -> true);
  }

  /**
   * If the lost commits include a failover into this home, its settings have just raised the
   * counter to the very numbers that those commits used.
   */
  private Command.Builder createFinish(RandomGenerator random) {
    Command.Builder finish = Command.newBuilder().setFinishResume(true);
    ClusterSnapshot snapshot = view.getSnapshot();
    long reachedNumber = HomeNumbers.getReachedNumber(snapshot.getMap(), shard.getHomeRegion());
    return snapshot.featureVersion() >= FeatureVersion.V5
            && reachedNumber > 0
            && Terms.isLastResumeForced(group.getLeadership().term())
        ? finish.setMinimumNumber(reachedNumber + HomeNumbers.computeSkip(random.nextLong()))
        : finish;
  }

  /**
   * Returns the newest map. Unless it {@link #awaitsMapLeader}, a home falls back to this node's
   * copy, because it must resume without the map's voters. Only this step is retried, because each
   * repetition of the earlier ones uses up session epochs.
   */
  private CompletableFuture<ClusterSnapshot> repeatAttempts() {
    if (!awaitsMapLeader()) {
      return buckets.repeatAttempts().exceptionallyCompose(_ -> buckets.closeUnconfirmedBuckets());
    }
    var newest = new CompletableFuture<ClusterSnapshot>();
    repeatUntilTrue(() -> buckets.repeatAttempts().thenApply(newest::complete));
    return newest;
  }

  /**
   * A region with all the map's voters waits for their leader. Once they are spread, the first home
   * waits only after a forced resume, which is expected to have lost commits.
   */
  private boolean awaitsMapLeader() {
    ClusterSnapshot snapshot = view.getSnapshot();
    if (MapSpread.spansRegions(snapshot)) {
      return shard.getHomeRegion().equals(snapshot.getMap().getDefaultHomeRegion())
          && Terms.isLastResumeForced(group.getLeadership().term());
    }
    List<Integer> voterNodeIds = snapshot.getMap().getMapPlacement().getVoterNodeIdsList();
    return snapshot.getNodes(shard.getHomeRegion()).stream()
        .anyMatch(node -> voterNodeIds.contains(node.getId()));
  }

  private CompletableFuture<Boolean> haveAllShardsRecovered() {
    return collectResumeStates()
        .thenApply(states -> states.stream().noneMatch(ResumeState::getIsResuming));
  }

  private CompletableFuture<List<ResumeState>> collectResumeStates() {
    return callAllShards(
        shardId ->
            loop.router()
                .runQuery(shardId, Query.newBuilder().setResumeState(true))
                .thenApply(QueryResult::getResumeState));
  }

  private <T> CompletableFuture<List<T>> callAllShards(IntFunction<CompletableFuture<T>> call) {
    return Futures.collectAll(
        view.getSnapshot().getShards(shard.getHomeRegion()).stream()
            .map(each -> call.apply(each.getId()))
            .toList());
  }

  /** A later term may belong to another resume, which this recovery must not finish. */
  private CompletableFuture<CommandResult> propose(Command.Builder command) {
    return isCancelled
        ? CompletableFuture.failedFuture(new CancellationException("The leader stepped down"))
        : group.propose(command.build());
  }

  private CompletableFuture<Void> repeatUntilTrue(Supplier<CompletableFuture<Boolean>> step) {
    var done = new CompletableFuture<Void>();
    runStep(step, done);
    return done;
  }

  private void runStep(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> done) {
    if (isCancelled) {
      return;
    }
    step.get()
        .whenComplete(
            (isDone, failure) -> {
              if (failure == null && isDone) {
                done.complete(null);
              } else if (!isCancelled) {
                UnexpectedFailures.report(failure);
                LOG.debug("The recovery of shardId={} waits", shard.getId(), failure);
                loop.router().getScheduler().schedule(RETRY_DELAY, () -> runStep(step, done));
              }
            });
  }
}

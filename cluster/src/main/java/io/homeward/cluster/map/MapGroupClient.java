package io.homeward.cluster.map;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.MapSpread;
import io.homeward.common.Cancellable;
import io.homeward.common.ClockRates;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.LeaderTime;
import io.homeward.protocol.cluster.MapReplacement;
import io.homeward.protocol.cluster.MapRequest;
import io.homeward.protocol.cluster.MapResponse;
import io.homeward.protocol.cluster.Node;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the leader of the map group, and installs every map that it returns in the local copy. */
public final class MapGroupClient implements ClusterView {
  /** A proposal never applies later than this after it was made. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofMillis(3800);

  private static final Duration RETRY_DELAY = Duration.ofMillis(30);

  /** The next voter is asked after this long, while the earlier call may still succeed. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(600);

  /** A majority in several regions adds up to three long round trips to a change. */
  private static final Duration SPREAD_HEDGE_DELAY = Duration.ofSeconds(1);

  /** A request that carries a map is hedged later, by its transfer time at this rate. */
  private static final long HEDGE_BYTES_PER_MILLISECOND = 1500;

  /** Limits the load that requests for unknown buckets or keys put on the leader. */
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(20);

  private final MapCopy copy;
  private final MapTransfers transfers;
  private final ClusterHealth health;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final HomeLease homeLease;
  private int targetNodeId;
  private long nextRefreshNanos;

  /** The leader's clock in its latest response. The default's term matches no entry. */
  private LeaderTime leaderTime = LeaderTime.getDefaultInstance();

  private long leaderTimeReceivedNanos;

  /** When the latest successful confirmation began. */
  private volatile long confirmedNanos;

  private @Nullable CompletableFuture<ClusterSnapshot> unsentRefresh;

  public MapGroupClient(
      MapCopy copy,
      MapTransfers transfers,
      ClusterHealth health,
      HomeLease homeLease,
      RpcClient client) {
    this.homeLease = homeLease;
    this.health = health;
    this.transfers = transfers;
    this.copy = copy;
    this.client = client;
    scheduler = client.getScheduler();
    nextRefreshNanos = scheduler.getNanoTime();
    leaderTimeReceivedNanos = nextRefreshNanos;
    confirmedNanos = nextRefreshNanos - Long.MAX_VALUE / 2;
  }

  @Override
  public ClusterSnapshot getSnapshot() {
    return copy.getSnapshot();
  }

  @Override
  public Cancellable addListener(Scheduler listenerScheduler, Consumer<ClusterSnapshot> listener) {
    return copy.addListener(listenerScheduler, listener);
  }

  @Override
  public CompletableFuture<ClusterSnapshot> refresh() {
    return Futures.startOn(scheduler, this::joinUnsentRefresh);
  }

  @Override
  public boolean isConfirmedWithin(Duration age) {
    return scheduler.getNanoTime() - confirmedNanos < age.toNanos();
  }

  @Override
  public boolean mayServeHome() {
    return homeLease.allowsServing();
  }

  /** Returns the leader of the last successful request, or the voter that forwarded it. */
  public int getLeaderNodeId() {
    return targetNodeId;
  }

  /** Directs the next request to a leader that the map may not name, as after a restore. */
  public void setLeaderNodeId(int nodeId) {
    targetNodeId = nodeId;
  }

  /** Makes a new or wiped node a witness of the map. */
  public CompletableFuture<?> contactLeaderOnce() {
    return copy.needsLeaderContact() ? refresh() : CompletableFuture.completedFuture(null);
  }

  /** Sends the leader this node's copy from before a resume, if that had lost commits. */
  public CompletableFuture<?> reportAbandonedMap() {
    return copy.findAbandonedMap()
        .map(map -> sendRequest(MapRequest.newBuilder().setAbandonedMap(map)))
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  /**
   * Proposes {@code replacement}, and returns a snapshot from after it was applied or rejected. It
   * expires before the request's timeout, so it cannot follow a write that began after a failure
   * (I3). An outdated reading of the leader's clock makes it expire too, and the response renews
   * it.
   */
  CompletableFuture<ClusterSnapshot> replaceMap(MapReplacement.Builder replacement) {
    if (getSnapshot().featureVersion() >= FeatureVersion.V5) {
      Duration untilTimeout =
          REQUEST_TIMEOUT.plusNanos(scheduler.getNanoTime() - leaderTimeReceivedNanos);
      replacement.setDeadline(
          leaderTime.toBuilder()
              .setMillis(
                  leaderTime.getMillis()
                      + ClockRates.getMinElapsedMillis((double) untilTimeout.toMillis())));
    }
    return sendRequest(MapRequest.newBuilder().setReplacement(replacement));
  }

  /** A request that was sent before the call may miss a change, so only unsent ones are shared. */
  private CompletableFuture<ClusterSnapshot> joinUnsentRefresh() {
    if (unsentRefresh == null) {
      long delayNanos = Math.max(0, nextRefreshNanos - scheduler.getNanoTime());
      unsentRefresh =
          Futures.sleep(scheduler, Duration.ofNanos(delayNanos))
              .thenCompose(
                  _ -> {
                    unsentRefresh = null;
                    long startNanos = scheduler.getNanoTime();
                    nextRefreshNanos = startNanos + REFRESH_INTERVAL.toNanos();
                    return sendRequest(MapRequest.newBuilder())
                        .thenApply(snapshot -> confirmSnapshot(snapshot, startNanos));
                  });
    }
    return unsentRefresh;
  }

  /** Records that no map was newer than {@code snapshot} at {@code startNanos}. */
  ClusterSnapshot confirmSnapshot(ClusterSnapshot snapshot, long startNanos) {
    if (startNanos - confirmedNanos > 0) {
      confirmedNanos = startNanos;
    }
    return snapshot;
  }

  private CompletableFuture<ClusterSnapshot> sendRequest(MapRequest.Builder request) {
    var result = new CompletableFuture<ClusterSnapshot>();
    Cancellable timeout =
        scheduler.schedule(
            REQUEST_TIMEOUT,
            () ->
                result.completeExceptionally(
                    new ClusterException(ClusterException.Reason.UNAVAILABLE, describeTimeout())));
    request.setMayOmitMap(true);
    sendAttempt(request.setKnownVersion(getSnapshot().getVersion()).build(), result);
    return result.whenComplete((_, _) -> timeout.cancel());
  }

  private String describeTimeout() {
    return copy.isFounded()
        ? "The cluster map's leader did not answer within %d ms"
            .formatted(REQUEST_TIMEOUT.toMillis())
        : "This node has no cluster map, and reaches no node that has one. Found a new cluster with"
            + " `homeward init`; for an existing one, restore the data directories or the network";
  }

  private void sendAttempt(MapRequest request, CompletableFuture<ClusterSnapshot> result) {
    if (result.isDone()) {
      return;
    }
    boolean spansRegions = MapSpread.spansRegions(getSnapshot());
    List<String> unreachableRegions = listUnreachableRegions();
    if (targetNodeId == 0 || isInRegions(targetNodeId, unreachableRegions)) {
      targetNodeId = getNextVoter(targetNodeId);
    }
    int nodeId = targetNodeId;
    var nextTarget = new CompletableFuture<Integer>();
    nextTarget.thenAccept(
        nextNodeId -> {
          if (!result.isDone()) {
            targetNodeId = nextNodeId;
            scheduler.schedule(RETRY_DELAY, () -> sendAttempt(request, result));
          }
        });
    Cancellable hedge =
        scheduler.schedule(
            (spansRegions ? SPREAD_HEDGE_DELAY : HEDGE_DELAY)
                .plusMillis(request.getSerializedSize() / HEDGE_BYTES_PER_MILLISECOND),
            () -> nextTarget.complete(getNextVoter(nodeId)));
    client
        .call(
            nodeId,
            ClusterMethods.ACCESS_MAP,
            request.toBuilder().addAllUnreachableRegions(unreachableRegions).build(),
            new CallOptions(TrafficClass.CONTROL, REQUEST_TIMEOUT))
        .whenComplete(
            (response, failure) -> {
              hedge.cancel();
              if (failure == null && response.getIsLeader()) {
                targetNodeId = nodeId;
                leaderTime = response.getLeaderTime();
                leaderTimeReceivedNanos = scheduler.getNanoTime();
                installResponse(nodeId, response, result)
                    .thenAccept(
                        isInstalled -> {
                          if (isInstalled) {
                            copy.recordLeaderContact();
                            result.complete(getSnapshot());
                          } else {
                            nextTarget.complete(nodeId);
                          }
                        });
              } else if (failure == null && response.getLeaderNodeId() != 0) {
                nextTarget.complete(response.getLeaderNodeId());
              } else {
                nextTarget.complete(getNextVoter(nodeId));
              }
            });
  }

  /** Returns whether the local copy has reached the leader's version. Never fails. */
  private CompletableFuture<Boolean> installResponse(
      int leaderNodeId, MapResponse response, CompletableFuture<?> result) {
    long version = response.getOmittedMapVersion();
    if (version == 0) {
      copy.installMap(response.getMap());
      return CompletableFuture.completedFuture(true);
    }
    transfers.setAnnouncedSize(response.getOmittedMapBytes());
    return transfers
        .fetchCopy(
            leaderNodeId,
            REQUEST_TIMEOUT,
            () -> !result.isDone() && getSnapshot().getVersion() < version,
            copy::installMap)
        .handle((_, _) -> getSnapshot().getVersion() >= version);
  }

  /** Returns 0, which no call reaches, while a joining node has no map yet. */
  private int getNextVoter(int nodeId) {
    List<Integer> hostIds =
        ClusterSnapshot.getHostNodeIds(getSnapshot().getMap().getMapPlacement());
    List<String> unreachableRegions = listUnreachableRegions();
    List<Integer> reachableIds =
        hostIds.stream().filter(id -> !isInRegions(id, unreachableRegions)).toList();
    List<Integer> nodeIds = reachableIds.isEmpty() ? hostIds : reachableIds;
    return nodeIds.isEmpty() ? 0 : nodeIds.get((nodeIds.indexOf(nodeId) + 1) % nodeIds.size());
  }

  /** Returns none while all voters are in one region, since no other can replace it. */
  private List<String> listUnreachableRegions() {
    ClusterSnapshot snapshot = getSnapshot();
    return MapSpread.spansRegions(snapshot)
        ? snapshot.getRegionNames().stream().filter(health::isRegionSilent).toList()
        : List.of();
  }

  private boolean isInRegions(int nodeId, List<String> regions) {
    return getSnapshot()
        .findNode(nodeId)
        .map(Node::getRegion)
        .filter(regions::contains)
        .isPresent();
  }
}

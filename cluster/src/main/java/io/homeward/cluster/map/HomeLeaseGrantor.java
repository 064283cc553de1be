package io.homeward.cluster.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.HomeLeaseGrant;
import io.homeward.protocol.cluster.HomeLeaseState;
import io.homeward.rpc.RpcServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Grants the {@link HomeLease} to every home whose removal is not pending, and remembers when. It
 * counts as a grant whatever may hide one: its own start, the enabling of leases, and the end of
 * another granting region. Runs on {@code scheduler}.
 */
public final class HomeLeaseGrantor {
  private final String ownRegion;
  private final MapCopy copy;
  private final Duration duration;
  private final HomeLease ownLease;
  private final LeaseProtocol bucketLeases;
  private final Scheduler scheduler;
  private final Map<String, Long> grantNanosByHome = new HashMap<>();
  private ClusterSnapshot observedSnapshot;

  public HomeLeaseGrantor(
      String ownRegion,
      MapCopy copy,
      Duration duration,
      HomeLease ownLease,
      LeaseProtocol bucketLeases,
      Scheduler scheduler) {
    this.ownRegion = ownRegion;
    this.copy = copy;
    this.duration = duration;
    this.ownLease = ownLease;
    this.bucketLeases = bucketLeases;
    this.scheduler = scheduler;
    observedSnapshot = copy.getSnapshot();
  }

  /** Returns the subscription to the map. */
  public Cancellable start(RpcServer server) {
    observedSnapshot.getHomeRegionNames().forEach(this::recordGrant);
    server.register(ClusterMethods.GRANT_HOME_LEASE, scheduler, (nodeId, _) -> grantLease(nodeId));
    server.register(
        ClusterMethods.INSPECT_HOME_LEASE,
        scheduler,
        (_, home) -> completedFuture(describeLease(home.getValue())));
    return copy.addListener(scheduler, _ -> observeMap());
  }

  private CompletableFuture<HomeLeaseGrant> grantLease(int nodeId) {
    String home = copy.getSnapshot().getNode(nodeId).getRegion();
    if (home.equals(ownRegion)) {
      return completedFuture(createGrant(ownLease.getRemainingDuration()));
    }
    return bucketLeases
        .confirmCopy()
        .thenApply(
            isConfirmed -> {
              if (!isConfirmed
                  || !HomeLease.listGrantingRegions(copy.getSnapshot())
                      .containsAll(List.of(home, ownRegion))) {
                return HomeLeaseGrant.getDefaultInstance();
              }
              recordGrant(home);
              return createGrant(duration);
            });
  }

  /** A node without the keys has no signed map, so no other node would adopt its copy. */
  private HomeLeaseGrant createGrant(Duration grantedDuration) {
    ClusterMap map = copy.getSnapshot().getMap();
    return HomeLeaseGrant.newBuilder()
        .setDurationMillis(grantedDuration.toMillis())
        .setMapVersion(map.hasSignature() ? map.getVersion() : 0)
        .build();
  }

  private HomeLeaseState describeLease(String home) {
    // The saved version is read first, so that the observed map is not older.
    var state = HomeLeaseState.newBuilder().setSavedMapVersion(copy.getSavedVersion());
    observeMap();
    long nowNanos = scheduler.getNanoTime();
    Duration remaining =
        duration.minusNanos(nowNanos - grantNanosByHome.getOrDefault(home, nowNanos));
    return state.setRemainingMillis(remaining.isPositive() ? remaining.toMillis() + 1 : 0).build();
  }

  private void observeMap() {
    ClusterSnapshot previous = observedSnapshot;
    observedSnapshot = copy.getSnapshot();
    List<String> endedRegions = new ArrayList<>(HomeLease.listGrantingRegions(previous));
    endedRegions.removeAll(HomeLease.listGrantingRegions(observedSnapshot));
    for (String home : observedSnapshot.getHomeRegionNames()) {
      if (!HomeLease.isEnabled(previous)
          || !grantNanosByHome.containsKey(home)
          || endedRegions.stream().anyMatch(region -> !region.equals(home))) {
        recordGrant(home);
      }
    }
  }

  private void recordGrant(String home) {
    grantNanosByHome.put(home, scheduler.getNanoTime());
  }
}

package io.homeward.cluster.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.ClusterSettings;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.MapSpread;
import io.homeward.common.ClockRates;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.HomeLeaseGrant;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Region;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an index node from serving the buckets of a home that was removed by force while it was cut
 * off. The node gets a lease, counted from when it asked, from most nodes of any other region. The
 * removal asks all those regions, and waits until their last grants have expired. Runs on the
 * client's scheduler.
 */
public final class HomeLease {
  /** The options of all calls about the lease. */
  public static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));

  private static final Logger LOG = LoggerFactory.getLogger(HomeLease.class);
  private static final int RENEWALS_PER_DURATION = 20;

  /**
   * Bridges the time from the map that enables leases to the first grant. It is below any lease, so
   * the removal, which counts that map as a grant, waits for it.
   */
  private static final Duration INITIAL_DURATION = Duration.ofSeconds(8);

  /** Whether the home needs a lease according to {@code snapshot}, once leases are enabled. */
  private record Requirement(ClusterSnapshot snapshot, boolean needsLease) {}

  private final String homeRegion;
  private final MapCopy copy;
  private final ClusterSettings settings;
  private final RpcClient client;
  private final Scheduler scheduler;

  /** The lowest map version that each node has named in a grant to this process. */
  private final Map<Integer, Long> mapVersionsByGrantorId = new HashMap<>();

  private volatile Requirement requirement;
  private volatile long expiryNanos;
  private long nextRenewalNanos;
  private boolean hasWarned;

  public HomeLease(String homeRegion, MapCopy copy, ClusterSettings settings, RpcClient client) {
    this.homeRegion = homeRegion;
    this.copy = copy;
    this.settings = settings;
    this.client = client;
    scheduler = client.getScheduler();
    requirement = createRequirement(copy.getSnapshot());
    expiryNanos = scheduler.getNanoTime();
    nextRenewalNanos = expiryNanos;
  }

  /** Returns whether homes obtain leases. */
  public static boolean isEnabled(ClusterSnapshot snapshot) {
    return snapshot.featureVersion() >= FeatureVersion.V5
        && snapshot.getHomeRegionNames().size() > 1;
  }

  /** Returns the regions with nodes, except the homes whose removal is pending. */
  public static List<String> listGrantingRegions(ClusterSnapshot snapshot) {
    return snapshot.getRegionNames().stream()
        .filter(name -> getRemovalVersion(snapshot, name) == 0)
        .toList();
  }

  /** Returns the map version since which {@code region} gets no lease, or 0. */
  public static long getRemovalVersion(ClusterSnapshot snapshot, String region) {
    return snapshot.findRegion(region).map(Region::getRemovalVersion).orElse(0L);
  }

  /** Any thread may call it. */
  boolean allowsServing() {
    Requirement current = requirement;
    ClusterSnapshot snapshot = copy.getSnapshot();
    if (current.snapshot() != snapshot) {
      current = createRequirement(snapshot);
      requirement = current;
    }
    // A home that has agreed to the rise may have missed it, and been removed since.
    boolean mayBeEnabled =
        Math.max(snapshot.featureVersion(), copy.getPreparedVersion()) >= FeatureVersion.V5;
    return !current.needsLease() || !mayBeEnabled || !getRemainingDuration().isZero();
  }

  Duration getRemainingDuration() {
    return Duration.ofNanos(Math.max(0, expiryNanos - scheduler.getNanoTime()));
  }

  /**
   * Call it every second. A home renews its lease before a move of the map's voters requires one.
   */
  public CompletableFuture<?> renewIfDue(ClusterView view) {
    ClusterSnapshot snapshot = copy.getSnapshot();
    long startNanos = scheduler.getNanoTime();
    if (!isEnabled(snapshot)) {
      return isRemovable(snapshot) ? renewInitialLease(view, startNanos) : completedFuture(null);
    }
    if (startNanos - nextRenewalNanos < 0) {
      return completedFuture(null);
    }
    return Futures.collectAll(
            snapshot.getRegionNames().stream()
                .map(region -> askRegion(snapshot, region, startNanos))
                .toList())
        .thenRun(this::warnOfExpiry);
  }

  /** Only the map's leader can tell that leases are still disabled, since this copy may be old. */
  private CompletableFuture<?> renewInitialLease(ClusterView view, long startNanos) {
    return view.refresh()
        .thenAccept(
            newest -> {
              if (!isEnabled(newest)) {
                extendLease(startNanos, INITIAL_DURATION.toMillis());
              }
            })
        .exceptionally(_ -> null);
  }

  /**
   * A node of this home passes on the rest of its own lease, which a restart would otherwise end.
   */
  private CompletableFuture<?> askRegion(ClusterSnapshot snapshot, String region, long startNanos) {
    List<Node> nodes = snapshot.getNodes(region);
    List<Long> grantedMillis = new ArrayList<>();
    return Futures.collectAll(
        nodes.stream()
            .map(
                node ->
                    client
                        .call(
                            node.getId(),
                            ClusterMethods.GRANT_HOME_LEASE,
                            Empty.getDefaultInstance(),
                            OPTIONS)
                        .thenAccept(
                            grant -> {
                              if (!acceptGrant(node.getId(), grant)) {
                                return;
                              }
                              if (region.equals(homeRegion)) {
                                extendLease(startNanos, grant.getDurationMillis());
                              } else {
                                grantedMillis.add(grant.getDurationMillis());
                                if (2 * grantedMillis.size() > nodes.size()) {
                                  recordGrant(startNanos, Collections.min(grantedMillis));
                                }
                              }
                            })
                        .exceptionally(_ -> null))
            .toList());
  }

  /**
   * After a start from an old disk, this home must first learn of the deleted buckets and revoked
   * keys that the grantor knows. Later versions do not count, or a busy map could end the lease.
   */
  private boolean acceptGrant(int nodeId, HomeLeaseGrant grant) {
    return grant.getDurationMillis() > 0
        && mapVersionsByGrantorId.merge(nodeId, grant.getMapVersion(), Math::min)
            <= copy.getSnapshot().getVersion();
  }

  private void recordGrant(long startNanos, long grantedMillis) {
    extendLease(startNanos, grantedMillis);
    nextRenewalNanos =
        startNanos + Duration.ofMillis(grantedMillis).toNanos() / RENEWALS_PER_DURATION;
  }

  /** {@code grantedMillis} is measured by another node's clock. */
  private void extendLease(long startNanos, long grantedMillis) {
    long endNanos =
        startNanos + ClockRates.getMinElapsedNanos(Duration.ofMillis(grantedMillis).toNanos());
    if (endNanos - expiryNanos > 0) {
      expiryNanos = endNanos;
    }
  }

  private void warnOfExpiry() {
    boolean isExpired = !allowsServing();
    if (isExpired && !hasWarned) {
      LOG.warn(
          "This node serves no bucket of region={} until most nodes of another region grant it a lease."
              + " If all others are gone for good, set membership.requires_home_lease to false",
          homeRegion);
    }
    hasWarned = isExpired;
  }

  private Requirement createRequirement(ClusterSnapshot snapshot) {
    return new Requirement(snapshot, settings.requiresHomeLease() && isRemovable(snapshot));
  }

  /**
   * A home with most of the map's voters can be removed only after a forced resume in a region that
   * has had one. It is exempt even then if that is the only other region, whose outage must not
   * stop it.
   */
  private boolean isRemovable(ClusterSnapshot snapshot) {
    return snapshot.getHomeRegionNames().size() > 1
        && (MapSpread.hasQuorumWithout(snapshot, homeRegion)
            || (MapSpread.hasEverSpread(snapshot) && listGrantingRegions(snapshot).size() > 2));
  }
}

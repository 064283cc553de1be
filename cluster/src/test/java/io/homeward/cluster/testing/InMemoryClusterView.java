package io.homeward.cluster.testing;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.Listeners;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.ClusterMap;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** A view that a test changes directly. Several simulated nodes may share one. */
public final class InMemoryClusterView implements ClusterView {
  private final Listeners<ClusterSnapshot> listeners = new Listeners<>();
  private volatile ClusterSnapshot snapshot;
  private volatile boolean isMapAvailable = true;
  private volatile boolean isConfirmed;
  private volatile boolean mayServeHome = true;
  private final Queue<Consumer<ClusterMap.Builder>> unseenChanges = new ConcurrentLinkedQueue<>();

  public InMemoryClusterView(ClusterMap map) {
    snapshot = new ClusterSnapshot(map);
  }

  /** Applies {@code change} and increments the version. */
  public synchronized void update(Consumer<ClusterMap.Builder> change) {
    ClusterMap.Builder map = snapshot.getMap().toBuilder().setVersion(snapshot.getVersion() + 1);
    change.accept(map);
    snapshot = new ClusterSnapshot(map.build());
    listeners.publish(snapshot);
  }

  public void setMapAvailable(boolean isAvailable) {
    isMapAvailable = isAvailable;
  }

  public void setConfirmed(boolean isConfirmed) {
    this.isConfirmed = isConfirmed;
  }

  @Override
  public boolean isConfirmedWithin(Duration age) {
    return isConfirmed;
  }

  public void setMayServeHome(boolean mayServeHome) {
    this.mayServeHome = mayServeHome;
  }

  @Override
  public boolean mayServeHome() {
    return mayServeHome;
  }

  /** Like {@link #update}, for a committed change that this copy lacks until its next refresh. */
  public void updateOnRefresh(Consumer<ClusterMap.Builder> change) {
    unseenChanges.add(change);
  }

  @Override
  public ClusterSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public Cancellable addListener(Scheduler scheduler, Consumer<ClusterSnapshot> listener) {
    return listeners.add(scheduler, listener);
  }

  @Override
  public CompletableFuture<ClusterSnapshot> refresh() {
    if (!isMapAvailable) {
      return CompletableFuture.failedFuture(
          new ClusterException(ClusterException.Reason.UNAVAILABLE, "The map has no leader"));
    }
    for (Consumer<ClusterMap.Builder> change; (change = unseenChanges.poll()) != null; ) {
      update(change);
    }
    return CompletableFuture.completedFuture(snapshot);
  }
}

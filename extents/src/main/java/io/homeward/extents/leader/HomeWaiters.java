package io.homeward.extents.leader;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.homeward.extents.ExtentRows;
import io.homeward.protocol.extents.ExtentRow;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Holds the requests that wait for an extent to arrive home. */
final class HomeWaiters {
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final TaskScheduler tasks;
  private final String homeRegion;
  private final ListMultimap<Long, CompletableFuture<Boolean>> waitersByExtentId =
      ArrayListMultimap.create();

  HomeWaiters(
      LeaderEnvironment environment, CatalogLog log, TaskScheduler tasks, String homeRegion) {
    this.environment = environment;
    this.log = log;
    this.tasks = tasks;
    this.homeRegion = homeRegion;
    log.addListener(response -> response.getRowsList().forEach(this::notifyWaiters));
  }

  /** Returns whether the extent is home, or needs no copy, within {@link #MAX_WAIT}. */
  CompletableFuture<Boolean> waitUntilHome(long extentId) {
    var waiter = new CompletableFuture<Boolean>();
    waitersByExtentId.put(extentId, waiter);
    environment
        .getScheduler()
        .schedule(
            MAX_WAIT,
            () -> {
              waitersByExtentId.remove(extentId, waiter);
              waiter.complete(false);
            });
    tasks.expedite(extentId);
    return log.read(catalog -> catalog.findExtent(extentId).map(this::isDone).orElse(true))
        .thenCompose(isDone -> isDone ? CompletableFuture.completedFuture(true) : waiter);
  }

  private void notifyWaiters(ExtentRow row) {
    if (isDone(row)) {
      waitersByExtentId.removeAll(ExtentRows.getId(row)).forEach(waiter -> waiter.complete(true));
    }
  }

  private boolean isDone(ExtentRow row) {
    return ExtentRows.getRegion(row).equals(homeRegion) || ExtentRows.isFullyReleased(row);
  }
}

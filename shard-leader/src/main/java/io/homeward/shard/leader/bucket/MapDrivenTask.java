package io.homeward.shard.leader.bucket;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.shard.client.routing.IndexRouter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step of a leader until it finds no work, at the start and after each map change. */
public final class MapDrivenTask implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(MapDrivenTask.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final ClusterView view;
  private final Duration stepInterval;
  private final Function<ClusterSnapshot, CompletableFuture<Boolean>> step;
  private final Cancellable mapSubscription;
  private boolean isRunning;
  private boolean isCancelled;

  /** {@code step} returns whether work may remain. */
  public MapDrivenTask(
      IndexRouter router,
      Duration stepInterval,
      Function<ClusterSnapshot, CompletableFuture<Boolean>> step) {
    this.stepInterval = stepInterval;
    this.step = step;
    scheduler = router.getScheduler();
    view = router.getClusterView();
    mapSubscription = view.addListener(scheduler, _ -> startIfIdle());
    scheduler.execute(this::startIfIdle);
  }

  @Override
  public void cancel() {
    isCancelled = true;
    mapSubscription.cancel();
  }

  private void startIfIdle() {
    if (!isRunning) {
      isRunning = true;
      runStep();
    }
  }

  private void runStep() {
    if (isCancelled) {
      return;
    }
    ClusterSnapshot snapshot = view.getSnapshot();
    CompletableFuture.completedFuture(snapshot)
        .thenCompose(step)
        .whenComplete(
            (hasMore, failure) -> {
              if (failure != null) {
                UnexpectedFailures.report(failure);
                LOG.debug("A step with mapVersion={} failed", snapshot.getVersion(), failure);
                scheduler.schedule(RETRY_DELAY, this::runStep);
              } else if (hasMore || view.getSnapshot().getVersion() != snapshot.getVersion()) {
                scheduler.schedule(stepInterval, this::runStep);
              } else {
                isRunning = false;
              }
            });
  }
}

package io.homeward.shard.leader.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ReadSize;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.state.catalog.CatalogReader.TaskKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves the erasures that were scheduled under a longer erase deadline to where the one in force
 * puts them. A task that is due later than any new one could be proves such a change, so a new
 * leader continues the work without a record of it.
 */
public final class ErasureScanner {
  /** One command reads every released range of this many extents. */
  private static final int PAGE_SIZE = 16;

  /** Allows for the difference between this clock and the time of an entry. */
  private static final long CLOCK_MARGIN_MILLIS = 1000;

  private static final long END_MILLIS = Long.MAX_VALUE - 1;

  private final LeaderEnvironment environment;
  private final CatalogLog log;

  /** The delay under which this leader has begun a pass over all future tasks, or has started. */
  private long knownDelayMillis;

  private boolean hasBegunPass;
  private boolean isBusy;

  /** The last task that the running pass has handled. */
  private @Nullable TaskKey cursor;

  public ErasureScanner(LeaderEnvironment environment, CatalogLog log) {
    this.environment = environment;
    this.log = log;
    knownDelayMillis = getDelayMillis();
  }

  public void tick() {
    if (isBusy || !environment.hasFeatureVersion(FeatureVersion.V4)) {
      return;
    }
    long delayMillis = getDelayMillis();
    if (delayMillis < knownDelayMillis) {
      beginPass();
    }
    knownDelayMillis = delayMillis;
    isBusy = true;
    runStep();
  }

  private long getDelayMillis() {
    return environment.settings().getMaxEraseDelay().toMillis();
  }

  private void beginPass() {
    hasBegunPass = true;
    cursor = new TaskKey(environment.getScheduler().getEpochMillis(), 0);
  }

  /** Continues the pass without a pause, since the deadline may be near. */
  private void runStep() {
    long limitMillis =
        environment.getScheduler().getEpochMillis() + getDelayMillis() + CLOCK_MARGIN_MILLIS;
    TaskKey startAfter = cursor == null ? new TaskKey(limitMillis, 0) : cursor;
    log.readInBackground(
            ReadSize.FEW_ROWS, catalog -> catalog.listTasks(startAfter, END_MILLIS, PAGE_SIZE))
        .thenCompose(this::handlePage)
        .whenComplete(
            (_, failure) -> {
              UnexpectedFailures.report(failure);
              isBusy = failure == null && cursor != null && !log.isClosed();
              if (isBusy) {
                environment.getScheduler().execute(this::runStep);
              }
            });
  }

  private CompletableFuture<?> handlePage(List<TaskKey> page) {
    if (page.isEmpty()) {
      cursor = null;
      return completedFuture(null);
    }
    if (!hasBegunPass) {
      // Tasks that are due sooner may be overdue under the new deadline.
      beginPass();
      return completedFuture(null);
    }
    var extents = ExtentIdList.newBuilder();
    page.forEach(task -> extents.addExtentIds(task.extentId()));
    return log.propose(CatalogCommand.newBuilder().setAdvanceErasures(extents))
        .thenRun(() -> cursor = page.size() == PAGE_SIZE ? page.getLast() : null);
  }
}

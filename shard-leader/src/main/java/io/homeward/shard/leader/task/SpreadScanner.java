package io.homeward.shard.leader.task;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ReadSize;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.ReplicaSpread;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import java.time.Duration;
import java.util.List;

/**
 * Counts and schedules the extents that are {@linkplain ReplicaSpread#isConcentrated concentrated}.
 * No index lists them, since that depends on the cluster map. So a pass reads every extent row:
 * when the term starts, when the home nodes change, and for as long as the last pass found any.
 */
public final class SpreadScanner {
  private static final int PAGE_SIZE = 512;
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(1);

  /** A pass is followed by a pause of this many times its duration. */
  private static final int PAUSE_FACTOR = 2;

  private record HomeNode(int id, String domain, NodeState state) {}

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final TaskScheduler tasks;
  private final String homeRegion;
  private List<HomeNode> knownNodes = List.of();
  private boolean needsPass;
  private boolean isReading;

  /** The last extent of the previous page, or 0 between passes. */
  private long cursorExtentId;

  private long passStartNanos;
  private long nextPassNanos;
  private long currentPassCount;
  private long lastPassCount;

  public SpreadScanner(
      LeaderEnvironment environment, CatalogLog log, TaskScheduler tasks, String homeRegion) {
    this.environment = environment;
    this.log = log;
    this.tasks = tasks;
    this.homeRegion = homeRegion;
    nextPassNanos = environment.getNanoTime();
    log.addListener(
        response ->
            needsPass =
                needsPass || response.getRowsList().stream().anyMatch(this::isConcentrated));
  }

  /** Returns the count of the last pass, or that of the running one if it is higher. */
  public long getConcentratedExtentCount() {
    return Math.max(lastPassCount, currentPassCount);
  }

  /** Reads at most one page. */
  public void tick() {
    if (isReading || (cursorExtentId == 0 && !startPass())) {
      return;
    }
    isReading = true;
    long startAfterExtentId = cursorExtentId;
    log.readInBackground(
            ReadSize.MANY_ROWS, catalog -> catalog.listExtents(startAfterExtentId, PAGE_SIZE))
        .thenAccept(this::handlePage)
        .whenComplete(
            (_, failure) -> {
              isReading = false;
              UnexpectedFailures.report(failure);
              needsPass |= failure != null;
            });
  }

  /** Returns false if no pass is due. */
  private boolean startPass() {
    List<Node> nodes = environment.view().getSnapshot().getNodes(homeRegion);
    List<HomeNode> homeNodes =
        nodes.stream()
            .map(
                node ->
                    new HomeNode(
                        node.getId(), ClusterSnapshot.getFailureDomain(node), node.getState()))
            .toList();
    if (!homeNodes.equals(knownNodes)) {
      knownNodes = homeNodes;
      needsPass |=
          !FailureDomains.listExcessNodes(nodes, ExtentRows.TOLERATED_FAILURE_COUNT).isEmpty();
    }
    if (!needsPass || environment.getNanoTime() - nextPassNanos < 0) {
      return false;
    }
    needsPass = false;
    passStartNanos = environment.getNanoTime();
    return true;
  }

  private void handlePage(List<ExtentRow> page) {
    if (log.isClosed()) {
      return;
    }
    for (ExtentRow row : page) {
      if (isConcentrated(row)) {
        currentPassCount++;
        tasks.scheduleIfAbsent(ExtentRows.getId(row));
      }
    }
    if (page.size() == PAGE_SIZE) {
      cursorExtentId = ExtentRows.getId(page.getLast());
      return;
    }
    long nowNanos = environment.getNanoTime();
    nextPassNanos = nowNanos + PASS_INTERVAL.toNanos() + PAUSE_FACTOR * (nowNanos - passStartNanos);
    cursorExtentId = 0;
    needsPass |= currentPassCount > 0;
    lastPassCount = currentPassCount;
    currentPassCount = 0;
  }

  private boolean isConcentrated(ExtentRow row) {
    return new ReplicaSpread(environment.view().getSnapshot(), row).isConcentrated(homeRegion);
  }
}

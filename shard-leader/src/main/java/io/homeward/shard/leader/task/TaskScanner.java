package io.homeward.shard.leader.task;

import com.google.common.collect.Sets;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.shard.state.catalog.CatalogReader.TaskKey;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the tasks that no command of this leader announced: in the durable queue, and in the node
 * index of nodes that are down or leaving. It reads a page at a time, so commits never wait long.
 */
public final class TaskScanner {
  private static final int PAGE_SIZE = 128;
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(20);
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FULL_SCAN_INTERVAL = Duration.ofSeconds(60);
  private static final TaskKey QUEUE_START = new TaskKey(0, 0);

  /** A scan of the node index is followed by a pause of this many times its duration. */
  private static final int NODE_SCAN_PAUSE_FACTOR = 4;

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final TaskScheduler tasks;
  private final NodeStates nodes;
  private final Duration repairDelay;

  private TaskKey queueCursor = QUEUE_START;
  private long fullScanNanos;

  private final NavigableSet<Integer> unscannedNodeIds = new TreeSet<>();
  private Set<Integer> knownSuspectNodeIds = Set.of();
  private ReplicaKey nodeCursor = ReplicaKey.getDefaultInstance();
  private long nextNodeScanNanos;
  private CompletableFuture<Void> lastNodePage = CompletableFuture.completedFuture(null);

  /** Nodes that are down for {@code repairDelay} are scanned. */
  public TaskScanner(
      LeaderEnvironment environment, CatalogLog log, TaskScheduler tasks, Duration repairDelay) {
    this.environment = environment;
    this.log = log;
    this.tasks = tasks;
    this.nodes = new NodeStates(environment.view(), environment.health());
    this.repairDelay = repairDelay;
    fullScanNanos = environment.getNanoTime();
    nextNodeScanNanos = fullScanNanos;
  }

  /** Scans one page of each kind, and repeats until the leader steps down. */
  public void run() {
    if (log.isClosed()) {
      return;
    }
    boolean hasMore = false;
    try {
      boolean hasMoreTasks = scanQueuePage();
      hasMore = scanNodePage() || hasMoreTasks;
    } finally {
      environment.getScheduler().schedule(hasMore ? PAGE_INTERVAL : SCAN_INTERVAL, this::run);
    }
  }

  private boolean scanQueuePage() {
    long endMillis =
        environment.getScheduler().getEpochMillis() + TaskScheduler.HORIZON.toMillis() / 2;
    List<TaskKey> page = log.getLocalState().listTasks(queueCursor, endMillis, PAGE_SIZE);
    page.forEach(task -> tasks.scheduleIfAbsent(task.extentId()));
    if (page.size() == PAGE_SIZE) {
      queueCursor = page.getLast();
      return true;
    }
    long nowNanos = environment.getNanoTime();
    if (tasks.takeRefillRequest() || nowNanos - fullScanNanos > FULL_SCAN_INTERVAL.toNanos()) {
      fullScanNanos = nowNanos;
      queueCursor = QUEUE_START;
      return true;
    }
    // A task that is added before this position is within the horizon, and so is queued at once.
    queueCursor = new TaskKey(endMillis, 0);
    return false;
  }

  private boolean scanNodePage() {
    if (!lastNodePage.isDone()) {
      return true;
    }
    if (unscannedNodeIds.isEmpty()) {
      Set<Integer> suspectNodeIds = listSuspectNodeIds();
      boolean hasNewSuspect = !Sets.difference(suspectNodeIds, knownSuspectNodeIds).isEmpty();
      knownSuspectNodeIds = suspectNodeIds;
      long nowNanos = environment.getNanoTime();
      if (suspectNodeIds.isEmpty() || (!hasNewSuspect && nowNanos - nextNodeScanNanos < 0)) {
        return false;
      }
      unscannedNodeIds.addAll(suspectNodeIds);
      nextNodeScanNanos = nowNanos + SCAN_INTERVAL.toNanos();
    }
    List<ReplicaKey> page =
        log.getLocalState().listReferences(unscannedNodeIds.first(), nodeCursor, PAGE_SIZE);
    List<Long> extentIds = page.stream().map(ReplicaKey::getExtentId).toList();
    lastNodePage = log.prefetchExtents(extentIds);
    lastNodePage.thenRun(() -> environment.getScheduler().execute(() -> rescheduleAll(extentIds)));
    nextNodeScanNanos += PAGE_INTERVAL.toNanos() * (1 + NODE_SCAN_PAUSE_FACTOR);
    if (page.size() == PAGE_SIZE) {
      nodeCursor = page.getLast();
    } else {
      nodeCursor = ReplicaKey.getDefaultInstance();
      unscannedNodeIds.removeFirst();
    }
    return !unscannedNodeIds.isEmpty();
  }

  private void rescheduleAll(List<Long> extentIds) {
    if (!log.isClosed()) {
      extentIds.forEach(tasks::reschedule);
    }
  }

  private Set<Integer> listSuspectNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>();
    for (Node node : environment.view().getSnapshot().getMap().getNodesList()) {
      int nodeId = node.getId();
      if ((nodes.isDecommissioning(nodeId) || nodes.isGoneFor(nodeId, repairDelay))
          && log.getLocalState().getNodeUsage(nodeId).getCount() > 0) {
        nodeIds.add(nodeId);
      }
    }
    return nodeIds;
  }
}

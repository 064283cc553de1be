package io.homeward.replication.worker;

import io.homeward.common.Scheduler;
import io.homeward.extents.ShardRouter;
import io.homeward.protocol.extents.TaskHint;
import io.homeward.storage.ExtentCopier;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.TreeMap;

/** Pulls and runs the tasks that write to this node's region. It keeps no durable state. */
public final class RelocationWorker {
  private final int nodeId;
  private final Scheduler scheduler;
  private final ShardRouter router;
  private final TaskRunner runner;
  private final Map<String, TaskPuller> pullersBySourceRegion = new TreeMap<>();
  private boolean isClosed;

  public RelocationWorker(
      int nodeId,
      Scheduler scheduler,
      ShardRouter router,
      ExtentCopier copier,
      MeterRegistry registry) {
    this.nodeId = nodeId;
    this.scheduler = scheduler;
    this.router = router;
    this.runner = new TaskRunner(scheduler, router, copier, registry);
  }

  public void handleHint(TaskHint hint) {
    if (!isClosed) {
      pullersBySourceRegion
          .computeIfAbsent(
              hint.getSourceRegion(),
              region -> new TaskPuller(nodeId, region, scheduler, router, runner))
          .addHint(hint.getShardId(), hint.getRank());
    }
  }

  public void renewLeases() {
    runner.renewLeases();
  }

  /** Stops the running copies and gives their leases back. */
  public void close() {
    isClosed = true;
    pullersBySourceRegion.values().forEach(TaskPuller::close);
    runner.cancelAll();
  }
}

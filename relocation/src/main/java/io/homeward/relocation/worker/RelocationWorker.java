package io.homeward.relocation.worker;

import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.TaskHint;
import io.homeward.relocation.placement.PlacementRecords;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.CopyQueue;
import io.homeward.storage.ExtentCopier;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Map;
import java.util.TreeMap;

/** Pulls and runs the tasks that write to this node's region. It keeps no durable state. */
public final class RelocationWorker {
  public static final String COPIED_GAUGE_NAME = "homeward.relocation.copied.bytes";

  private final int nodeId;
  private final Scheduler scheduler;
  private final ShardRouter router;
  private final ExtentCopier copier;
  private final MeterRegistry registry;
  private final TaskRunner runner;
  private final Map<String, TaskPuller> pullersBySourceRegion = new TreeMap<>();
  private boolean isClosed;

  public RelocationWorker(
      int nodeId,
      Scheduler scheduler,
      ShardRouter router,
      ExtentCopier copier,
      PlacementRecords placements,
      MeterRegistry registry) {
    this.nodeId = nodeId;
    this.scheduler = scheduler;
    this.router = router;
    this.copier = copier;
    this.registry = registry;
    this.runner = new TaskRunner(scheduler, router, copier, placements, registry);
  }

  public void handleHint(TaskHint hint) {
    if (!isClosed) {
      pullersBySourceRegion
          .computeIfAbsent(hint.getSourceRegion(), this::createPuller)
          .addHint(hint.getShardId(), hint.getRank());
    }
  }

  private TaskPuller createPuller(String sourceRegion) {
    CopyQueue queue = copier.getQueue(sourceRegion);
    Tags tags = Tags.of("source_region", sourceRegion);
    Gauge.builder("homeward.relocation.window.bytes", queue, each -> (double) each.getWindowBytes())
        .description("The limit on the bytes that this node's copies have in flight")
        .tags(tags)
        .register(registry);
    Gauge.builder(
            "homeward.relocation.in.flight.bytes", queue, each -> (double) each.getInFlightBytes())
        .description("Bytes that this node's copies have requested and not yet synced")
        .tags(tags)
        .register(registry);
    Gauge.builder(COPIED_GAUGE_NAME, queue, each -> (double) each.getCopiedBytes())
        .description("Bytes that this node's unfinished copies have synced, without repairs")
        .tags(tags)
        .register(registry);
    FunctionCounter.builder(
            "homeward.relocation.synced.bytes", queue, each -> (double) each.getSyncedBytes())
        .description("Bytes that this node's copies have synced, including unfinished copies")
        .tags(tags)
        .register(registry);
    return new TaskPuller(nodeId, sourceRegion, scheduler, router, runner, queue);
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

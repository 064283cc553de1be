package io.homeward.storage.read;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.common.load.FlowId;
import io.homeward.common.load.LinkQueue;
import io.homeward.common.load.LinkQueues;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.storage.LinkOverloadException;
import io.homeward.storage.Placements;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes the reads that clients wait for through the {@link LinkQueue} of their source region. */
public final class RemoteReadQueue {
  /** One read of logical ranges from another region's replicas. */
  public final class QueuedRead {
    private final CompletableFuture<Void> started = new CompletableFuture<>();
    private final CompletableFuture<ByteBuf> data;

    private QueuedRead(ExtentLocation extent, List<ByteRange> ranges, FlowId flowId) {
      LinkQueue.Transfer transfer =
          linkQueues
              .getQueue(extent.getRegion())
              .addTransfer(
                  flowId, Placements.sumLengths(ranges), scheduler, () -> started.complete(null));
      Cancellable timer = scheduler.schedule(LinkQueue.QUEUE_TIMEOUT, this::cancel);
      data =
          started
              .whenComplete((_, _) -> timer.cancel())
              .thenCompose(_ -> sendRead(extent, ranges, transfer))
              .whenComplete((_, _) -> transfer.release());
    }

    /** Completes when the read leaves the queue, and fails if it is cancelled before that. */
    public CompletableFuture<Void> whenStarted() {
      return started;
    }

    public CompletableFuture<ByteBuf> getData() {
      return data;
    }

    /** Fails the read with a {@link LinkOverloadException}, unless it has been sent. */
    public void cancel() {
      started.completeExceptionally(
          new LinkOverloadException("The read timed out or was cancelled in the link's queue"));
    }
  }

  private final PlacementReader reader;
  private final LinkQueues linkQueues;
  private final Scheduler scheduler;

  RemoteReadQueue(PlacementReader reader, LinkQueues linkQueues, Scheduler scheduler) {
    this.reader = reader;
    this.linkQueues = linkQueues;
    this.scheduler = scheduler;
  }

  public QueuedRead addRead(ExtentLocation extent, List<ByteRange> ranges, FlowId flowId) {
    return new QueuedRead(extent, ranges, flowId);
  }

  /** See {@link LinkQueue#isBacklogged}. */
  public boolean isBacklogged(
      String region, FlowId flowId, int downloadCount, Duration toleratedWait) {
    return linkQueues
        .getQueue(region)
        .isBacklogged(flowId, downloadCount, toleratedWait, scheduler.getNanoTime());
  }

  private CompletableFuture<ByteBuf> sendRead(
      ExtentLocation extent, List<ByteRange> ranges, LinkQueue.Transfer transfer) {
    long sentNanos = scheduler.getNanoTime();
    return reader
        .readLogical(extent, ranges, ReadPriority.FOREGROUND)
        .thenApply(
            bytes -> {
              transfer.recordCompletion(sentNanos);
              return bytes;
            });
  }
}

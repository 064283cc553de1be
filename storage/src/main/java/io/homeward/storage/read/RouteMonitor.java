package io.homeward.storage.read;

import io.homeward.common.Cancellable;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import io.homeward.storage.disk.Buffers;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a cache node that it reaches no replica of an extent. Its callers may still have a route,
 * and cannot tell its silence from a congested link, so it must fail their reads itself.
 */
public final class RouteMonitor {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  private final SourceHealth health;

  RouteMonitor(SourceHealth health) {
    this.health = health;
  }

  /**
   * Returns whether the latest probe of every replica's node has failed, and if so probes again.
   */
  public boolean isUnreachable(ExtentLocation extent) {
    List<Replica> replicas = extent.getPlacement().getReplicasList();
    if (replicas.isEmpty()
        || !replicas.stream().allMatch(replica -> health.hasFailedLastProbe(replica.getNodeId()))) {
      return false;
    }
    probeReplicas(extent);
    return true;
  }

  /** Returns the outcome of {@code read}, or a failure once {@code extent} is unreachable. */
  public CompletableFuture<ByteBuf> failWhenUnreachable(
      ExtentLocation extent, CompletableFuture<ByteBuf> read) {
    var result = new CompletableFuture<ByteBuf>();
    Cancellable timer =
        health
            .getScheduler()
            .scheduleRepeatedly(
                CHECK_PERIOD,
                () -> {
                  probeReplicas(extent);
                  if (isUnreachable(extent)) {
                    result.completeExceptionally(
                        new StorageException(
                            Reason.SOURCE_UNREACHABLE,
                            0,
                            "No replica answers in region=" + extent.getRegion()));
                  }
                });
    result.whenComplete((_, _) -> timer.cancel());
    Buffers.forwardOutcome(read, result);
    return result;
  }

  private void probeReplicas(ExtentLocation extent) {
    for (Replica replica : extent.getPlacement().getReplicasList()) {
      health.sendProbeIfDue(replica.getNodeId());
    }
  }
}

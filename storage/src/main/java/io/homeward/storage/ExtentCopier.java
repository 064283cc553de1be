package io.homeward.storage;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.WritePurpose;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Writes new replicas of an extent. It runs in the targets' region, best on one of the targets:
 * each byte is pulled once, verified, and distributed from there. A copier belongs to one
 * scheduler.
 *
 * <p>A future completes when every target has synced, and fails with a {@link StorageException}.
 * Cancelling it stops the copy. Targets need fresh replica ids for every attempt; the caller
 * deletes what a failed attempt leaves. All copies share one bounded window of bytes in flight,
 * oldest first with maintenance ahead, so running many at once is cheap.
 */
public interface ExtentCopier {
  /**
   * Copies {@code liveRanges} (ascending, disjoint, not empty) into a new placement.
   *
   * @param layout {@link Placements#REPLICATED} or {@link Placements#createRelocatedLayout}
   * @param targets for a coded layout, one per code index
   * @return the placement to swap in, with its packing
   */
  CompletableFuture<Placement> copyExtent(
      CopySource source,
      List<ByteRange> liveRanges,
      Layout layout,
      List<Replica> targets,
      WritePurpose purpose);

  /**
   * Writes only {@code targets}, as further replicas of the source's placement: full copies, or the
   * code indexes that they name. It reads a source replica of the same code index where one is
   * intact, and reconstructs otherwise.
   *
   * @param liveEndOffset the logical end of the last live range; ignored if there is a packing
   * @param isThrottled while it holds, the copy takes only the capacity that clients leave
   */
  CompletableFuture<Void> rebuildReplicas(
      ExtentLocation source,
      long liveEndOffset,
      List<Replica> targets,
      WritePurpose purpose,
      BooleanSupplier isThrottled);

  /** Rebuilds at full speed. */
  default CompletableFuture<Void> rebuildReplicas(
      ExtentLocation source, long liveEndOffset, List<Replica> targets, WritePurpose purpose) {
    return rebuildReplicas(source, liveEndOffset, targets, purpose, () -> false);
  }

  /**
   * Like {@link #rebuildReplicas} for an open extent: copies the longest prefix that the reachable
   * replicas hold.
   *
   * @return the prefix's logical length, for {@code Replica.prefix_length}. If it is 0, no target
   *     was written.
   */
  CompletableFuture<Long> copyOpenPrefix(ExtentLocation source, List<Replica> targets);

  /**
   * Appends the logical {@code range} of a growing extent to {@code target}, whose replicas hold
   * the bytes before it and stay open. Only the last range may end within a stripe.
   */
  CompletableFuture<Void> extendCopy(CopySource source, ByteRange range, Placement target);

  /**
   * Closes the replicas of {@link #extendCopy}. It fails unless each still has {@code length}
   * logical bytes, since the last of them may have been written long ago.
   */
  CompletableFuture<Void> finishCopy(long extentId, Placement target, long length);

  /** Returns the state of the copies that read from {@code sourceRegion}. */
  CopyQueue getQueue(String sourceRegion);
}

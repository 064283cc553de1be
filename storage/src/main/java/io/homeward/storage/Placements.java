package io.homeward.storage;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Packing;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import java.util.Comparator;
import java.util.Map;

/** Arithmetic on layouts and placements. */
public final class Placements {
  /** Every replica is a full copy. */
  public static final Layout REPLICATED = Layout.getDefaultInstance();

  private static final int WRITER_CELL_SIZE = 16 << 10;
  private static final int MIN_STREAM_CELL_SIZE = 1 << 10;
  private static final int MAX_RELOCATED_CELL_SIZE = 512 << 10;

  /** With this, the padding of any extent above 80 MiB passes {@link #suitsLength}. */
  private static final int MAX_STREAM_STRIPE_SIZE = 2 << 20;

  private Placements() {}

  /** Returns the layout of an extent that is coded while its writer appends to it. */
  public static Layout createWriterLayout(int dataCount, int parityCount) {
    return createCodedLayout(dataCount, parityCount, WRITER_CELL_SIZE);
  }

  /**
   * Returns the layout for {@code liveBytes} of a sealed extent: cells so large that most small
   * reads touch one node, and sized so that the last stripe needs next to no padding.
   */
  public static Layout createRelocatedLayout(int dataCount, int parityCount, long liveBytes) {
    long replicaLength = Math.max(1, Math.ceilDiv(liveBytes, dataCount));
    long stripeCount = Math.ceilDiv(replicaLength, MAX_RELOCATED_CELL_SIZE);
    return createCodedLayout(
        dataCount, parityCount, (int) Math.ceilDiv(replicaLength, stripeCount));
  }

  /**
   * Returns {@code layout} with cells for an extent that is copied while it grows. Bytes reach home
   * in whole stripes, so a stripe holds about half a second of them.
   */
  public static Layout createStreamLayout(Layout layout, long bytesPerSecond) {
    if (!isCoded(layout)) {
      return layout;
    }
    int cellSize =
        Math.clamp(
            Math.min(bytesPerSecond / 2, MAX_STREAM_STRIPE_SIZE) / layout.getDataCount(),
            MIN_STREAM_CELL_SIZE,
            MAX_RELOCATED_CELL_SIZE);
    return createCodedLayout(layout.getDataCount(), layout.getParityCount(), cellSize);
  }

  /**
   * Returns whether a stream's layout suits the extent's final {@code length}: it pads at most a
   * fortieth, and small reads do not touch many nodes.
   */
  public static boolean suitsLength(Layout layout, long length) {
    return !isCoded(layout)
        || (layout.getCellSize() >= WRITER_CELL_SIZE
            && getPaddedLength(layout, length) - length <= length / 40);
  }

  /** Returns how many first bytes of a pending extent are home already. */
  public static long getHomePrefixLength(ExtentLocation extent) {
    return extent.getHomePrefix().getPlacement().getPacking().getPackedLength();
  }

  /**
   * Returns the home prefix if it holds the bytes below {@code endOffset}, and otherwise {@code
   * extent}.
   */
  public static ExtentLocation preferHomePrefix(ExtentLocation extent, long endOffset) {
    return extent.hasHomePrefix() && endOffset <= getHomePrefixLength(extent)
        ? extent.getHomePrefix()
        : extent;
  }

  private static Layout createCodedLayout(int dataCount, int parityCount, int cellSize) {
    return Layout.newBuilder()
        .setDataCount(dataCount)
        .setParityCount(parityCount)
        .setCellSize(cellSize)
        .build();
  }

  public static boolean isCoded(Layout layout) {
    return layout.getDataCount() > 0;
  }

  /** Returns how many replicas with distinct code indexes are needed to read every byte. */
  public static int getRequiredReplicaCount(Layout layout) {
    return Math.max(1, layout.getDataCount());
  }

  /** Returns the logical bytes in one stripe, which is 1 for full copies. */
  public static int getStripeSize(Layout layout) {
    return isCoded(layout) ? layout.getDataCount() * layout.getCellSize() : 1;
  }

  /** Returns {@code length} rounded up to whole stripes. */
  public static long getPaddedLength(Layout layout, long length) {
    int stripeSize = getStripeSize(layout);
    return Math.ceilDiv(length, stripeSize) * stripeSize;
  }

  /** Returns the bytes on each replica that hold the first {@code length} packed bytes. */
  public static long getReplicaLength(Layout layout, long length) {
    return getPaddedLength(layout, length) / getRequiredReplicaCount(layout);
  }

  /**
   * Returns the least {@code ReplicaInfo.length} of a complete {@code replica}. A shorter one, as
   * on an old disk, must be repaired.
   *
   * @param liveEndOffset the logical end of the extent's last live range
   */
  public static long getRequiredLength(Placement placement, Replica replica, long liveEndOffset) {
    Layout layout = placement.getLayout();
    if (placement.hasPacking()) {
      Packing packing = placement.getPacking();
      return getReplicaLength(layout, packing.getPackedLength()) + packing.getRangeMapSize();
    }
    return getReplicaLength(
        layout,
        replica.hasPrefixLength()
            ? Math.min(replica.getPrefixLength(), liveEndOffset)
            : liveEndOffset);
  }

  /**
   * Returns the longest replica that can be rebuilt from replicas with {@code lengthsByCodeIndex},
   * in whole cells under a code. It is 0 if they are too few.
   */
  public static long getCoveredLength(Layout layout, Map<Integer, Long> lengthsByCodeIndex) {
    long length =
        lengthsByCodeIndex.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(getRequiredReplicaCount(layout) - 1)
            .findFirst()
            .orElse(0L);
    return isCoded(layout) ? length - length % layout.getCellSize() : length;
  }

  public static ByteRange createRange(long offset, long length) {
    return ByteRange.newBuilder().setOffset(offset).setLength(length).build();
  }

  public static long getFragmentEnd(Fragment fragment) {
    return fragment.getOffset() + fragment.getLength();
  }

  public static long getEndOffset(ByteRange range) {
    return range.getOffset() + range.getLength();
  }

  public static long sumLengths(Iterable<ByteRange> ranges) {
    long total = 0;
    for (ByteRange range : ranges) {
      total += range.getLength();
    }
    return total;
  }

  /**
   * Returns whether {@code fragment} was written to {@code extent}, and not to another of its id.
   */
  public static boolean belongsTo(Fragment fragment, ExtentLocation extent) {
    return fragment.getExtentId() == extent.getExtentId()
        && (fragment.getExtentNonce() == 0 || fragment.getExtentNonce() == extent.getNonce());
  }

  public static ReplicaKey createKey(long extentId, long replicaId) {
    return ReplicaKey.newBuilder().setExtentId(extentId).setReplicaId(replicaId).build();
  }
}

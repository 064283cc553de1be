package io.homeward.gateway.common;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The tunables of uploads and reads.
 *
 * @param maxExtentBytes the size at which an extent is sealed; on small disks it is sealed earlier
 * @param maxExtentAge how long after its first write an extent is sealed
 * @param extentIdleTimeout how long after its last write an extent is sealed
 * @param minHedgeDelay the least wait before a late chunk is also sent to other nodes; it grows
 *     with the chunk, to twice as long at 1 MiB
 * @param appendInterval the least time between two batches of small appends from one event loop. It
 *     is off because the replicas' answers already clock the batches. A few milliseconds save CPU
 *     at low rates, and add as much to an upload. See journal/decisions/run-to-completion.md.
 * @param maxBufferedBytes the memory for upload bodies, per node; at most a share of the JVM's
 *     direct memory limit
 * @param softWatermark the fill ratio of a region's disks above which uploads are slowed
 * @param maxAdmissionDelay the longest delay of a slowed upload; a longer one gives SlowDown
 * @param nearbyCoding whether uploads above 1 MiB, and smaller ones at a high rate, are written
 *     with a 4+2 Reed-Solomon code instead of three copies, in regions that have at least eight
 *     live storage nodes
 * @param smallCodingBytesPerSecond the node's rate of small uploads from which their batches are
 *     coded too. While the network has room, three copies are about 5 ms faster. See
 *     journal/decisions/nearby-traffic.md.
 * @param firstBytesCacheBytes the memory for the first bytes of objects that were read from another
 *     region, per node; at most a sixteenth of the heap
 */
public record GatewaySettings(
    long maxExtentBytes,
    Duration maxExtentAge,
    Duration extentIdleTimeout,
    Duration minHedgeDelay,
    Duration appendInterval,
    long maxBufferedBytes,
    double softWatermark,
    Duration maxAdmissionDelay,
    boolean nearbyCoding,
    long smallCodingBytesPerSecond,
    long firstBytesCacheBytes) {
  /** The fill ratio of a region's disks at which new large uploads are refused. */
  public static final double NEW_UPLOAD_WATERMARK = 0.9;

  public static final GatewaySettings DEFAULTS =
      new GatewaySettings(
          128L << 20,
          Duration.ofSeconds(30),
          Duration.ofSeconds(2),
          Duration.ofMillis(10),
          Duration.ZERO,
          1L << 30,
          0.7,
          Duration.ofSeconds(3),
          /* nearbyCoding= */ true,
          /* smallCodingBytesPerSecond= */ 32L << 20,
          128L << 20);

  public GatewaySettings {
    checkArgument(
        maxExtentBytes >= 1 << 20, "maxExtentBytes=%s must be at least 1 MiB", maxExtentBytes);
    checkArgument(
        maxBufferedBytes >= 8 << 20,
        "maxBufferedBytes=%s must be at least 8 MiB",
        maxBufferedBytes);
    checkArgument(minHedgeDelay.isPositive(), "minHedgeDelay=%s must be positive", minHedgeDelay);
    checkArgument(
        !appendInterval.isNegative() && appendInterval.compareTo(minHedgeDelay) <= 0,
        "appendInterval=%s must be from 0 to minHedgeDelay=%s",
        appendInterval,
        minHedgeDelay);
    checkArgument(
        softWatermark >= 0 && softWatermark < NEW_UPLOAD_WATERMARK,
        "softWatermark=%s must be at least 0 and below %s",
        softWatermark,
        NEW_UPLOAD_WATERMARK);
  }

  public GatewaySettings withNearbyCoding(boolean isEnabled) {
    return withNearbyCoding(isEnabled, smallCodingBytesPerSecond);
  }

  public GatewaySettings withNearbyCoding(boolean isEnabled, long smallBytesPerSecond) {
    return new GatewaySettings(
        maxExtentBytes,
        maxExtentAge,
        extentIdleTimeout,
        minHedgeDelay,
        appendInterval,
        maxBufferedBytes,
        softWatermark,
        maxAdmissionDelay,
        isEnabled,
        smallBytesPerSecond,
        firstBytesCacheBytes);
  }
}

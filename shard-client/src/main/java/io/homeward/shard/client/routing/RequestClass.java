package io.homeward.shard.client.routing;

import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.Write;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;

/** How a request travels, and how much longer than a small one it may take before it is hedged. */
enum RequestClass {
  SMALL(TrafficClass.CONTROL, 0),
  /** The leader consults other shards, or reads many rows. */
  COMPOUND(TrafficClass.CONTROL, 300),
  /** The request or the response is large, and shares the link with other reads. */
  LARGE(TrafficClass.READ, 500),
  /** The leader may read a thousand blocks from disk, so an early hedge would only add load. */
  SCANNING(TrafficClass.READ, 1200);

  /**
   * A standby's longer batches, or longer lists of parts, would delay the commits on their link.
   */
  private static final int MAX_UNPACED_BATCH_BYTES = 16 << 10;

  /** One DeleteObjects request sends such a write to every shard. */
  private static final int MAX_UNPACED_DELETION_BYTES = 2 << 10;

  private final TrafficClass trafficClass;
  private final long extraDelayNanos;

  RequestClass(TrafficClass trafficClass, int extraDelayMillis) {
    this.trafficClass = trafficClass;
    extraDelayNanos = Duration.ofMillis(extraDelayMillis).toNanos();
  }

  static RequestClass classify(ShardRequest request) {
    if (request.getCommand().hasStandby()) {
      return request.getSerializedSize() > MAX_UNPACED_BATCH_BYTES ? SCANNING : COMPOUND;
    }
    if (request.hasCommand()) {
      Write write = request.getCommand().getWrite();
      if ((write.getDeleteObjects().getObjectsCount() > 1
              && request.getSerializedSize() > MAX_UNPACED_DELETION_BYTES)
          || (write.hasCompleteUpload() && request.getSerializedSize() > MAX_UNPACED_BATCH_BYTES)) {
        return LARGE;
      }
      boolean isCompound =
          write.hasCompleteUpload()
              || write.getPutObject().getVerifyDurability()
              || write.getPutPart().getVerifyDurability()
              || write.getDeleteObjects().getObjectsCount() > 1;
      return isCompound ? COMPOUND : SMALL;
    }
    Query query = request.getQuery();
    return switch (query.getKindCase()) {
      case LOOKUP -> query.getLookup().getMaxInlineBytes() > 0 ? LARGE : SMALL;
      case LIST_PARTS -> LARGE;
      case LIST -> query.getList().getQuery().getDelimiter().isEmpty() ? LARGE : SCANNING;
      case SCAN -> query.getScan().getQuery().getDelimiter().isEmpty() ? COMPOUND : SCANNING;
      case FIND_KEYS, DANGLING_KEYS_CURSOR -> SCANNING;
      case STANDBY ->
          query.getStandby().hasScanCursor()
                  || query.getStandby().hasFindDigests()
                  || query.getStandby().hasExportVersions()
              ? SCANNING
              : COMPOUND;
      default -> COMPOUND;
    };
  }

  /** Returns whether {@code request} serves a client, who can be told to slow down. */
  static boolean isSheddable(ShardRequest request) {
    Write write = request.getCommand().getWrite();
    return write.getMutationCase() != Write.MutationCase.MUTATION_NOT_SET
        || request.getQuery().getBucketId() != 0;
  }

  /** The polls for standbys' checkpoints are many and not urgent, so they are sent only once. */
  static boolean isRedundant(ShardRequest request) {
    return !request.getQuery().getStandby().hasSourceState();
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  long getExtraDelayNanos() {
    return extraDelayNanos;
  }
}

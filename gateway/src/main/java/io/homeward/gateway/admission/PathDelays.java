package io.homeward.gateway.admission;

import io.homeward.common.Deadlines;
import io.homeward.gateway.upload.UploadService;
import io.homeward.objectapi.RequestKind;
import io.homeward.shard.api.IndexQueue;
import io.homeward.shard.client.IndexClient;

/**
 * The queues that each kind of request passes after it has left the gateway's event loop. Reads
 * also answer for the delay of uploads, since they compete for the same cores in ways that no
 * single queue shows.
 */
public record PathDelays(IndexClient index, UploadService uploads)
    implements RequestAdmission.PathDelay {
  @Override
  public boolean isSilent(String homeRegion) {
    return !index.hasAnyShardAnsweredWithin(homeRegion, Deadlines.MAX_START_WAIT);
  }

  @Override
  public boolean isShardSilent(int shardId) {
    return !index.hasAnsweredWithin(shardId, Deadlines.MAX_START_WAIT);
  }

  @Override
  public long getShardNanos(int shardId) {
    return index.getWriteDelayNanos(shardId);
  }

  @Override
  public long getNearbyNanos(String homeRegion) {
    return uploads.getAppendDelayNanos(homeRegion);
  }

  @Override
  public long getNanos(String homeRegion, RequestKind kind) {
    long writeNanos =
        getNearbyNanos(homeRegion) + index.getQueueDelayNanos(homeRegion, IndexQueue.WRITES);
    return switch (kind) {
      case WRITE -> writeNanos;
      case BULK_WRITE ->
          Math.max(writeNanos, index.getQueueDelayNanos(homeRegion, IndexQueue.LARGE_WRITES));
      case READ -> Math.max(writeNanos, index.getQueueDelayNanos(homeRegion, IndexQueue.LOOKUPS));
      case LISTING ->
          Math.max(writeNanos, index.getQueueDelayNanos(homeRegion, IndexQueue.LISTINGS));
    };
  }
}

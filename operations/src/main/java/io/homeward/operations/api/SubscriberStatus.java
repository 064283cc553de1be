package io.homeward.operations.api;

import org.jspecify.annotations.Nullable;

/**
 * One notification target of one bucket, over all shards. Its figures are null unless all have
 * answered.
 *
 * @param pendingCount the changes that it has not acknowledged
 * @param lagSeconds the age of the oldest of them
 * @param lastError the latest failure that a current shard leader has had, even if it has passed
 * @param detachmentReason why a shard queues no changes for it
 * @param discardedCount the refused events that were given up since its attachment
 */
public record SubscriberStatus(
    String bucket,
    String target,
    @Nullable Long pendingCount,
    @Nullable Double lagSeconds,
    @Nullable String lastError,
    @Nullable String lastErrorAt,
    @Nullable String detachmentReason,
    long discardedCount,
    boolean isBackfilling) {}

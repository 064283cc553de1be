package io.homeward.shard.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One term of a shard's leader, as the sender of the shard's events. Any thread may use it.
 *
 * @param shardCount of the shard's home
 * @param confirmLeadership its future succeeds only if no later term began before the call
 * @param termEnd completes when the leader learns that its term has ended
 */
public record EventSource(
    String clusterId,
    int shardId,
    int shardCount,
    Supplier<CompletableFuture<?>> confirmLeadership,
    CompletableFuture<?> termEnd) {}

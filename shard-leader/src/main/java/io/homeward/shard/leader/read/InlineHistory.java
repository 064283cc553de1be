package io.homeward.shard.leader.read;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.Fragment;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the recent requests of each region for the first bytes of an object. Without it, those of
 * a popular object would cross the link once for every event loop of every gateway. Any thread may
 * call it.
 */
final class InlineHistory {
  /** Shorter than the default retention of the regional caches. */
  private static final Duration RETENTION = Duration.ofMinutes(5);

  private static final int MAX_ENTRY_COUNT = 50_000;

  private record Key(String region, long extentId, long offset) {}

  private final Cache<Key, AtomicLong> requestCounts;

  InlineHistory(Scheduler clock) {
    requestCounts =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .expireAfterWrite(RETENTION)
            .ticker(
                new Ticker() {
                  @Override
                  public long read() {
                    return clock.getNanoTime();
                  }
                })
            .build();
  }

  /** Returns how often {@code region} has asked for {@code fragment}, this time included. */
  long countRequest(String region, Fragment fragment) {
    return requestCounts
        .asMap()
        .computeIfAbsent(
            new Key(region, fragment.getExtentId(), fragment.getOffset()), _ -> new AtomicLong())
        .incrementAndGet();
  }
}

package io.homeward.shard.leader.read;

import io.homeward.shard.client.routing.IndexRouter;
import java.util.List;

/**
 * Where an index node does the work of reads that needs no shard's own state, so that it delays no
 * commit. Listings have their own thread, since a storm of them must not delay lookups either.
 */
public record ReadLoops(IndexRouter listingRouter, List<LookupLoop> lookupLoops) {
  /** Both belong to one scheduler. */
  public record LookupLoop(IndexRouter router, FirstBytesReader firstBytesReader) {}

  /** Returns loops that all run on the scheduler of {@code router}. */
  public static ReadLoops createShared(IndexRouter router, FirstBytesReader firstBytesReader) {
    return new ReadLoops(router, List.of(new LookupLoop(router, firstBytesReader)));
  }
}

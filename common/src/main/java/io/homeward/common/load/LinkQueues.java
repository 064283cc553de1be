package io.homeward.common.load;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link LinkQueue} of each other region, for one direction. Thread-safe. */
public final class LinkQueues {
  private final Map<String, LinkQueue> queuesByRegion = new ConcurrentHashMap<>();
  private final long initialWindowBytes;

  public LinkQueues(long initialWindowBytes) {
    this.initialWindowBytes = initialWindowBytes;
  }

  public LinkQueue getQueue(String region) {
    return queuesByRegion.computeIfAbsent(region, _ -> new LinkQueue(initialWindowBytes));
  }
}

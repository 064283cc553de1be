package io.homeward.shard.client.routing;

import io.homeward.protocol.index.GetLeadersResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Lets the routers of one process share the answers to their polls of idle shards, so that a node
 * polls each leader once and not once per thread. They also share what they learn about their
 * links. Thread-safe.
 */
public final class SharedPolls {
  private final List<RouteTable> tables = new CopyOnWriteArrayList<>();
  private final Map<Integer, RouteTable> pollersByNodeId = new ConcurrentHashMap<>();
  private final Map<String, LinkCongestion> congestionByRegion = new ConcurrentHashMap<>();

  LinkCongestion getCongestion(String homeRegion) {
    return congestionByRegion.computeIfAbsent(homeRegion, _ -> new LinkCongestion());
  }

  void addTable(RouteTable table) {
    tables.add(table);
  }

  void removeTable(RouteTable table) {
    tables.remove(table);
  }

  /** Returns false if another table awaits an answer of {@code nodeId}. */
  boolean tryStartPoll(RouteTable poller, int nodeId) {
    return poller.equals(pollersByNodeId.computeIfAbsent(nodeId, _ -> poller));
  }

  /** {@code response} is empty after a failure, which may be that of the poller's connection. */
  void finishPoll(RouteTable poller, int nodeId, long sentNanos, GetLeadersResponse response) {
    if (poller.equals(pollersByNodeId.get(nodeId))) {
      for (RouteTable table : tables) {
        if (!table.equals(poller) && response.getLeadersCount() > 0) {
          table.acceptSharedPoll(sentNanos, response);
        }
      }
      pollersByNodeId.remove(nodeId);
    }
  }
}

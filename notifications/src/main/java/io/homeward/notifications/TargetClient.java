package io.homeward.notifications;

import io.homeward.shard.api.EventPublisher.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One node's connections to one target. Each client has its own thread, so that a slow name lookup
 * or broker delays no other target. No method blocks.
 */
interface TargetClient extends AutoCloseable {
  /** The future always completes, also if the client is closed meanwhile. */
  CompletableFuture<?> sendEvents(List<Event> events);

  @Override
  void close();
}

package io.homeward.notifications;

import com.google.common.base.Ascii;
import io.homeward.common.FailureMessages;
import io.homeward.shard.api.EventPublisher.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One node's connections to one target. Each client has its own thread, so that a slow name lookup
 * or broker delays no other target. No method blocks.
 */
interface TargetClient extends AutoCloseable {
  String CLOSED_MESSAGE = "The target was replaced or removed";

  /** A message may quote a response of any size. */
  static String describeCause(Throwable cause) {
    return Ascii.truncate(FailureMessages.describeFailure(cause), 300, "...");
  }

  /** The future always completes, also if the client is closed meanwhile. */
  CompletableFuture<?> sendEvents(List<Event> events);

  @Override
  void close();
}

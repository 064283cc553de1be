package io.homeward.linksimulator;

import io.netty.buffer.ByteBuf;

/** Takes the bytes that reach the end of a link, on the thread that it was registered with. */
@FunctionalInterface
interface Receiver {
  /** Takes ownership of {@code bytes}. */
  void deliver(ByteBuf bytes);

  /** Follows the deliveries that were due together. */
  default void flush() {}
}

package io.homeward.shard.state;

import io.homeward.protocol.index.Write;

/** Learns of every write that a replica's state includes. */
public interface WriteListener {
  WriteListener NONE = new WriteListener() {};

  /** {@code write} was logged in {@code term}, and is about to be applied or refused. */
  default void handleWrite(long term, Write write) {}

  /** The state has been loaded, and includes writes that this listener has not seen. */
  default void handleReload() {}
}

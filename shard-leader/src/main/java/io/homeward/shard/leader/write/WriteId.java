package io.homeward.shard.leader.write;

import io.homeward.protocol.index.Write;

/** What all copies of a write and of its abort have in common. */
record WriteId(long sessionId, long sequence) {
  WriteId(Write write) {
    this(write.getSessionId(), write.getSequence());
  }

  /** The default hash collides, since sessions and sequences are both dense. */
  @Override
  public int hashCode() {
    return Long.hashCode(sessionId * 0x9E3779B97F4A7C15L + sequence);
  }
}

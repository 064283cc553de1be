package io.homeward.simulation;

import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.WriteCondition;
import java.util.Random;

/**
 * A client's write or delete. Its tag travels in the request, so that the effect in the index can
 * be traced to it.
 */
final class ClientWrite {
  static final long UNANSWERED = Long.MAX_VALUE;

  final String tag;
  final long startedNanos;
  long answeredNanos = UNANSWERED;
  boolean isApplied;

  /** That of the latest request for this write. */
  ClientConnection connection = new ClientConnection(RemovedFence.NONE);

  /** The answer said that the write had no effect. */
  boolean isRejected;

  /** The write began before the index lost commits, so its effect or its bytes may be gone. */
  boolean mayBeLost;

  long contentSeed;
  int size;

  ClientWrite(int id, long startedNanos, int size) {
    tag = "write-" + id;
    contentSeed = id;
    this.startedNanos = startedNanos;
    this.size = size;
  }

  byte[] createContent() {
    byte[] content = new byte[size];
    new Random(contentSeed).nextBytes(content);
    return content;
  }

  ObjectMetadata createMetadata() {
    return ObjectMetadata.newBuilder().setContentType(tag).build();
  }

  /** Matches any existing version. */
  WriteCondition createDeleteCondition() {
    return WriteCondition.newBuilder().addIfMatchEtags(tag).addIfMatchEtags("*").build();
  }
}

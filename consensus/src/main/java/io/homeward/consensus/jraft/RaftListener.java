package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import io.homeward.consensus.Leadership;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Receives the events of a {@link RaftNode} one at a time, in log order. No method may wait long
 * for a scheduler, which may itself be waiting for room in that thread's queue.
 */
public interface RaftListener {
  /** A committed entry. {@code proposal} is what this node proposed it with, if it did. */
  record CommittedEntry(long term, long index, ByteBuffer data, @Nullable Closure proposal) {}

  void onCommitted(List<CommittedEntry> entries) throws IOException;

  /** Writes a checkpoint that includes at least every entry delivered so far. */
  CompletableFuture<Void> saveCheckpoint(Path directory);

  void loadCheckpoint(Path directory, long lastIncludedIndex) throws IOException;

  void onLeadershipChanged(Leadership leadership);

  /** Reports that a follower gave up on its leader, or a leader on its quorum. */
  void onTimeout();

  /** Any thread may call it. */
  boolean isApplyQueueFull();

  /**
   * Returns whether the node must neither send nor answer requests, so that its group goes on as if
   * it were cut off. Any thread may call it.
   */
  boolean isStalled();

  /** Any thread may call it. */
  void onFailure(Throwable failure);
}

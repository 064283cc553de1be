package io.homeward.gateway.session;

import io.homeward.common.load.FlowId;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.gateway.SourceBytes;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Consecutive bytes of an upload, which end up in one range of one extent. */
public final class Chunk {
  /** Receives exactly one outcome per chunk, unless the chunk is cancelled first. */
  public interface Listener {
    RequestDeadline getDeadline();

    /** Returns false only if the client is still sending, and so does not wait for an answer. */
    boolean mayHaveSentLastByte();

    /** Returns whether the upload would read more bytes at once, and so has missed none. */
    boolean isAcceptingBytes();

    FlowId getFlowId();

    /** Precedes {@link #onStored} for a chunk that has crossed a link in {@code delayNanos}. */
    void onRelayed(long delayNanos);

    void onStored(Chunk chunk, StoredRange range);

    void onFailed(Throwable failure);
  }

  /**
   * A range that every replica has synced.
   *
   * @param sentNanos no later than the syncs
   */
  public record StoredRange(OpenExtent extent, long offset, int length, long sentNanos) {}

  /** The position among the upload's chunks. */
  public final int index;

  public final int length;

  /** Empty if a relay reads the bytes from {@link #source}. Released when the chunk ends. */
  final ByteBuf bytes;

  public final @Nullable SourceBytes source;
  final ChunkKind kind;

  /** Asked at each attempt, since a region may lose its nodes during an upload. */
  public final Supplier<RegionStatus> destination;

  final Listener listener;

  /** The attempts that may still store the chunk. */
  final List<Append> appends = new ArrayList<>(1);

  long createdNanos;

  /** Whether the chunk waits for a link, before its first attempt. */
  boolean isQueued;

  /** When the chunk is next hedged or, without any attempt, sent again. */
  long dueNanos;

  public Chunk(
      int index,
      int length,
      ByteBuf bytes,
      @Nullable SourceBytes source,
      ChunkKind kind,
      Supplier<RegionStatus> destination,
      Listener listener) {
    this.index = index;
    this.length = length;
    this.bytes = bytes;
    this.source = source;
    this.kind = kind;
    this.destination = destination;
    this.listener = listener;
  }
}

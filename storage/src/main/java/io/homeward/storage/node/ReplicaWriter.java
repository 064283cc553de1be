package io.homeward.storage.node;

import static io.homeward.storage.disk.BlockFormat.BLOCK_SIZE;
import static io.homeward.storage.disk.BlockFormat.PAYLOAD_SIZE;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.storage.Placements;
import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.disk.Disk.FileWriter;
import io.homeward.storage.disk.DiskFullException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open replica. An append is durable once the journal or the replica's own file has synced it,
 * and is acknowledged once all earlier ones are too. Bytes stay in memory, and readable, until the
 * file has them. If the file cannot be written, appends that are not yet durable fail, and the
 * write of the others is retried until it succeeds or the replica is deleted.
 */
final class ReplicaWriter {
  /** The most blocks in one write, and so the most that a power loss can tear. */
  static final int MAX_FLUSH_BLOCKS = 512;

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaWriter.class);
  private static final int FLUSH_THRESHOLD_BYTES = 1 << 20;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final class PendingAppend {
    final long endOffset;
    final CompletableFuture<AppendStatus> result = new CompletableFuture<>();
    boolean isJournaled;

    PendingAppend(long endOffset) {
      this.endOffset = endOffset;
    }
  }

  private record PendingFlush(long endOffset, CompletableFuture<Void> result) {}

  private final ReplicaId id;
  private final FileWriter file;
  private final Scheduler scheduler;
  private final Deque<PendingAppend> pendingAppends = new ArrayDeque<>();
  private final Deque<PendingFlush> pendingFlushes = new ArrayDeque<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /** Its readable bytes are those from {@link #getBufferOffset()} to {@code length}. */
  private final CompositeByteBuf buffer = Buffers.createComposite();

  // Invariant: flushedLength <= durableLength <= length, between operations.
  private long flushedLength;
  private long durableLength;
  private long length;

  private long gapOffset = Long.MAX_VALUE;

  /** The answer to further appends, once they are refused. */
  private @Nullable AppendStatus refusal;

  private boolean isFileBusy;
  private boolean isDiscarded;

  /**
   * Continues a file that holds {@code flushedLength} bytes.
   *
   * @param lastBlock the payload of the file's partial last block, which the writer then owns
   */
  ReplicaWriter(
      ReplicaId id, FileWriter file, Scheduler scheduler, long flushedLength, ByteBuf lastBlock) {
    this.id = id;
    this.file = file;
    this.scheduler = scheduler;
    this.flushedLength = flushedLength;
    durableLength = flushedLength;
    length = flushedLength;
    buffer.addComponent(true, lastBlock);
  }

  long getLength() {
    return length;
  }

  long getDurableLength() {
    return Math.min(durableLength, gapOffset);
  }

  /** Ends the replica's length at an invalid block. The file keeps the blocks after it. */
  void setGapOffset(long offset) {
    gapOffset = offset;
  }

  @Nullable AppendStatus getRefusal() {
    return refusal;
  }

  /** Completes once the file is sealed or deleted. The writer is then of no further use. */
  CompletableFuture<Void> whenClosed() {
    return closed;
  }

  /** Returns where the bytes in memory start. The file's blocks before it never change again. */
  long getBufferOffset() {
    return flushedLength - flushedLength % PAYLOAD_SIZE;
  }

  /** Returns a copy of {@code ranges}, which lie at or after {@link #getBufferOffset()}. */
  ByteBuf readBuffered(List<ByteRange> ranges) {
    ByteBuf output = Buffers.allocate((int) Placements.sumLengths(ranges));
    for (ByteRange range : ranges) {
      int index = buffer.readerIndex() + (int) (range.getOffset() - getBufferOffset());
      output.writeBytes(buffer, index, (int) range.getLength());
    }
    return output;
  }

  /** Appends {@code data}, which it then owns, and makes it durable through the file. */
  CompletableFuture<AppendStatus> appendToFile(ByteBuf data) {
    PendingAppend append = addToBuffer(data);
    flush();
    return append.result;
  }

  /** Appends {@code data}, which it then owns, and makes it durable through {@code journal}. */
  CompletableFuture<AppendStatus> appendToJournal(ByteBuf data, Journal journal) {
    long offset = length;
    // A slice of a network buffer would keep all of that buffer allocated until the flush.
    ByteBuf bytes = Buffers.compact(data);
    PendingAppend append = addToBuffer(bytes.retain());
    journal.submit(
        this,
        new JournalFormat.Entry(id, offset, bytes),
        () -> {
          append.isJournaled = true;
          acknowledgeAppends();
        });
    if (pendingFlushes.isEmpty() && length - flushedLength >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
    return append.result;
  }

  /** Returns false once the file has the bytes before {@code endOffset}, or is being deleted. */
  boolean needsJournalEntry(long endOffset) {
    return !isDiscarded && endOffset > flushedLength;
  }

  /** Appends {@code data}, which it then owns, and which an old journal segment holds. */
  void appendReplayed(ByteBuf data) {
    addToBuffer(data).isJournaled = true;
    acknowledgeAppends();
  }

  /** Returns the outcome of the earlier append that reached {@code endOffset}. */
  CompletableFuture<AppendStatus> getOutcome(long endOffset) {
    if (endOffset > durableLength) {
      for (PendingAppend append : pendingAppends) {
        if (append.endOffset >= endOffset) {
          return append.result;
        }
      }
    }
    return CompletableFuture.completedFuture(
        endOffset <= durableLength
            ? AppendStatus.APPEND_STATUS_OK
            : AppendStatus.APPEND_STATUS_CLOSED);
  }

  private PendingAppend addToBuffer(ByteBuf data) {
    length += data.readableBytes();
    buffer.addComponent(true, data);
    var append = new PendingAppend(length);
    pendingAppends.add(append);
    return append;
  }

  /** Completes once the journal's entries for the bytes appended so far are no longer needed. */
  CompletableFuture<Void> flush() {
    if (isDiscarded || flushedLength == length) {
      return CompletableFuture.completedFuture(null);
    }
    var flush = new PendingFlush(length, new CompletableFuture<>());
    pendingFlushes.add(flush);
    advanceFile();
    return flush.result();
  }

  /** Answers further appends with {@code status}, then flushes and seals the file. */
  void seal(AppendStatus status) {
    if (refusal == null) {
      refusal = status;
      flush();
      advanceFile();
    }
  }

  /** Fails the pending appends and deletes the file, unless it is sealed first. */
  void discard() {
    isDiscarded = true;
    failPendingAppends(AppendStatus.APPEND_STATUS_CLOSED);
    completeFlushes();
    advanceFile();
  }

  private void advanceFile() {
    if (isFileBusy || closed.isDone()) {
      return;
    }
    if (isDiscarded) {
      runFileOperation(file.delete(), this::close, _ -> close());
    } else if (!pendingFlushes.isEmpty()) {
      writeBlocks();
    } else if (refusal != null) {
      String name = new FileName.SealedReplica(id, getDurableLength()).toString();
      runFileOperation(
          file.finish(BlockFormat.getFileSize(length), name), this::close, this::handleFailure);
    }
  }

  private void writeBlocks() {
    long offset = getBufferOffset();
    int byteCount = (int) Math.min(length - offset, (long) MAX_FLUSH_BLOCKS * PAYLOAD_SIZE);
    long blockIndex = offset / PAYLOAD_SIZE;
    // The buffer keeps these bytes until the write has ended.
    ByteBuffer[] sources = buffer.nioBuffers(buffer.readerIndex(), byteCount);
    int durableBytes = (int) (flushedLength - offset);
    runFileOperation(
        file.write(
            blockIndex * BLOCK_SIZE,
            (int) BlockFormat.getFileSize(byteCount),
            blocks -> id.getFormat().encodeBlocks(blockIndex, sources, durableBytes, blocks)),
        () -> {
          flushedLength = offset + byteCount;
          dropWrittenBlocks((int) (getBufferOffset() - offset));
          acknowledgeAppends();
          completeFlushes();
          resumeFile();
        },
        this::handleFailure);
  }

  private void dropWrittenBlocks(int byteCount) {
    buffer.skipBytes(byteCount).discardReadComponents();
    if (flushedLength == length && buffer.isReadable()) {
      // The partial last block would keep a whole network buffer allocated until the next append.
      ByteBuf lastBlock = Buffers.allocate(buffer.readableBytes()).writeBytes(buffer);
      buffer.discardReadComponents().addComponent(true, lastBlock);
    }
  }

  private void runFileOperation(
      CompletableFuture<Void> operation, Runnable onSuccess, Consumer<Throwable> onFailure) {
    isFileBusy = true;
    operation.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            onSuccess.run();
          } else {
            onFailure.accept(Futures.unwrap(failure));
          }
        });
  }

  private void resumeFile() {
    isFileBusy = false;
    advanceFile();
  }

  private void handleFailure(Throwable failure) {
    LOG.warn("Cannot write replica={}: {}", id, failure.toString());
    failPendingAppends(
        failure instanceof DiskFullException
            ? AppendStatus.APPEND_STATUS_NO_SPACE
            : AppendStatus.APPEND_STATUS_IO_ERROR);
    // Releases the bytes of the failed appends, which no limit counts any more.
    buffer.capacity(buffer.readerIndex() + (int) (length - getBufferOffset()));
    completeFlushes();
    flush();
    // The retry writes every block again from memory, so it trusts nothing of the failed write.
    scheduler.schedule(RETRY_DELAY, this::resumeFile);
  }

  private void failPendingAppends(AppendStatus status) {
    refusal = status;
    length = durableLength;
    while (!pendingAppends.isEmpty()) {
      pendingAppends.remove().result.complete(status);
    }
  }

  private void acknowledgeAppends() {
    if (isDiscarded) {
      return;
    }
    durableLength = Math.max(durableLength, flushedLength);
    while (!pendingAppends.isEmpty()
        && (pendingAppends.element().isJournaled
            || pendingAppends.element().endOffset <= flushedLength)) {
      PendingAppend append = pendingAppends.remove();
      durableLength = Math.max(durableLength, append.endOffset);
      append.result.complete(AppendStatus.APPEND_STATUS_OK);
    }
  }

  private void completeFlushes() {
    while (!pendingFlushes.isEmpty()
        && (isDiscarded
            || Math.min(pendingFlushes.element().endOffset(), length) <= flushedLength)) {
      pendingFlushes.remove().result().complete(null);
    }
  }

  private void close() {
    buffer.release();
    closed.complete(null);
  }
}

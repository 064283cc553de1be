package io.homeward.storage.cache;

import io.homeward.common.DirectMemoryLimit;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.storage.Placements;
import io.homeward.storage.disk.BlockFile;
import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Holds cached bytes in a few append-only files, and deletes the oldest file first. They are never
 * synced. Writes bypass the page cache, whose write-back would stall other files' syncs; reads use
 * it, so popular bytes are served from memory.
 */
public final class CacheFiles {
  public static final String NAME_PREFIX = "cache-";

  private static final int MAX_FILE_BYTES = 32 << 20;

  /** Bounds the memory of the index. */
  private static final int MAX_ENTRY_COUNT = 250_000;

  /** A node with a stalled disk still answers probes, so its readers do not hedge. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /** Where one entry's bytes are. */
  record Address(BlockFile file, long offset) {}

  private static final class CacheFile {
    final BlockFile blocks;
    final FileWriter writer;
    final long createdNanos;
    final List<Runnable> evictionListeners = new ArrayList<>();
    CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(null);
    long size;

    CacheFile(BlockFile blocks, FileWriter writer, long createdNanos) {
      this.blocks = blocks;
      this.writer = writer;
      this.createdNanos = createdNanos;
    }
  }

  private final Disk disk;
  private final Scheduler scheduler;
  private final long capacityBytes;
  private final Supplier<Duration> retention;
  private final BooleanSupplier hasDeviceSpace;
  private final Deque<CacheFile> files = new ArrayDeque<>();
  private final long maxUnwrittenBytes = DirectMemoryLimit.CACHE_WRITES.getBytes();
  private long unwrittenBytes;
  private long usedBytes;
  private int entryCount;
  private int overdueReadCount;
  private long nextSequence;

  public CacheFiles(
      Disk disk,
      Scheduler scheduler,
      long capacityBytes,
      Supplier<Duration> retention,
      BooleanSupplier hasDeviceSpace) {
    this.disk = disk;
    this.scheduler = scheduler;
    this.capacityBytes = capacityBytes;
    this.retention = retention;
    this.hasDeviceSpace = hasDeviceSpace;
  }

  /** Stores a copy of {@code data}, or fails. {@code onEvicted} runs before its file is deleted. */
  CompletableFuture<Address> store(ByteBuf data, Runnable onEvicted) {
    scheduler.checkOwnership("the read cache");
    long size = BlockFormat.getFileSize(data.readableBytes());
    if (unwrittenBytes + size > maxUnwrittenBytes || !hasDeviceSpace.getAsBoolean()) {
      return CompletableFuture.failedFuture(new IllegalStateException("The cache is full"));
    }
    while (!files.isEmpty()
        && (usedBytes + size > capacityBytes || entryCount >= MAX_ENTRY_COUNT)) {
      deleteOldestFile();
    }
    CacheFile file = getActiveFile();
    long position = file.size;
    long blockIndex = position / BlockFormat.BLOCK_SIZE;
    file.size += size;
    file.evictionListeners.add(onEvicted);
    usedBytes += size;
    unwrittenBytes += size;
    entryCount++;
    ByteBuffer[] sources = data.retain().nioBuffers();
    Consumer<ByteBuffer> encoder =
        blocks -> file.blocks.format().encodeBlocks(blockIndex, sources, 0, blocks);
    CompletableFuture<Void> written =
        file.lastOperation
            .thenCompose(_ -> file.writer.write(position, (int) size, encoder))
            .whenComplete((_, _) -> data.release());
    file.lastOperation = written.handle((_, _) -> unwrittenBytes -= size);
    return written.thenApply(_ -> new Address(file.blocks, blockIndex * BlockFormat.PAYLOAD_SIZE));
  }

  /** Returns {@code length} bytes from {@code entryOffset} of the entry at {@code address}. */
  CompletableFuture<ByteBuf> readBytes(Address address, long entryOffset, long length) {
    // Otherwise a download would wait for one timeout per entry.
    if (overdueReadCount > 0) {
      return CompletableFuture.failedFuture(
          new TimeoutException("The cache's disk has overdueReadCount=" + overdueReadCount));
    }
    List<ByteRange> ranges =
        List.of(Placements.createRange(address.offset() + entryOffset, length));
    var result = new CompletableFuture<ByteBuf>();
    CompletableFuture<ByteBuf> read = address.file().readRanges(ranges, /* usesPageCache= */ true);
    Buffers.forwardOutcome(read, result);
    Futures.pollUntilDone(
        scheduler,
        result,
        READ_TIMEOUT,
        () -> {
          overdueReadCount++;
          read.whenComplete((_, _) -> overdueReadCount--);
          result.completeExceptionally(
              new TimeoutException("A cache read exceeded timeout=" + READ_TIMEOUT));
        });
    return result;
  }

  private CacheFile getActiveFile() {
    CacheFile last = files.peekLast();
    if (last != null
        && last.size < Math.min(MAX_FILE_BYTES, capacityBytes / 8)
        && !isOlderThan(last, retention.get().dividedBy(4))) {
      return last;
    }
    if (last != null) {
      // This only frees the file descriptor.
      last.lastOperation =
          last.lastOperation
              .thenCompose(_ -> last.writer.finish(last.size, last.blocks.name()))
              .exceptionally(_ -> null);
    }
    long sequence = nextSequence++;
    String name = NAME_PREFIX + sequence;
    files.add(
        new CacheFile(
            new BlockFile(disk, name, new BlockFormat(0, sequence)),
            disk.openWriter(name, Disk.WriteMode.UNSYNCED),
            scheduler.getNanoTime()));
    return files.getLast();
  }

  /** Deletes the files that are past their retention, and gives way on a full device. */
  void deleteExpiredFiles() {
    while (!files.isEmpty()
        && (isOlderThan(files.getFirst(), retention.get()) || !hasDeviceSpace.getAsBoolean())) {
      deleteOldestFile();
    }
  }

  /** Completes once every file is gone. */
  CompletableFuture<?> deleteAllFiles() {
    List<CompletableFuture<Void>> deletions = new ArrayList<>();
    while (!files.isEmpty()) {
      deletions.add(deleteOldestFile());
    }
    return Futures.collectAll(deletions);
  }

  private boolean isOlderThan(CacheFile file, Duration age) {
    return scheduler.getNanoTime() - file.createdNanos > age.toNanos();
  }

  private CompletableFuture<Void> deleteOldestFile() {
    CacheFile file = files.removeFirst();
    usedBytes -= file.size;
    entryCount -= file.evictionListeners.size();
    file.evictionListeners.forEach(Runnable::run);
    return file.lastOperation.thenCompose(_ -> file.writer.delete());
  }
}

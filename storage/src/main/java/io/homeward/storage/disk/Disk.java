package io.homeward.storage.disk;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One flat directory. Calls come from one scheduler, and futures complete on it, after the call has
 * returned. Operations in flight are unordered. Only {@link FileWriter#write} with a synced mode
 * makes anything durable. A failure is an {@code IOException}: {@code NoSuchFileException} for a
 * missing file and {@link DiskFullException} for a full device.
 */
public interface Disk {
  /** The alignment of positions, lengths and buffers of writes and uncached reads. */
  int ALIGNMENT = 4096;

  /** When a write completes. */
  enum WriteMode {
    /** Once it can be read. */
    UNSYNCED,
    /** Once it and the file's name are durable. */
    SYNCED,
    /** The same, without queueing behind other files' operations. */
    SYNCED_URGENT
  }

  /** A file that is open for writing, with one operation in flight at most. */
  interface FileWriter {
    /**
     * Writes the {@code length} bytes that {@code encoder} puts into a buffer of that size, whose
     * old contents are arbitrary. The encoder may run on another thread, so what it reads must stay
     * unchanged until the future completes.
     */
    CompletableFuture<Void> write(long position, int length, Consumer<ByteBuffer> encoder);

    /**
     * Truncates the file to {@code size}, closes it and renames it to {@code finalName}. A
     * repetition has no effect.
     */
    CompletableFuture<Void> finish(long size, String finalName);

    /** Shortens the file to {@code size}, in the queue of deletions. It syncs nothing. */
    CompletableFuture<Void> truncate(long size);

    /** Makes durable what an earlier process wrote to the file. */
    CompletableFuture<Void> sync();

    /** Closes and deletes the file. */
    CompletableFuture<Void> delete();
  }

  CompletableFuture<List<String>> listFiles();

  CompletableFuture<Long> getFileSize(String name);

  /** Returns the free space of the device, which other programs may share. Fails if it is gone. */
  CompletableFuture<Long> getUsableBytes();

  /**
   * Has {@code listener} called with the name of each file whose device is lost, or no longer is.
   */
  default void setLossListener(BiConsumer<String, Boolean> listener) {}

  /** Describes each device that is absent, hangs or returns errors. */
  default List<String> listFaults() {
    return List.of();
  }

  /** Counts the unfinished deletions that have failed, or that began by {@code nanos}. */
  default long countOverdueDeletions(long nanos) {
    return 0;
  }

  /** Has {@link #listFaults} report {@code fault} until the file {@code name} is deleted. */
  default void recordFileFault(String name, String fault) {}

  /**
   * Exchanges the files that a duplicate's {@code alias} and its name denote. Neither may be open.
   */
  default void swapDuplicate(String alias) {
    throw new IllegalArgumentException("alias=%s names no duplicate".formatted(alias));
  }

  /** Returns whether a device without a fault takes new replicas. */
  default boolean isWritable() {
    return true;
  }

  /** Fails unless the device can create and sync a file. */
  CompletableFuture<Void> probeDevice();

  /** Returns a writer that opens or creates the file on its first operation. */
  FileWriter openWriter(String name, WriteMode mode);

  /**
   * Returns what {@code decoder} makes of {@code length} bytes, or of fewer at the end of the file.
   * The decoder may run on another thread, and must not keep its buffer.
   */
  <T> CompletableFuture<T> read(
      String name,
      long position,
      int length,
      boolean usesPageCache,
      Function<ByteBuffer, T> decoder);

  /** Renames a file that no writer has open. */
  CompletableFuture<Void> rename(String name, String newName);

  /** Like {@link #rename}, but fails if the file has a hard link, as from a backup. */
  CompletableFuture<Void> renameForReuse(String name, String newName);

  /** Deletes the file if it exists. */
  CompletableFuture<Void> delete(String name);
}

package io.homeward.storage.node;

import io.homeward.common.Scheduler;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the files of deleted replicas into those of new ones. Freeing and allocating blocks stalls
 * every sync on the device, and a nearby region does both at the rate of its uploads. The old
 * contents cannot be mistaken for new ones, since checksums cover the replica's id.
 */
final class FilePool {
  private static final long MIN_FILE_BYTES = 1 << 20;
  private static final long MAX_POOL_BYTES = 2L << 30;

  /** A replica whose journaled bytes start with less is unlikely to grow large. */
  private static final int MIN_FIRST_WRITE_BYTES = 128 << 10;

  /** Deleted objects must not linger. */
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  private record FreeFile(String name, long size, long freedNanos) {}

  private final Disk disk;
  private final Scheduler scheduler;
  private final SpaceReservations space;
  private final JournalPolicy policy;
  private final Deque<FreeFile> files = new ArrayDeque<>();

  /** The pooled and reused files, with their counts of bytes that are not overwritten yet. */
  private final Map<FreeFile, Long> staleBytesByFile = new HashMap<>();

  private long pooledBytes;
  private long nextSequence;

  FilePool(Disk disk, Scheduler scheduler, SpaceReservations space, JournalPolicy policy) {
    this.policy = policy;
    this.disk = disk;
    this.scheduler = scheduler;
    this.space = space;
  }

  /** Keeps the file for reuse, or deletes it. Pooled files live in otherwise free space. */
  CompletableFuture<Void> releaseFile(String name, long size) {
    if (size < MIN_FILE_BYTES
        || pooledBytes + size > Math.min(MAX_POOL_BYTES, space.getFreeBytes() / 8)) {
      return disk.delete(name);
    }
    String freeName = new FileName.Free(nextSequence++).toString();
    var file = new FreeFile(freeName, size, scheduler.getNanoTime());
    staleBytesByFile.put(file, size);
    pooledBytes += size;
    return disk.rename(name, freeName)
        .thenRun(() -> files.add(file))
        .exceptionallyCompose(
            _ -> {
              pooledBytes -= size;
              // A rename that has timed out may still take effect.
              deleteFile(file);
              return disk.delete(name);
            });
  }

  void deleteExpiredFiles() {
    while (!files.isEmpty()
        && scheduler.getNanoTime() - files.getFirst().freedNanos() > MAX_AGE.toNanos()) {
      deleteFile(takeOldestFile());
    }
  }

  /**
   * Deletes the pooled files that were freed by {@code nanos}. Returns the count of old bytes in
   * each such file that remains. A reused one remains until it is overwritten, sealed or deleted.
   */
  List<Long> eraseFilesFreedBy(long nanos) {
    while (!files.isEmpty() && files.getFirst().freedNanos() - nanos <= 0) {
      deleteFile(takeOldestFile());
    }
    return staleBytesByFile.entrySet().stream()
        .filter(entry -> entry.getKey().freedNanos() - nanos <= 0)
        .map(Map.Entry::getValue)
        .toList();
  }

  private void deleteFile(FreeFile file) {
    disk.delete(file.name()).whenComplete((_, _) -> staleBytesByFile.remove(file));
  }

  private FreeFile takeOldestFile() {
    FreeFile file = files.removeFirst();
    pooledBytes -= file.size();
    return file;
  }

  /** Returns a writer for a new file, which may hold old bytes beyond those that it writes. */
  FileWriter createFile(String name) {
    FileWriter writer = disk.openWriter(name, Disk.WriteMode.SYNCED);
    return new FileWriter() {
      private boolean isCreated;
      private @Nullable FreeFile reused;

      @Override
      public CompletableFuture<Void> write(
          long position, int length, Consumer<ByteBuffer> encoder) {
        boolean isReusing =
            !isCreated
                && !files.isEmpty()
                && (length >= MIN_FIRST_WRITE_BYTES || policy.hasFastDataDisk());
        isCreated = true;
        if (!isReusing) {
          return overwriteBytes(position, length, encoder);
        }
        reused = takeOldestFile();
        String freeName = reused.name();
        return disk.rename(freeName, name)
            .exceptionallyCompose(_ -> disk.delete(freeName).exceptionally(_ -> null))
            // Otherwise a power loss could return the old name with the new contents.
            .thenCompose(_ -> writer.sync())
            .thenCompose(_ -> overwriteBytes(position, length, encoder));
      }

      private CompletableFuture<Void> overwriteBytes(
          long position, int length, Consumer<ByteBuffer> encoder) {
        CompletableFuture<Void> written = writer.write(position, length, encoder);
        FreeFile file = reused;
        if (file == null) {
          return written;
        }
        long staleBytes = file.size() - position - length;
        return written.thenRun(
            () ->
                staleBytesByFile.computeIfPresent(
                    file, (_, _) -> staleBytes > 0 ? staleBytes : null));
      }

      @Override
      public CompletableFuture<Void> finish(long size, String finalName) {
        return writer.finish(size, finalName).thenRun(() -> staleBytesByFile.remove(reused));
      }

      @Override
      public CompletableFuture<Void> sync() {
        return writer.sync();
      }

      @Override
      public CompletableFuture<Void> delete() {
        return writer.delete().whenComplete((_, _) -> staleBytesByFile.remove(reused));
      }
    };
  }
}

package io.homeward.storage.node;

import io.homeward.common.Scheduler;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the files of deleted replicas into those of new ones. Freeing and allocating blocks stalls
 * every sync on the device, and a nearby region does both at the rate of its uploads. The old
 * contents cannot be mistaken for new ones, since checksums cover the replica's id.
 *
 * <p>A replica that ends before its reused file does is usually deleted within seconds. So the file
 * keeps its <i>surplus</i> for that long, and returns whole. It also keeps its open name, under
 * which a restart would truncate it. See journal/decisions/disk-stalls.md.
 */
final class FilePool {
  private static final long MIN_FILE_BYTES = 1 << 20;
  private static final long MAX_POOL_BYTES = 8L << 30;

  /** A replica whose journaled bytes start with less is unlikely to grow large. */
  private static final int MIN_FIRST_WRITE_BYTES = 128 << 10;

  /** A pool that no replica has used for this long is emptied. */
  private static final Duration MAX_UNUSED_TIME = Duration.ofSeconds(10);

  /** Deleted objects must not linger in a file that only short replicas reuse. */
  private static final Duration MAX_DELETED_AGE = Duration.ofSeconds(30);

  /** The bytes of deleted replicas that one file still holds. */
  private static final class StaleBytes {
    /** When the oldest of them were deleted. */
    final long deletedNanos;

    long count;

    StaleBytes(long deletedNanos, long count) {
      this.deletedNanos = deletedNanos;
      this.count = count;
    }
  }

  private record FreeFile(String name, long size, StaleBytes staleBytes) {}

  private final Disk disk;
  private final Scheduler scheduler;
  private final SpaceReservations space;
  private final JournalPolicy policy;
  private final FileTrimmer trimmer;
  private final Deque<FreeFile> files = new ArrayDeque<>();

  /** The files of closed replicas that still have their surplus. */
  private final Map<ReplicaId, PooledWriter> surplusWriters = new LinkedHashMap<>();

  private final Set<StaleBytes> allStaleBytes = new LinkedHashSet<>();

  /** What was deleted by this time is erased at once. */
  private OptionalLong erasedByNanos = OptionalLong.empty();

  /** The bytes of free files and surpluses, also while they are trimmed. */
  private long pooledBytes;

  private long nextSequence;
  private long lastUseNanos;
  private boolean isEmptying;

  FilePool(Disk disk, Scheduler scheduler, SpaceReservations space, JournalPolicy policy) {
    this.policy = policy;
    this.disk = disk;
    this.scheduler = scheduler;
    this.space = space;
    trimmer =
        new FileTrimmer(
            scheduler,
            () -> !hasRoomFor(0) || allStaleBytes.stream().anyMatch(this::isErasureRequested));
  }

  /** Pooled bytes live in otherwise free space. */
  private boolean hasRoomFor(long bytes) {
    return pooledBytes + bytes <= Math.min(MAX_POOL_BYTES, space.getFreeBytes() / 8);
  }

  private boolean isOlderThan(long nanos, Duration age) {
    return scheduler.getNanoTime() - nanos > age.toNanos();
  }

  private boolean isErasureRequested(StaleBytes bytes) {
    return erasedByNanos.isPresent() && bytes.deletedNanos - erasedByNanos.getAsLong() <= 0;
  }

  private boolean isExpired(StaleBytes bytes) {
    return isOlderThan(bytes.deletedNanos, MAX_DELETED_AGE) || isErasureRequested(bytes);
  }

  /** Keeps the sealed file of a deleted replica for reuse, or deletes it. */
  CompletableFuture<Void> releaseFile(String name, long size) {
    return releaseFile(name, size, scheduler.getNanoTime());
  }

  private CompletableFuture<Void> releaseFile(String name, long size, long deletedNanos) {
    if (size < MIN_FILE_BYTES || !hasRoomFor(size)) {
      return disk.delete(name);
    }
    var staleBytes = new StaleBytes(deletedNanos, size);
    allStaleBytes.add(staleBytes);
    String freeName = new FileName.Free(nextSequence++).toString();
    pooledBytes += size;
    return disk.renameForReuse(name, freeName)
        .thenRun(
            () -> {
              var file = new FreeFile(freeName, size, staleBytes);
              if (isExpired(staleBytes)) {
                deleteFreeFile(file);
              } else {
                files.add(file);
                lastUseNanos = scheduler.getNanoTime();
              }
            })
        .exceptionallyCompose(
            _ -> {
              pooledBytes -= size;
              // A rename that has timed out may still take effect.
              disk.delete(freeName).whenComplete((_, _) -> allStaleBytes.remove(staleBytes));
              return disk.delete(name);
            });
  }

  /** Releases the file of the deleted replica {@code id} if it waits with its surplus. */
  void releaseSurplusFile(ReplicaId id) {
    PooledWriter writer = surplusWriters.get(id);
    if (writer != null) {
      writer.markDeleted();
    }
  }

  /** Starts to free the files and surpluses that are too old. */
  void trimExpiredFiles() {
    for (FreeFile file : List.copyOf(files)) {
      if (isExpired(file.staleBytes())) {
        files.remove(file);
        deleteFreeFile(file);
      }
    }
    for (PooledWriter writer : List.copyOf(surplusWriters.values())) {
      if (!hasRoomFor(0) || isExpired(Objects.requireNonNull(writer.staleBytes))) {
        writer.waitEnded.complete(null);
      }
    }
    if (!isEmptying) {
      deleteNextUnusedFile();
    }
  }

  /** One at a time, so that the others can still be reused if uploads resume. */
  private void deleteNextUnusedFile() {
    isEmptying = !files.isEmpty() && (isOlderThan(lastUseNanos, MAX_UNUSED_TIME) || !hasRoomFor(0));
    if (isEmptying) {
      deleteFreeFile(files.removeFirst()).whenComplete((_, _) -> deleteNextUnusedFile());
    }
  }

  /**
   * Starts to erase what was deleted by {@code nanos}. Returns the count of such bytes in each file
   * that remains. An open replica's file remains until it is overwritten, sealed or deleted.
   */
  List<Long> eraseFilesFreedBy(long nanos) {
    if (erasedByNanos.isEmpty() || nanos - erasedByNanos.getAsLong() > 0) {
      erasedByNanos = OptionalLong.of(nanos);
    }
    trimExpiredFiles();
    return allStaleBytes.stream()
        .filter(bytes -> bytes.deletedNanos - nanos <= 0)
        .map(bytes -> bytes.count)
        .toList();
  }

  private CompletableFuture<Void> deleteFreeFile(FreeFile file) {
    FileWriter writer = disk.openWriter(file.name(), Disk.WriteMode.UNSYNCED);
    return trimmer
        .trimFile(writer, file.size(), 0)
        .getResult()
        .thenCompose(_ -> writer.delete())
        .whenComplete(
            (_, _) -> {
              pooledBytes -= file.size();
              allStaleBytes.remove(file.staleBytes());
            });
  }

  /** Returns a writer for a new file, which may hold old bytes beyond those that it writes. */
  FileWriter createFile(ReplicaId id) {
    return new PooledWriter(id);
  }

  private final class PooledWriter implements FileWriter {
    private final ReplicaId id;
    private final String name;
    private final FileWriter writer;

    /** Completes when the surplus is due, or the replica is deleted. */
    private final CompletableFuture<Void> waitEnded = new CompletableFuture<>();

    private FileTrimmer.@Nullable Trim trim;

    /** Null unless the file is reused, and has old bytes after the replica's. */
    private @Nullable StaleBytes staleBytes;

    private long fileSize;
    private boolean isCreated;
    private boolean isDeleted;

    PooledWriter(ReplicaId id) {
      this.id = id;
      name = new FileName.OpenReplica(id).toString();
      writer = disk.openWriter(name, Disk.WriteMode.SYNCED);
    }

    @Override
    public CompletableFuture<Void> write(long position, int length, Consumer<ByteBuffer> encoder) {
      boolean isReusing =
          !isCreated
              && !files.isEmpty()
              && (length >= MIN_FIRST_WRITE_BYTES || policy.hasFastDataDisk());
      isCreated = true;
      if (!isReusing) {
        return overwriteBytes(position, length, encoder);
      }
      // The latest file is the likeliest to be in the device's write cache still.
      FreeFile file = files.removeLast();
      lastUseNanos = scheduler.getNanoTime();
      pooledBytes -= file.size();
      staleBytes = file.staleBytes();
      return disk.rename(file.name(), name)
          .thenRun(() -> fileSize = file.size())
          .exceptionallyCompose(_ -> disk.delete(file.name()).exceptionally(_ -> null))
          // Otherwise a power loss could return the old name with the new contents.
          .thenCompose(_ -> writer.sync())
          .thenCompose(_ -> overwriteBytes(position, length, encoder));
    }

    private CompletableFuture<Void> overwriteBytes(
        long position, int length, Consumer<ByteBuffer> encoder) {
      return writer
          .write(position, length, encoder)
          .thenRun(
              () -> {
                long endPosition = position + length;
                if (endPosition >= fileSize) {
                  fileSize = endPosition;
                  forgetStaleBytes();
                } else if (staleBytes != null) {
                  staleBytes.count = fileSize - endPosition;
                }
              });
    }

    private void forgetStaleBytes() {
      allStaleBytes.remove(staleBytes);
      staleBytes = null;
    }

    /** If the replica is deleted meanwhile, no file gets {@code finalName}. */
    @Override
    public CompletableFuture<Void> finish(long size, String finalName) {
      long surplusBytes = fileSize - size;
      if (staleBytes == null
          || surplusBytes <= FileTrimmer.STEP_BYTES
          || waitEnded.isDone()
          || !hasRoomFor(surplusBytes)) {
        return writer.finish(size, finalName).thenRun(this::forgetStaleBytes);
      }
      pooledBytes += surplusBytes;
      surplusWriters.put(id, this);
      return waitEnded
          .thenCompose(_ -> trimSurplus(size))
          .thenCompose(
              remainingSize -> {
                fileSize = remainingSize;
                pooledBytes -= surplusBytes;
                surplusWriters.remove(id, this);
                return isDeleted ? delete() : finish(size, finalName);
              });
    }

    private CompletableFuture<Long> trimSurplus(long size) {
      if (isDeleted) {
        return CompletableFuture.completedFuture(fileSize);
      }
      trim = trimmer.trimFile(writer, fileSize, size);
      return trim.getResult();
    }

    void markDeleted() {
      isDeleted = true;
      if (trim != null) {
        trim.stop();
      }
      waitEnded.complete(null);
    }

    @Override
    public CompletableFuture<Void> delete() {
      long deletedNanos = staleBytes == null ? scheduler.getNanoTime() : staleBytes.deletedNanos;
      CompletableFuture<Void> released =
          fileSize <= FileTrimmer.STEP_BYTES
              ? writer.delete()
              : writer
                  .finish(fileSize, name)
                  .thenCompose(_ -> releaseFile(name, fileSize, deletedNanos))
                  .exceptionallyCompose(_ -> writer.delete());
      return released.whenComplete(
          (_, _) -> {
            fileSize = 0;
            forgetStaleBytes();
          });
    }

    @Override
    public CompletableFuture<Void> truncate(long size) {
      return writer.truncate(size);
    }

    @Override
    public CompletableFuture<Void> sync() {
      return writer.sync();
    }
  }
}

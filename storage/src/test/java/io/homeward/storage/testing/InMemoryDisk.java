package io.homeward.storage.testing;

import com.google.common.primitives.Bytes;
import io.homeward.common.Scheduler;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import io.homeward.storage.disk.Disk.WriteMode;
import io.homeward.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk for tests and simulations. It can lose power, fill up, fail syncs and flip bits. */
@SuppressWarnings("ByteBufferBackingArray") // Each write wraps a whole array.
public final class InMemoryDisk implements Disk {
  /** A node with a disk this fast writes small appends without its journal. */
  public static final Duration FAST_LATENCY = Duration.ofNanos(200_000);

  public static final Duration DEFAULT_LATENCY = Duration.ofMillis(1);

  private static final int SECTOR_SIZE = 512;

  private static final class StoredFile {
    private byte[] bytes = new byte[0];
    private int size;
    private long unreadablePosition = -1;

    void write(int position, byte[] data, int offset, int length) {
      if (position + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(position + length, 2 * bytes.length));
      }
      System.arraycopy(data, offset, bytes, position, length);
      size = Math.max(size, position + length);
    }

    StoredFile copy() {
      var copy = new StoredFile();
      copy.write(0, bytes, 0, size);
      return copy;
    }
  }

  private record PendingWrite(String name, int position, ByteBuffer data) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<String, StoredFile> files = new TreeMap<>();

  /** The names that survive a power loss: renames and deletions are never synced. */
  private final Map<String, StoredFile> durableFiles = new TreeMap<>();

  private final List<PendingWrite> pendingWrites = new ArrayList<>();
  private Duration latency = DEFAULT_LATENCY;
  private long deviceSize = Long.MAX_VALUE;
  private boolean isFailingWrites;
  private boolean isFailingOpens;
  private boolean isFailingDeletions;
  private boolean hasPower = true;
  private boolean hasDirectory = true;
  private int syncCount;
  private long maxFreedBytes;
  private CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);

  public InMemoryDisk(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /**
   * Stops this disk for good, and returns what a restarted node finds. Each sector of a write in
   * flight may or may not have arrived, and unsynced files, renames and deletions may be undone.
   */
  public InMemoryDisk losePower(Scheduler newScheduler) {
    hasPower = false;
    for (PendingWrite write : pendingWrites) {
      StoredFile file = files.computeIfAbsent(write.name(), _ -> new StoredFile());
      byte[] data = write.data().array();
      for (int offset = 0; offset < data.length; offset += SECTOR_SIZE) {
        if (random.nextBoolean()) {
          int length = Math.min(SECTOR_SIZE, data.length - offset);
          file.write(write.position() + offset, data, offset, length);
        }
      }
    }
    pendingWrites.clear();
    return copyFiles(random.nextBoolean() ? files : durableFiles, newScheduler);
  }

  /** Returns an independent disk with the present contents, as a backup would hold them. */
  public InMemoryDisk takeSnapshot(Scheduler newScheduler) {
    return copyFiles(files, newScheduler);
  }

  private InMemoryDisk copyFiles(Map<String, StoredFile> source, Scheduler newScheduler) {
    var copy = new InMemoryDisk(newScheduler, random);
    source.forEach((name, file) -> copy.files.put(name, file.copy()));
    copy.latency = latency;
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  /** Each operation takes between one and one and a half times {@code latency}. */
  public void setLatency(Duration latency) {
    this.latency = latency;
  }

  public void setDeviceSize(long deviceSize) {
    this.deviceSize = deviceSize;
  }

  public void setFailingWrites(boolean isFailingWrites) {
    this.isFailingWrites = isFailingWrites;
  }

  /** Makes reads, renames and size queries fail as if their file could not be opened. */
  public void setFailingOpens(boolean isFailingOpens) {
    this.isFailingOpens = isFailingOpens;
  }

  public void setFailingDeletions(boolean isFailingDeletions) {
    this.isFailingDeletions = isFailingDeletions;
  }

  /** Keeps all operations from completing until the returned action runs. */
  public Runnable suspendOperations() {
    resumed = new CompletableFuture<>();
    return () -> resumed.complete(null);
  }

  /** Deletes all files with their directory. Writes still succeed, as they do to an open file. */
  public void deleteDirectory() {
    hasDirectory = false;
    files.clear();
    durableFiles.clear();
  }

  private <T> T requireDirectory(T result) throws NoSuchFileException {
    if (!hasDirectory) {
      throw new NoSuchFileException(".");
    }
    return result;
  }

  public int getSyncCount() {
    return syncCount;
  }

  public List<String> getFileNames() {
    return List.copyOf(files.keySet());
  }

  public long getUsedBytes(String name) {
    return files.containsKey(name) ? files.get(name).size : 0;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(file -> file.size).sum();
  }

  /** Returns the names of the files that hold {@code sample}. */
  public List<String> listFilesContaining(byte[] sample) {
    return files.entrySet().stream()
        .filter(
            entry ->
                Bytes.indexOf(Arrays.copyOf(entry.getValue().bytes, entry.getValue().size), sample)
                    >= 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Makes every read fail that covers {@code position} of the file. */
  public void setUnreadablePosition(String name, long position) {
    Objects.requireNonNull(files.get(name), name).unreadablePosition = position;
  }

  /** Inverts one bit of the byte at {@code position}, modulo the file's size. */
  public void flipBit(String name, long position) {
    StoredFile file = files.get(name);
    if (file != null && file.size > 0) {
      file.bytes[(int) (position % file.size)] ^= (byte) (1 << random.nextInt(8));
    }
  }

  @Override
  public CompletableFuture<List<String>> listFiles() {
    return runLater(() -> requireDirectory(getFileNames()));
  }

  @Override
  public CompletableFuture<Long> getFileSize(String name) {
    return runLater(() -> (long) getFile(name).size);
  }

  @Override
  public CompletableFuture<Long> getUsableBytes() {
    return runLater(() -> requireDirectory(deviceSize - getUsedBytes()));
  }

  @Override
  public CompletableFuture<Void> probeDevice() {
    return runLater(
        () -> {
          if (isFailingWrites || isFailingOpens || !hasDirectory) {
            throw new IOException("Input/output error");
          }
          return null;
        });
  }

  @Override
  public FileWriter openWriter(String name, WriteMode mode) {
    return new FileWriter() {
      @Override
      public CompletableFuture<Void> write(
          long position, int length, Consumer<ByteBuffer> encoder) {
        byte[] oldContents = new byte[length];
        Arrays.fill(oldContents, (byte) 0x5a);
        ByteBuffer data = ByteBuffer.wrap(oldContents);
        encoder.accept(data);
        var write = new PendingWrite(name, Math.toIntExact(position), data);
        pendingWrites.add(write);
        return runLater(() -> applyWrite(write, mode));
      }

      @Override
      public CompletableFuture<Void> finish(long size, String finalName) {
        return runLater(
            () -> {
              StoredFile file = files.computeIfAbsent(name, _ -> new StoredFile());
              truncateFile(file, size);
              files.remove(name);
              files.put(finalName, file);
              return null;
            });
      }

      @Override
      public CompletableFuture<Void> truncate(long size) {
        return runLater(
            () -> {
              truncateFile(getFile(name), size);
              return null;
            });
      }

      @Override
      public CompletableFuture<Void> sync() {
        return write(0, 0, _ -> {});
      }

      @Override
      public CompletableFuture<Void> delete() {
        return InMemoryDisk.this.delete(name);
      }
    };
  }

  @SuppressWarnings("ReferenceEquality") // Equal writes may be pending at once.
  private @Nullable Void applyWrite(PendingWrite write, WriteMode mode) throws IOException {
    pendingWrites.removeIf(pending -> pending == write);
    byte[] data = write.data().array();
    if (isFailingWrites) {
      throw new IOException("Input/output error on file=" + write.name());
    }
    if (deviceSize != Long.MAX_VALUE && getUsedBytes() + data.length > deviceSize) {
      throw new DiskFullException(write.name());
    }
    StoredFile file = files.computeIfAbsent(write.name(), _ -> new StoredFile());
    file.write(write.position(), data, 0, data.length);
    if (mode != WriteMode.UNSYNCED) {
      syncCount++;
      if (!durableFiles.containsKey(write.name())) {
        // The first sync of a file syncs the whole directory.
        durableFiles.clear();
        durableFiles.putAll(files);
      }
    }
    return null;
  }

  @Override
  public <T> CompletableFuture<T> read(
      String name,
      long position,
      int length,
      boolean usesPageCache,
      Function<ByteBuffer, T> decoder) {
    return runLater(
        () -> {
          StoredFile file = getFile(name);
          int start = (int) Math.min(position, file.size);
          int end = (int) Math.min(position + length, file.size);
          if (start <= file.unreadablePosition && file.unreadablePosition < end) {
            throw new IOException("Input/output error on file=" + name);
          }
          return decoder.apply(ByteBuffer.wrap(file.bytes).slice(start, end - start));
        });
  }

  @Override
  public CompletableFuture<Void> rename(String name, String newName) {
    return runLater(
        () -> {
          files.put(newName, getFile(name));
          files.remove(name);
          return null;
        });
  }

  @Override
  public CompletableFuture<Void> renameForReuse(String name, String newName) {
    return rename(name, newName);
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return runLater(
        () -> {
          if (isFailingDeletions) {
            throw new FileSystemException(name, null, "Read-only file system");
          }
          StoredFile file = files.remove(name);
          recordFreedBytes(file == null ? 0 : file.size);
          return null;
        });
  }

  private void truncateFile(StoredFile file, long size) {
    recordFreedBytes(Math.max(0, file.size - size));
    file.size = (int) Math.min(file.size, size);
  }

  private void recordFreedBytes(long byteCount) {
    maxFreedBytes = Math.max(maxFreedBytes, byteCount);
  }

  /** Returns the most bytes that one truncation or deletion has freed. */
  public long getMaxFreedBytes() {
    return maxFreedBytes;
  }

  private StoredFile getFile(String name) throws FileSystemException {
    StoredFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    if (isFailingOpens) {
      throw new FileSystemException(name, null, "Input/output error");
    }
    return file;
  }

  private <T> CompletableFuture<T> runLater(Callable<@Nullable T> operation) {
    var result = new CompletableFuture<T>();
    scheduler.schedule(
        latency.plusNanos(random.nextLong(latency.toNanos() / 2 + 1)),
        () ->
            resumed.thenRun(
                () -> {
                  if (hasPower) {
                    try {
                      result.complete(operation.call());
                    } catch (Exception e) {
                      result.completeExceptionally(e);
                    }
                  }
                }));
    return result;
  }
}

package io.homeward.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.homeward.common.DurableFiles;
import io.homeward.common.MemoryExhaustion;
import io.homeward.common.PathIdentity;
import io.homeward.common.Scheduler;
import io.homeward.common.SystemError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of the local file system. Blocking calls, encoders and decoders run on threads that
 * end when idle; callers bound how many operations wait for them.
 */
public final class FileSystemDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(FileSystemDisk.class);
  private static final int WRITER_THREAD_COUNT = 12;
  private static final int READER_THREAD_COUNT = 8;
  private static final String PROBE_FILE_NAME = "direct-io-probe";
  private static final OpenOption DIRECT = findDirectOption();
  private static final List<SystemError> RESOURCE_ERRORS =
      List.of(SystemError.EMFILE, SystemError.ENFILE, SystemError.ENOMEM);

  private final Path directory;
  private final Scheduler scheduler;
  private final boolean usesDirectIo;
  private final PathIdentity directoryIdentity;
  private final Map<Path, OpenFile> syncedFilesByPath = new ConcurrentHashMap<>();
  private volatile LongUnaryOperator spaceLimit = LongUnaryOperator.identity();
  private final DiskThreads urgentThreads = new DiskThreads("disk-journal", 1);
  private final DiskThreads writeThreads = new DiskThreads("disk-write", WRITER_THREAD_COUNT);
  private final DiskThreads readThreads = new DiskThreads("disk-read", READER_THREAD_COUNT);

  /** Deleting a large file can take long, so it must not occupy the writers' threads. */
  private final DiskThreads deleteThreads = new DiskThreads("disk-delete", 1);

  /** Creates {@code directory} if it is missing. */
  public FileSystemDisk(Path directory, Scheduler scheduler) {
    this(directory, scheduler, /* prefersDirectIo= */ true);
  }

  /**
   * Without {@code prefersDirectIo}, every write goes through the page cache. That costs more CPU
   * (journal/decisions/extent-writes.md); it suits only a file system whose {@code O_DIRECT} is
   * slow.
   */
  public FileSystemDisk(Path directory, Scheduler scheduler, boolean prefersDirectIo) {
    this.directory = directory.toAbsolutePath();
    this.scheduler = scheduler;
    try {
      DurableFiles.createDirectories(this.directory);
      directoryIdentity = PathIdentity.trackExisting(this.directory);
      directoryIdentity.verifyUnchanged();
      usesDirectIo = prefersDirectIo && supportsDirectIo();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use the storage directory=" + directory, e);
    }
  }

  /** The JDK exports this option, but javac gives a warning that cannot be suppressed for it. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The module jdk.unsupported is required", e);
    }
  }

  private boolean supportsDirectIo() {
    Path probe = directory.resolve(PROBE_FILE_NAME);
    try {
      FileChannel.open(probe, CREATE, WRITE, DIRECT).close();
      return ALIGNMENT % Files.getFileStore(directory).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException e) {
      LOG.info("Using buffered I/O in directory={}: {}", directory, e.toString());
      return false;
    } finally {
      try {
        Files.deleteIfExists(probe);
      } catch (IOException e) {
        // A read-only file system still serves reads, and probeDevice reports its fault.
        LOG.warn("Cannot delete file={}: {}", probe, e.toString());
      }
    }
  }

  @Override
  public CompletableFuture<List<String>> listFiles() {
    return submit(
        readThreads,
        () -> {
          try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> String.valueOf(file.getFileName())).toList();
          }
        });
  }

  @Override
  public CompletableFuture<Long> getFileSize(String name) {
    return submit(readThreads, () -> Files.size(directory.resolve(name)));
  }

  /** {@code limit} turns the device's free space into the part that this directory may use. */
  public void setSpaceLimit(LongUnaryOperator limit) {
    spaceLimit = limit;
  }

  @Override
  public CompletableFuture<Void> probeDevice() {
    return submit(
        writeThreads,
        () -> {
          try (FileChannel channel =
              FileChannel.open(
                  directory.resolve(PROBE_FILE_NAME), CREATE, WRITE, DSYNC, DELETE_ON_CLOSE)) {
            channel.write(ByteBuffer.allocate(1));
          }
          return null;
        });
  }

  /** Also restores the deleted files of idle writers. */
  @Override
  public CompletableFuture<Long> getUsableBytes() {
    return submit(
        readThreads,
        () -> {
          directoryIdentity.verifyUnchanged();
          syncedFilesByPath.values().forEach(OpenFile::restoreIfIdleAndLost);
          return Math.max(0, spaceLimit.applyAsLong(directory.toFile().getUsableSpace()));
        });
  }

  @Override
  public FileWriter openWriter(String name, WriteMode mode) {
    return new ChannelWriter(directory.resolve(name), mode);
  }

  @Override
  public <T> CompletableFuture<T> read(
      String name,
      long position,
      int length,
      boolean usesPageCache,
      Function<ByteBuffer, T> decoder) {
    Set<OpenOption> options = usesDirectIo && !usesPageCache ? Set.of(READ, DIRECT) : Set.of(READ);
    return submit(
        readThreads,
        () -> {
          ByteBuffer target = AlignedBuffer.acquire(length);
          try (FileChannel channel = FileChannel.open(directory.resolve(name), options)) {
            int byteCount;
            do {
              byteCount = channel.read(target, position + target.position());
            } while (byteCount > 0 && byteCount % ALIGNMENT == 0 && target.hasRemaining());
          }
          return decoder.apply(target.flip());
        });
  }

  @Override
  public CompletableFuture<Void> rename(String name, String newName) {
    return submit(writeThreads, () -> moveFile(directory.resolve(name), newName))
        .thenApply(_ -> null);
  }

  @Override
  public CompletableFuture<Void> renameForReuse(String name, String newName) {
    Path file = directory.resolve(name);
    return submit(
        writeThreads,
        () -> {
          if (DurableFiles.hasHardLink(file)) {
            throw new IOException("file=%s has a hard link".formatted(file));
          }
          moveFile(file, newName);
          return null;
        });
  }

  private Path moveFile(Path file, String newName) throws IOException {
    return Files.move(file, directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return submit(
        deleteThreads,
        () -> {
          Path path = directory.resolve(name);
          // A writer that was abandoned after a failure must not restore the file.
          OpenFile abandoned = syncedFilesByPath.remove(path);
          if (abandoned != null) {
            abandoned.close();
          }
          Files.deleteIfExists(path);
          return null;
        });
  }

  private <T> CompletableFuture<T> submit(DiskThreads threads, Callable<@Nullable T> operation) {
    var result = new CompletableFuture<T>();
    DiskThreads.Operation task =
        () -> {
          try {
            T value = operation.call();
            return () -> scheduler.execute(() -> result.complete(value));
          } catch (Exception | OutOfMemoryError e) {
            return () -> scheduler.execute(() -> result.completeExceptionally(classifyFailure(e)));
          } finally {
            AlignedBuffer.trim();
          }
        };
    try {
      threads.submit(task);
    } catch (OutOfMemoryError e) {
      MemoryExhaustion.inspectFailure(e);
      throw e;
    }
    return result;
  }

  private Throwable classifyFailure(Throwable failure) {
    MemoryExhaustion.inspectFailure(failure);
    if (SystemError.isOutOfSpace(failure)) {
      return new DiskFullException(directory.toString());
    }
    return RESOURCE_ERRORS.stream().anyMatch(error -> error.isReportedBy(failure))
        ? new DiskUnavailableException(directory.toString(), failure.toString())
        : failure;
  }

  /** Operations run one after another, so their submissions publish its fields. */
  private final class ChannelWriter implements FileWriter {
    private final WriteMode mode;
    private Path path;
    private @Nullable OpenFile openFile;
    private boolean isNameSynced;

    ChannelWriter(Path path, WriteMode mode) {
      this.path = path;
      this.mode = mode;
    }

    @Override
    public CompletableFuture<Void> write(long position, int length, Consumer<ByteBuffer> encoder) {
      return submit(
          mode == WriteMode.SYNCED_URGENT ? urgentThreads : writeThreads,
          () -> {
            ByteBuffer source = AlignedBuffer.acquire(length);
            encoder.accept(source);
            writeFully(position, source.clear());
            return null;
          });
    }

    private void writeFully(long position, ByteBuffer source) throws IOException {
      int length = source.remaining();
      getFile()
          .runOperation(
              channel -> {
                while (source.hasRemaining()) {
                  channel.write(source, position + length - source.remaining());
                }
              });
      syncName();
    }

    private void syncName() throws IOException {
      if (mode != WriteMode.UNSYNCED && !isNameSynced) {
        DurableFiles.syncPath(directory);
        isNameSynced = true;
      }
    }

    private OpenFile getFile() throws IOException {
      if (openFile == null) {
        Set<OpenOption> options = new HashSet<>(List.of(CREATE, READ, WRITE));
        if (mode != WriteMode.UNSYNCED) {
          options.add(DSYNC);
        }
        if (usesDirectIo) {
          options.add(DIRECT);
        }
        openFile = new OpenFile(directory, directoryIdentity, path, options);
        if (mode != WriteMode.UNSYNCED) {
          syncedFilesByPath.put(path, openFile);
        }
      }
      return openFile;
    }

    @Override
    public CompletableFuture<Void> finish(long size, String finalName) {
      return submit(
          writeThreads,
          () -> {
            getFile().runOperation(channel -> channel.truncate(size));
            closeFile();
            path = moveFile(path, finalName);
            return null;
          });
    }

    @Override
    public CompletableFuture<Void> truncate(long size) {
      return submit(
          deleteThreads,
          () -> {
            getFile().runOperation(channel -> channel.truncate(size));
            return null;
          });
    }

    @Override
    public CompletableFuture<Void> sync() {
      return submit(
          writeThreads,
          () -> {
            getFile().runOperation(channel -> channel.force(false));
            syncName();
            return null;
          });
    }

    @Override
    public CompletableFuture<Void> delete() {
      return submit(
          deleteThreads,
          () -> {
            closeFile();
            Files.deleteIfExists(path);
            return null;
          });
    }

    private void closeFile() throws IOException {
      OpenFile file = openFile;
      openFile = null;
      if (file != null) {
        syncedFilesByPath.remove(path, file);
        file.close();
      }
    }
  }
}

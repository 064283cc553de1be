package io.homeward.consensus.disk;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.homeward.common.DurableFiles;
import io.homeward.common.PathIdentity;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.MemTableInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Tracks the files {@code N.log} of one open database. RocksDB's writes and syncs also succeed on
 * one that a clean-up job has deleted, rotated or truncated. Any thread may call it.
 *
 * <p>A file is live until its memtable is flushed. RocksDB then keeps it for recycling.
 */
final class WriteAheadFiles extends AbstractEventListener {
  /** Each record's header ends with the low 32 bits of its file's number, little-endian. */
  private static final int HEADER_BYTES = 11;

  private static final long UNKNOWN_NUMBER = Long.MAX_VALUE;

  private record LiveFile(Path path, long number, PathIdentity identity) {
    Optional<String> findLoss() {
      return identity.findLoss().or(this::findTruncation);
    }

    /** A write after a truncation restores the file's size, but leaves a hole at its start. */
    private Optional<String> findTruncation() {
      // Unlike a channel, this stream does not fail on an interrupted thread.
      try (var input = new FileInputStream(path.toFile())) {
        var header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
        return header.limit() == HEADER_BYTES
                && header.getInt(HEADER_BYTES - Integer.BYTES) == (int) number
            ? Optional.empty()
            : Optional.of("file=" + path + " has been truncated or overwritten");
      } catch (IOException _) {
        return identity.findLoss();
      }
    }
  }

  private final Path directory;

  /** Includes flushed files until {@link #forgetFlushedFiles}. */
  private final List<LiveFile> liveFiles = new CopyOnWriteArrayList<>();

  private volatile List<Path> listedFiles = List.of();

  /** A file below this number was gone before it could be tracked. */
  private volatile long minTrackedNumber;

  private long newestNumber;

  WriteAheadFiles(Path directory) {
    super(EnabledEventCallback.ON_MEMTABLE_SEALED);
    this.directory = directory;
  }

  /** Returns the write-ahead files in {@code directory}, oldest first. */
  static List<Path> listFiles(Path directory) throws IOException {
    return Directories.listChildren(directory).stream()
        .filter(file -> file.getFileName().toString().matches("[0-9]{1,18}\\.log"))
        .sorted(Comparator.comparingLong(WriteAheadFiles::parseNumber))
        .toList();
  }

  private static long parseNumber(Path file) {
    return Long.parseLong(MoreFiles.getNameWithoutExtension(file));
  }

  /**
   * RocksDB refuses a database without any write-ahead file, even if all its writes are flushed.
   * Whether one is lost is for {@link WriteCounts} to tell.
   */
  static void addPlaceholderIfNone(Path directory) throws IOException {
    if (DatabaseFiles.isDatabase(directory) && listFiles(directory).isEmpty()) {
      Files.createFile(directory.resolve("000001.log"));
    }
  }

  /** RocksDB calls this after it has started a new file, and before any write goes to that. */
  @Override
  public void onMemTableSealed(MemTableInfo memtable) {
    trackNewestFile();
  }

  /** Call it once the new file has a record. */
  synchronized void trackNewestFile() {
    try {
      listedFiles = listFiles(directory);
    } catch (IOException _) {
      minTrackedNumber = UNKNOWN_NUMBER;
      return;
    }
    if (listedFiles.isEmpty() || parseNumber(listedFiles.getLast()) <= newestNumber) {
      minTrackedNumber = UNKNOWN_NUMBER;
      return;
    }
    Path newest = listedFiles.getLast();
    newestNumber = parseNumber(newest);
    liveFiles.add(new LiveFile(newest, newestNumber, PathIdentity.trackExisting(newest)));
    minTrackedNumber = Math.min(minTrackedNumber, newestNumber);
  }

  /** Describes a live file that a recovery would not find. It calls RocksDB only after a loss. */
  Optional<String> findLoss(RocksDB database) throws RocksDBException {
    if (minTrackedNumber > 0 && getMinLiveNumber(database) < minTrackedNumber) {
      return Optional.of("the newest write-ahead file in directory=" + directory + " is missing");
    }
    for (LiveFile file : liveFiles) {
      Optional<String> loss = file.findLoss();
      if (loss.isPresent() && file.number() >= getMinLiveNumber(database)) {
        return loss;
      }
    }
    return Optional.empty();
  }

  void forgetFlushedFiles(RocksDB database) throws RocksDBException {
    long minLiveNumber = getMinLiveNumber(database);
    liveFiles.removeIf(file -> file.number() < minLiveNumber);
    synchronized (this) {
      if (minTrackedNumber <= minLiveNumber) {
        minTrackedNumber = 0;
      }
    }
  }

  /**
   * Creates an empty file for each deleted one, because RocksDB fails for good if it cannot recycle
   * a file. It deletes those that it does not need.
   */
  void recreateDeletedFiles() throws IOException {
    for (Path file :
        Iterables.concat(listedFiles, liveFiles.stream().map(LiveFile::path).toList())) {
      try {
        if (Files.notExists(file)) {
          Files.createFile(file);
        }
      } catch (FileAlreadyExistsException _) {
        // Another thread has created it.
      }
    }
  }

  /** Empties the files that await recycling. Recycling must be disabled meanwhile. */
  void eraseFlushedFiles(RocksDB database) throws IOException, RocksDBException {
    long minLiveNumber = getMinLiveNumber(database);
    for (Path file : listFiles(directory)) {
      if (parseNumber(file) < minLiveNumber) {
        DurableFiles.syncPath(Files.write(file, new byte[0]));
      }
    }
  }

  /** Call it after RocksDB may have deleted files. */
  synchronized void forgetDeletedFiles() throws IOException {
    listedFiles = listFiles(directory);
  }

  private static long getMinLiveNumber(RocksDB database) throws RocksDBException {
    return database.getLongProperty("rocksdb.min-log-number-to-keep");
  }
}

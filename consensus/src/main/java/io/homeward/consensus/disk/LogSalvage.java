package io.homeward.consensus.disk;

import com.google.common.primitives.Ints;
import io.homeward.common.FileExistence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a damaged {@link SharedLog} by a copy of what is readable. A group that loses an entry
 * is marked as damaged, and the others keep their whole logs.
 */
record LogSalvage(Options options, Path directory, IoErrorTimer ioErrorTimer) {
  private static final Logger LOG = LoggerFactory.getLogger(LogSalvage.class);
  private static final long BATCH_BYTES = 4 << 20;

  /** The log must be closed. The damaged files stay until {@link #deleteDamagedLogs}. */
  void replaceLog(Map<Integer, Quarantine> quarantinesByGroupId, DiskException damage)
      throws IOException {
    LOG.error("Copying what is readable of the damaged Raft log: {}", damage.getMessage());
    long number = Directories.findHighestNumber(getParent(), getDamagedPrefix()).orElse(0L) + 1;
    Optional<String> damagedName =
        FileExistence.isPresent(directory)
            ? Optional.of(getDamagedPrefix() + number)
            : Optional.empty();
    Directories.deleteIfExists(getCopyDirectory());
    try (var copy = new SharedLog(options, getCopyDirectory())) {
      for (var group : quarantinesByGroupId.entrySet()) {
        try {
          readGroup(directory, group.getKey(), copy::writeSynced);
        } catch (DiskException e) {
          ioErrorTimer.rethrowUnlessDamage(directory, e);
          Quarantine quarantine = group.getValue();
          // Any other marker means that this log lacked entries already.
          if (!quarantine.isMarked()
              || quarantine.readLogName().equals(Optional.of(Quarantine.CURRENT_LOG_NAME))) {
            quarantine.writeMarker(String.valueOf(e.getMessage()), damagedName);
          }
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (damagedName.isPresent()) {
      Files.move(directory, getParent().resolve(damagedName.get()));
    }
    finishReplacement();
    ioErrorTimer.resetTimeout(directory);
  }

  /** Returns whether a replacement has begun, and so may have marked groups, but has not ended. */
  boolean hasUnfinishedCopy() throws IOException {
    return FileExistence.isPresent(getCopyDirectory());
  }

  /** Passes a group's keys in the replaced log {@code logName} to {@code onBatch}. */
  void readReplacedLog(String logName, int groupId, Consumer<WriteBatch> onBatch)
      throws DiskException {
    readGroup(getParent().resolve(logName), groupId, onBatch);
  }

  /** Completes a replacement that a crash has interrupted between its two renames. */
  void finishReplacement() throws IOException {
    if (!FileExistence.isPresent(directory) && FileExistence.isPresent(getCopyDirectory())) {
      Files.move(getCopyDirectory(), directory);
      Directories.syncParent(directory);
    }
  }

  void deleteDamagedLogs() throws IOException {
    for (Path child : Directories.listChildren(getParent())) {
      if (child.getFileName().toString().startsWith(getDamagedPrefix())) {
        Directories.deleteIfExists(child);
      }
    }
  }

  private void readGroup(Path logDirectory, int groupId, Consumer<WriteBatch> onBatch)
      throws DiskException {
    try (RocksDB source = RocksDB.openReadOnly(options, logDirectory.toString())) {
      readGroupKeys(source, groupId, onBatch);
    } catch (RocksDBException e) {
      throw DiskException.wrap(logDirectory, e);
    }
  }

  static void readGroupKeys(RocksDB source, int groupId, Consumer<WriteBatch> onBatch)
      throws RocksDBException {
    try (var endKey = new Slice(Ints.toByteArray(groupId + 1));
        var readOptions = new ReadOptions();
        RocksIterator iterator = source.newIterator(readOptions.setIterateUpperBound(endKey));
        var batch = new WriteBatch()) {
      for (iterator.seek(Ints.toByteArray(groupId)); iterator.isValid(); iterator.next()) {
        batch.put(iterator.key(), iterator.value());
        if (batch.getDataSize() >= BATCH_BYTES) {
          onBatch.accept(batch);
          batch.clear();
        }
      }
      onBatch.accept(batch);
      iterator.status();
    }
  }

  private Path getCopyDirectory() {
    return Path.of(directory + ".copy");
  }

  private Path getParent() {
    return Directories.getParent(directory);
  }

  private String getDamagedPrefix() {
    return directory.getFileName() + ".damaged-";
  }
}

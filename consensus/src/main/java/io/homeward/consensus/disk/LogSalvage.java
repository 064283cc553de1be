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

  /**
   * The log must be closed.
   *
   * @param version of the log's directory. A read that fails after it has changed marks no group.
   */
  void copyReadableGroups(
      Map<Integer, Quarantine> quarantinesByGroupId, DiskException damage, DirectoryVersion version)
      throws IOException {
    LOG.error("Copying what is readable of the damaged Raft log: {}", damage.getMessage());
    Optional<String> damagedName = findNextDamagedName();
    Directories.deleteIfExists(getCopyDirectory());
    try (var copy = new SharedLog(options, getCopyDirectory())) {
      for (var group : quarantinesByGroupId.entrySet()) {
        int groupId = group.getKey();
        Quarantine quarantine = group.getValue();
        try {
          if (!readGroup(directory, groupId, batch -> copy.writeSynced(groupId, batch))) {
            quarantine.markTruncated(directory);
          }
        } catch (DiskException e) {
          version.requireUnchanged();
          ioErrorTimer.rethrowUnlessDamage(directory, e);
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
  }

  /**
   * Follows {@link #copyReadableGroups}. The damaged files stay until {@link #deleteDamagedLogs}.
   */
  void replaceLogByCopy() throws IOException {
    Optional<String> damagedName = findNextDamagedName();
    if (damagedName.isPresent()) {
      Files.move(directory, getParent().resolve(damagedName.get()));
    }
    finishReplacement();
    ioErrorTimer.resetTimeout(directory);
  }

  private Optional<String> findNextDamagedName() throws IOException {
    long number = Directories.findHighestNumber(getParent(), getDamagedPrefix()).orElse(0L) + 1;
    return FileExistence.isPresent(directory)
        ? Optional.of(getDamagedPrefix() + number)
        : Optional.empty();
  }

  /** Returns whether a replacement has begun, and so may have marked groups, but has not ended. */
  boolean hasUnfinishedCopy() throws IOException {
    return FileExistence.isPresent(getCopyDirectory());
  }

  /** Passes a group's keys in the replaced log {@code logName} to {@code onBatch}. */
  void readReplacedLog(String logName, int groupId, Consumer<WriteBatch> onBatch)
      throws DiskException {
    Path logDirectory = getParent().resolve(logName);
    if (!readGroup(logDirectory, groupId, onBatch)) {
      throw DiskException.createDamage(logDirectory, "it lacks acknowledged writes");
    }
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

  /** Returns whether the log has all writes of the group that it has acknowledged. */
  private boolean readGroup(Path logDirectory, int groupId, Consumer<WriteBatch> onBatch)
      throws DiskException {
    try (RocksDB source = DatabaseFiles.openReadOnly(options, logDirectory)) {
      readGroupKeys(source, groupId, onBatch);
      return WriteCounts.readStoredCount(source, groupId)
          >= WriteCounts.readAcknowledgedCount(logDirectory, groupId);
    } catch (IOException | RocksDBException e) {
      throw DiskException.wrap(logDirectory, e);
    }
  }

  static void readGroupKeys(RocksDB source, int groupId, Consumer<WriteBatch> onBatch)
      throws RocksDBException {
    try (var endKey = new Slice(Ints.toByteArray(groupId + 1));
        var readOptions = new ReadOptions();
        RocksIterator iterator = source.newIterator(readOptions.setIterateUpperBound(endKey))) {
      iterator.seek(Ints.toByteArray(groupId));
      readKeys(iterator, onBatch);
    }
  }

  /** Passes the keys from the position of {@code iterator} on to {@code onBatch}. */
  static void readKeys(RocksIterator iterator, Consumer<WriteBatch> onBatch)
      throws RocksDBException {
    try (var batch = new WriteBatch()) {
      for (; iterator.isValid(); iterator.next()) {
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

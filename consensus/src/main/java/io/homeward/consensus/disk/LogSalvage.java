package io.homeward.consensus.disk;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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
record LogSalvage(Options options, Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(LogSalvage.class);
  private static final long BATCH_BYTES = 4 << 20;

  /** The log must be closed. The damaged files stay until {@link #deleteDamagedLogs}. */
  void replaceLog(Map<Integer, Quarantine> quarantinesByGroupId, DiskException damage)
      throws IOException {
    LOG.error("Copying what is readable of the damaged Raft log: {}", damage.getMessage());
    Directories.deleteIfExists(getCopyDirectory());
    try (var copy = new SharedLog(options, getCopyDirectory())) {
      for (var group : quarantinesByGroupId.entrySet()) {
        try {
          copyGroup(group.getKey(), copy);
        } catch (RocksDBException e) {
          DiskException failure = DiskException.wrap(directory, e);
          if (failure.getKind() != DiskException.Kind.DAMAGED) {
            throw failure;
          }
          group.getValue().writeMarker(failure);
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    long number = Directories.findHighestNumber(getParent(), getDamagedPrefix()).orElse(0L) + 1;
    if (Files.exists(directory)) {
      Files.move(directory, getParent().resolve(getDamagedPrefix() + number));
    }
    finishReplacement();
  }

  /** Completes a replacement that a crash has interrupted between its two renames. */
  void finishReplacement() throws IOException {
    if (!Files.exists(directory) && Files.exists(getCopyDirectory())) {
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

  private void copyGroup(int groupId, SharedLog copy) throws RocksDBException {
    try (RocksDB source = RocksDB.openReadOnly(options, directory.toString());
        var endKey = new Slice(Ints.toByteArray(groupId + 1));
        var readOptions = new ReadOptions();
        RocksIterator iterator = source.newIterator(readOptions.setIterateUpperBound(endKey));
        var batch = new WriteBatch()) {
      for (iterator.seek(Ints.toByteArray(groupId)); iterator.isValid(); iterator.next()) {
        batch.put(iterator.key(), iterator.value());
        if (batch.getDataSize() >= BATCH_BYTES) {
          copy.writeSynced(batch);
          batch.clear();
        }
      }
      copy.writeSynced(batch);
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

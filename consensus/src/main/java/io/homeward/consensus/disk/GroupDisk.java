package io.homeward.consensus.disk;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import io.homeward.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's log, snapshots and rows. The log and the latest snapshot are the durable history.
 * The rows, in the highest-numbered directory {@code rows-N}, can be rebuilt from them. Every
 * method blocks.
 */
public final class GroupDisk {
  private static final Logger LOG = LoggerFactory.getLogger(GroupDisk.class);
  private static final String ROWS_PREFIX = "rows-";

  private final Path directory;
  private final GroupLog log;
  private final Options rowOptions;

  GroupDisk(Path directory, GroupLog log, Options rowOptions) throws IOException {
    this.directory = directory;
    this.log = log;
    this.rowOptions = rowOptions;
    long snapshotIndex = readSnapshotMeta().getLastIncludedIndex();
    LogEntry first = log.findFirstEntry();
    // A gap remains of an interrupted erase. Rows without any history belong to no known group.
    if (first == null ? snapshotIndex == 0 : first.getId().getIndex() > snapshotIndex + 1) {
      erase();
    }
  }

  public GroupLog getLog() {
    return log;
  }

  public Path getSnapshotDirectory() {
    return directory.resolve("snapshots");
  }

  /** The result is exact only while the replica is stopped. */
  public LogSummary readSummary() throws IOException {
    SnapshotMeta snapshot = readSnapshotMeta();
    var lastId = new LogId(snapshot.getLastIncludedIndex(), snapshot.getLastIncludedTerm());
    LogEntry last = log.findLastEntry();
    if (last != null && last.getId().compareTo(lastId) > 0) {
      lastId = last.getId();
      List<LogEntry> configurations = log.listConfigurationEntries();
      if (!configurations.isEmpty()
          && configurations.getLast().getId().getIndex() > snapshot.getLastIncludedIndex()) {
        LogEntry entry = configurations.getLast();
        return new LogSummary(
            lastId, entry.getPeers(), Objects.requireNonNullElse(entry.getOldPeers(), List.of()));
      }
    }
    return new LogSummary(
        lastId, parsePeers(snapshot.getPeersList()), parsePeers(snapshot.getOldPeersList()));
  }

  /** Opens the rows as they were last flushed, or empty ones if they are missing or damaged. */
  public RocksKeyValueStore openRows() throws IOException {
    DurableFiles.createDirectories(getSnapshotDirectory());
    Path current = directory.resolve(ROWS_PREFIX + findLastRowsNumber());
    for (Path child : Directories.listChildren(directory)) {
      if (!child.equals(current) && !child.equals(getSnapshotDirectory())) {
        Directories.deleteIfExists(child);
      }
    }
    try {
      return new RocksKeyValueStore(rowOptions, current);
    } catch (RocksDBException e) {
      LOG.warn("Rebuilding the rows in {} from the snapshot and the log", current, e);
      Directories.deleteIfExists(current);
      return openStore(current);
    }
  }

  /** Opens a copy of {@code checkpoint}, which from now on is the replica's current rows. */
  public RocksKeyValueStore restoreRows(Path checkpoint) throws IOException {
    // JRaft does not sync the directory of a download, and ignores a failed sync of its files.
    DurableFiles.syncPath(checkpoint);
    Path temporary = directory.resolve("restoring");
    Directories.deleteIfExists(temporary);
    Files.createDirectory(temporary);
    for (Path source : Directories.listChildren(checkpoint)) {
      DurableFiles.syncPath(source);
      Path target = temporary.resolve(source.getFileName());
      if (source.toString().endsWith(".sst")) {
        Files.createLink(target, source);
      } else {
        DurableFiles.syncPath(Files.copy(source, target));
      }
    }
    DurableFiles.syncPath(temporary);
    return openStore(
        Files.move(temporary, directory.resolve(ROWS_PREFIX + (findLastRowsNumber() + 1))));
  }

  /** Closes and deletes rows that {@link #restoreRows} has superseded. */
  public void deleteRows(RocksKeyValueStore store) throws IOException {
    store.close();
    Directories.deleteIfExists(store.getDirectory());
  }

  /** Deletes everything but the term. The replica must be stopped and its rows closed. */
  public void erase() throws IOException {
    if (Files.exists(directory)) {
      Path parent = Objects.requireNonNull(directory.toAbsolutePath().getParent());
      Path erased = parent.resolve(directory.getFileName() + ".erased");
      Directories.deleteIfExists(erased);
      // The rename is atomic, so a crash leaves no partial snapshot behind.
      Files.move(directory, erased);
      DurableFiles.syncPath(parent);
      Directories.deleteIfExists(erased);
    }
    if (log.findFirstEntry() != null) {
      log.deleteEntries(0, Long.MAX_VALUE);
    }
  }

  private RocksKeyValueStore openStore(Path rowsDirectory) throws IOException {
    try {
      return new RocksKeyValueStore(rowOptions, rowsDirectory);
    } catch (RocksDBException e) {
      throw new IOException("Cannot open the rows in " + rowsDirectory, e);
    }
  }

  private long findLastRowsNumber() throws IOException {
    return Directories.findHighestNumber(directory, ROWS_PREFIX).orElse(1L);
  }

  private SnapshotMeta readSnapshotMeta() throws IOException {
    Optional<Long> index =
        Directories.findHighestNumber(getSnapshotDirectory(), Snapshot.JRAFT_SNAPSHOT_PREFIX);
    if (index.isEmpty()) {
      return SnapshotMeta.getDefaultInstance();
    }
    Path file =
        getSnapshotDirectory()
            .resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index.get())
            .resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
    var table = new LocalSnapshotMetaTable(new RaftOptions());
    if (!table.loadFromFile(file.toString()) || !table.hasMeta()) {
      throw new IOException("Cannot read the snapshot description " + file);
    }
    return table.getMeta();
  }

  private static List<PeerId> parsePeers(List<String> texts) {
    return texts.stream().map(PeerId::parsePeer).toList();
  }
}

package io.homeward.consensus.disk;

import static java.util.stream.Collectors.toSet;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's log, snapshots and rows. The log and the latest snapshot are the durable history.
 * The rows, in the highest-numbered directory {@code rows-N}, can be rebuilt from them. Every
 * method blocks.
 *
 * <p>A replica whose history is damaged reports none, like an empty disk. Its files stay in place
 * until {@link #startRebuild}, because they may be the last copy of everything that is not damaged.
 * Until then, a history that verifies in full is taken back.
 */
public final class GroupDisk {
  private static final Logger LOG = LoggerFactory.getLogger(GroupDisk.class);

  /** Ends the name of a group's directory until the group's log entries are deleted too. */
  static final String ERASED_SUFFIX = ".erased";

  private static final String ROWS_PREFIX = "rows-";

  private final NodeDisk nodeDisk;
  private final int groupId;
  private final Path directory;
  private final GroupLog log;
  private final Options rowOptions;
  private final Consumer<DiskException> onFailure;
  private final Quarantine quarantine;
  private final long lastEntryTerm;
  private volatile @Nullable RocksKeyValueStore currentRows;
  private volatile boolean isDamaged;
  private volatile Optional<String> unrepairedDamage = Optional.empty();

  GroupDisk(
      NodeDisk nodeDisk,
      int groupId,
      Path directory,
      GroupLog log,
      Options rowOptions,
      Consumer<DiskException> onFailure)
      throws DiskException {
    this.nodeDisk = nodeDisk;
    this.groupId = groupId;
    this.directory = directory;
    this.log = log;
    this.rowOptions = rowOptions;
    this.onFailure = onFailure;
    quarantine = new Quarantine(directory);
    checkHistory(this::checkLogStart);
    lastEntryTerm = log.readLastTerm();
  }

  @FunctionalInterface
  private interface Check {
    void run() throws IOException;
  }

  private void checkLogStart() throws IOException {
    if (!verifyHistoryStart()) {
      eraseHistory();
    }
  }

  /** Fails if entries are missing after the snapshot. Returns whether there is a history. */
  private boolean verifyHistoryStart() throws IOException {
    Optional<SnapshotFiles> snapshot = findSnapshot();
    if (snapshot.isPresent()) {
      snapshot.get().verifyMetadata();
    }
    long snapshotIndex = readSnapshotMeta().getLastIncludedIndex();
    LogEntry first = log.findFirstEntry();
    boolean hasGap = first != null && first.getId().getIndex() > snapshotIndex + 1;
    if (hasGap && FileExistence.isPresent(directory)) {
      throw DiskException.createDamage(
          directory,
          "the snapshot ends at index=%d, before the log starts".formatted(snapshotIndex));
    }
    // A gap remains of an interrupted erase. Rows without any history belong to no known group.
    return !hasGap && (first != null || snapshotIndex > 0);
  }

  /** Marks the replica as damaged if {@code check} finds it so. */
  private void checkHistory(Check check) throws DiskException {
    try {
      try {
        if (!quarantine.isMarked()) {
          check.run();
        }
      } catch (IOException | UncheckedIOException e) {
        DiskException failure = DiskException.wrap(directory, e);
        nodeDisk.getIoErrorTimer().rethrowUnlessDamage(directory, failure);
        LOG.error("The replica needs a copy from its group: {}", failure.getMessage());
        quarantine.writeMarker(
            String.valueOf(failure.getMessage()), Optional.of(Quarantine.CURRENT_LOG_NAME));
      }
      unrepairedDamage = quarantine.readCause();
      isDamaged = quarantine.isMarked();
    } catch (IOException e) {
      throw DiskException.wrap(directory, e);
    }
  }

  /**
   * Verifies the whole history after a failure. If it is intact, this deletes the rows, which must
   * be closed, so that they are rebuilt from it.
   */
  public void diagnoseFailure() throws DiskException {
    if (isDamaged) {
      revokeMarkerIfIntact();
    }
    checkHistory(
        () -> {
          verifyHistory();
          Directories.deleteIfExists(getRowsDirectory());
          nodeDisk.getIoErrorTimer().resetTimeout(directory);
        });
  }

  private void verifyHistory() throws IOException {
    verifySnapshot(_ -> {});
    log.verifyEntries();
    verifyHistoryStart();
  }

  /**
   * Reads a damaged history again, and changes nothing. If all of it is readable now, this reports
   * a failure, so that the replica reopens and calls {@link #diagnoseFailure}.
   */
  public void recheckDamage() {
    try {
      Optional<String> logName = quarantine.readLogName();
      if (logName.isEmpty()) {
        return;
      }
      if (logName.get().equals(Quarantine.CURRENT_LOG_NAME)) {
        verifyHistory();
      } else {
        nodeDisk.verifyReplacedLog(logName.get(), groupId);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("The history in directory={} is still damaged", directory, e);
      return;
    }
    if (isDamaged) {
      onFailure.accept(
          new DiskException(
              DiskException.Kind.UNEXPLAINED,
              directory + ": reopening, because files that failed before are readable",
              null));
    }
  }

  private void revokeMarkerIfIntact() throws DiskException {
    try {
      Optional<String> logName = quarantine.readLogName();
      if (logName.isEmpty()) {
        return;
      }
      if (!logName.get().equals(Quarantine.CURRENT_LOG_NAME)) {
        log.raiseTerm(nodeDisk.restoreEntries(logName.get(), groupId));
        quarantine.writeMarker(
            unrepairedDamage.orElse(""), Optional.of(Quarantine.CURRENT_LOG_NAME));
      }
      verifyHistory();
      checkLogStart();
      quarantine.deleteMarker();
      LOG.info("The history in directory={} is intact, and is used again", directory);
    } catch (IOException | UncheckedIOException e) {
      DiskException failure = DiskException.wrap(directory, e);
      if (failure.getKind() != DiskException.Kind.DAMAGED) {
        throw failure;
      }
    }
  }

  /** Returns whether the history is damaged. Its rows must then not be opened. Never blocks. */
  public boolean isDamaged() {
    return isDamaged;
  }

  /** Returns the term that the log ended in when it was opened. Never blocks. */
  public long getLastEntryTerm() {
    return lastEntryTerm;
  }

  /** Describes the damage to the history, until {@link #finishRebuild}. Never blocks. */
  public Optional<String> findUnrepairedDamage() {
    return unrepairedDamage;
  }

  /** Empties a damaged replica. Call it only when the group has another history to copy. */
  public void startRebuild() throws IOException {
    // What remains after a crash in this method must never pass for an intact history.
    quarantine.makeMarkerFinal(unrepairedDamage.orElse(""));
    nodeDisk.getIoErrorTimer().resetTimeout(directory);
    // The files of an earlier attempt are worth more than those of its unfinished rebuild.
    if (FileExistence.isPresent(directory)
        && !FileExistence.isPresent(quarantine.getDirectory())
        && hasSpaceForCopy()) {
      Files.move(directory, quarantine.getDirectory());
      log.createCheckpoint(quarantine.getDirectory().resolve("log"));
    }
    eraseHistory();
    quarantine.moveMarker();
    isDamaged = false;
  }

  /** Deletes the damaged files, once the replica has the group's whole history again. */
  public void finishRebuild() throws IOException {
    Directories.deleteIfExists(quarantine.getDirectory());
    nodeDisk.deleteDamagedLogs();
    unrepairedDamage = Optional.empty();
  }

  private boolean hasSpaceForCopy() throws IOException {
    long snapshotBytes = 0;
    for (Path table : listSnapshotTables()) {
      snapshotBytes += Files.size(table);
    }
    return directory.toFile().getUsableSpace() > 2 * snapshotBytes;
  }

  /**
   * Verifies every file of a replica that may be running, and reports damage as its failure.
   *
   * @param onProgress receives the size of each verified file, and may block or throw
   * @return the description of what is damaged or cannot be read
   */
  public Optional<String> verifyFiles(LongConsumer onProgress) {
    if (isDamaged) {
      return unrepairedDamage;
    }
    try {
      log.verifyTables(onProgress);
      TableFiles.verifyTables(this::listRowTables, onProgress);
      verifySnapshot(onProgress);
      return unrepairedDamage;
    } catch (IOException e) {
      return Optional.of(String.valueOf(reportDamage(e).getMessage()));
    }
  }

  /** Verifies the latest snapshot's file {@code name} before a peer downloads it. */
  public void verifySnapshotFile(String name) throws DiskException {
    try {
      Optional<SnapshotFiles> snapshot = findSnapshot();
      if (name.equals(Snapshot.JRAFT_SNAPSHOT_META_FILE) && snapshot.isPresent()) {
        verifyWhileLatest(snapshot.get(), snapshot.get()::verifyMetadata);
      }
      for (Path table : listSnapshotTables()) {
        if (table.toString().endsWith(name) && snapshot.isPresent()) {
          verifyWhileLatest(snapshot.get(), () -> TableFiles.verifyTable(table));
        }
      }
    } catch (IOException e) {
      throw reportDamage(e);
    }
  }

  private DiskException reportDamage(IOException cause) {
    DiskException failure = DiskException.wrap(directory, cause);
    if (failure.getKind() == DiskException.Kind.DAMAGED) {
      onFailure.accept(failure);
    }
    return failure;
  }

  /** Skips the tables that are hard links to the open rows, which have their own check. */
  private void verifySnapshot(LongConsumer onProgress) throws IOException {
    SnapshotFiles snapshot = findSnapshot().orElse(null);
    if (snapshot != null) {
      Set<Path> rowNames = listRowTables().stream().map(Path::getFileName).collect(toSet());
      Path rowsDirectory = getRowsDirectory();
      verifyWhileLatest(
          snapshot,
          () -> {
            snapshot.verifyMetadata();
            for (Path table : snapshot.listTables()) {
              Path name = table.getFileName();
              if (!rowNames.contains(name) || !isSameFile(table, rowsDirectory.resolve(name))) {
                TableFiles.verifyTable(table);
                onProgress.accept(Files.size(table));
              }
            }
          });
    }
  }

  private static boolean isSameFile(Path first, Path second) throws IOException {
    try {
      return Files.isSameFile(first, second);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** JRaft deletes a snapshot at any time after its successor exists. */
  private void verifyWhileLatest(SnapshotFiles snapshot, Check check) throws IOException {
    try {
      check.run();
    } catch (IOException e) {
      if (findSnapshot().equals(Optional.of(snapshot))) {
        throw e;
      }
    }
  }

  /** Returns the rows that were opened last. They may be closed. */
  @Nullable RocksKeyValueStore findRows() {
    return currentRows;
  }

  private List<Path> listRowTables() {
    RocksKeyValueStore rows = currentRows;
    return rows == null ? List.of() : rows.listTables();
  }

  private List<Path> listSnapshotTables() throws IOException {
    Optional<SnapshotFiles> snapshot = findSnapshot();
    return snapshot.isEmpty() ? List.of() : snapshot.get().listTables();
  }

  public GroupLog getLog() {
    return log;
  }

  public Path getSnapshotDirectory() {
    return directory.resolve("snapshots");
  }

  /** The result is exact only while the replica is stopped. */
  public LogSummary readSummary() throws DiskException {
    if (isDamaged) {
      return new LogSummary(new LogId(0, 0), List.of(), List.of());
    }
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
    Path current = getRowsDirectory();
    for (Path child : Directories.listChildren(directory)) {
      if (!child.equals(current) && !child.equals(getSnapshotDirectory())) {
        Directories.deleteIfExists(child);
      }
    }
    try {
      return openStore(current);
    } catch (DiskException e) {
      // After an I/O error, the rows stay until diagnoseFailure has verified the history.
      if (e.getKind() == DiskException.Kind.FULL || e.isIoError()) {
        throw e;
      }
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
      if (TableFiles.isTable(source)) {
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
  public void deleteRows(RocksKeyValueStore store) throws DiskException {
    store.close();
    try {
      Directories.deleteIfExists(store.getDirectory());
    } catch (IOException e) {
      throw DiskException.wrap(store.getDirectory(), e);
    }
  }

  /** Returns a new copy of the stopped replica's history, which outlasts {@link #destroy}. */
  public Path copyDivergedHistory() throws DiskException {
    try {
      return nodeDisk.getDivergedCopies().createCopy(getSnapshotDirectory(), log);
    } catch (IOException e) {
      throw DiskException.wrap(directory, e);
    }
  }

  /** Deletes everything but the term. The replica must be stopped and its rows closed. */
  public void erase() throws DiskException {
    try {
      eraseHistory();
      quarantine.delete();
      nodeDisk.deleteDamagedLogs();
    } catch (IOException e) {
      throw DiskException.wrap(directory, e);
    }
  }

  /** Like {@link #erase}, and compacts the shared log, as no erasure cycle may follow. */
  public void destroy() throws IOException {
    erase();
    nodeDisk.eraseDeletedEntries();
  }

  private void eraseHistory() throws IOException {
    Path erased = Path.of(directory + ERASED_SUFFIX);
    if (FileExistence.isPresent(directory)) {
      Directories.deleteIfExists(erased);
      // The rename is atomic, so a crash leaves no partial snapshot behind.
      Files.move(directory, erased);
      Directories.syncParent(directory);
      // Frees space for the write to the log. The empty directory marks that write as pending.
      for (Path child : Directories.listChildren(erased)) {
        Directories.deleteIfExists(child);
      }
    }
    log.deleteAllEntries();
    Directories.deleteIfExists(erased);
  }

  private RocksKeyValueStore openStore(Path rowsDirectory) throws DiskException {
    try {
      var rows = new RocksKeyValueStore(rowOptions, rowsDirectory, onFailure);
      currentRows = rows;
      return rows;
    } catch (RocksDBException e) {
      throw DiskException.wrap(rowsDirectory, e);
    }
  }

  private Path getRowsDirectory() throws IOException {
    return directory.resolve(ROWS_PREFIX + findLastRowsNumber());
  }

  private long findLastRowsNumber() throws IOException {
    return Directories.findHighestNumber(directory, ROWS_PREFIX).orElse(1L);
  }

  private Optional<SnapshotFiles> findSnapshot() throws DiskException {
    try {
      return Directories.findHighestNumber(getSnapshotDirectory(), Snapshot.JRAFT_SNAPSHOT_PREFIX)
          .map(index -> getSnapshotDirectory().resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index))
          .map(SnapshotFiles::new);
    } catch (IOException e) {
      throw DiskException.wrap(getSnapshotDirectory(), e);
    }
  }

  private SnapshotMeta readSnapshotMeta() throws DiskException {
    Optional<SnapshotFiles> snapshot = findSnapshot();
    return snapshot.isEmpty()
        ? SnapshotMeta.getDefaultInstance()
        : snapshot.get().readDescription().getMeta();
  }

  private static List<PeerId> parsePeers(List<String> texts) {
    return texts.stream().map(PeerId::parsePeer).toList();
  }
}

package io.homeward.consensus.disk;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import io.homeward.common.FileExistence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's log, snapshots and rows. The log and the latest snapshot are the durable history.
 * The rows can be rebuilt from them. Every method blocks.
 *
 * <p>A replica whose history is damaged reports none, like an empty disk. Its files stay in place
 * until {@link #startRebuild}, because they may be the last copy of everything that is not damaged.
 * Until then, a history that verifies in full is taken back.
 */
public final class GroupDisk {
  private static final Logger LOG = LoggerFactory.getLogger(GroupDisk.class);

  private final NodeDisk nodeDisk;
  private final int groupId;
  private final GroupDirectory groupDirectory;
  private final Path directory;
  private final GroupLog log;
  private final StoredSnapshots snapshots;
  private final StoredRows rows;
  private final Consumer<DiskException> onFailure;
  private final Quarantine quarantine;
  private final DirectoryCheck snapshotCheck = new DirectoryCheck();
  private final long lastEntryTerm;
  private volatile boolean isDamaged;
  private volatile boolean isTruncated;
  private volatile Optional<String> unrepairedDamage = Optional.empty();

  GroupDisk(
      NodeDisk nodeDisk,
      int groupId,
      GroupDirectory groupDirectory,
      GroupLog log,
      Options rowOptions,
      Consumer<DiskException> onFailure)
      throws DiskException {
    this.nodeDisk = nodeDisk;
    this.groupId = groupId;
    this.groupDirectory = groupDirectory;
    this.log = log;
    this.onFailure = onFailure;
    directory = groupDirectory.getPath();
    snapshots = new StoredSnapshots(groupDirectory.getSnapshotsPath());
    rows = new StoredRows(directory, rowOptions, onFailure);
    quarantine = new Quarantine(directory);
    checkHistory(
        version -> {
          groupDirectory.getOpenSnapshot().restoreDeletedFiles();
          checkLogStart(version);
        });
    lastEntryTerm = log.readLastTerm();
  }

  @FunctionalInterface
  private interface Check {
    /** {@code version} is that of the group's directory before the check. */
    void run(DirectoryVersion version) throws IOException;
  }

  private void checkLogStart(DirectoryVersion version) throws IOException {
    snapshots.requireValidNames();
    if (!verifyHistoryStart()) {
      version.requireUnchanged();
      eraseHistory();
    }
  }

  /** Fails if entries are missing after the snapshot. Returns whether there is a history. */
  private boolean verifyHistoryStart() throws IOException {
    // Read first, because a running replica deletes entries only after their snapshot exists.
    LogEntry first = log.findFirstEntry();
    snapshots.verifyMetadata();
    long snapshotIndex = snapshots.readMeta().getLastIncludedIndex();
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
      DirectoryVersion version = groupDirectory.startReading();
      try {
        if (!quarantine.isMarked()) {
          check.run(version);
        }
      } catch (IOException | UncheckedIOException e) {
        DiskException failure = DiskException.wrap(directory, e);
        nodeDisk.getIoErrorTimer().rethrowUnlessDamage(directory, failure);
        version.requireUnchanged();
        LOG.error("The replica needs a copy from its group: {}", failure.getMessage());
        quarantine.writeMarker(
            String.valueOf(failure.getMessage()), Optional.of(Quarantine.CURRENT_LOG_NAME));
      }
      unrepairedDamage = quarantine.readCause();
      isDamaged = quarantine.isMarked();
      isTruncated = quarantine.isTruncated();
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
        _ -> {
          verifyHistory();
          rows.deleteAll();
          nodeDisk.getIoErrorTimer().resetTimeout(directory);
        });
  }

  private void verifyHistory() throws IOException {
    // A deletion may have gone on after the replica reopened.
    groupDirectory.getOpenSnapshot().restoreDeletedFiles();
    snapshots.verifyContent(rows, _ -> {});
    log.verifyEntries();
    verifyHistoryStart();
  }

  /**
   * Reads a damaged history again, and deletes nothing. If all of it is readable now, this reports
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
        nodeDisk.getLogOpener().verifyReplacedLog(logName.get(), groupId);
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
        SharedLog sharedLog = nodeDisk.getLogOpener().openLog();
        nodeDisk.getLogOpener().copyEntries(logName.get(), groupId, sharedLog);
        log.raiseTerm(new GroupLog(sharedLog, groupId).getTerm());
        quarantine.writeMarker(
            unrepairedDamage.orElse(""), Optional.of(Quarantine.CURRENT_LOG_NAME));
      }
      verifyHistory();
      checkLogStart(groupDirectory.startReading());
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

  /**
   * Returns whether the history is intact, but lacks the last writes that it has acknowledged. It
   * must count like an empty disk until {@link #finishRebuild}. Never blocks.
   */
  public boolean isTruncated() {
    return isTruncated;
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
      groupDirectory.moveTo(quarantine.getDirectory());
      log.createCheckpoint(quarantine.getDirectory().resolve("log"));
    }
    eraseHistory();
    quarantine.moveMarker();
    isDamaged = false;
  }

  /** Deletes the damaged files, once the replica has the group's whole history again. */
  public void finishRebuild() throws IOException {
    Directories.deleteIfExists(quarantine.getDirectory());
    if (isTruncated) {
      quarantine.deleteTruncationMarker();
      isTruncated = false;
    }
    nodeDisk.getLogOpener().deleteDamagedLogs();
    unrepairedDamage = Optional.empty();
  }

  private boolean hasSpaceForCopy() throws IOException {
    long snapshotBytes = 0;
    for (Path table : snapshots.listTables()) {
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
      log.verifyFiles(onProgress);
      TableFiles.verifyTables(rows::listTables, onProgress);
      snapshots.verifyContent(rows, onProgress);
      return unrepairedDamage;
    } catch (IOException e) {
      return Optional.of(String.valueOf(reportDamage(e).getMessage()));
    }
  }

  /** Verifies the latest snapshot's file {@code name} before a peer downloads it. */
  public void verifySnapshotFile(String name) throws DiskException {
    try {
      snapshots.verifyFile(name);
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

  /** Reports a failure if the replica's rows are open, and they or its snapshot lack a file. */
  void failIfLost() {
    RocksKeyValueStore store = findRows();
    if (store == null || !store.isOpen()) {
      return;
    }
    store.failIfLost();
    groupDirectory.getOpenSnapshot().openLatest();
    findSnapshotLoss()
        .filter(_ -> store.isOpen())
        .map(loss -> DiskException.createLoss("A part of the replica's snapshot", loss))
        .ifPresent(onFailure);
  }

  private Optional<String> findSnapshotLoss() {
    try {
      Optional<SnapshotFiles> latest = snapshots.findLatest();
      return snapshotCheck.runIfChanged(
          latest.map(SnapshotFiles::getCheckpointDirectory).orElse(snapshots.directory()),
          () -> {
            try {
              verifyHistoryStart();
              return Optional.empty();
            } catch (UncheckedIOException e) {
              throw e.getCause();
            } catch (DiskException e) {
              if (e.getKind() != DiskException.Kind.DAMAGED
                  || e.isIoError()
                  || !snapshots.findLatest().equals(latest)) {
                throw e;
              }
              return Optional.of(String.valueOf(e.getMessage()));
            }
          });
    } catch (DiskException _) {
      return Optional.empty();
    }
  }

  /** Returns the rows that were opened last. They may be closed. */
  @Nullable RocksKeyValueStore findRows() {
    return rows.findStore().orElse(null);
  }

  public GroupLog getLog() {
    return log;
  }

  public Path getSnapshotDirectory() {
    return snapshots.directory();
  }

  /** The result is exact only while the replica is stopped. */
  public LogSummary readSummary() throws DiskException {
    if (isDamaged) {
      return new LogSummary(new LogId(0, 0), List.of(), List.of());
    }
    SnapshotMeta snapshot = snapshots.readMeta();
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
    try {
      groupDirectory.createIfNew();
      if (isTruncated) {
        // They may include entries whose indexes the group will use again.
        rows.deleteAll();
      }
      return rows.openCurrent();
    } catch (IOException e) {
      throw DiskException.wrap(directory, e);
    }
  }

  /** Opens a copy of {@code checkpoint}, which from now on is the replica's current rows. */
  public RocksKeyValueStore restoreRows(Path checkpoint) throws IOException {
    return rows.restoreCheckpoint(checkpoint);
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
      nodeDisk.getLogOpener().deleteDamagedLogs();
    } catch (IOException e) {
      throw DiskException.wrap(directory, e);
    }
  }

  /** Like {@link #erase}, and compacts the shared log, as no erasure cycle may follow. */
  public void destroy() throws IOException {
    erase();
    quarantine.deleteTruncationMarker();
    nodeDisk.eraseDeletedEntries();
  }

  private void eraseHistory() throws IOException {
    Path erased = Path.of(directory + GroupDirectory.ERASED_SUFFIX);
    groupDirectory.requireKnownDirectories();
    if (FileExistence.isPresent(directory)) {
      Directories.deleteIfExists(erased);
      // The rename is atomic, so a crash leaves no partial snapshot behind.
      groupDirectory.moveTo(erased);
      // Frees space for the write to the log. The empty directory marks that write as pending.
      for (Path child : Directories.listChildren(erased)) {
        Directories.deleteIfExists(child);
      }
    }
    log.deleteAllEntries();
    Directories.deleteIfExists(erased);
  }

  private static List<PeerId> parsePeers(List<String> texts) {
    return texts.stream().map(PeerId::parsePeer).toList();
  }
}

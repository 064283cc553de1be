package io.homeward.consensus.disk;

import com.google.common.collect.Maps;
import io.homeward.common.FileExistence;
import io.homeward.common.PathIdentity;
import io.homeward.consensus.IdentityFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a node's {@link SharedLog}, and after a failure repairs and reopens it. Thread-safe. */
final class LogOpener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogOpener.class);

  private final Path consensusDirectory;
  private final PathIdentity consensusIdentity;

  /** Absent unless {@link #consensusDirectory} is in a node's data directory. */
  private final Optional<Path> identityFile;

  private final LogLocation location;
  private final Optional<LogOwner> owner;
  private final Options options;
  private final IoErrorTimer ioErrorTimer;
  private final CopyDetector copyDetector;
  private @Nullable LogSalvage salvage;
  private boolean isClosed;
  private volatile @Nullable SharedLog log;
  private volatile boolean isBlockedBySpace;

  /** The log's directory, if this process has opened it, and not replaced or missed it since. */
  private volatile @Nullable PathIdentity expectedIdentity;

  /** The damage that has closed the log, until it is repaired. */
  private @Nullable DiskException damage;

  /** This process has made a {@link LogRescue} copy, and has not installed it yet. */
  private boolean hasRescueCopy;

  LogOpener(
      LogLocation location,
      Optional<LogOwner> owner,
      Options options,
      IoErrorTimer ioErrorTimer,
      CopyDetector copyDetector) {
    this.location = location;
    this.owner = owner;
    this.options = options;
    this.ioErrorTimer = ioErrorTimer;
    consensusDirectory = location.consensusDirectory();
    this.copyDetector = copyDetector;
    consensusIdentity = PathIdentity.trackOncePresent(consensusDirectory);
    identityFile =
        Optional.of(consensusDirectory.resolveSibling(IdentityFiles.IDENTITY_FILE_NAME))
            .filter(Files::exists);
  }

  CopyDetector getCopyDetector() {
    return copyDetector;
  }

  /** Returns the last instance, which may have failed. Never blocks. */
  Optional<SharedLog> findLog() {
    return Optional.ofNullable(log);
  }

  /** Returns whether the last opening found the data directory's device full. Never blocks. */
  boolean isBlockedBySpace() {
    return isBlockedBySpace;
  }

  /** Fails the log if its directory, or one without which it is useless, is gone. */
  void failLogIfLost() {
    SharedLog current = log;
    Optional<DiskException> loss = findDataDirectoryLoss();
    if (current != null) {
      loss.ifPresentOrElse(current::fail, current::failIfLost);
    }
  }

  /**
   * A replica that reopens during a recursive deletion can keep its directory from being deleted.
   * The identity file is gone then, without which the next start refuses the data directory.
   */
  private Optional<DiskException> findDataDirectoryLoss() {
    return consensusIdentity
        .findLoss()
        .or(() -> describeAbsence(identityFile))
        .or(() -> describeAbsence(location.findPointerFile().filter(_ -> expectedIdentity != null)))
        .map(loss -> loss + ". Mount or replace its disk, and restart the node")
        .map(loss -> DiskException.createLoss("The index's directory", loss));
  }

  private static Optional<String> describeAbsence(Optional<Path> requiredFile) {
    return requiredFile.filter(Files::notExists).map(file -> "file=" + file + " is missing");
  }

  /** Returns the open log, or a new instance if it has failed. */
  synchronized SharedLog openLog() throws IOException {
    failLogIfLost();
    SharedLog previous = log;
    if (previous != null) {
      DiskException failure = previous.findFailure();
      if (failure == null) {
        return previous;
      }
      closeFailedLog(previous, failure);
    }
    try {
      SharedLog opened = openDirectory(prepareDirectory());
      log = opened;
      // Records the identity of a directory that the log has just created.
      failLogIfLost();
      isBlockedBySpace = false;
      return opened;
    } catch (DiskException e) {
      isBlockedBySpace =
          e.getKind() == DiskException.Kind.FULL && location.configuredDirectory().isEmpty();
      if (e.getKind() == DiskException.Kind.DAMAGED) {
        damage = e;
      }
      throw new DiskException(DiskException.Kind.SHARED_LOG, String.valueOf(e.getMessage()), e);
    }
  }

  private void closeFailedLog(SharedLog failed, DiskException failure) {
    hasRescueCopy =
        salvage != null
            && findDataDirectoryLoss().isEmpty()
            && !failed.isRecoverable()
            && new LogRescue(options, salvage.directory()).saveCopy(failed);
    failed.close();
    log = null;
    damage = failure.getKind() == DiskException.Kind.DAMAGED ? failure : null;
  }

  private SharedLog openDirectory(Path directory) throws IOException {
    // A log on another device would not notice that the snapshots and its pointer are gone.
    boolean isExternal = location.configuredDirectory().isPresent();
    var opened =
        new SharedLog(
            options,
            directory,
            /* mayCreate= */ expectedIdentity == null,
            isExternal ? this::findDataDirectoryLoss : Optional::empty);
    expectedIdentity = PathIdentity.trackExisting(directory);
    try {
      markTruncatedGroups(opened, directory);
      copyDetector.attachLog(opened);
      return opened;
    } catch (IOException | UncheckedIOException e) {
      opened.close();
      // The log's own failure says whether it is damaged.
      throw Objects.requireNonNullElse(opened.findFailure(), DiskException.wrap(directory, e));
    }
  }

  /** The next write of a group ends the evidence, so the marker precedes it. */
  private void markTruncatedGroups(SharedLog opened, Path directory) throws IOException {
    for (int groupId : opened.listTruncatedGroupIds()) {
      new Quarantine(GroupDirectory.getPath(consensusDirectory, groupId)).markTruncated(directory);
      try (var batch = new WriteBatch()) {
        opened.writeSynced(groupId, batch);
      }
    }
  }

  /** Moves or repairs the log if it needs that, and returns its directory. */
  private Path prepareDirectory() throws DiskException {
    Optional<DiskException> loss = findDataDirectoryLoss();
    if (loss.isPresent()) {
      // A new directory would be on the wrong device, or in a data directory without an identity.
      throw loss.get();
    }
    try {
      Path directory = locateDirectory();
      owner.ifPresent(this::recordOwner);
      var current = new LogSalvage(options, directory, ioErrorTimer);
      salvage = current;
      current.finishReplacement();
      requireExpectedDirectory(directory);
      applyRescueCopy(directory);
      repairDamage(current);
      deleteDamagedLogs();
      copyDetector.inspectClosedLog(directory);
      return directory;
    } catch (IOException e) {
      throw DiskException.wrap("The Raft log", e);
    }
  }

  /** After its device was missing, an empty directory there means that the log is lost. */
  private Path locateDirectory() throws IOException {
    try {
      return location.prepareDirectory();
    } catch (IOException e) {
      expectedIdentity = null;
      throw e;
    }
  }

  /** A failure must not keep the log from opening, so the next start repeats it. */
  private void recordOwner(LogOwner logOwner) {
    try {
      location.recordOwner(logOwner);
    } catch (IOException e) {
      LOG.warn("Cannot record the owner of the Raft log of directory={}", consensusDirectory, e);
    }
  }

  /** Reopening without the directory would discard a history that is intact if it returns. */
  private void requireExpectedDirectory(Path directory) throws IOException {
    if (DatabaseFiles.isDatabase(directory)) {
      return;
    }
    if (isMountPoint(directory) && !listQuarantines().isEmpty()) {
      throw DiskException.createLoss(
          "The Raft log",
          "directory=%s is a mount point without one. Unmount it; a log on another device needs consensus.log_directory"
              .formatted(directory));
    }
    PathIdentity expected = expectedIdentity;
    if (expected != null && expected.findLoss().isPresent()) {
      throw DiskException.createDirectoryLoss(directory);
    }
  }

  private static boolean isMountPoint(Path directory) throws IOException {
    return FileExistence.isPresent(directory)
        && !Files.isSymbolicLink(directory)
        && !Files.getAttribute(directory, "unix:dev")
            .equals(Files.getAttribute(Directories.getParent(directory), "unix:dev"));
  }

  /** Release 0.3.0 may have used the log since an earlier process made its copy. */
  private void applyRescueCopy(Path directory) throws IOException {
    var rescue = new LogRescue(options, directory);
    if (rescue.hasCopy() && (hasRescueCopy || !DatabaseFiles.isDatabase(directory))) {
      expectedIdentity = null;
      rescue.installCopy();
      damage = null;
    }
    hasRescueCopy = false;
    rescue.deleteCopies();
  }

  private void repairDamage(LogSalvage current) throws IOException {
    Path directory = current.directory();
    WriteAheadFiles.addPlaceholderIfNone(directory);
    DirectoryVersion version = DirectoryVersion.read(directory);
    if (!DatabaseFiles.isDatabase(directory)
        && (expectedIdentity != null || !listQuarantines().isEmpty())) {
      requireExpectedDirectory(directory);
      damage = DiskException.createDamage(directory, "the database is missing");
    }
    if (damage == null && current.hasUnfinishedCopy()) {
      damage = DiskException.createDamage(directory, "its replacement was interrupted");
    }
    if (damage != null) {
      current.copyReadableGroups(listQuarantines(), damage, version);
      expectedIdentity = null;
      copyDetector.prepareLogReplacement();
      current.replaceLogByCopy();
      damage = null;
    }
  }

  private Map<Integer, Quarantine> listQuarantines() throws IOException {
    return Maps.toMap(
        GroupDirectory.listGroupIds(consensusDirectory),
        groupId -> new Quarantine(GroupDirectory.getPath(consensusDirectory, groupId)));
  }

  /** Deletes the remains of damaged logs, unless a group is not rebuilt yet. */
  synchronized void deleteDamagedLogs() throws IOException {
    if (salvage != null
        && Directories.listChildren(consensusDirectory).stream()
            .noneMatch(Quarantine::isRecordOfDamage)) {
      salvage.deleteDamagedLogs();
    }
  }

  /** Fails unless all of the group's keys in the replaced log {@code logName} are readable. */
  synchronized void verifyReplacedLog(String logName, int groupId) throws IOException {
    getSalvage().readReplacedLog(logName, groupId, _ -> {});
  }

  /** Copies a stopped group's keys in the log {@code logName} to {@code target}. */
  synchronized void copyEntries(String logName, int groupId, SharedLog target) throws IOException {
    getSalvage().readReplacedLog(logName, groupId, batch -> target.writeSynced(groupId, batch));
  }

  private LogSalvage getSalvage() throws IOException {
    if (salvage == null || isClosed) {
      throw new IOException("The Raft log of directory=" + consensusDirectory + " is not open");
    }
    return salvage;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    findLog().ifPresent(SharedLog::close);
  }
}

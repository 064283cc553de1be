package io.homeward.consensus.disk;

import com.google.common.primitives.Ints;
import io.homeward.common.FileExistence;
import io.homeward.common.PathIdentity;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.DiskSpace;
import io.homeward.consensus.IdentityFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's consensus directory: the shared log, and the files of each group. */
public final class NodeDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDisk.class);
  private static final String GROUP_PREFIX = "group-";
  private static final Pattern ERASED_GROUP_NAME =
      Pattern.compile(GROUP_PREFIX + "([0-9]{1,9})" + Pattern.quote(GroupDisk.ERASED_SUFFIX));

  private static final long MAX_BASE_RESERVE_BYTES = 1 << 30;
  private static final int DEVICE_BYTES_PER_BASE_RESERVE_BYTE = 16;

  /** A compaction of the log rewrites only part of a long one. */
  private static final long MAX_LOG_COMPACTION_BYTES = 1 << 30;

  private final Map<Integer, GroupDisk> groupsById = new ConcurrentHashMap<>();
  private final Set<Integer> lostGroupIds = ConcurrentHashMap.newKeySet();
  private final Object rowErasureLock = new Object();

  /** A second compaction would block every reader of the log behind the first one's write lock. */
  private final Object logErasureLock = new Object();

  private final Optional<LogOwner> owner;
  private final SpareFile spareFile;
  private final Path directory;
  private final PathIdentity directoryIdentity;

  /** Absent unless {@link #directory} is in a node's data directory. */
  private final Optional<Path> identityFile;

  private final RocksResources resources;
  private final LogLocation logLocation;
  private final IoErrorTimer ioErrorTimer;
  private @Nullable LogSalvage salvage;
  private boolean isClosed;
  private volatile @Nullable SharedLog log;
  private volatile boolean isLogBlocked;

  /** This process has opened the log, and has neither replaced it nor missed its device since. */
  private volatile boolean isLogExpected;

  /** The damage that has closed the log, until it is repaired. */
  private @Nullable DiskException logDamage;

  /** Changes no file. */
  public NodeDisk(Path directory, ConsensusSettings settings) {
    this(directory, settings, Optional.empty());
  }

  /** With {@code owner}, a log on another device is marked for {@link #eraseOrphanedEntries}. */
  public NodeDisk(Path directory, ConsensusSettings settings, Optional<LogOwner> owner) {
    this.owner = owner;
    this.directory = directory;
    directoryIdentity = PathIdentity.trackOncePresent(directory);
    identityFile =
        Optional.of(directory.resolveSibling(IdentityFiles.IDENTITY_FILE_NAME))
            .filter(Files::exists);
    resources = new RocksResources(settings);
    spareFile = new SpareFile(directory.resolve("spare"));
    logLocation = new LogLocation(directory, settings.logDirectory());
    ioErrorTimer = new IoErrorTimer(settings.electionTimeout());
  }

  /**
   * Opens the files of one group, and first the shared log if that is new or has failed. At most
   * one instance per group may be in use.
   *
   * @param onFailure is told, on any thread, of each failure of the group's rows or of the log
   */
  public GroupDisk openGroup(int groupId, Consumer<DiskException> onFailure) throws IOException {
    SharedLog sharedLog = openLog();
    if (lostGroupIds.contains(groupId)) {
      requireDirectory(getGroupDirectory(groupId));
      lostGroupIds.remove(groupId);
    }
    sharedLog.setListener(groupId, onFailure);
    var group =
        new GroupDisk(
            this,
            groupId,
            getGroupDirectory(groupId),
            new GroupLog(sharedLog, groupId),
            resources.getRowOptions(),
            onFailure);
    groupsById.put(groupId, group);
    return group;
  }

  /**
   * Stops the replicas whose files have been deleted, unmounted or hidden by a mount. Call it
   * periodically: only a write of the log notices that by itself, and only for the log's files.
   */
  public void failLostFiles() {
    failLogIfLost();
    groupsById.forEach(
        (groupId, group) -> {
          RocksKeyValueStore rows = group.findRows();
          if (rows != null) {
            rows.failIfLost(() -> lostGroupIds.add(groupId));
          }
        });
  }

  /** Reopening without a directory would discard a history that is intact if it returns. */
  private static void requireDirectory(Path path) throws IOException {
    if (!FileExistence.isPresent(path)) {
      throw DiskException.createLoss("The directory=" + path, "Restore it, or restart the node");
    }
  }

  /** A log on another device is useless without the snapshots and the pointer to it. */
  private void failLogIfLost() {
    SharedLog sharedLog = log;
    Optional<DiskException> loss = findDirectoryLoss();
    if (sharedLog != null) {
      loss.ifPresentOrElse(sharedLog::fail, sharedLog::failIfLost);
    }
  }

  /**
   * A replica that reopens during a recursive deletion can keep its directory from being deleted.
   * The identity file is gone then, without which the next start refuses the data directory.
   */
  private Optional<DiskException> findDirectoryLoss() {
    return directoryIdentity
        .findLoss()
        .or(() -> describeAbsence(identityFile))
        .or(() -> describeAbsence(logLocation.findPointerFile().filter(_ -> isLogExpected)))
        .map(loss -> loss + ". Mount or replace its disk, and restart the node")
        .map(loss -> DiskException.createLoss("The index's directory", loss));
  }

  private static Optional<String> describeAbsence(Optional<Path> requiredFile) {
    return requiredFile.filter(Files::notExists).map(file -> "file=" + file + " is missing");
  }

  /**
   * Measures the device, and shrinks or restores the spare file. The reserve lets the replicas
   * flush their write buffers, compact the log, and copy or compact the largest of them.
   */
  public DiskSpace measureSpace() {
    long largestBytes = 0;
    long bufferedBytes = 0;
    for (GroupDisk group : groupsById.values()) {
      RocksKeyValueStore rows = group.findRows();
      if (rows != null) {
        largestBytes = Math.max(largestBytes, rows.getSizeBytes());
        bufferedBytes += rows.getBufferedBytes();
      }
    }
    SharedLog sharedLog = log;
    long logBytes =
        sharedLog == null
            ? 0
            : sharedLog.listTables(_ -> true).stream()
                .mapToLong(table -> table.toFile().length())
                .sum();
    long logReserveBytes = Math.min(logBytes, MAX_LOG_COMPACTION_BYTES);
    DiskSpace space = measureDevice(directory, largestBytes + bufferedBytes + logReserveBytes);
    try {
      spareFile.adjustTo(space, isLogBlocked);
    } catch (IOException e) {
      LOG.debug("Cannot adjust the spare file in {}", directory, e);
    }
    return logLocation
        .configuredDirectory()
        .map(device -> measureDevice(device, logReserveBytes))
        .filter(DiskSpace::isFull)
        .orElse(space);
  }

  /** Returns for how long the shared log has completed none of its pending writes. Never blocks. */
  public Duration getWriteStall() {
    SharedLog sharedLog = log;
    return sharedLog == null ? Duration.ZERO : sharedLog.getWriteStall();
  }

  public Set<Integer> listGroupIds() throws IOException {
    return listQuarantines().keySet();
  }

  /** Removes deleted entries from the shared log's files, if the log is open. */
  public void eraseDeletedEntries() throws IOException {
    synchronized (logErasureLock) {
      SharedLog sharedLog = log;
      if (sharedLog != null) {
        sharedLog.eraseDeletedEntries();
      }
    }
  }

  /**
   * Completes each {@link GroupDisk#destroy} that a crash has interrupted. Call it before {@link
   * #openGroup}. A failure is logged, and the next start repeats the work.
   */
  public void finishErasures() {
    try {
      Set<Integer> storedGroupIds = listGroupIds();
      for (Path child : Directories.listChildren(directory)) {
        Matcher name = ERASED_GROUP_NAME.matcher(child.getFileName().toString());
        if (name.matches()) {
          int groupId = Integer.parseInt(name.group(1));
          if (!storedGroupIds.contains(groupId)) {
            new GroupLog(openLog(), groupId).deleteAllEntries();
          }
          Directories.deleteIfExists(child);
        }
      }
      // A stored replica compacts the log in its erasure cycle, or when it is destroyed.
      if (storedGroupIds.isEmpty() && logLocation.hasLog()) {
        openLog().eraseDeletedEntries();
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot erase the log entries of destroyed replicas in directory={}", directory, e);
    }
  }

  /** Runs for one group at a time, because the reserve has room for one copy of the rows. */
  public void eraseDeletedRows(RocksKeyValueStore rows, long nowMillis) {
    synchronized (rowErasureLock) {
      rows.eraseDeletedRows(nowMillis);
    }
  }

  private static DiskSpace measureDevice(Path path, long neededBytes) {
    File device = path.toFile();
    long totalBytes = device.getTotalSpace();
    if (totalBytes == 0) {
      // The device has failed or is gone. As a full one, it could make its home refuse uploads.
      return DiskSpace.NONE;
    }
    long baseBytes =
        Math.min(MAX_BASE_RESERVE_BYTES, totalBytes / DEVICE_BYTES_PER_BASE_RESERVE_BYTE);
    return new DiskSpace(device.getUsableSpace(), baseBytes + neededBytes, baseBytes);
  }

  /** Deletes the remains of damaged logs, unless a group is not rebuilt yet. */
  synchronized void deleteDamagedLogs() throws IOException {
    if (salvage != null
        && Directories.listChildren(directory).stream().noneMatch(Quarantine::isRecordOfDamage)) {
      salvage.deleteDamagedLogs();
    }
  }

  /** Returns how many results of {@link GroupDisk#copyDivergedHistory} this node has. */
  public int countDivergedCopies() throws IOException {
    return getDivergedCopies().countCopies();
  }

  public void deleteDivergedCopies(int groupId) throws IOException {
    getDivergedCopies().deleteCopies(getGroupDirectory(groupId));
  }

  /** Erases one group's entries from the logs of this node's earlier data directories. */
  public void eraseOrphanedEntries(int groupId) throws IOException {
    for (Path path : logLocation.listOrphanedLogs(owner.orElseThrow())) {
      try (var orphanedLog = new SharedLog(resources.getLogOptions(), path)) {
        new GroupLog(orphanedLog, groupId).deleteAllEntries();
        orphanedLog.eraseDeletedEntries();
      } catch (IOException | UncheckedIOException e) {
        LOG.error(
            "Cannot erase groupId={} from the orphaned log in directory={}", groupId, path, e);
      }
    }
  }

  DivergedCopies getDivergedCopies() {
    return new DivergedCopies(directory, resources.getLogOptions());
  }

  IoErrorTimer getIoErrorTimer() {
    return ioErrorTimer;
  }

  /** Fails unless all of the group's keys in the replaced log {@code logName} are readable. */
  synchronized void verifyReplacedLog(String logName, int groupId) throws IOException {
    getSalvage().readReplacedLog(logName, groupId, _ -> {});
  }

  /**
   * Copies the group's keys from the replaced log {@code logName} to the current one, and returns
   * the term among them.
   */
  synchronized long restoreEntries(String logName, int groupId) throws IOException {
    SharedLog sharedLog = openLog();
    getSalvage().readReplacedLog(logName, groupId, sharedLog::writeSynced);
    return new GroupLog(sharedLog, groupId).getTerm();
  }

  Path getGroupDirectory(int groupId) {
    return directory.resolve(GROUP_PREFIX + groupId);
  }

  /** Copies the keys of a stopped group to the log of {@code target}. */
  synchronized void copyEntries(int groupId, NodeDisk target) throws IOException {
    getSalvage()
        .readReplacedLog(Quarantine.CURRENT_LOG_NAME, groupId, target.openLog()::writeSynced);
  }

  private LogSalvage getSalvage() throws IOException {
    if (salvage == null || isClosed) {
      throw new IOException("The Raft log of directory=" + directory + " is not open");
    }
    return salvage;
  }

  private synchronized SharedLog openLog() throws IOException {
    failLogIfLost();
    SharedLog previous = log;
    if (previous != null) {
      DiskException failure = previous.findFailure();
      if (failure == null) {
        return previous;
      }
      previous.close();
      log = null;
      logDamage = failure.getKind() == DiskException.Kind.DAMAGED ? failure : null;
    }
    try {
      var opened = new SharedLog(resources.getLogOptions(), prepareLog());
      log = opened;
      isLogExpected = true;
      // Records the identity of a directory that the log has just created.
      failLogIfLost();
      isLogBlocked = false;
      return opened;
    } catch (DiskException e) {
      isLogBlocked =
          e.getKind() == DiskException.Kind.FULL && logLocation.configuredDirectory().isEmpty();
      if (e.getKind() == DiskException.Kind.DAMAGED) {
        logDamage = e;
      }
      throw new DiskException(DiskException.Kind.SHARED_LOG, String.valueOf(e.getMessage()), e);
    }
  }

  /** Moves or repairs the log if it needs that, and returns its directory. */
  private Path prepareLog() throws DiskException {
    Optional<DiskException> loss = findDirectoryLoss();
    if (loss.isPresent()) {
      // A new directory would be on the wrong device, or in a data directory without an identity.
      throw loss.get();
    }
    try {
      Path logDirectory = prepareLogDirectory();
      owner.ifPresent(this::recordLogOwner);
      var current = new LogSalvage(resources.getLogOptions(), logDirectory, ioErrorTimer);
      salvage = current;
      current.finishReplacement();
      if (isLogExpected) {
        requireDirectory(logDirectory);
      }
      if (!FileExistence.isPresent(logDirectory) && !listQuarantines().isEmpty()) {
        logDamage = DiskException.createDamage(logDirectory, "the directory is missing");
      }
      if (logDamage == null && current.hasUnfinishedCopy()) {
        logDamage = DiskException.createDamage(logDirectory, "its replacement was interrupted");
      }
      if (logDamage != null) {
        isLogExpected = false;
        current.replaceLog(listQuarantines(), logDamage);
        logDamage = null;
      }
      deleteDamagedLogs();
      return logDirectory;
    } catch (IOException e) {
      throw DiskException.wrap("The Raft log", e);
    }
  }

  /** After its device was missing, an empty directory there means that the log is lost. */
  private Path prepareLogDirectory() throws IOException {
    try {
      return logLocation.prepareDirectory();
    } catch (IOException e) {
      isLogExpected = false;
      throw e;
    }
  }

  /** A failure must not keep the log from opening, so the next start repeats it. */
  private void recordLogOwner(LogOwner logOwner) {
    try {
      logLocation.recordOwner(logOwner);
    } catch (IOException e) {
      LOG.warn("Cannot record the owner of the Raft log of directory={}", directory, e);
    }
  }

  private Map<Integer, Quarantine> listQuarantines() throws IOException {
    Map<Integer, Quarantine> quarantinesByGroupId = new TreeMap<>();
    for (Path child : Directories.listChildren(directory)) {
      Integer groupId = Ints.tryParse(child.getFileName().toString().replace(GROUP_PREFIX, ""));
      if (groupId != null) {
        quarantinesByGroupId.put(groupId, new Quarantine(child));
      }
    }
    return quarantinesByGroupId;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (log != null) {
      log.close();
    }
    resources.close();
  }
}

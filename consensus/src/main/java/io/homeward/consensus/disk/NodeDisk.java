package io.homeward.consensus.disk;

import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.DiskSpace;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's consensus directory: the shared log, and the files of each group. */
public final class NodeDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDisk.class);
  private static final long MAX_BASE_RESERVE_BYTES = 1 << 30;
  private static final int DEVICE_BYTES_PER_BASE_RESERVE_BYTE = 16;

  /** A compaction of the log rewrites only part of a long one. */
  private static final long MAX_LOG_COMPACTION_BYTES = 1 << 30;

  private final Map<Integer, GroupDisk> groupsById = new ConcurrentHashMap<>();
  private final Map<Integer, GroupDirectory> directoriesByGroupId = new ConcurrentHashMap<>();
  private final Object rowErasureLock = new Object();

  /** Two compactions of the log would need twice the space. */
  private final Object logErasureLock = new Object();

  private final Optional<LogOwner> owner;
  private final SpareFile spareFile;
  private final Path directory;
  private final RocksResources resources;
  private final LogLocation logLocation;
  private final IoErrorTimer ioErrorTimer;
  private final LogOpener logOpener;

  /** Changes no file. */
  public NodeDisk(Path directory, ConsensusSettings settings) {
    this(directory, settings, Optional.empty(), List.of());
  }

  /**
   * With {@code owner}, a log on another device is marked for {@link #eraseOrphanedEntries}.
   *
   * @param generationFiles files on other devices, by which a rollback of this one is detected
   */
  public NodeDisk(
      Path directory,
      ConsensusSettings settings,
      Optional<LogOwner> owner,
      List<Path> generationFiles) {
    this(
        directory,
        settings,
        owner,
        new CopyDetector(directory, generationFiles, VolumeIdentity.HOST));
  }

  NodeDisk(
      Path directory,
      ConsensusSettings settings,
      Optional<LogOwner> owner,
      CopyDetector copyDetector) {
    this.owner = owner;
    this.directory = directory;
    resources = new RocksResources(settings);
    spareFile = new SpareFile(directory.resolve("spare"));
    logLocation = new LogLocation(directory, settings.logDirectory());
    ioErrorTimer = new IoErrorTimer(settings.electionTimeout());
    logOpener =
        new LogOpener(logLocation, owner, resources.getLogOptions(), ioErrorTimer, copyDetector);
  }

  /**
   * Opens the files of one group, and first the shared log if that is new or has failed. At most
   * one instance per group may be in use.
   *
   * @param onFailure is told, on any thread, of each failure of the group's rows or of the log
   */
  public GroupDisk openGroup(int groupId, Consumer<DiskException> onFailure) throws IOException {
    SharedLog sharedLog = logOpener.openLog();
    sharedLog.setListener(groupId, onFailure);
    var group =
        new GroupDisk(
            this,
            groupId,
            directoriesByGroupId.computeIfAbsent(
                groupId, _ -> new GroupDirectory(getGroupDirectory(groupId))),
            new GroupLog(sharedLog, groupId),
            resources.getRowOptions(),
            onFailure);
    groupsById.put(groupId, group);
    return group;
  }

  /**
   * Stops the replicas whose files have been deleted, unmounted or hidden by a mount, unless the
   * log can replace them. Call it periodically: a write notices only the loss of its own file.
   */
  public void failLostFiles() {
    logOpener.failLogIfLost();
    groupsById.values().forEach(GroupDisk::failIfLost);
    logOpener.findLog().ifPresent(SharedLog::checkFiles);
  }

  /** Call it periodically. */
  public void updateCompactionLimit() {
    resources
        .getCompactionLimiter()
        .updateLimit(
            groupsById.values().stream()
                .map(GroupDisk::findRows)
                .filter(Objects::nonNull)
                .toList());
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
    long logBytes =
        logOpener.findLog().stream()
            .flatMap(log -> log.listTables(_ -> true).stream())
            .mapToLong(table -> table.toFile().length())
            .sum();
    long logReserveBytes = Math.min(logBytes, MAX_LOG_COMPACTION_BYTES);
    DiskSpace space = measureDevice(directory, largestBytes + bufferedBytes + logReserveBytes);
    try {
      spareFile.adjustTo(space, logOpener.isBlockedBySpace());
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
    return logOpener.findLog().map(SharedLog::getWriteStall).orElse(Duration.ZERO);
  }

  public Set<Integer> listGroupIds() throws IOException {
    return GroupDirectory.listGroupIds(directory);
  }

  /** Removes deleted entries from the shared log's files, if the log is open. */
  public void eraseDeletedEntries() throws IOException {
    synchronized (logErasureLock) {
      logOpener.findLog().ifPresent(SharedLog::eraseDeletedEntries);
    }
  }

  /**
   * Completes each {@link GroupDisk#destroy} that a crash has interrupted, and deletes the files
   * that an interrupted import has staged. Call it before {@link #openGroup}. A failure is logged,
   * and the next start repeats the work.
   */
  public void finishErasures() {
    try {
      Set<Integer> storedGroupIds = listGroupIds();
      for (int groupId : GroupDirectory.listGroupIds(directory, GroupDirectory.ERASED_SUFFIX)) {
        if (!storedGroupIds.contains(groupId)) {
          new GroupLog(logOpener.openLog(), groupId).deleteAllEntries();
        }
        Directories.deleteIfExists(
            Path.of(getGroupDirectory(groupId) + GroupDirectory.ERASED_SUFFIX));
      }
      // A stored replica compacts the log in its erasure cycle, or when it is destroyed.
      if (storedGroupIds.isEmpty() && logLocation.hasLog()) {
        logOpener.openLog().eraseDeletedEntries();
      }
      Directories.deleteIfExists(directory.resolve(ReplicaImporter.STAGING_NAME));
    } catch (IOException | UncheckedIOException e) {
      LOG.warn(
          "Cannot erase the log entries of destroyed or staged replicas in directory={}",
          directory,
          e);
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

  /** Returns how many results of {@link GroupDisk#copyDivergedHistory} this node has. */
  public int countDivergedCopies() throws IOException {
    return getDivergedCopies().countCopies();
  }

  public List<Path> listIndexCopies(Duration minAge) throws IOException {
    return new IndexCopies(logLocation, owner).listCopies(minAge);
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

  public CopyDetector getCopyDetector() {
    return logOpener.getCopyDetector();
  }

  IoErrorTimer getIoErrorTimer() {
    return ioErrorTimer;
  }

  LogOpener getLogOpener() {
    return logOpener;
  }

  Path getGroupDirectory(int groupId) {
    return GroupDirectory.getPath(directory, groupId);
  }

  @Override
  public void close() {
    directoriesByGroupId.values().forEach(group -> group.getOpenSnapshot().close());
    logOpener.close();
    resources.close();
  }
}

package io.homeward.server;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Scheduler;
import io.homeward.common.SystemError;
import io.homeward.rpc.HistoryGuard;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.DiskSet;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of the storage role, each locked and tied to this node. A configured one is used
 * only once it is {@linkplain FormatMarker formatted}. One that has left the configuration is still
 * read while it exists, so no change of a setting loses a byte.
 */
public final class StorageDirectories implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageDirectories.class);
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);
  private static final String NOT_FORMATTED = "The directory is not formatted";

  /** A configured directory that may be a bare mount point. */
  private static final class UnformattedDirectoryException extends IOException {
    private static final long serialVersionUID = 1;

    UnformattedDirectoryException(Path path, String finding) {
      super(finding + ". " + FormatMarker.describeRemedy(path));
    }
  }

  private final DataDirectory dataDirectory;
  private final DeclaredMounts declaredMounts;
  private final PathListFile listFile;
  private final FormatMarker formatMarker;
  private final MountPoints mountPoints;
  private final HistoryBinder historyBinder;
  private final boolean isDataDirectoryImplied;
  private final Scheduler scheduler;
  private final List<Path> replicaPaths;
  private final List<Path> journalPaths;
  private final Map<Object, StorageDirectory> directoriesByFileKey = new ConcurrentHashMap<>();
  private final Map<StorageDirectory, List<Path>> pathsByDirectory = new LinkedHashMap<>();
  private final List<DiskSet.Member> absentMembers = new ArrayList<>();
  private @Nullable Object indexDeviceId;
  private volatile boolean hasConsumedMarker;

  StorageDirectories(DataDirectory dataDirectory, StorageSettings settings, Scheduler scheduler) {
    this(dataDirectory, settings, DeclaredMounts.HOST, scheduler);
  }

  StorageDirectories(
      DataDirectory dataDirectory,
      StorageSettings settings,
      DeclaredMounts declaredMounts,
      Scheduler scheduler) {
    this.dataDirectory = dataDirectory;
    this.declaredMounts = declaredMounts;
    this.scheduler = scheduler;
    listFile = createListFile(dataDirectory.getPath());
    formatMarker = new FormatMarker(dataDirectory.getPath());
    mountPoints = new MountPoints(dataDirectory.getPath());
    historyBinder = new HistoryBinder(dataDirectory.getPath());
    isDataDirectoryImplied = settings.directories().isEmpty();
    replicaPaths =
        isDataDirectoryImplied
            ? List.of(normalize(dataDirectory.getPath()))
            : settings.directories().stream().map(StorageDirectories::normalize).toList();
    journalPaths = settings.journalDirectory().map(StorageDirectories::normalize).stream().toList();
  }

  /** Returns the list of every directory that the node in {@code dataPath} has ever opened. */
  static PathListFile createListFile(Path dataPath) {
    return new PathListFile(
        dataPath.resolve("storage-directories.yaml"),
        "The directories that may hold this node's replicas or journal. Do not edit.");
  }

  static Path normalize(Path path) {
    return path.toAbsolutePath().normalize();
  }

  /**
   * Locks the directories, and binds them to {@code historyId} unless the node has none yet. One
   * that this node has used before never stops it. A mistake in the configuration of a new one
   * does, but a full or unformatted disk does not.
   */
  void openDirectories(long historyId) throws IOException {
    Path dataPath = normalize(dataDirectory.getPath());
    openDataDirectory(dataPath);

    Set<Path> configuredPaths = new LinkedHashSet<>(replicaPaths);
    configuredPaths.addAll(journalPaths);
    listFile.replaceIfDamaged(configuredPaths);
    mountPoints.resetIfDamaged();
    List<Path> knownPaths = listFile.readPaths();
    Set<Path> paths = new LinkedHashSet<>(knownPaths);
    paths.addAll(configuredPaths);
    paths.remove(dataPath);
    for (Path path : paths) {
      boolean isKnown = knownPaths.contains(path);
      try {
        runWithTimeout(() -> openSibling(path, isKnown, historyId))
            .ifPresent(
                found -> pathsByDirectory.computeIfAbsent(found, _ -> new ArrayList<>()).add(path));
      } catch (UnformattedDirectoryException e) {
        addAbsentMember(path, e);
      } catch (IOException e) {
        boolean isFull = isOutOfSpace(e);
        if (!isKnown
            && !isFull
            && (!(e instanceof FileSystemException) || e instanceof AccessDeniedException)) {
          throw e;
        }
        addAbsentMember(path, isFull ? createFullDiskFailure(e) : e);
      }
    }
    recordDirectories(knownPaths);
    if (hasConsumedMarker) {
      formatMarker.expireMarkers();
    }
    if (historyId == HistoryGuard.NO_HISTORY) {
      List<Path> boundPaths = new ArrayList<>(listFile.readPaths());
      boundPaths.add(dataPath);
      historyBinder.recordPathsBeforeJoin(boundPaths);
    }
  }

  /** The data directory needs no format unless a setting names it, as it would any other. */
  private void openDataDirectory(Path dataPath) throws IOException {
    indexDeviceId = Files.getAttribute(dataPath, "unix:dev");
    try {
      if (isDataDirectoryImplied) {
        declaredMounts.checkMounted(dataPath);
      } else if (!FormatMarker.isFormatted(dataPath)) {
        if (replicaPaths.contains(dataPath) || journalPaths.contains(dataPath)) {
          throw new UnformattedDirectoryException(dataPath, NOT_FORMATTED);
        }
        return;
      }
      var directory = StorageDirectory.openDirectory(dataDirectory, scheduler);
      Files.deleteIfExists(FormatMarker.getFile(dataPath));
      directoriesByFileKey.put(readFileKey(dataPath), directory);
      pathsByDirectory.put(directory, new ArrayList<>(List.of(dataPath)));
      indexDeviceId = directory.deviceId();
    } catch (FileSystemException | UnformattedDirectoryException e) {
      addAbsentMember(dataPath, e);
    }
  }

  private static boolean isOutOfSpace(IOException failure) {
    return Throwables.getCausalChain(failure).stream().anyMatch(SystemError::isOutOfSpace);
  }

  private static IOException createFullDiskFailure(IOException cause) {
    return new IOException(
        Throwables.getRootCause(cause).getMessage() + ". Free space, and restart the node", cause);
  }

  private void addAbsentMember(Path path, IOException cause) {
    LOG.error("Starting without the storage directory={}: {}", path, cause.toString());
    absentMembers.add(createMember(path, List.of(path), null, String.valueOf(cause.getMessage())));
  }

  /** Returns nothing for a directory that has left both the configuration and its path. */
  private Optional<StorageDirectory> openSibling(Path path, boolean isKnown, long historyId)
      throws IOException {
    Path marker = FormatMarker.getFile(path);
    boolean hasMarker = isKnown ? formatMarker.hasCurrentMarker(path) : Files.exists(marker);
    if (!replicaPaths.contains(path) && !journalPaths.contains(path)) {
      if (!Files.exists(path.resolve(DataDirectory.IDENTITY_FILE_NAME))) {
        return Optional.empty();
      }
    } else if (!hasMarker) {
      checkFormatted(path, isKnown);
    }
    StorageDirectory directory =
        Files.exists(path) ? directoriesByFileKey.get(readFileKey(path)) : null;
    if (directory == null) {
      // Closing a second channel to the lock file would release the data directory's lock.
      if (Files.exists(path) && Files.isSameFile(path, dataDirectory.getPath())) {
        throw new FileSystemException(
            path.toString(), null, "It is the data directory, whose extents are unreadable");
      }
      DataDirectory sibling = dataDirectory.openSibling(path);
      try {
        directory = StorageDirectory.openDirectory(sibling, scheduler);
        historyBinder.bindAtStart(path, directory, isKnown, historyId);
      } catch (IOException | RuntimeException e) {
        sibling.close();
        throw e;
      }
      directoriesByFileKey.put(readFileKey(path), directory);
    }
    if (hasMarker) {
      mountPoints.removeBareMountPoints(path);
      hasConsumedMarker = true;
      Files.deleteIfExists(marker);
    }
    return Optional.of(directory);
  }

  /** Fails unless {@code path} is in use on the disk that the node has seen there. */
  private void checkFormatted(Path path, boolean isKnown) throws IOException {
    // A disk that is mounted but unusable must not be mistaken for its bare mount point later.
    mountPoints.recordMountPoints(path);
    boolean isInUse = StorageDirectory.isInUse(path);
    List<Path> bareMounts = mountPoints.listBareMountPoints(path);
    if (!bareMounts.isEmpty()) {
      throw new UnformattedDirectoryException(
          path, "Nothing is mounted at " + bareMounts.getFirst());
    }
    if (!isInUse) {
      throw new UnformattedDirectoryException(
          path, isKnown ? describeMissingContent(path) : NOT_FORMATTED);
    }
  }

  private static String describeMissingContent(Path path) {
    if (!Files.isDirectory(path)) {
      return "The directory is missing";
    }
    String name = DataDirectory.IDENTITY_FILE_NAME;
    return "The directory has no %s, so its disk is unmounted or a later mount hides its files"
        .formatted(Files.exists(path.resolve(name)) ? StorageDirectory.EXTENTS_NAME : name);
  }

  /** Paths that lead to one directory, through links or bind mounts, have equal keys. */
  private static Object readFileKey(Path path) throws IOException {
    return Files.getAttribute(path, "fileKey");
  }

  private static <T> T runWithTimeout(Callable<T> operation) throws IOException {
    var task = new FutureTask<>(operation);
    Thread.ofPlatform().name("disk-open").daemon().start(task);
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task, OPEN_TIMEOUT));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException(
          "The disk has not answered within %d s".formatted(OPEN_TIMEOUT.toSeconds()), e);
    }
  }

  /** Durably adds the open directories and their mount points to the known ones. */
  private void recordDirectories(List<Path> knownPaths) {
    for (StorageDirectory sibling : listSiblings()) {
      List<Path> paths = Objects.requireNonNull(pathsByDirectory.get(sibling));
      try {
        // Release 0.1.0 would start without the other directories.
        dataDirectory.raiseFormatVersion(FeatureVersion.V2);
        listFile.addPaths(paths);
      } catch (IOException | UncheckedIOException e) {
        // A later start would not miss an unrecorded directory, so it is only read.
        String message =
            "It takes no new file until it is recorded in %s: %s. Free space in the data directory, and restart the node"
                .formatted(listFile.getFileName(), Throwables.getRootCause(e).getMessage());
        paths.stream()
            .filter(path -> !knownPaths.contains(path))
            .forEach(path -> addAbsentMember(path, new IOException(message, e)));
        paths.retainAll(knownPaths);
      }
      mountPoints.recordMountPoints(sibling.directory().getPath());
    }
  }

  private List<StorageDirectory> listSiblings() {
    return pathsByDirectory.keySet().stream()
        .filter(open -> !open.directory().equals(dataDirectory))
        .toList();
  }

  /**
   * Prefers an open data disk that is still mounted: a rollback of the index does not affect it.
   */
  Path findPlacementParent() {
    return replicaPaths.stream()
        .filter(path -> pathsByDirectory.values().stream().anyMatch(paths -> paths.contains(path)))
        .filter(path -> Files.exists(path.resolve(DataDirectory.IDENTITY_FILE_NAME)))
        .findFirst()
        .orElse(dataDirectory.getPath());
  }

  /** Returns the directories that {@link #findPlacementParent} may have selected at any start. */
  List<Path> listPlacementParents() {
    return Stream.concat(
            Stream.of(dataDirectory), listSiblings().stream().map(StorageDirectory::directory))
        .map(DataDirectory::getPath)
        .toList();
  }

  /** Returns whether a directory besides the data directory held data at the start. */
  boolean holdsData() {
    return listSiblings().stream().anyMatch(StorageDirectory::holdsData);
  }

  /** Binds the directories to the history that this node is about to join. */
  void bindHistory(long historyId) throws IOException {
    historyBinder.bindAtJoin(listSiblings(), historyId);
  }

  /** Returns all directories as one disk, which leaves {@code indexBytes} on the index's device. */
  Disk openDisk(LongSupplier indexBytes) {
    List<Object> replicaDeviceIds = listReplicaDeviceIds();
    List<DiskSet.Member> members = new ArrayList<>();
    pathsByDirectory.forEach(
        (open, paths) -> {
          LongSupplier reservedBytes = open.deviceId().equals(indexDeviceId) ? indexBytes : () -> 0;
          int sharerCount = Math.max(1, Collections.frequency(replicaDeviceIds, open.deviceId()));
          open.disk()
              .setSpaceLimit(freeBytes -> (freeBytes - reservedBytes.getAsLong()) / sharerCount);
          members.add(createMember(normalize(open.directory().getPath()), paths, open.disk(), ""));
        });
    members.addAll(absentMembers);
    return new DiskSet(members, scheduler);
  }

  private List<Object> listReplicaDeviceIds() {
    return pathsByDirectory.entrySet().stream()
        .filter(entry -> !Collections.disjoint(entry.getValue(), replicaPaths))
        .map(entry -> entry.getKey().deviceId())
        .toList();
  }

  private DiskSet.Member createMember(
      Path directory, List<Path> paths, @Nullable Disk disk, String absenceCause) {
    return new DiskSet.Member(
        directory.toString(),
        disk,
        !Collections.disjoint(paths, replicaPaths),
        !Collections.disjoint(paths, journalPaths),
        absenceCause);
  }

  @Override
  public void close() throws IOException {
    for (StorageDirectory sibling : listSiblings()) {
      sibling.directory().close();
    }
  }
}

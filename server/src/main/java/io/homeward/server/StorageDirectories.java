package io.homeward.server;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.FileExistence;
import io.homeward.common.Scheduler;
import io.homeward.common.SystemError;
import io.homeward.rpc.HistoryGuard;
import io.homeward.server.config.ConfigurationException;
import io.homeward.server.config.Section;
import io.homeward.server.config.YamlFiles;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.DiskSet;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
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
 * The directories of the storage role, each locked and tied to this node. One that has left the
 * configuration is still read while it exists, so no change of a setting loses a byte.
 */
public final class StorageDirectories implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageDirectories.class);
  private static final String LIST_FILE_NAME = "storage-directories.yaml";
  private static final String LIST_COMMENT =
      "The directories that may hold this node's replicas or journal. Do not edit.";
  private static final String MOUNTS_FILE_NAME = "storage-mounts.yaml";
  private static final String MOUNTS_COMMENT =
      "The mount points of this node's storage directories.";
  private static final String BOUND_FILE_NAME = "storage-bound.yaml";
  private static final String NEW_DISK_FILE_NAME = ".new-disk";
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);

  /** The content of the list file, with every directory ever opened, and of the other two files. */
  public record KnownDirectories(List<Path> paths) {}

  private final DataDirectory dataDirectory;
  private final DeclaredMounts declaredMounts;
  private final JoinToken joinToken;
  private final Scheduler scheduler;
  private final List<Path> replicaPaths;
  private final List<Path> journalPaths;
  private final Map<Object, StorageDirectory> directoriesByFileKey = new ConcurrentHashMap<>();
  private final Map<StorageDirectory, List<Path>> pathsByDirectory = new LinkedHashMap<>();
  private final Map<String, List<Path>> unsavedPathsByFileName = new ConcurrentHashMap<>();
  private final List<DiskSet.Member> absentMembers = new ArrayList<>();
  private @Nullable Object indexDeviceId;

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
    joinToken = new JoinToken(dataDirectory.getPath());
    replicaPaths =
        settings.directories().isEmpty()
            ? List.of(normalize(dataDirectory.getPath()))
            : settings.directories().stream().map(StorageDirectories::normalize).toList();
    journalPaths = settings.journalDirectory().map(StorageDirectories::normalize).stream().toList();
  }

  private static Path normalize(Path path) {
    return path.toAbsolutePath().normalize();
  }

  /**
   * Locks the directories, and binds them to {@code historyId} unless the node has none yet. One
   * that this node has used before never stops it. A mistake in the configuration of a new one
   * does, but a full disk does not.
   */
  void openDirectories(long historyId) throws IOException {
    Path dataPath = normalize(dataDirectory.getPath());
    try {
      declaredMounts.checkMounted(dataPath);
      var first = StorageDirectory.openDirectory(dataDirectory, scheduler);
      directoriesByFileKey.put(readFileKey(dataPath), first);
      pathsByDirectory.put(first, new ArrayList<>(List.of(dataPath)));
      indexDeviceId = first.deviceId();
    } catch (FileSystemException e) {
      addAbsentMember(dataPath, e);
      indexDeviceId = Files.getAttribute(dataPath, "unix:dev");
    }

    Set<Path> configuredPaths = new LinkedHashSet<>(replicaPaths);
    configuredPaths.addAll(journalPaths);
    replaceIfDamaged(LIST_FILE_NAME, LIST_COMMENT, configuredPaths);
    replaceIfDamaged(MOUNTS_FILE_NAME, MOUNTS_COMMENT, Set.of());
    List<Path> knownPaths = readPaths(LIST_FILE_NAME);
    Set<Path> paths = new LinkedHashSet<>(knownPaths);
    paths.addAll(configuredPaths);
    paths.remove(dataPath);
    boolean hasFullDisk = false;
    for (Path path : paths) {
      boolean isKnown = knownPaths.contains(path);
      try {
        runWithTimeout(() -> openSibling(path, isKnown, historyId))
            .ifPresent(
                found -> pathsByDirectory.computeIfAbsent(found, _ -> new ArrayList<>()).add(path));
      } catch (IOException e) {
        boolean isFull = isOutOfSpace(e);
        hasFullDisk |= isFull;
        if (!isKnown
            && !isFull
            && (!(e instanceof FileSystemException) || e instanceof AccessDeniedException)) {
          throw e;
        }
        addAbsentMember(path, isFull ? createFullDiskFailure(e) : e);
      }
    }
    if (!replicaPaths.contains(dataPath)
        && !hasFullDisk
        && Collections.disjoint(knownPaths, replicaPaths)
        && listReplicaDeviceIds().isEmpty()) {
      throw new IOException("None of storage.directories=" + replicaPaths + " is usable");
    }
    recordDirectories(knownPaths);
    if (historyId == HistoryGuard.NO_HISTORY) {
      List<Path> boundPaths = new ArrayList<>(readPaths(LIST_FILE_NAME));
      boundPaths.add(dataPath);
      addPaths(
          BOUND_FILE_NAME,
          "The directories that this node had before it joined its history.",
          boundPaths);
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
    Path newDiskFile = path.resolve(NEW_DISK_FILE_NAME);
    boolean isNewDisk = Files.exists(newDiskFile);
    if (!replicaPaths.contains(path) && !journalPaths.contains(path)) {
      if (!Files.exists(path.resolve(DataDirectory.IDENTITY_FILE_NAME))) {
        return Optional.empty();
      }
    } else {
      declaredMounts.checkMounted(path);
      if (!isNewDisk) {
        checkMounted(path, isKnown);
      }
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
        checkOrigin(path, directory, isKnown);
        bindAtStart(directory, historyId);
        if (historyId == HistoryGuard.NO_HISTORY && !directory.holdsData()) {
          joinToken.markDirectory(path);
        }
      } catch (IOException | RuntimeException e) {
        sibling.close();
        throw e;
      }
      directoriesByFileKey.put(readFileKey(path), directory);
    }
    if (isNewDisk) {
      Set<Path> mounts = new LinkedHashSet<>(readPaths(MOUNTS_FILE_NAME));
      if (mounts.removeAll(listBareMountPoints(path))) {
        writePaths(MOUNTS_FILE_NAME, MOUNTS_COMMENT, mounts);
      }
      Files.delete(newDiskFile);
    }
    return Optional.of(directory);
  }

  /** A full disk of release 0.2.0 stays in use. The next start repeats the write. */
  private void bindAtStart(StorageDirectory directory, long historyId) throws IOException {
    try {
      directory.bindHistory(historyId);
    } catch (UncheckedIOException e) {
      // Otherwise checkOrigin could refuse what this process writes there.
      boolean mayStayUnbound =
          directory.holdsUnboundData()
              || (directory.historyId() == HistoryGuard.NO_HISTORY
                  && readPaths(BOUND_FILE_NAME).isEmpty());
      if (!mayStayUnbound) {
        throw e;
      }
      LOG.warn("{}: {}", e.getMessage(), String.valueOf(e.getCause()));
    }
  }

  /**
   * Fails if {@code directory} may predate this node's history. A node that listed its directories
   * before joining owns unbound data only at a path that release 0.2.0 added after a rollback, or
   * in a directory that was empty before the node joined on that release.
   */
  private void checkOrigin(Path path, StorageDirectory directory, boolean isKnown)
      throws IOException {
    if (!directory.holdsUnboundData() || joinToken.isMarked(path)) {
      return;
    }
    List<Path> boundPaths = readPaths(BOUND_FILE_NAME);
    if (boundPaths.contains(path) || (!boundPaths.isEmpty() && !isKnown)) {
      throw new IOException(
          """
          The storage directory=%s holds data of an unknown history, from release 0.2.0, but this \
          node joined its history with other disks. Mount the original data directory. If 0.2.0 \
          wrote the data beside this one, delete %s from the data directory and restart the node\
          """
              .formatted(path, BOUND_FILE_NAME));
    }
  }

  /**
   * A later mount would hide whatever was written in place of an unmounted disk. The recorded mount
   * points do not show every such disk: release 0.2.0 records none, and a container's volume is
   * always one. So only the operator can declare an empty directory a new disk.
   */
  private void checkMounted(Path path, boolean isKnown) throws IOException {
    // A disk that is mounted but unusable must not be mistaken for its bare mount point later.
    recordMountPoints(path);
    boolean hasIdentity = FileExistence.isPresent(path.resolve(DataDirectory.IDENTITY_FILE_NAME));
    List<Path> bareMounts = listBareMountPoints(path);
    String finding;
    if (!bareMounts.isEmpty()) {
      finding = "Nothing is mounted at " + bareMounts.getFirst();
    } else if (isKnown && !hasIdentity) {
      finding =
          Files.isDirectory(path)
              ? "The directory has no %s, so its disk is unmounted or a later mount hides its files"
                  .formatted(DataDirectory.IDENTITY_FILE_NAME)
              : "The directory is missing";
    } else {
      return;
    }
    throw new FileSystemException(
        null,
        null,
        "%s. Mount its disk, and restart the node. If the disk is new, create the empty file %s after mounting it"
            .formatted(finding, path.resolve(NEW_DISK_FILE_NAME)));
  }

  /** Returns the recorded mount points at or above {@code path} at which nothing is mounted. */
  private List<Path> listBareMountPoints(Path path) throws IOException {
    Path realPath = FileExistence.resolveRealPath(path);
    List<Path> currentMounts = listMountPoints(FileExistence.findPresentAncestor(path));
    return readPaths(MOUNTS_FILE_NAME).stream()
        .filter(mount -> realPath.startsWith(mount) && !currentMounts.contains(mount))
        .toList();
  }

  private static List<Path> listMountPoints(Path path) throws IOException {
    List<Path> mounts = new ArrayList<>();
    for (Path child = path.toRealPath(); child.getParent() != null; child = child.getParent()) {
      if (!Files.getAttribute(child, "unix:dev")
          .equals(Files.getAttribute(child.getParent(), "unix:dev"))) {
        mounts.add(child);
      }
    }
    return mounts;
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
        addPaths(LIST_FILE_NAME, LIST_COMMENT, paths);
      } catch (IOException | UncheckedIOException e) {
        // A later start would not miss an unrecorded directory, so it is only read.
        String message =
            "It takes no new file until it is recorded in %s: %s. Free space in the data directory, and restart the node"
                .formatted(LIST_FILE_NAME, Throwables.getRootCause(e).getMessage());
        paths.stream()
            .filter(path -> !knownPaths.contains(path))
            .forEach(path -> addAbsentMember(path, new IOException(message, e)));
        paths.retainAll(knownPaths);
      }
      recordMountPoints(sibling.directory().getPath());
    }
  }

  /** Only logs an error, since a full data directory must not stop the node or exclude a disk. */
  private void recordMountPoints(Path path) {
    try {
      addPaths(
          MOUNTS_FILE_NAME,
          MOUNTS_COMMENT,
          listMountPoints(FileExistence.findPresentAncestor(path)));
    } catch (IOException e) {
      LOG.warn("Cannot record the mount points of storage directory={}: {}", path, e.toString());
    }
  }

  private void replaceIfDamaged(String fileName, String comment, Set<Path> paths)
      throws IOException {
    try {
      readPaths(fileName);
    } catch (ConfigurationException | IOException e) {
      // After a read error the file may be intact. The next read reports that error.
      if (Throwables.getRootCause(e) instanceof IOException cause
          && !(cause instanceof CharacterCodingException)) {
        return;
      }
      LOG.error("Replacing the damaged file={} with paths={}: {}", fileName, paths, e.getMessage());
      try {
        writePaths(fileName, comment, paths);
      } catch (IOException writeFailure) {
        LOG.warn("Cannot replace file={}: {}", fileName, writeFailure.toString());
        unsavedPathsByFileName.put(fileName, List.copyOf(paths));
      }
    }
  }

  private List<Path> readPaths(String fileName) throws IOException {
    List<Path> unsavedPaths = unsavedPathsByFileName.get(fileName);
    if (unsavedPaths != null) {
      return unsavedPaths;
    }
    Path file = dataDirectory.getPath().resolve(fileName);
    return FileExistence.isPresent(file)
        ? YamlFiles.read(file, KnownDirectories.class).paths()
        : List.of();
  }

  private synchronized void addPaths(String fileName, String comment, List<Path> newPaths)
      throws IOException {
    Set<Path> paths = new LinkedHashSet<>(readPaths(fileName));
    if (paths.addAll(newPaths)) {
      writePaths(fileName, comment, paths);
    }
  }

  private synchronized void writePaths(String fileName, String comment, Set<Path> paths)
      throws IOException {
    YamlFiles.write(
        dataDirectory.getPath().resolve(fileName),
        comment,
        Section.EMPTY.with("paths", paths.stream().map(Path::toString).toList()));
    unsavedPathsByFileName.remove(fileName);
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
    joinToken.deleteToken();
    for (StorageDirectory sibling : listSiblings()) {
      sibling.bindHistory(historyId);
    }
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

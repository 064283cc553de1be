package io.homeward.server;

import io.homeward.cluster.FeatureVersion;
import io.homeward.common.Scheduler;
import io.homeward.server.config.Section;
import io.homeward.server.config.YamlFiles;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.DiskSet;
import io.homeward.storage.disk.FileSystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of the storage role, each locked and tied to this node. One that has left the
 * configuration is still read while it exists, so no change of a setting loses a byte.
 */
public final class StorageDirectories implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageDirectories.class);
  private static final String LIST_FILE_NAME = "storage-directories.yaml";
  private static final String EXTENTS_NAME = "extents";

  /** The content of the list file: every directory besides the data directory ever configured. */
  public record KnownDirectories(List<Path> paths) {}

  private record OpenDisk(DiskSet.Member member, FileSystemDisk disk, Object deviceId) {}

  private final DataDirectory dataDirectory;
  private final Scheduler scheduler;
  private final boolean hasOwnThread;
  private final List<Path> replicaPaths;
  private final List<Path> journalPaths;
  private final List<DataDirectory> openDirectories = new ArrayList<>();

  /** With {@code hasOwnThread}, {@code scheduler} serves no other role. */
  StorageDirectories(
      DataDirectory dataDirectory,
      StorageSettings settings,
      Scheduler scheduler,
      boolean hasOwnThread) {
    this.hasOwnThread = hasOwnThread;
    this.dataDirectory = dataDirectory;
    this.scheduler = scheduler;
    replicaPaths =
        settings.directories().isEmpty()
            ? List.of(normalize(dataDirectory.getPath()))
            : settings.directories().stream().map(StorageDirectories::normalize).toList();
    journalPaths = settings.journalDirectory().map(StorageDirectories::normalize).stream().toList();
  }

  private static Path normalize(Path path) {
    return path.toAbsolutePath().normalize();
  }

  /** Opens all directories as one disk, which leaves {@code indexBytes} on the index's device. */
  Disk openDisk(LongSupplier indexBytes) throws IOException {
    List<OpenDisk> disks = new ArrayList<>(List.of(createDisk(dataDirectory)));
    for (Path path : recordDirectories()) {
      boolean isConfigured = replicaPaths.contains(path) || journalPaths.contains(path);
      try {
        if (isConfigured || Files.exists(path.resolve(DataDirectory.IDENTITY_FILE_NAME))) {
          openDirectories.add(dataDirectory.openSibling(path));
          disks.add(createDisk(openDirectories.getLast()));
        }
      } catch (IOException e) {
        // A failed device must not stop the node. A mistake in the configuration must.
        if (isConfigured
            && (!(e instanceof FileSystemException) || e instanceof AccessDeniedException)) {
          throw e;
        }
        LOG.error("Starting without the storage directory={}: {}", path, e.toString());
      }
    }
    List<Object> replicaDeviceIds =
        disks.stream()
            .filter(open -> open.member().takesReplicas())
            .map(OpenDisk::deviceId)
            .toList();
    if (replicaDeviceIds.isEmpty()) {
      throw new IOException("None of storage.directories=" + replicaPaths + " is usable");
    }
    Object indexDeviceId = disks.getFirst().deviceId();
    for (OpenDisk open : disks) {
      LongSupplier reservedBytes = open.deviceId().equals(indexDeviceId) ? indexBytes : () -> 0;
      int sharerCount = Math.max(1, Collections.frequency(replicaDeviceIds, open.deviceId()));
      open.disk().setSpaceLimit(freeBytes -> (freeBytes - reservedBytes.getAsLong()) / sharerCount);
    }
    return new DiskSet(disks.stream().map(OpenDisk::member).toList(), scheduler);
  }

  /** Durably adds the configured directories to the known ones, and returns them all. */
  private Set<Path> recordDirectories() throws IOException {
    Path file = dataDirectory.getPath().resolve(LIST_FILE_NAME);
    List<Path> knownPaths =
        Files.exists(file) ? YamlFiles.read(file, KnownDirectories.class).paths() : List.of();
    Set<Path> paths = new LinkedHashSet<>(knownPaths);
    paths.addAll(replicaPaths);
    paths.addAll(journalPaths);
    paths.remove(normalize(dataDirectory.getPath()));
    if (!knownPaths.containsAll(paths)) {
      // Release 0.1.0 would start without the other directories.
      dataDirectory.raiseFormatVersion(FeatureVersion.V2);
      YamlFiles.write(
          file,
          "The directories that may hold this node's replicas or journal. Do not edit.",
          Section.EMPTY.with("paths", paths.stream().map(Path::toString).toList()));
    }
    return paths;
  }

  private OpenDisk createDisk(DataDirectory directory) throws IOException {
    Path path = normalize(directory.getPath());
    Path extents = directory.createSubdirectory(EXTENTS_NAME);
    try {
      var disk = new FileSystemDisk(extents, scheduler);
      if (hasOwnThread) {
        disk.allowInlineWrites();
      }
      return new OpenDisk(
          new DiskSet.Member(
              path.toString(), disk, replicaPaths.contains(path), journalPaths.contains(path)),
          disk,
          Files.getAttribute(extents, "unix:dev"));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void close() throws IOException {
    for (DataDirectory directory : openDirectories) {
      directory.close();
    }
  }
}

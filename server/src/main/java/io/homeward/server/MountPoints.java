package io.homeward.server;

import io.homeward.common.FileExistence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mount points that a node has seen above its storage directories. They expose an unmounted
 * disk even if the directory beneath looks formatted, as one that an earlier release has used does.
 */
final class MountPoints {
  private static final Logger LOG = LoggerFactory.getLogger(MountPoints.class);

  private final PathListFile file;

  MountPoints(Path dataPath) {
    file =
        new PathListFile(
            dataPath.resolve("storage-mounts.yaml"),
            "The mount points of this node's storage directories.");
  }

  void resetIfDamaged() {
    file.replaceIfDamaged(Set.of());
  }

  /** Only logs an error, since a full data directory must not stop the node or exclude a disk. */
  void recordMountPoints(Path path) {
    try {
      file.addPaths(listCurrentMountPoints(path));
    } catch (IOException e) {
      LOG.warn("Cannot record the mount points of storage directory={}: {}", path, e.toString());
    }
  }

  /** Returns the recorded mount points at or above {@code path} at which nothing is mounted. */
  List<Path> listBareMountPoints(Path path) throws IOException {
    Path realPath = FileExistence.resolveRealPath(path);
    List<Path> currentMounts = listCurrentMountPoints(path);
    return file.readPaths().stream()
        .filter(mount -> realPath.startsWith(mount) && !currentMounts.contains(mount))
        .toList();
  }

  void removeBareMountPoints(Path path) throws IOException {
    file.removePaths(listBareMountPoints(path));
  }

  /** Returns the mount points at or above {@code path}, innermost first, except the root. */
  static List<Path> listCurrentMountPoints(Path path) throws IOException {
    List<Path> mounts = new ArrayList<>();
    for (Path child = FileExistence.findPresentAncestor(path).toRealPath();
        child.getParent() != null;
        child = child.getParent()) {
      if (!Files.getAttribute(child, "unix:dev")
          .equals(Files.getAttribute(child.getParent(), "unix:dev"))) {
        mounts.add(child);
      }
    }
    return mounts;
  }
}

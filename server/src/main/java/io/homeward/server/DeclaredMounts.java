package io.homeward.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.homeward.common.FileExistence;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mount points that the host's configuration declares. Nothing else distinguishes an ordinary
 * directory from the mount point of a disk that the node has never seen mounted.
 *
 * @param configurationDirectory holds {@code fstab}, and the mount units in {@code systemd/system}
 * @param mountTableFile lists the current mounts in the format of {@code fstab}
 */
record DeclaredMounts(Path configurationDirectory, Path mountTableFile) {
  static final DeclaredMounts HOST =
      new DeclaredMounts(Path.of("/etc"), Path.of("/proc/self/mounts"));

  private static final Logger LOG = LoggerFactory.getLogger(DeclaredMounts.class);
  private static final Pattern TABLE_PATTERN = Pattern.compile("(?m)^\\h*[^#\\s]\\S*\\h+(/\\S*)");
  private static final Pattern UNIT_PATTERN = Pattern.compile("(?m)^\\h*Where\\h*=\\h*(/.*\\S)");
  private static final Pattern ESCAPE_PATTERN = Pattern.compile("\\\\([0-7]{3})");

  /** Fails if a declared mount is missing at or above {@code path}, which need not exist. */
  void checkMounted(Path path) throws IOException {
    // First, because this triggers an automount.
    Path realPath = FileExistence.resolveRealPath(path);
    List<Path> currentMounts =
        readMountPoints(mountTableFile, TABLE_PATTERN).stream()
            .filter(realPath::startsWith)
            .toList();
    if (currentMounts.isEmpty()) {
      // The host has no such table, or the process runs in a chroot.
      return;
    }
    for (Path file : listDeclarationFiles()) {
      Pattern pattern = file.endsWith("fstab") ? TABLE_PATTERN : UNIT_PATTERN;
      for (Path mount : readMountPoints(file, pattern)) {
        // Resolving an unrelated mount point could block on its file system.
        if (!path.startsWith(mount) && !realPath.startsWith(mount)) {
          continue;
        }
        Path realMount = FileExistence.resolveRealPath(mount);
        if (realPath.startsWith(realMount)
            && currentMounts.stream().noneMatch(current -> current.startsWith(realMount))) {
          throw new FileSystemException(
              null,
              null,
              "Nothing is mounted at %s, which %s declares. Mount its disk or remove that declaration, and restart the node"
                  .formatted(mount, file));
        }
      }
    }
  }

  private List<Path> listDeclarationFiles() {
    List<Path> files = new ArrayList<>(List.of(configurationDirectory.resolve("fstab")));
    Path unitDirectory = configurationDirectory.resolve("systemd/system");
    try {
      if (Files.isDirectory(unitDirectory)) {
        MoreFiles.listFiles(unitDirectory).stream()
            .filter(file -> file.toString().endsWith(".mount"))
            .forEach(files::add);
      }
    } catch (IOException e) {
      LOG.warn("Cannot list the mount units in directory={}: {}", unitDirectory, e.toString());
    }
    return files;
  }

  /** A file that is absent or unreadable has no mount points, so it excludes no directory. */
  private static List<Path> readMountPoints(Path file, Pattern pattern) {
    List<Path> mounts = new ArrayList<>();
    try {
      // Unlike Files.readString, this accepts a comment in another encoding.
      String content = Files.isRegularFile(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
      for (Matcher entry = pattern.matcher(content); entry.find(); ) {
        try {
          mounts.add(Path.of(decodeEscapes(entry.group(1))).normalize());
        } catch (InvalidPathException e) {
          LOG.debug("Ignoring a mount point in file={}: {}", file, e.toString());
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot read the mount points in file={}: {}", file, e.toString());
    }
    return mounts;
  }

  private static String decodeEscapes(String field) {
    return ESCAPE_PATTERN
        .matcher(field)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}

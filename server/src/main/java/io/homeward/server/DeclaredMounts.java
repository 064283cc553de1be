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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mount points that the host's configuration declares. The default data directory needs no
 * format, so nothing else distinguishes its bare mount point from a replaced disk.
 *
 * @param configurationDirectory holds {@code fstab}, and the mount units in {@code systemd/system}
 * @param mountTableFile lists the current mounts in the format of {@code fstab}
 */
record DeclaredMounts(Path configurationDirectory, Path mountTableFile) {
  static final DeclaredMounts HOST =
      new DeclaredMounts(Path.of("/etc"), Path.of("/proc/self/mounts"));

  private static final Logger LOG = LoggerFactory.getLogger(DeclaredMounts.class);
  private static final Pattern TABLE_PATTERN = Pattern.compile("(?m)^\\h*[^#\\s]\\S*\\h+(/\\S*)");

  /** The kernel separates fields by one space, and a mount's source can be empty. */
  private static final Pattern CURRENT_TABLE_PATTERN = Pattern.compile("(?m)^\\S* (/\\S*)");

  private static final int MAX_LINK_DEPTH = 8;
  private static final Pattern UNIT_PATTERN = Pattern.compile("(?m)^\\h*Where\\h*=\\h*(/.*\\S)");
  private static final Pattern ESCAPE_PATTERN = Pattern.compile("\\\\([0-7]{3})");

  /** Fails if a declared mount is missing at or above {@code path}, which need not exist. */
  void checkMounted(Path path) throws IOException {
    // First, because this triggers an automount.
    Path realPath = FileExistence.resolveRealPath(path);
    List<Path> allMounts = readMountPoints(mountTableFile, CURRENT_TABLE_PATTERN);
    List<Path> currentMounts = allMounts.stream().filter(realPath::startsWith).toList();
    List<Path> unrelatedMounts =
        allMounts.stream()
            .filter(mount -> !path.startsWith(mount) && !realPath.startsWith(mount))
            .toList();
    if (currentMounts.isEmpty()) {
      // The host has no such table, or the process runs in a chroot.
      return;
    }
    for (Path file : listDeclarationFiles()) {
      Pattern pattern = file.endsWith("fstab") ? TABLE_PATTERN : UNIT_PATTERN;
      for (Path mount : readMountPoints(file, pattern)) {
        Path realMount =
            path.startsWith(mount)
                ? FileExistence.resolveRealPath(mount)
                : resolveLinks(mount, unrelatedMounts, /* depth= */ 0);
        if (realMount != null
            && realPath.startsWith(realMount)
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

  /** Returns null for a path that enters {@code unrelatedMounts}, where any access could block. */
  private static @Nullable Path resolveLinks(Path path, List<Path> unrelatedMounts, int depth)
      throws IOException {
    Path resolved = Path.of("/");
    for (Path name : path) {
      resolved = resolved.resolve(name).normalize();
      if (depth > MAX_LINK_DEPTH || unrelatedMounts.contains(resolved)) {
        return null;
      }
      if (Files.isSymbolicLink(resolved)) {
        Path target = resolved.resolveSibling(Files.readSymbolicLink(resolved));
        resolved = resolveLinks(target, unrelatedMounts, depth + 1);
        if (resolved == null) {
          return null;
        }
      }
    }
    return resolved;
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

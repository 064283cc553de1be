package io.homeward.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.homeward.cluster.map.FileMapStore;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PrivateFiles;
import io.homeward.consensus.IdentityFiles;
import io.homeward.consensus.disk.MixedDirectories;
import io.homeward.rpc.HistoryGuard;
import io.homeward.server.config.RecordBinder;
import io.homeward.server.config.Section;
import io.homeward.server.config.YamlFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked data directory. Its identity file ties it to one node of one cluster, and states
 * the format of everything in it: the highest {@link FeatureVersion} that it may have been written
 * under.
 */
public final class DataDirectory implements Closeable {
  static final String IDENTITY_FILE_NAME = IdentityFiles.IDENTITY_FILE_NAME;
  static final String CONSENSUS_NAME = "consensus";
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final String LOCK_FILE_NAME = ".lock";

  /** The content of the identity file. */
  public record Identity(int formatVersion, String clusterId, int nodeId) {}

  private final Path path;
  private final FileChannel lockChannel;
  private Identity identity;

  private DataDirectory(Path path, FileChannel lockChannel, Identity identity) {
    this.identity = identity;
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /** Opens the directory of this node, or initializes an absent or empty one. */
  public static DataDirectory open(Path path, String clusterId, int nodeId) throws IOException {
    createDurably(path);
    var channel = FileChannel.open(path.resolve(LOCK_FILE_NAME), CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw createRefusal(path, "is in use by another process");
      }
      var identity = new Identity(FeatureVersion.V1, clusterId, nodeId);
      if (FileExistence.isPresent(path.resolve(IDENTITY_FILE_NAME))) {
        identity = readIdentity(path, identity);
      } else {
        initialize(path, identity);
      }
      restrictToOwner(path);
      deleteTemporaryFiles(path);
      return new DataDirectory(path, channel, identity);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Fails if {@link #open} would refuse the content of {@code path}, without locking it. */
  static void checkContent(Path path, String clusterId, int nodeId) throws IOException {
    if (FileExistence.isPresent(path.resolve(IDENTITY_FILE_NAME))) {
      readIdentity(path, new Identity(FeatureVersion.V1, clusterId, nodeId));
    } else {
      checkEmpty(path);
    }
  }

  Path getPath() {
    return path;
  }

  /** Opens another directory of the same node, such as one on a further disk. */
  synchronized DataDirectory openSibling(Path siblingPath) throws IOException {
    return open(siblingPath, identity.clusterId(), identity.nodeId());
  }

  /** Returns the subdirectory of one module, which survives a power loss from now on. */
  public Path createSubdirectory(String name) throws IOException {
    Path subdirectory = path.resolve(name);
    createDurably(subdirectory);
    return subdirectory;
  }

  /**
   * Returns the subdirectory of the index, even after a disk error. The replicas then report the
   * error, and retry until they can read or create the directory.
   *
   * @throws IOException if a backup was copied over later files
   */
  Path prepareConsensusDirectory() throws IOException {
    MixedDirectories.requireSingleGeneration(path.resolve(CONSENSUS_NAME));
    try {
      return createSubdirectory(CONSENSUS_NAME);
    } catch (IOException e) {
      LOG.error("Cannot open the index of data_directory={}: {}", path, e.toString());
      return path.resolve(CONSENSUS_NAME);
    }
  }

  synchronized int getFormatVersion() {
    return identity.formatVersion();
  }

  /** Durably makes releases that support less than {@code version} refuse this directory. */
  public synchronized void raiseFormatVersion(int version) {
    if (version > identity.formatVersion()) {
      var raised = new Identity(version, identity.clusterId(), identity.nodeId());
      try {
        writeIdentity(path, raised);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      identity = raised;
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      // Unlike createDirectory, this tolerates a node that creates a shared parent concurrently.
      Files.createDirectories(directory);
      DurableFiles.syncPath(parent);
    }
  }

  /** A crash can leave a temporary copy of the cluster map, which may hold access keys. */
  private static void deleteTemporaryFiles(Path path) {
    try {
      PrivateFiles.deleteTemporaryFiles(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete the temporary files in directory={}: {}", path, e.toString());
    }
  }

  /**
   * Release 0.1.0 left the files of the index, which hold every access key, readable by all users.
   */
  private static void restrictToOwner(Path path) throws IOException {
    UserPrincipal owner = Files.getOwner(path.resolve(IDENTITY_FILE_NAME));
    restrictIfOwned(path, owner);
    for (Path child : MoreFiles.listFiles(path)) {
      // A private directory protects the object bytes below it, so those files are not visited.
      restrictEntry(child, owner, /* isRecursive= */ child.endsWith(CONSENSUS_NAME));
    }
  }

  /** Only logs a disk error: the role that uses {@code entry} handles it, and the others run. */
  private static void restrictEntry(Path entry, UserPrincipal owner, boolean isRecursive) {
    int maxDepth = isRecursive ? Integer.MAX_VALUE : 0;
    try (Stream<Path> paths = Files.walk(entry, maxDepth, FileVisitOption.FOLLOW_LINKS)) {
      for (Iterator<Path> iterator = paths.iterator(); iterator.hasNext(); ) {
        restrictIfOwned(iterator.next(), owner);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot restrict path={} to its owner: {}", entry, e.toString());
    }
  }

  /** A mount point and its lost+found may belong to root. */
  private static void restrictIfOwned(Path path, UserPrincipal owner) throws IOException {
    if (Files.getOwner(path).equals(owner)) {
      PrivateFiles.restrictToOwner(path);
    }
  }

  static Identity readIdentity(Path path) throws IOException {
    Section stored = YamlFiles.readSection(path.resolve(IDENTITY_FILE_NAME));
    // The version comes first, because another format may have other fields.
    Object version = stored.entries().get("format_version");
    Integer number = Ints.tryParse(String.valueOf(version));
    if (number == null || number < FeatureVersion.V1 || number > FeatureVersion.LATEST) {
      throw createRefusal(
          path,
          "has format_version=%s, but this release reads up to format_version=%d"
              .formatted(version, FeatureVersion.LATEST));
    }
    return new RecordBinder(path).bind(stored, Identity.class);
  }

  private static Identity readIdentity(Path path, Identity expected) throws IOException {
    Identity actual = readIdentity(path);
    if (!actual.clusterId().equals(expected.clusterId()) || actual.nodeId() != expected.nodeId()) {
      throw createRefusal(
          path,
          "belongs to node_id=%d of cluster_id=%s, but this is node_id=%d of cluster_id=%s"
              .formatted(
                  actual.nodeId(), actual.clusterId(), expected.nodeId(), expected.clusterId()));
    }
    return actual;
  }

  private static void checkEmpty(Path path) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      List<String> names =
          entries
              .map(entry -> entry.getFileName().toString())
              .filter(name -> !name.startsWith(".") && !name.equals("lost+found"))
              .filter(name -> !name.equals(FileMapStore.HISTORY_FILE_NAME))
              .sorted()
              .limit(5)
              .toList();
      if (!names.isEmpty()) {
        throw createRefusal(
            path, "has no %s but is not empty: it holds %s".formatted(IDENTITY_FILE_NAME, names));
      }
    }
  }

  private static void initialize(Path path, Identity identity) throws IOException {
    checkEmpty(path);
    // First, because an identity without a history file marks a directory of release 0.1.0.
    new FileMapStore(path.resolve(FileMapStore.FILE_NAME)).saveHistoryId(HistoryGuard.NO_HISTORY);
    writeIdentity(path, identity);
  }

  private static void writeIdentity(Path path, Identity identity) throws IOException {
    YamlFiles.write(
        path.resolve(IDENTITY_FILE_NAME),
        "Identifies this data directory. Do not edit.",
        Section.EMPTY
            .with("format_version", String.valueOf(identity.formatVersion()))
            .with("cluster_id", identity.clusterId())
            .with("node_id", String.valueOf(identity.nodeId())));
  }

  private static IOException createRefusal(Path path, String reason) {
    return new IOException("data_directory=" + path + " " + reason);
  }
}

package io.homeward.cluster.map;

import com.google.common.hash.Hashing;
import io.homeward.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the map in one file that only its owner can read: a big-endian CRC32C, then the {@code
 * ClusterMap} message, which carries the format version.
 */
public final class FileMapStore implements MapStore {
  /** The file's name in a node's data directory. */
  public static final String FILE_NAME = "cluster-map";

  private static final Logger LOG = LoggerFactory.getLogger(FileMapStore.class);

  private final Path file;
  private final AtomicReference<@Nullable ClusterMap> unsavedMap = new AtomicReference<>();

  public FileMapStore(Path file) {
    this.file = file;
  }

  @Override
  public Optional<ClusterMap> loadMap() {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      if (content.remaining() < Integer.BYTES
          || content.getInt() != computeChecksum(content.slice())) {
        LOG.warn("Ignoring the cluster map in file={}: its checksum is wrong", file);
        return Optional.empty();
      }
      return Optional.of(ClusterMap.parseFrom(content));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the cluster map from file=" + file, e);
    }
  }

  @Override
  public void saveMap(ClusterMap map) {
    if (unsavedMap.getAndSet(map) == null) {
      Thread.ofPlatform().name("map-store").start(this::writeUnsavedMap);
    }
  }

  private synchronized void writeUnsavedMap() {
    ClusterMap map = unsavedMap.getAndSet(null);
    if (map == null) {
      return;
    }
    byte[] message = map.toByteArray();
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + message.length);
    content.putInt(computeChecksum(ByteBuffer.wrap(message))).put(message);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.deleteIfExists(temporaryFile);
      Files.createFile(
          temporaryFile,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.write(
          temporaryFile, content.array(), StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot save cluster map version={} to file={}", map.getVersion(), file, e);
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }
}

package io.homeward.cluster.map;

import com.google.common.hash.Hashing;
import io.homeward.common.PrivateFiles;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.rpc.HistoryGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the map in one file that only its owner can read: a big-endian CRC32C, then the {@code
 * ClusterMap} message, which carries the format version. The history id is in a second file, as
 * hexadecimal text.
 */
public final class FileMapStore implements MapStore {
  /** The file's name in a node's data directory. */
  public static final String FILE_NAME = "cluster-map";

  /** The name of the file with the history id. Release 0.1.0 wrote none. */
  public static final String HISTORY_FILE_NAME = "history";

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

  @Override
  public long loadHistoryId() {
    Path historyFile = file.resolveSibling(HISTORY_FILE_NAME);
    try {
      return Files.exists(historyFile)
          ? Long.parseUnsignedLong(Files.readString(historyFile).strip(), 16)
          : HistoryGuard.LEGACY_HISTORY;
    } catch (IOException | NumberFormatException e) {
      throw new IllegalStateException("Cannot read the history id from file=" + historyFile, e);
    }
  }

  @Override
  public void saveHistoryId(long historyId) {
    Path historyFile = file.resolveSibling(HISTORY_FILE_NAME);
    try {
      PrivateFiles.write(historyFile, Long.toHexString(historyId) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot save the history id to file=" + historyFile, e);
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
    try {
      PrivateFiles.write(file, content.array());
    } catch (IOException e) {
      LOG.warn("Cannot save cluster map version={} to file={}", map.getVersion(), file, e);
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }
}

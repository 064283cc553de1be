package io.homeward.cluster.map;

import io.homeward.common.ChecksummedFile;
import io.homeward.common.FileExistence;
import io.homeward.common.PrivateFiles;
import io.homeward.consensus.IdentityFiles;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.rpc.HistoryGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the {@code ClusterMap} message, which carries the format version, in a {@link
 * ChecksummedFile}. The history id is in a second file, as hexadecimal text.
 */
public final class FileMapStore implements MapStore {
  /** The file's name in a node's data directory. */
  public static final String FILE_NAME = "cluster-map";

  /** The name of the file with the history id. Release 0.1.0 wrote none. */
  public static final String HISTORY_FILE_NAME = IdentityFiles.HISTORY_FILE_NAME;

  private static final String LEADER_CONTACT_FILE_NAME = "map-leader-contact";
  private static final String LOST_COMMITS_FILE_NAME = "map-lost-commits";
  private static final Logger LOG = LoggerFactory.getLogger(FileMapStore.class);

  private final Path file;
  private final ChecksummedFile mapFile;
  private final ChecksummedFile leaderContactFile;
  private volatile long savedVersion;
  private volatile LongConsumer historyListener = _ -> {};

  public FileMapStore(Path file) {
    this.file = file;
    mapFile = new ChecksummedFile(file);
    leaderContactFile = new ChecksummedFile(file.resolveSibling(LEADER_CONTACT_FILE_NAME));
  }

  @Override
  public Optional<ClusterMap> loadMap() {
    try {
      Optional<ByteBuffer> content = mapFile.readContent();
      if (content.isEmpty()) {
        return Optional.empty();
      }
      ClusterMap map = ClusterMap.parseFrom(content.get());
      savedVersion = map.getVersion();
      return Optional.of(map);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the cluster map from file=" + file, e);
    }
  }

  @Override
  public void saveMap(ClusterMap map) {
    mapFile.saveInBackground(map::toByteArray, () -> savedVersion = map.getVersion());
  }

  @Override
  public long getSavedVersion() {
    return savedVersion;
  }

  @Override
  public boolean loadLeaderContact() {
    return Files.exists(file.resolveSibling(LEADER_CONTACT_FILE_NAME));
  }

  @Override
  public void saveLeaderContact() {
    leaderContactFile.saveInBackground(() -> new byte[0]);
  }

  @Override
  public boolean loadLostCommits() {
    return Files.exists(file.resolveSibling(LOST_COMMITS_FILE_NAME));
  }

  @Override
  public void saveLostCommits(boolean hasLostCommits) {
    Path markerFile = file.resolveSibling(LOST_COMMITS_FILE_NAME);
    try {
      if (hasLostCommits) {
        PrivateFiles.write(markerFile, "");
      } else {
        Files.deleteIfExists(markerFile);
      }
    } catch (IOException e) {
      LOG.warn("Cannot save hasLostCommits={} to file={}", hasLostCommits, markerFile, e);
    }
  }

  @Override
  public long loadHistoryId() {
    Path historyFile = file.resolveSibling(HISTORY_FILE_NAME);
    try {
      return FileExistence.isPresent(historyFile)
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
    historyListener.accept(historyId);
  }

  /** Has {@code listener} called with a saved history id before the node acts in that history. */
  public void setHistoryListener(LongConsumer listener) {
    historyListener = listener;
  }
}

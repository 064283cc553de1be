package io.homeward.consensus.disk;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.homeward.common.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files of a replica's latest snapshot open, so that they can be written again after
 * another program has deleted them. Any thread may call it.
 */
final class OpenSnapshot implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenSnapshot.class);

  private final StoredSnapshots snapshots;
  private final Path temporaryFile;
  private final Map<Path, FileChannel> channelsByPath = new HashMap<>();
  private Optional<SnapshotFiles> openSnapshot = Optional.empty();

  /** {@code temporaryFile} must be on the file system of {@code snapshots}. */
  OpenSnapshot(StoredSnapshots snapshots, Path temporaryFile) {
    this.snapshots = snapshots;
    this.temporaryFile = temporaryFile;
  }

  /** Closes the files of an earlier snapshot. After a failure, the next call tries again. */
  synchronized void openLatest() {
    try {
      Optional<SnapshotFiles> latest = snapshots.findLatest();
      if (latest.equals(openSnapshot)) {
        return;
      }
      close();
      if (latest.isPresent()) {
        for (Path directory :
            List.of(latest.get().directory(), latest.get().getCheckpointDirectory())) {
          openFiles(directory);
        }
      }
      openSnapshot = latest;
    } catch (IOException e) {
      LOG.debug("Cannot open the latest snapshot in directory={}", snapshots.directory(), e);
    }
  }

  /** Restores no file whose directory is gone. The replica must be stopped. */
  synchronized void restoreDeletedFiles() throws IOException {
    if (openSnapshot.isEmpty() || !openSnapshot.equals(snapshots.findLatest())) {
      return;
    }
    for (Map.Entry<Path, FileChannel> entry : channelsByPath.entrySet()) {
      Path file = entry.getKey();
      if (Files.notExists(file) && Files.isDirectory(Directories.getParent(file))) {
        Files.copy(
            Channels.newInputStream(entry.getValue().position(0)), temporaryFile, REPLACE_EXISTING);
        DurableFiles.syncPath(temporaryFile);
        Directories.syncParent(Files.move(temporaryFile, file));
        closeChannel(entry.setValue(FileChannel.open(file)));
        LOG.error("Restored file={} of the index, which another program has deleted", file);
      }
    }
  }

  @Override
  public synchronized void close() {
    channelsByPath.values().forEach(OpenSnapshot::closeChannel);
    channelsByPath.clear();
    openSnapshot = Optional.empty();
  }

  private void openFiles(Path directory) throws IOException {
    for (Path file : Directories.listChildren(directory)) {
      if (Files.isRegularFile(file)) {
        channelsByPath.put(file, FileChannel.open(file));
      }
    }
  }

  private static void closeChannel(FileChannel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.debug("Cannot close a snapshot's file", e);
    }
  }
}

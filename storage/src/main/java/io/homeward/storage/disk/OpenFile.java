package io.homeward.storage.disk;

import io.homeward.common.DurableFiles;
import io.homeward.common.PathIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that is open for writing. Writes and syncs also succeed after another program has deleted
 * or replaced it. Its descriptor still has the bytes then, from which the file is restored.
 */
final class OpenFile {
  @FunctionalInterface
  interface Operation {
    void run(FileChannel channel) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(OpenFile.class);
  private static final int COPY_BUFFER_BYTES = 1 << 20;

  private final Path directory;
  private final PathIdentity directoryIdentity;
  private final Path path;
  private final Set<OpenOption> options;
  private final Lock lock = new ReentrantLock();
  private FileChannel channel;
  private PathIdentity identity;

  /** {@code options} must allow reading, writing and creating. */
  OpenFile(Path directory, PathIdentity directoryIdentity, Path path, Set<OpenOption> options)
      throws IOException {
    this.directory = directory;
    this.directoryIdentity = directoryIdentity;
    this.path = path;
    this.options = options;
    // The file must not be created on a bare mount point.
    directoryIdentity.verifyUnchanged();
    channel = FileChannel.open(path, options);
    identity = PathIdentity.trackExisting(path);
  }

  /** Returns only if the file, with the effect of {@code operation}, is at its path. */
  void runOperation(Operation operation) throws IOException {
    lock.lock();
    try {
      operation.run(channel);
      restoreIfLost();
    } finally {
      lock.unlock();
    }
  }

  /** Skips a file with a running operation, which ends with the same check. */
  void restoreIfIdleAndLost() {
    if (!lock.tryLock()) {
      return;
    }
    try {
      if (channel.isOpen()) {
        restoreIfLost();
      }
    } catch (IOException e) {
      LOG.debug("Cannot restore file={}", path, e);
    } finally {
      lock.unlock();
    }
  }

  private void restoreIfLost() throws IOException {
    if (identity.findLoss().isEmpty()) {
      return;
    }
    directoryIdentity.verifyUnchanged();
    LOG.error("Restoring the open file={}, which another program has deleted or replaced", path);
    Files.deleteIfExists(path);
    FileChannel copy = FileChannel.open(path, options);
    PathIdentity copyIdentity = PathIdentity.trackExisting(path);
    try {
      copyContent(copy);
      DurableFiles.syncPath(directory);
      copyIdentity.verifyUnchanged();
    } catch (IOException e) {
      copy.close();
      throw e;
    }
    FileChannel unlinked = channel;
    channel = copy;
    identity = copyIdentity;
    unlinked.close();
  }

  private void copyContent(FileChannel target) throws IOException {
    ByteBuffer buffer = AlignedBuffer.acquire(COPY_BUFFER_BYTES);
    for (long position = 0; channel.read(buffer.clear(), position) > 0; ) {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        position += target.write(buffer, position);
      }
    }
  }

  /** Waits for a running restoration, so that none follows the caller's deletion of the file. */
  void close() throws IOException {
    lock.lock();
    try {
      channel.close();
    } finally {
      lock.unlock();
    }
  }
}

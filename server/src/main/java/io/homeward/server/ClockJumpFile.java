package io.homeward.server;

import com.google.common.primitives.Longs;
import io.homeward.cluster.health.ClockJump;
import io.homeward.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file with one time. If it is lost, the other nodes still have their clocks and files. */
final class ClockJumpFile implements ClockJump.Store {
  private static final Logger LOG = LoggerFactory.getLogger(ClockJumpFile.class);

  private final Path file;
  private CompletableFuture<Void> lastSave = CompletableFuture.completedFuture(null);

  ClockJumpFile(Path file) {
    this.file = file;
  }

  @Override
  public OptionalLong loadTrustedMillis() {
    try {
      Long millis = Longs.tryParse(Files.readString(file).strip());
      return millis == null ? OptionalLong.empty() : OptionalLong.of(millis);
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    } catch (IOException e) {
      LOG.warn("Cannot read file={}", file, e);
      return OptionalLong.empty();
    }
  }

  @Override
  public void saveTrustedMillis(OptionalLong trustedMillis) {
    lastSave = lastSave.thenRunAsync(() -> writeFile(trustedMillis), Thread::startVirtualThread);
  }

  private void writeFile(OptionalLong trustedMillis) {
    if (!Files.exists(file.resolveSibling(DataDirectory.IDENTITY_FILE_NAME))) {
      // The next start would refuse a deleted or unmounted data directory that has this file.
      return;
    }
    try {
      if (trustedMillis.isPresent()) {
        PrivateFiles.write(file, trustedMillis.getAsLong() + "\n");
      } else {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      LOG.warn("Cannot update file={}", file, e);
    }
  }
}

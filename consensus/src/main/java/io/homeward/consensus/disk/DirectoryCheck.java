package io.homeward.consensus.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Repeats a check of a directory's entries only if they may have changed since it passed. */
final class DirectoryCheck {
  /** Two changes this close together may leave the same timestamp. */
  private static final Duration TIMESTAMP_GRANULARITY = Duration.ofSeconds(2);

  @FunctionalInterface
  interface Check {
    Optional<String> findFault() throws IOException;
  }

  private volatile @Nullable DirectoryVersion passedVersion;

  /** An I/O error is no finding, so the next call repeats the check. */
  Optional<String> runIfChanged(Path directory, Check check) {
    try {
      DirectoryVersion version = DirectoryVersion.read(directory);
      if (version.equals(passedVersion)) {
        return Optional.empty();
      }
      boolean isSettled = version.changeTime().plus(TIMESTAMP_GRANULARITY).isBefore(Instant.now());
      Optional<String> fault = check.findFault();
      passedVersion = fault.isEmpty() && isSettled ? version : null;
      return fault;
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}

package io.homeward.consensus.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of the log's generation on the node's other devices, which a rollback of the log's device
 * leaves behind. A copy that is lost or late only hides such a rollback, so none is synced, and a
 * device that hangs or fails is skipped. Not thread-safe.
 */
final class GenerationFiles {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationFiles.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(1);
  private static final Executor EXECUTOR =
      task -> Thread.ofPlatform().name("generation-file").daemon().start(task);

  private final List<Path> files;
  private final Map<Path, CompletableFuture<Void>> writesByFile = new HashMap<>();

  GenerationFiles(List<Path> files) {
    this.files = files;
  }

  /** Returns 0 if no file is readable. */
  long readHighestGeneration() {
    List<CompletableFuture<Long>> reads =
        files.stream()
            .map(file -> CompletableFuture.supplyAsync(() -> readFile(file), EXECUTOR))
            .map(read -> read.completeOnTimeout(0L, READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
            .toList();
    return reads.stream().mapToLong(CompletableFuture::join).max().orElse(0);
  }

  /** Call it only once the log has synced {@code generation}. */
  void writeGeneration(long generation) {
    for (Path file : files) {
      if (!writesByFile.containsKey(file) || writesByFile.get(file).isDone()) {
        var write = CompletableFuture.runAsync(() -> writeFile(file, generation), EXECUTOR);
        writesByFile.put(file, write);
        write
            .copy()
            .completeOnTimeout(null, WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      }
    }
  }

  private static long readFile(Path file) {
    try {
      return Objects.requireNonNullElse(Longs.tryParse(Files.readString(file).strip()), 0L);
    } catch (IOException e) {
      LOG.debug("Cannot read file={}", file, e);
      return 0;
    }
  }

  /** The rename leaves a backup's hard link to the former file unchanged. */
  private static void writeFile(Path file, long generation) {
    try {
      Files.move(Files.writeString(Path.of(file + ".new"), generation + "\n"), file, ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.debug("Cannot write file={}", file, e);
    }
  }
}

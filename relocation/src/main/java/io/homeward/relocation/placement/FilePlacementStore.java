package io.homeward.relocation.placement;

import com.google.common.io.MoreFiles;
import io.homeward.common.ChecksummedFile;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.storage.Placements;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each record in a {@link ChecksummedFile} that is named after its replica's key. It saves
 * to one directory, which changes as disks fail and return, so it also reads and deletes in the
 * others.
 */
public final class FilePlacementStore implements PlacementStore {
  /** The directory's name in a storage directory. */
  public static final String DIRECTORY_NAME = "placements";

  private static final Logger LOG = LoggerFactory.getLogger(FilePlacementStore.class);
  private static final Pattern NAME_PATTERN = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})");
  private static final int MAX_QUEUED_OPERATION_COUNT = 16_384;

  @FunctionalInterface
  private interface Operation<T> {
    T run(Path directory) throws IOException;
  }

  @FunctionalInterface
  private interface DirectoryVisitor {
    void visitDirectory(Path directory) throws IOException;
  }

  private final Supplier<Path> findDirectory;

  /** The directories that may hold records. A hung disk without any delays no operation. */
  private final Set<Path> usedDirectories;

  private final Queue<ReplicaKey> unlistedKeys = new ArrayDeque<>();
  private final Executor executor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED_OPERATION_COUNT),
          Thread.ofPlatform().name("placement-store").daemon().factory());

  /**
   * @param findDirectory returns the directory for new records; it runs before each operation, and
   *     may block
   * @param earlierDirectories those in which an earlier process may have saved records
   */
  public FilePlacementStore(Supplier<Path> findDirectory, List<Path> earlierDirectories) {
    this.findDirectory = findDirectory;
    usedDirectories = new LinkedHashSet<>(earlierDirectories);
  }

  @Override
  public CompletableFuture<Void> saveRecord(ReplicaKey key, PlacementRecord record) {
    return submit(
            directory -> {
              Path file = getFile(directory, key);
              new ChecksummedFile(file).saveContent(record.toByteArray());
              visitOtherDirectories(
                  directory,
                  other -> {
                    Path oldFile = getFile(other, key);
                    // Two paths may lead to one directory.
                    if (Files.exists(oldFile) && !Files.isSameFile(oldFile, file)) {
                      Files.delete(oldFile);
                    }
                  });
              return key;
            })
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Optional<PlacementRecord>> findRecord(ReplicaKey key) {
    return submit(
        directory -> {
          // A disk that was absent at the last save still has an earlier version.
          NavigableMap<FileTime, PlacementRecord> recordsByTime = new TreeMap<>();
          visitAllDirectories(
              directory,
              each -> {
                Path file = getFile(each, key);
                Optional<ByteBuffer> content = new ChecksummedFile(file).readContent();
                if (content.isPresent()) {
                  recordsByTime.putIfAbsent(
                      Files.getLastModifiedTime(file), PlacementRecord.parseFrom(content.get()));
                }
              });
          return Optional.ofNullable(recordsByTime.lastEntry()).map(Map.Entry::getValue);
        });
  }

  @Override
  public CompletableFuture<List<ReplicaKey>> listNextKeys(int limit) {
    return submit(
        directory -> {
          if (unlistedKeys.isEmpty()) {
            Set<ReplicaKey> allKeys = new LinkedHashSet<>();
            visitAllDirectories(directory, each -> allKeys.addAll(listKeys(each)));
            unlistedKeys.addAll(allKeys);
          }
          List<ReplicaKey> keys = new ArrayList<>();
          while (keys.size() < limit && !unlistedKeys.isEmpty()) {
            keys.add(unlistedKeys.remove());
          }
          return keys;
        });
  }

  @Override
  public CompletableFuture<Void> deleteRecords(List<ReplicaKey> keys) {
    return submit(
            directory -> {
              visitAllDirectories(
                  directory,
                  each -> {
                    for (ReplicaKey key : keys) {
                      Files.deleteIfExists(getFile(each, key));
                    }
                  });
              return keys;
            })
        .thenAccept(_ -> {});
  }

  /** Also stops using {@code directory} if its disk is present and has no record. */
  private List<ReplicaKey> listKeys(Path directory) throws IOException {
    List<ReplicaKey> keys = new ArrayList<>();
    boolean isListed = Files.isDirectory(directory);
    if (isListed) {
      MoreFiles.listFiles(directory).forEach(file -> parseKey(file).ifPresent(keys::add));
    }
    if (isListed
        ? keys.isEmpty()
        : Files.notExists(directory) && Files.isDirectory(directory.resolveSibling(""))) {
      usedDirectories.remove(directory);
    }
    return keys;
  }

  private void visitAllDirectories(Path current, DirectoryVisitor visitor) throws IOException {
    visitor.visitDirectory(current);
    visitOtherDirectories(current, visitor);
  }

  /** A failed disk must not make the records on the working ones unusable. */
  private void visitOtherDirectories(Path current, DirectoryVisitor visitor) {
    for (Path directory : List.copyOf(usedDirectories)) {
      try {
        if (!directory.equals(current)) {
          visitor.visitDirectory(directory);
        }
      } catch (IOException e) {
        LOG.debug("Skipping the placement records in directory={}: {}", directory, e.toString());
      }
    }
  }

  private <T> CompletableFuture<T> submit(Operation<T> operation) {
    return CompletableFuture.completedFuture(null)
        .thenApplyAsync(
            _ -> {
              try {
                Path directory = findDirectory.get();
                usedDirectories.add(directory);
                return operation.run(directory);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            executor);
  }

  private static Path getFile(Path directory, ReplicaKey key) {
    return directory.resolve("%016x-%016x".formatted(key.getExtentId(), key.getReplicaId()));
  }

  private static Optional<ReplicaKey> parseKey(Path file) {
    return Optional.of(NAME_PATTERN.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .map(
            name ->
                Placements.createKey(
                    Long.parseUnsignedLong(name.group(1), 16),
                    Long.parseUnsignedLong(name.group(2), 16)));
  }
}

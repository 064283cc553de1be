package io.homeward.replication.placement;

import io.homeward.common.ChecksummedFile;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.storage.Placements;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Stores each record in a {@link ChecksummedFile} that is named after its replica's key. */
public final class FilePlacementStore implements PlacementStore {
  /** The directory's name in a storage directory. */
  public static final String DIRECTORY_NAME = "placements";

  private static final Pattern NAME_PATTERN = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})");
  private static final int MAX_QUEUED_OPERATION_COUNT = 16_384;

  @FunctionalInterface
  private interface Operation<T> {
    T run(Path directory) throws IOException;
  }

  private final Supplier<Path> findDirectory;
  private final Queue<ReplicaKey> unlistedKeys = new ArrayDeque<>();
  private final Executor executor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED_OPERATION_COUNT),
          Thread.ofPlatform().name("placement-store").daemon().factory());

  /** {@code findDirectory} runs before each operation, and may block. */
  public FilePlacementStore(Supplier<Path> findDirectory) {
    this.findDirectory = findDirectory;
  }

  @Override
  public CompletableFuture<Void> saveRecord(ReplicaKey key, PlacementRecord record) {
    return submit(
            directory -> {
              new ChecksummedFile(getFile(directory, key)).saveContent(record.toByteArray());
              return key;
            })
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Optional<PlacementRecord>> findRecord(ReplicaKey key) {
    return submit(
        directory -> {
          Optional<ByteBuffer> content = new ChecksummedFile(getFile(directory, key)).readContent();
          return content.isEmpty()
              ? Optional.empty()
              : Optional.of(PlacementRecord.parseFrom(content.get()));
        });
  }

  @Override
  public CompletableFuture<List<ReplicaKey>> listNextKeys(int limit) {
    return submit(
        directory -> {
          if (unlistedKeys.isEmpty() && Files.isDirectory(directory)) {
            try (Stream<Path> files = Files.list(directory)) {
              files.forEach(file -> parseKey(file).ifPresent(unlistedKeys::add));
            }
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
              for (ReplicaKey key : keys) {
                Files.deleteIfExists(getFile(directory, key));
              }
              return keys;
            })
        .thenAccept(_ -> {});
  }

  private <T> CompletableFuture<T> submit(Operation<T> operation) {
    return CompletableFuture.completedFuture(null)
        .thenApplyAsync(
            _ -> {
              try {
                return operation.run(findDirectory.get());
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

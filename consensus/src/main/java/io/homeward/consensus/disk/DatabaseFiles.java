package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.homeward.common.FileExistence;
import io.homeward.common.PathIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Detects that the files of an open RocksDB database are gone, which its reads and writes through
 * open descriptors do not. Any thread may call it.
 */
final class DatabaseFiles {
  private static final String CURRENT_NAME = "CURRENT";
  private static final String LOCK_NAME = "LOCK";
  private static final String MANIFEST_PATTERN = "MANIFEST-[0-9]+";

  private final Path directory;
  private final Supplier<List<Path>> listTables;
  private final PathIdentity lockIdentity;
  private final DirectoryCheck fileCheck = new DirectoryCheck();

  DatabaseFiles(Path directory, Supplier<List<Path>> listTables) {
    this.directory = directory;
    this.listTables = listTables;
    // RocksDB holds this file open and never replaces it, so its inode number is not reused.
    lockIdentity = PathIdentity.trackExisting(directory.resolve(LOCK_NAME));
  }

  /** A database that closes without its manifest writes one into whatever directory is there. */
  static boolean isDatabase(Path directory) throws IOException {
    return FileExistence.isPresent(directory.resolve(CURRENT_NAME))
        && (FileExistence.isPresent(directory.resolve(LOCK_NAME))
            || FileExistence.isPresent(directory.resolve("IDENTITY")));
  }

  /** Returns whether a later opening than the one that {@code CURRENT} names has left its files. */
  static boolean hasLaterManifest(Path directory) throws IOException {
    String currentName = readManifestPath(directory).getFileName().toString();
    Comparator<String> byNumber =
        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
    return Directories.listChildren(directory).stream()
        .map(file -> file.getFileName().toString())
        .anyMatch(
            name -> name.matches(MANIFEST_PATTERN) && byNumber.compare(name, currentName) > 0);
  }

  /** Unlike RocksDB's method, this does not create a missing {@code directory}. */
  static RocksDB openReadOnly(Options options, Path directory)
      throws IOException, RocksDBException {
    if (!isDatabase(directory)) {
      throw DiskException.createDamage(directory, "the database is missing");
    }
    return RocksDB.openReadOnly(options, directory.toString());
  }

  /** Describes the loss of the directory, or of all its content. */
  Optional<String> findDirectoryLoss() {
    return lockIdentity.findLoss();
  }

  /** Describes the loss of the directory, the manifest or a live table. */
  Optional<String> findLoss() {
    return findDirectoryLoss().or(() -> fileCheck.runIfChanged(directory, this::findMissingFile));
  }

  private Optional<String> findMissingFile() throws IOException {
    try {
      Path manifest = readManifestPath(directory);
      // RocksDB deletes a manifest or a table only after it has named the successor.
      if (Files.notExists(manifest) && manifest.equals(readManifestPath(directory))) {
        return describeAbsence(manifest);
      }
    } catch (NoSuchFileException _) {
      return describeAbsence(directory.resolve(CURRENT_NAME));
    }
    return listTables.get().stream()
        .filter(table -> Files.notExists(table) && listTables.get().contains(table))
        .findFirst()
        .flatMap(DatabaseFiles::describeAbsence);
  }

  private static Path readManifestPath(Path directory) throws IOException {
    String name = Files.readString(directory.resolve(CURRENT_NAME), ISO_8859_1).strip();
    if (!name.matches(MANIFEST_PATTERN)) {
      throw new NoSuchFileException(name);
    }
    return directory.resolve(name);
  }

  private static Optional<String> describeAbsence(Path file) {
    return Optional.of("file=" + file + " is missing or invalid");
  }
}

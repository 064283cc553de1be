package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * The files of one snapshot. A table has block checksums. The file {@code checksum} covers the
 * rest: JRaft's description has no checksum, and RocksDB takes a damaged record at the end of a
 * manifest for an interrupted write, and opens an older state.
 */
public record SnapshotFiles(Path directory) {
  private static final String CHECKSUM_NAME = "checksum";
  private static final String CHECKPOINT_NAME = "rows";

  public Path getCheckpointDirectory() {
    return directory.resolve(CHECKPOINT_NAME);
  }

  /** Adds the checksum to a finished checkpoint, and returns the names of all files to copy. */
  public List<String> writeChecksum(SnapshotMeta meta) throws IOException {
    List<String> names = new ArrayList<>(List.of(CHECKSUM_NAME));
    for (Path file : Directories.listChildren(getCheckpointDirectory())) {
      if (Files.size(file) > 0) {
        names.add(directory.relativize(file).toString());
      }
    }
    DurableFiles.syncPath(
        Files.write(directory.resolve(CHECKSUM_NAME), computeChecksum(meta, names)));
    return names;
  }

  /** Verifies every byte. */
  public void verify() throws DiskException {
    verifyMetadata();
    for (Path table : listTables()) {
      TableFiles.verifyTable(table);
    }
  }

  /** Verifies all but the content of the tables. */
  void verifyMetadata() throws DiskException {
    LocalSnapshotMetaTable description = readDescription();
    try {
      byte[] actual = computeChecksum(description.getMeta(), description.listFiles());
      Path file = directory.resolve(CHECKSUM_NAME);
      // A snapshot of release 0.1.0 has no checksum.
      if ((description.listFiles().contains(CHECKSUM_NAME) || FileExistence.isPresent(file))
          && !Arrays.equals(actual, Files.readAllBytes(file))) {
        throw DiskException.createDamage(directory, "checksum mismatch");
      }
    } catch (IOException e) {
      throw DiskException.wrap(directory, e);
    } catch (IllegalArgumentException e) {
      throw DiskException.createDamage(directory, "invalid file name in the description");
    }
  }

  List<Path> listTables() throws DiskException {
    try {
      return Directories.listChildren(getCheckpointDirectory()).stream()
          .filter(TableFiles::isTable)
          .toList();
    } catch (IOException e) {
      throw DiskException.wrap(directory, e);
    }
  }

  LocalSnapshotMetaTable readDescription() throws DiskException {
    Path file = directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
    var description = new LocalSnapshotMetaTable(new RaftOptions());
    try {
      // JRaft would allocate whatever a damaged length says.
      var content = ByteBuffer.wrap(Files.readAllBytes(file));
      int nameLength = content.getInt();
      if (content.position(content.position() + nameLength).getInt() == content.remaining()
          && description.loadFromFile(file.toString())
          && description.hasMeta()) {
        return description;
      }
    } catch (IOException e) {
      throw DiskException.wrap(file, e);
    } catch (RuntimeException e) {
      throw new DiskException(DiskException.Kind.DAMAGED, file + ": " + e, e);
    }
    throw DiskException.createDamage(file, "invalid description");
  }

  private byte[] computeChecksum(SnapshotMeta meta, Collection<String> names) throws IOException {
    Hasher hasher = Hashing.crc32c().newHasher().putBytes(meta.toByteArray());
    for (String name : new TreeSet<>(names)) {
      hasher.putString(name, UTF_8);
      Path file = directory.resolve(name);
      if (TableFiles.isTable(file)) {
        hasher.putLong(Files.size(file));
      } else if (!name.equals(CHECKSUM_NAME)) {
        hasher.putBytes(Files.readAllBytes(file));
      }
    }
    return hasher.hash().asBytes();
  }
}

package io.homeward.consensus.disk;

import io.homeward.common.DurableFiles;
import io.homeward.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * A node's consensus directory. All groups keep their Raft logs in one RocksDB database, whose
 * group commit lets concurrent appends share one fsync.
 */
public final class NodeDisk implements AutoCloseable {
  private static final byte[] FORMAT_KEY = {(byte) 0xFF};
  private static final byte[] FORMAT_VERSION = {1};

  private final Path directory;
  private final RocksResources resources;
  private final RocksDB logDatabase;
  private final WriteOptions syncedWrite;

  /** Opens or creates {@code directory}. */
  public NodeDisk(Path directory, ConsensusSettings settings) throws IOException {
    this.directory = directory;
    DurableFiles.createDirectories(directory.resolve("log"));
    resources = new RocksResources(settings);
    syncedWrite = new WriteOptions().setSync(true);
    try {
      logDatabase = RocksDB.open(resources.getLogOptions(), directory.resolve("log").toString());
      byte[] version = logDatabase.get(FORMAT_KEY);
      if (version == null) {
        logDatabase.put(syncedWrite, FORMAT_KEY, FORMAT_VERSION);
      } else if (!Arrays.equals(version, FORMAT_VERSION)) {
        logDatabase.close();
        throw new IOException(
            "The Raft log in %s has formatVersion=%s, but this release reads %s"
                .formatted(directory, Arrays.toString(version), Arrays.toString(FORMAT_VERSION)));
      }
    } catch (RocksDBException e) {
      throw new IOException("Cannot open the Raft log in " + directory, e);
    }
  }

  /** Opens the files of one group. At most one instance per group may be in use. */
  public GroupDisk openGroup(int groupId) throws IOException {
    Path groupDirectory = directory.resolve("group-" + groupId);
    return new GroupDisk(
        groupDirectory, new GroupLog(logDatabase, syncedWrite, groupId), resources.getRowOptions());
  }

  @Override
  public void close() {
    logDatabase.close();
    syncedWrite.close();
    resources.close();
  }
}

package io.homeward.consensus.disk;

import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.LRUCache;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies the block checksums of RocksDB's table files. */
final class TableFiles {
  private static final long CACHE_BYTES = 1 << 20;

  private TableFiles() {}

  static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }

  static Path getPath(LiveFileMetaData table) {
    return Path.of(table.path(), table.fileName());
  }

  /**
   * Verifies the tables of a database that may be running. A failure counts only if {@code
   * listTables} still returns the file, because a compaction may have deleted it.
   *
   * @param onProgress receives the size of each verified file, and may block or throw
   */
  static void verifyTables(Supplier<List<Path>> listTables, LongConsumer onProgress)
      throws DiskException {
    for (Path table : listTables.get()) {
      try {
        verifyTable(table);
      } catch (DiskException e) {
        if (listTables.get().contains(table)) {
          throw e;
        }
      }
      onProgress.accept(table.toFile().length());
    }
  }

  static void verifyTable(Path table) throws DiskException {
    // The database's own cache would hide damage. Only a reader with a filter policy and a cache
    // reads the filter partitions, which it does when it opens the file.
    try (var cache = new LRUCache(CACHE_BYTES);
        var filter = new BloomFilter();
        var options = new Options();
        var reader =
            new SstFileReader(
                options.setTableFormatConfig(
                    new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter)))) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw DiskException.wrap(table, e);
    }
  }
}

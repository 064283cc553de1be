package io.homeward.consensus.disk;

import io.homeward.common.SystemError;
import io.homeward.consensus.ConsensusSettings;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.TablePropertiesCollectorFactory;

/** The RocksDB options and block cache of one node. */
final class RocksResources implements AutoCloseable {
  /** Writing back in small steps keeps flushes and compactions from stalling the log's fsync. */
  private static final long WRITE_BACK_BYTES = 512 << 10;

  private static final long LOG_WRITE_BUFFER_BYTES = 4 << 20;
  private static final long LOG_BASE_LEVEL_BYTES = 16 << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int DELETION_WINDOW_KEY_COUNT = 10_000;
  private static final int DELETION_TRIGGER_KEY_COUNT = 5_000;

  private final Cache blockCache;
  private final Filter bloomFilter;
  private final SstPartitionerFactory logPartitioner;
  private final CompactionLimiter compactionLimiter;
  private final Options logOptions;
  private final Options rowOptions;

  RocksResources(ConsensusSettings settings) {
    SystemError.disableTranslations();
    RocksDB.loadLibrary();
    blockCache = new LRUCache(settings.blockCacheBytes(), -1, false, 0.5);
    bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
    logPartitioner = new SstPartitionerFixedPrefixFactory(GroupLog.PREFIX_LENGTH);
    logOptions =
        setCommonOptions(createOptionsWithWalChain())
            .setWriteBufferSize(LOG_WRITE_BUFFER_BYTES)
            .setMaxWriteBufferNumber(8)
            // Every flush spans all groups, so its compaction rewrites the whole next level. With
            // that level small and its files cut between groups, deeper ones receive files as they
            // are.
            .setMaxBytesForLevelBase(LOG_BASE_LEVEL_BYTES)
            .setTargetFileSizeBase(LOG_BASE_LEVEL_BYTES / 2)
            .setSstPartitionerFactory(logPartitioner)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            // Overwriting an old file syncs without a file system journal commit.
            .setRecycleLogFileNum(4)
            // A writer that waits for another's fsync must sleep, not spin.
            .setEnableWriteThreadAdaptiveYield(false)
            .setAllowConcurrentMemtableWrite(false)
            .setTableFormatConfig(new BlockBasedTableConfig().setBlockCache(blockCache));
    rowOptions =
        setCommonOptions(createOptionsWithInsertHints())
            // Small memtables take inserts faster, and large flushes need less compaction. Every
            // replica compacts, but only the leader reads. See journal/decisions/commit-path.md.
            .setWriteBufferSize(settings.writeBufferBytes() / 2)
            .setMaxWriteBufferNumber(8)
            .setMinWriteBufferNumberToMerge(4)
            .setLevel0FileNumCompactionTrigger(8)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(blockCache)
                    .setFilterPolicy(bloomFilter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setCacheIndexAndFilterBlocks(true)
                    .setCacheIndexAndFilterBlocksWithHighPriority(true)
                    .setPinL0FilterAndIndexBlocksInCache(true));
    compactionLimiter = new CompactionLimiter();
    compactionLimiter.addLimit(rowOptions);
    // Scans slow down over runs of tombstones, which queues and mass deletes leave behind.
    rowOptions.setTablePropertiesCollectorFactory(
        List.of(
            TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                DELETION_WINDOW_KEY_COUNT, DELETION_TRIGGER_KEY_COUNT, 0)));
  }

  CompactionLimiter getCompactionLimiter() {
    return compactionLimiter;
  }

  Options getLogOptions() {
    return logOptions;
  }

  Options getRowOptions() {
    return rowOptions;
  }

  /** A recovery then stops at a missing write-ahead file, instead of leaving a hole in the log. */
  private static Options createOptionsWithWalChain() {
    // The Java API has no setter for it.
    var properties = new Properties();
    properties.put("track_and_verify_wals", "true");
    try (var database = DBOptions.getDBOptionsFromProps(properties);
        var family = new ColumnFamilyOptions()) {
      return new Options(database, family);
    }
  }

  /** An insert then starts at the previous one with the same table byte and first number. */
  private static Options createOptionsWithInsertHints() {
    // The Java API has no setter for it.
    var properties = new Properties();
    properties.put("memtable_insert_with_hint_prefix_extractor", "rocksdb.CappedPrefix.9");
    // Every flush and compaction starts a new manifest, without the key ranges of deleted tables.
    var manifestProperties = new Properties();
    manifestProperties.put("max_manifest_file_size", "1");
    manifestProperties.put("max_manifest_space_amp_pct", "0");
    try (var database = DBOptions.getDBOptionsFromProps(manifestProperties);
        var family = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      return new Options(database, family).setAllowConcurrentMemtableWrite(false);
    }
  }

  private static Options setCommonOptions(Options options) {
    return options
        .setCreateIfMissing(true)
        .setAllowFAllocate(false)
        .setBytesPerSync(WRITE_BACK_BYTES)
        .setMaxBackgroundJobs(4)
        .setMaxFileOpeningThreads(2)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setMaxLogFileSize(1 << 20);
  }

  @Override
  public void close() {
    logOptions.close();
    rowOptions.close();
    compactionLimiter.close();
    logPartitioner.close();
    bloomFilter.close();
    blockCache.close();
  }
}

package io.homeward.consensus.disk;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One group's entries and term in the node's shared log. Every change is synced before it returns,
 * and a failure is an {@link java.io.UncheckedIOException}. One thread changes the entries; any
 * thread may read.
 *
 * <p>A key is the group id, a {@link Section} and an index, all big-endian.
 */
public final class GroupLog {
  public static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private enum Section {
    TERM,
    ENTRIES,
    /** Copies of the configuration entries, so that a start reads no others. */
    CONFIGURATIONS
  }

  @FunctionalInterface
  private interface BatchFiller {
    void fill(WriteBatch batch) throws RocksDBException;
  }

  private static final int PREFIX_LENGTH = Integer.BYTES + 1;

  /** JRaft forgets an entry once it is applied, but asks for its term with every message. */
  private static final int RECENT_ENTRY_COUNT = 16;

  private final RocksDB database;
  private final WriteOptions syncedWrite;
  private final int groupId;
  private final AtomicReferenceArray<@Nullable LogEntry> recentEntries =
      new AtomicReferenceArray<>(RECENT_ENTRY_COUNT);
  private volatile long term;

  GroupLog(RocksDB database, WriteOptions syncedWrite, int groupId) {
    this.database = database;
    this.syncedWrite = syncedWrite;
    this.groupId = groupId;
    byte[] storedTerm = readValue(createKey(Section.TERM, 0));
    term = storedTerm == null ? 0 : Longs.fromByteArray(storedTerm);
  }

  public long getTerm() {
    return term;
  }

  /** Records {@code newTerm} if it is higher than the stored term. */
  public synchronized void raiseTerm(long newTerm) {
    if (newTerm > term) {
      writeSynced(batch -> batch.put(createKey(Section.TERM, 0), Longs.toByteArray(newTerm)));
      term = newTerm;
    }
  }

  public @Nullable LogEntry findFirstEntry() {
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seek(createKey(Section.ENTRIES, 0));
      return readEntry(iterator, Section.ENTRIES);
    }
  }

  public @Nullable LogEntry findLastEntry() {
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seekForPrev(createKey(Section.ENTRIES, Long.MAX_VALUE));
      return readEntry(iterator, Section.ENTRIES);
    }
  }

  public @Nullable LogEntry findEntry(long index) {
    LogEntry recent = recentEntries.get(getSlot(index));
    if (recent != null && recent.getId().getIndex() == index) {
      return recent;
    }
    byte[] encoded = readValue(createKey(Section.ENTRIES, index));
    return encoded == null ? null : decodeEntry(encoded);
  }

  public List<LogEntry> listConfigurationEntries() {
    List<LogEntry> entries = new ArrayList<>();
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seek(createKey(Section.CONFIGURATIONS, 0));
      for (LogEntry entry; (entry = readEntry(iterator, Section.CONFIGURATIONS)) != null; ) {
        entries.add(entry);
        iterator.next();
      }
    }
    return entries;
  }

  public void appendEntries(List<LogEntry> entries) {
    writeSynced(
        batch -> {
          for (LogEntry entry : entries) {
            long index = entry.getId().getIndex();
            byte[] encoded = CODEC.encoder().encode(entry);
            batch.put(createKey(Section.ENTRIES, index), encoded);
            if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
              batch.put(createKey(Section.CONFIGURATIONS, index), encoded);
            }
          }
        });
    entries.forEach(entry -> recentEntries.set(getSlot(entry.getId().getIndex()), entry));
  }

  /** Deletes the entries in {@code [startIndex, endIndex)}. */
  public void deleteEntries(long startIndex, long endIndex) {
    for (int slot = 0; slot < RECENT_ENTRY_COUNT; slot++) {
      recentEntries.set(slot, null);
    }
    writeSynced(
        batch -> {
          for (Section section : List.of(Section.ENTRIES, Section.CONFIGURATIONS)) {
            batch.deleteRange(createKey(section, startIndex), createKey(section, endIndex));
          }
        });
  }

  private void writeSynced(BatchFiller filler) {
    try (var batch = new WriteBatch()) {
      filler.fill(batch);
      database.write(syncedWrite, batch);
    } catch (RocksDBException e) {
      throw RocksResources.wrapFailure(e);
    }
  }

  private byte @Nullable [] readValue(byte[] key) {
    try {
      return database.get(key);
    } catch (RocksDBException e) {
      throw RocksResources.wrapFailure(e);
    }
  }

  private @Nullable LogEntry readEntry(RocksIterator iterator, Section section) {
    try {
      iterator.status();
    } catch (RocksDBException e) {
      throw RocksResources.wrapFailure(e);
    }
    boolean isInSection =
        iterator.isValid()
            && Arrays.mismatch(iterator.key(), createKey(section, -1)) >= PREFIX_LENGTH;
    return isInSection ? decodeEntry(iterator.value()) : null;
  }

  private LogEntry decodeEntry(byte[] encoded) {
    return Objects.requireNonNull(
        CODEC.decoder().decode(encoded), () -> "Corrupt log entry in groupId=" + groupId);
  }

  private byte[] createKey(Section section, long index) {
    return ByteBuffer.allocate(PREFIX_LENGTH + Long.BYTES)
        .putInt(groupId)
        .put((byte) section.ordinal())
        .putLong(index)
        .array();
  }

  private static int getSlot(long index) {
    return (int) (index % RECENT_ENTRY_COUNT);
  }
}

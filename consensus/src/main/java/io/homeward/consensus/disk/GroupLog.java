package io.homeward.consensus.disk;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import io.homeward.protocol.consensus.LogLineage;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * One group's entries and term in the node's shared log. Every change but {@link #advanceTerm} is
 * synced before it returns, and a failure is an {@link UncheckedIOException}. One thread changes
 * the entries; any thread may read.
 *
 * <p>A key is the group id, a {@link Section} and an index, all big-endian.
 */
public final class GroupLog {
  public static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private enum Section {
    /** The term at index 0, then the lineage and the count for {@link WriteCounts}. */
    TERM,
    ENTRIES,
    /** Copies of the configuration entries, so that a start reads no others. */
    CONFIGURATIONS
  }

  @FunctionalInterface
  private interface BatchFiller {
    void fill(WriteBatch batch) throws RocksDBException;
  }

  @FunctionalInterface
  private interface IteratorOperation<T> {
    T run(RocksIterator iterator) throws RocksDBException;
  }

  static final int PREFIX_LENGTH = Integer.BYTES + 1;

  /**
   * JRaft forgets an entry once it is applied, but still reads it for followers that are behind.
   */
  private static final int RECENT_ENTRY_COUNT = 128;

  private static final long LINEAGE_INDEX = 1;
  private static final long WRITE_COUNT_INDEX = 2;

  private final SharedLog sharedLog;
  private final int groupId;
  private final AtomicReferenceArray<@Nullable LogEntry> recentEntries =
      new AtomicReferenceArray<>(RECENT_ENTRY_COUNT);
  private volatile long term;
  private volatile long storedTerm;

  GroupLog(SharedLog sharedLog, int groupId) {
    this.sharedLog = sharedLog;
    this.groupId = groupId;
    byte[] encodedTerm = readValue(createKey(Section.TERM, 0));
    storedTerm = encodedTerm == null ? 0 : Longs.fromByteArray(encodedTerm);
    term = storedTerm;
  }

  public long getTerm() {
    return term;
  }

  /** Stores {@code newTerm} if it is higher than the current term. Only for a stopped replica. */
  public synchronized void raiseTerm(long newTerm) {
    if (newTerm > term) {
      writeWithTerm(newTerm, _ -> {});
      term = newTerm;
    }
  }

  /**
   * Sets the term of a running replica without blocking. The next change of the entries stores it.
   */
  public void advanceTerm(long newTerm) {
    if (newTerm > term) {
      term = newTerm;
    }
  }

  /** Only for an empty replica, which starts under a new identity. */
  public synchronized void resetTerm() {
    writeSynced(batch -> batch.delete(createKey(Section.TERM, 0)));
    storedTerm = 0;
    term = 0;
  }

  /** Returns the default if none is stored. */
  public LogLineage readLineage() {
    byte[] encoded = readValue(createKey(Section.TERM, LINEAGE_INDEX));
    try {
      return encoded == null ? LogLineage.getDefaultInstance() : LogLineage.parseFrom(encoded);
    } catch (InvalidProtocolBufferException _) {
      throw createDamage("the lineage cannot be decoded");
    }
  }

  /** {@code lineage} must not exclude the replica's last entry. */
  public void writeLineage(LogLineage lineage) {
    if (!lineage.equals(readLineage())) {
      writeSynced(
          batch -> batch.put(createKey(Section.TERM, LINEAGE_INDEX), lineage.toByteArray()));
    }
  }

  public @Nullable LogEntry findFirstEntry() {
    return seekEntry(iterator -> iterator.seek(createKey(Section.ENTRIES, 0)));
  }

  public @Nullable LogEntry findLastEntry() {
    return seekEntry(iterator -> iterator.seekForPrev(createKey(Section.ENTRIES, Long.MAX_VALUE)));
  }

  private @Nullable LogEntry seekEntry(Consumer<RocksIterator> seek) {
    return callWithIterator(
            iterator -> {
              seek.accept(iterator);
              return Optional.ofNullable(readEntry(iterator, Section.ENTRIES));
            })
        .orElse(null);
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
    return callWithIterator(
        iterator -> {
          List<LogEntry> entries = new ArrayList<>();
          iterator.seek(createKey(Section.CONFIGURATIONS, 0));
          for (LogEntry entry; (entry = readEntry(iterator, Section.CONFIGURATIONS)) != null; ) {
            entries.add(entry);
            iterator.next();
          }
          return entries;
        });
  }

  public void appendEntries(List<LogEntry> entries) {
    appendToSharedLog(sharedLog, Map.of(this, entries));
  }

  /** Appends to several logs with one sync, and returns the failure of each one that has failed. */
  public static Map<GroupLog, RuntimeException> appendTogether(
      Map<GroupLog, List<LogEntry>> entriesByLog) {
    Map<GroupLog, RuntimeException> failures = new HashMap<>();
    // After a failure, a stopping group may still use the instance that others have replaced.
    for (SharedLog target :
        entriesByLog.keySet().stream().map(log -> log.sharedLog).distinct().toList()) {
      Map<GroupLog, List<LogEntry>> appends =
          Maps.filterKeys(entriesByLog, log -> log.sharedLog.equals(target));
      try {
        appendToSharedLog(target, appends);
      } catch (RuntimeException e) {
        appends.keySet().forEach(log -> failures.put(log, e));
      }
    }
    return failures;
  }

  private static void appendToSharedLog(SharedLog target, Map<GroupLog, List<LogEntry>> appends) {
    Map<GroupLog, Long> termsByLog = Maps.toMap(appends.keySet(), GroupLog::getTerm);
    List<Integer> groupIds = appends.keySet().stream().map(log -> log.groupId).toList();
    try (var batch = new WriteBatch()) {
      for (var append : appends.entrySet()) {
        append.getKey().addEntries(batch, append.getValue());
      }
      for (var logTerm : termsByLog.entrySet()) {
        logTerm.getKey().addTerm(batch, logTerm.getValue());
      }
      target.writeSynced(groupIds, batch);
    } catch (RocksDBException e) {
      throw new UncheckedIOException(DiskException.wrap("groupIds=" + groupIds, e));
    }
    termsByLog.forEach((log, term) -> log.storedTerm = term);
    appends.forEach(
        (log, entries) ->
            entries.forEach(
                entry -> log.recentEntries.set(getSlot(entry.getId().getIndex()), entry)));
  }

  private void addEntries(WriteBatch batch, List<LogEntry> entries) throws RocksDBException {
    for (LogEntry entry : entries) {
      long index = entry.getId().getIndex();
      byte[] encoded = CODEC.encoder().encode(entry);
      batch.put(createKey(Section.ENTRIES, index), encoded);
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        batch.put(createKey(Section.CONFIGURATIONS, index), encoded);
      }
    }
  }

  private void addTerm(WriteBatch batch, long newTerm) throws RocksDBException {
    if (newTerm != storedTerm) {
      batch.put(createKey(Section.TERM, 0), Longs.toByteArray(newTerm));
    }
  }

  /** Deletes the entries in {@code [startIndex, endIndex)}. */
  public void deleteEntries(long startIndex, long endIndex) {
    for (int slot = 0; slot < RECENT_ENTRY_COUNT; slot++) {
      recentEntries.set(slot, null);
    }
    writeWithTerm(
        term,
        batch -> {
          for (Section section : List.of(Section.ENTRIES, Section.CONFIGURATIONS)) {
            batch.deleteRange(createKey(section, startIndex), createKey(section, endIndex));
          }
        });
  }

  void deleteAllEntries() {
    if (findFirstEntry() != null) {
      deleteEntries(0, Long.MAX_VALUE);
    }
  }

  /** Frees the space of the deleted entries now, instead of at some later compaction. */
  public void compactDeletedEntries() {
    LogEntry first = findFirstEntry();
    byte[] endKey =
        createKey(Section.ENTRIES, first == null ? Long.MAX_VALUE : first.getId().getIndex());
    sharedLog.call(
        database -> {
          database.compactRange(createKey(Section.ENTRIES, 0), endKey);
          return endKey;
        });
  }

  /** Returns the term of the last entry, or zero if there is none or it cannot be decoded. */
  long readLastTerm() {
    try {
      LogEntry last = findLastEntry();
      return last == null || last.isCorrupted() ? 0 : last.getId().getTerm();
    } catch (UncheckedIOException _) {
      return 0;
    }
  }

  /** Reads every entry, and fails if one is damaged or missing between two others. */
  void verifyEntries() {
    callWithIterator(
        iterator -> {
          long previousIndex = 0;
          iterator.seek(createKey(Section.ENTRIES, 0));
          for (LogEntry entry;
              (entry = readEntry(iterator, Section.ENTRIES)) != null;
              iterator.next()) {
            long index = entry.getId().getIndex();
            if (entry.isCorrupted() || (previousIndex > 0 && index != previousIndex + 1)) {
              throw createDamage(
                  "the entry after index=" + previousIndex + " is damaged or missing");
            }
            previousIndex = index;
          }
          return previousIndex;
        });
  }

  /** Verifies the shared log's files that may hold this group's keys. */
  void verifyFiles(LongConsumer onProgress) throws DiskException {
    try {
      TableFiles.verifyTables(() -> sharedLog.listTables(this::mayHoldGroup), onProgress);
    } catch (DiskException e) {
      throw e.getKind() == DiskException.Kind.DAMAGED ? sharedLog.fail(e) : e;
    }
    try {
      sharedLog.verifyRecovery();
    } catch (UncheckedIOException e) {
      throw DiskException.wrap("groupId=" + groupId, e);
    }
  }

  /** Copies this group's term, lineage and entries to {@code target}. */
  void copyKeysTo(SharedLog target) {
    sharedLog.call(
        database -> {
          LogSalvage.readGroupKeys(database, groupId, target::writeSynced);
          return target;
        });
  }

  /** Writes a copy of the whole shared log, mostly of hard links, to the new {@code target}. */
  void createCheckpoint(Path target) {
    sharedLog.call(
        database -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(target.toString());
            return target;
          }
        });
  }

  private boolean mayHoldGroup(LiveFileMetaData table) {
    return Arrays.compareUnsigned(table.smallestKey(), Ints.toByteArray(groupId + 1)) < 0
        && Arrays.compareUnsigned(table.largestKey(), Ints.toByteArray(groupId)) >= 0;
  }

  private void writeWithTerm(long newTerm, BatchFiller filler) {
    writeSynced(
        batch -> {
          filler.fill(batch);
          addTerm(batch, newTerm);
        });
    storedTerm = newTerm;
  }

  private void writeSynced(BatchFiller filler) {
    try (var batch = new WriteBatch()) {
      filler.fill(batch);
      sharedLog.writeSynced(groupId, batch);
    } catch (RocksDBException e) {
      throw new UncheckedIOException(DiskException.wrap("groupId=" + groupId, e));
    }
  }

  private byte @Nullable [] readValue(byte[] key) {
    return sharedLog.call(database -> Optional.ofNullable(database.get(key))).orElse(null);
  }

  private <T> T callWithIterator(IteratorOperation<T> operation) {
    return sharedLog.call(
        database -> {
          try (RocksIterator iterator = database.newIterator()) {
            return operation.run(iterator);
          }
        });
  }

  private @Nullable LogEntry readEntry(RocksIterator iterator, Section section)
      throws RocksDBException {
    iterator.status();
    boolean isInSection =
        iterator.isValid()
            && Arrays.mismatch(iterator.key(), createKey(section, -1)) >= PREFIX_LENGTH;
    return isInSection ? decodeEntry(iterator.value()) : null;
  }

  private LogEntry decodeEntry(byte[] encoded) {
    LogEntry entry = CODEC.decoder().decode(encoded);
    if (entry == null) {
      throw createDamage("an entry cannot be decoded");
    }
    return entry;
  }

  private UncheckedIOException createDamage(String finding) {
    return new UncheckedIOException(
        DiskException.createDamage("The log of groupId=" + groupId, finding));
  }

  static byte[] createWriteCountKey(int groupId) {
    return createKey(groupId, Section.TERM, WRITE_COUNT_INDEX);
  }

  private byte[] createKey(Section section, long index) {
    return createKey(groupId, section, index);
  }

  private static byte[] createKey(int groupId, Section section, long index) {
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

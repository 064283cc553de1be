package io.homeward.shard.state.catalog;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.extents.CatalogHeader;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ReleasedRangeRow;
import io.homeward.protocol.extents.SessionRow;
import io.homeward.protocol.extents.SlotRow;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.extents.UsageRow;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogKeys.Table;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.Placements;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/** Typed reads of the catalog's rows. Lists are in key order. */
public final class CatalogReader {
  /** An entry of the durable task queue. */
  public record TaskKey(long dueMillis, long extentId) {}

  /** An interval of a released set. */
  record ReleasedRange(long endOffset, ReleasedRangeRow row) {
    long getLength() {
      return endOffset - row.getOffset();
    }
  }

  static final int FORMAT_VERSION = 1;
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final CatalogHeader INITIAL_HEADER =
      CatalogHeader.newBuilder().setFormatVersion(FORMAT_VERSION).setNextNumber(1).build();

  private final KeyValueReader store;

  public CatalogReader(KeyValueReader store) {
    this.store = store;
  }

  /** Returns the lowest number that has not been allocated. */
  public long getNextNumber() {
    return getHeader().getNextNumber();
  }

  /** Returns whether any extent so far may have been without the mark of encryption. */
  public boolean hasHadPlaintext() {
    CatalogHeader header = getHeader();
    return !header.getHasOnlyEncryptedExtents()
        && header.getNextNumber() > INITIAL_HEADER.getNextNumber();
  }

  /** Returns whether the extent stores a released range whose grace ends by {@code millis}. */
  public boolean storesRangeDroppableBy(long extentId, long millis) {
    return listReleasedRanges(extentId).stream()
        .map(range -> range.row().getDropAfterMillis())
        .anyMatch(dropAfterMillis -> dropAfterMillis > 0 && dropAfterMillis <= millis);
  }

  CatalogHeader getHeader() {
    Optional<CatalogHeader> header = find(CatalogKeys.create(Table.HEADER), CatalogHeader.parser());
    int formatVersion = header.map(CatalogHeader::getFormatVersion).orElse(FORMAT_VERSION);
    if (formatVersion > FORMAT_VERSION) {
      throw new IllegalStateException(
          "The extent catalog has formatVersion=%d, but this program reads up to %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return header.orElse(INITIAL_HEADER);
  }

  /** Returns the highest session epoch that any slot has had. */
  public int getHighestSessionEpoch() {
    return scan(CatalogKeys.create(Table.SLOT), (key, value) -> parse(key, value, SlotRow.parser()))
        .stream()
        .mapToInt(SlotRow::getSessionEpoch)
        .max()
        .orElse(0);
  }

  /** Returns whether the extent of {@code fragment} exists, and has released none of its bytes. */
  public boolean isLive(Fragment fragment) {
    long endOffset = fragment.getOffset() + fragment.getLength();
    return findExtent(fragment.getExtentId())
        .filter(row -> Placements.belongsTo(fragment, row.getLocation()))
        .filter(row -> !row.getSealed() || endOffset <= row.getLength())
        .filter(
            row ->
                row.getReleasedBytes() == 0
                    || listReleasedRanges(fragment.getExtentId(), fragment.getOffset(), endOffset)
                        .isEmpty())
        .isPresent();
  }

  Optional<SlotRow> findSlot(int slot) {
    return find(CatalogKeys.create(Table.SLOT, slot), SlotRow.parser());
  }

  public Optional<SessionRow> findSession(long sessionId) {
    return find(CatalogKeys.create(Table.SESSION, sessionId), SessionRow.parser());
  }

  public boolean isSessionActive(long sessionId) {
    return findSession(sessionId).filter(session -> !session.getExpired()).isPresent();
  }

  public List<Long> listSessionIds() {
    return listLastNumbers(CatalogKeys.create(Table.SESSION), UNLIMITED);
  }

  public List<Long> listUnsettledExtentIds(long sessionId, int limit) {
    return listLastNumbers(CatalogKeys.create(Table.UNSETTLED, sessionId), limit);
  }

  public static byte[] createExtentKey(long extentId) {
    return CatalogKeys.create(Table.EXTENT, extentId);
  }

  public Optional<ExtentRow> findExtent(long extentId) {
    return find(createExtentKey(extentId), ExtentRow.parser());
  }

  /** Returns the rows of those of {@code extentIds} that exist. */
  public List<ExtentRow> findExtents(List<Long> extentIds) {
    return extentIds.stream().flatMap(extentId -> findExtent(extentId).stream()).toList();
  }

  public List<ExtentRow> listExtents(long startAfterExtentId, int limit) {
    return scan(
        CatalogKeys.create(Table.EXTENT),
        CatalogKeys.create(Table.EXTENT, startAfterExtentId + 1),
        limit,
        (key, value) -> parse(key, value, ExtentRow.parser()));
  }

  /** Returns the first offset from {@code startOffset} on that is not released. */
  public long findFirstLiveOffset(long extentId, long startOffset) {
    long offset = startOffset;
    try (KeyValueCursor cursor =
        store.openCursor(
            CatalogKeys.create(Table.RELEASED, extentId, offset + 1),
            CatalogKeys.create(Table.RELEASED, extentId + 1))) {
      for (; cursor.isValid(); cursor.next()) {
        ReleasedRange range = parseReleasedRange(cursor.getKey(), cursor.getValue());
        if (range.row().getOffset() > offset) {
          break;
        }
        offset = range.endOffset();
      }
    }
    return offset;
  }

  public List<Long> listFlaggedExtentIds(ExtentFlag flag, long startAfterExtentId, int limit) {
    return scan(
        CatalogKeys.create(Table.FLAGGED, flag.ordinal()),
        CatalogKeys.create(Table.FLAGGED, flag.ordinal(), startAfterExtentId + 1),
        limit,
        (key, _) -> CatalogKeys.getLastNumber(key));
  }

  public List<ExtentRow> listFlaggedExtents(ExtentFlag flag) {
    return findExtents(listFlaggedExtentIds(flag, 0, UNLIMITED));
  }

  public long countFlaggedExtents(ExtentFlag flag) {
    return getUsage(CatalogKeys.create(Table.FLAG_COUNT, flag.ordinal())).getCount();
  }

  /** Returns the tasks after {@code startAfter} that are due at or before {@code endMillis}. */
  public List<TaskKey> listTasks(TaskKey startAfter, long endMillis, int limit) {
    return scanRange(
        CatalogKeys.create(Table.TASK, startAfter.dueMillis(), startAfter.extentId() + 1),
        CatalogKeys.create(Table.TASK, Math.max(endMillis, startAfter.dueMillis()) + 1),
        limit,
        (key, _) -> new TaskKey(CatalogKeys.getNumber(key, 0), CatalogKeys.getNumber(key, 1)));
  }

  /** Returns the replicas on a node that rows refer to. */
  public List<ReplicaKey> listReferences(int nodeId, ReplicaKey startAfter, int limit) {
    return scan(
        CatalogKeys.create(Table.REFERENCE, nodeId),
        CatalogKeys.create(
            Table.REFERENCE, nodeId, startAfter.getExtentId(), startAfter.getReplicaId() + 1),
        limit,
        (key, _) ->
            Placements.createKey(CatalogKeys.getNumber(key, 1), CatalogKeys.getNumber(key, 2)));
  }

  /** Returns the pending extents in {@code region} that were sealed first. */
  public List<ExtentRow> listOldestPendingExtents(String region, int limit) {
    return findExtents(listLastNumbers(CatalogKeys.create(Table.PENDING, region), limit));
  }

  /** Returns the count and live bytes of sealed extents, for each region but the home region. */
  public Map<String, UsageRow> getPendingUsageByRegion() {
    return toMap(
        scan(
            CatalogKeys.create(Table.REGION_USAGE),
            (key, value) ->
                Map.entry(CatalogKeys.getRegion(key), parse(key, value, UsageRow.parser()))));
  }

  /** Returns the count and size of referenced replicas, for each node that has any. */
  public Map<Integer, UsageRow> getUsageByNodeId() {
    return toMap(
        scan(
            CatalogKeys.create(Table.NODE_USAGE),
            (key, value) ->
                Map.entry(
                    (int) CatalogKeys.getLastNumber(key), parse(key, value, UsageRow.parser()))));
  }

  public UsageRow getNodeUsage(int nodeId) {
    return getUsage(CatalogKeys.create(Table.NODE_USAGE, nodeId));
  }

  /** Returns what a rewrite keeps: all but the ranges whose grace ended by {@code cutoffMillis}. */
  public List<ByteRange> listRetainedRanges(long extentId, long length, long cutoffMillis) {
    List<ByteRange> retained = new ArrayList<>();
    long offset = 0;
    for (ReleasedRange range : listReleasedRanges(extentId)) {
      if (range.row().getDropAfterMillis() <= cutoffMillis) {
        if (range.row().getOffset() > offset) {
          retained.add(Placements.createRange(offset, range.row().getOffset() - offset));
        }
        offset = range.endOffset();
      }
    }
    if (offset < length) {
      retained.add(Placements.createRange(offset, length - offset));
    }
    return retained;
  }

  /** Returns what the rewrite of {@code lease} copies. */
  public List<ByteRange> listRewrittenRanges(ExtentRow row, TaskLease lease) {
    List<ByteRange> retained =
        listRetainedRanges(ExtentRows.getId(row), row.getLength(), lease.getCutoffMillis());
    return row.getLostOffset() == 0 ? retained : ByteRanges.clip(retained, 0, row.getLostOffset());
  }

  List<ReleasedRange> listReleasedRanges(long extentId) {
    return scan(CatalogKeys.create(Table.RELEASED, extentId), CatalogReader::parseReleasedRange);
  }

  /** Returns the released intervals that overlap {@code [offset, endOffset)}. */
  List<ReleasedRange> listReleasedRanges(long extentId, long offset, long endOffset) {
    List<ReleasedRange> overlapping = new ArrayList<>();
    try (KeyValueCursor cursor =
        store.openCursor(
            CatalogKeys.create(Table.RELEASED, extentId, offset + 1),
            CatalogKeys.create(Table.RELEASED, extentId + 1))) {
      for (; cursor.isValid(); cursor.next()) {
        ReleasedRange range = parseReleasedRange(cursor.getKey(), cursor.getValue());
        if (range.row().getOffset() >= endOffset) {
          break;
        }
        overlapping.add(range);
      }
    }
    return overlapping;
  }

  UsageRow getUsage(byte[] key) {
    return find(key, UsageRow.parser()).orElse(UsageRow.getDefaultInstance());
  }

  private static ReleasedRange parseReleasedRange(byte[] key, byte[] value) {
    return new ReleasedRange(
        CatalogKeys.getLastNumber(key), parse(key, value, ReleasedRangeRow.parser()));
  }

  private static <K, V> Map<K, V> toMap(List<Map.Entry<K, V>> entries) {
    Map<K, V> map = new LinkedHashMap<>();
    entries.forEach(entry -> map.put(entry.getKey(), entry.getValue()));
    return map;
  }

  private List<Long> listLastNumbers(byte[] prefix, int limit) {
    return scan(prefix, prefix, limit, (key, _) -> CatalogKeys.getLastNumber(key));
  }

  private <T> List<T> scan(byte[] prefix, BiFunction<byte[], byte[], T> decode) {
    return scan(prefix, prefix, UNLIMITED, decode);
  }

  private <T> List<T> scan(
      byte[] prefix, byte[] startKey, int limit, BiFunction<byte[], byte[], T> decode) {
    return scanRange(startKey, Keys.getPrefixEnd(prefix), limit, decode);
  }

  private <T> List<T> scanRange(
      byte[] startKey, byte[] endKey, int limit, BiFunction<byte[], byte[], T> decode) {
    List<T> items = new ArrayList<>();
    try (KeyValueCursor cursor = store.openCursor(startKey, endKey)) {
      for (; items.size() < limit && cursor.isValid(); cursor.next()) {
        items.add(decode.apply(cursor.getKey(), cursor.getValue()));
      }
    }
    return items;
  }

  private <T> Optional<T> find(byte[] key, Parser<T> parser) {
    return Optional.ofNullable(store.get(key)).map(value -> parse(key, value, parser));
  }

  private static <T> T parse(byte[] key, byte[] value, Parser<T> parser) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Corrupt row at key=" + HexFormat.of().formatHex(key), e);
    }
  }
}

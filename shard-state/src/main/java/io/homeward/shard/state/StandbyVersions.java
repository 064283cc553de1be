package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.index.VersionCopy;
import io.homeward.shard.api.IndexException;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes the versions of a standby's keys equal to the source's, and gives them their own bytes. */
final class StandbyVersions {
  /** Stands for a part that a later batch brings. */
  static final byte[] ABSENT_PART =
      SegmentRow.newBuilder().setOffset(Long.MAX_VALUE).build().toByteArray();

  private final NumberAllocator numbers;
  private final RangeOwnership ownership;
  private final ObjectChanges changes;

  StandbyVersions(NumberAllocator numbers, RangeOwnership ownership, ObjectChanges changes) {
    this.numbers = numbers;
    this.ownership = ownership;
    this.changes = changes;
  }

  /**
   * Afterwards the key's newest version is that of the source's snapshot, whatever it was before.
   */
  void applyUpdate(
      KeyValueBatch batch, WriteTime time, long bucketId, long attachment, KeyUpdate update) {
    String key = update.getKey();
    if (update.getVersionsCount() == 0) {
      destroyNewestWhile(batch, time, bucketId, key, _ -> true);
    }
    for (int index = 0; index < update.getVersionsCount(); index++) {
      VersionCopy copy = update.getVersions(index);
      ObjectRow row =
          Rows.parseRow(ObjectRow.parser(), copy.getRow().toByteArray()).toBuilder()
              .setAttachment(attachment)
              .build();
      KeyRows rows =
          index == 0
              ? destroyNewestWhile(
                  batch, time, bucketId, key, newest -> getVersion(newest) > getVersion(row))
              : KeyRows.read(batch, bucketId, key);
      ObjectRow stored = putVersion(batch, time, rows, row);
      addParts(batch, time, bucketId, key, stored, copy);
    }
    for (long version : update.getDestroyedVersionsList()) {
      KeyRows rows = KeyRows.read(batch, bucketId, key);
      destroyVersion(batch, time, rows, rows.findByNumber(version));
    }
  }

  /** Destroys {@code version} of {@code key} if no stream of {@code attachment} has written it. */
  void destroyIfStale(
      KeyValueBatch batch,
      WriteTime time,
      long bucketId,
      long attachment,
      String key,
      long version) {
    Predicate<ObjectRow> isStale = row -> row.getAttachment() != attachment;
    // A stale predecessor must not move to the object table, which the sweep may have passed.
    KeyRows rows = destroyNewestWhile(batch, time, bucketId, key, isStale);
    ObjectRow row = rows.findByNumber(version);
    if (row != null && isStale.test(row)) {
      destroyVersion(batch, time, rows, row);
    }
  }

  /**
   * Gives the fragments of {@code put} to the version or part that awaits them, if it still does.
   */
  CommandResult storeAwaitedBytes(
      KeyValueBatch batch, WriteTime time, long bucketId, PutObject put) {
    AwaitedRow awaited = AwaitedBytes.findRow(batch, bucketId, put.getAwaitedNumber());
    if (awaited == null
        || !awaited.getKey().equals(put.getKey())
        || AwaitedBytes.getLength(awaited) != put.getInfo().getSize()
        || (awaited.getIsEncrypted() && put.hasSecret())) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_PRECONDITION_FAILED,
          "No version awaits these bytes as awaitedNumber=" + put.getAwaitedNumber());
    }
    KeyRows key = KeyRows.read(batch, bucketId, awaited.getKey());
    ObjectRow row =
        Objects.requireNonNull(
            key.findByNumber(awaited.getVersion()), "An awaited row has no version");
    if (awaited.hasPartIndex()) {
      SegmentRow.Builder part =
          ObjectTable.getSegment(batch, row, awaited.getPartIndex()).toBuilder()
              .clearAwaitedNumber()
              .addAllFragments(put.getFragmentsList());
      if (put.hasSecret()) {
        part.setSecret(put.getSecret()).setIsSecretLocal(true);
      }
      batch.put(RowKeys.createSegmentKey(row, awaited.getPartIndex()), part.build().toByteArray());
    } else {
      ObjectRow.Builder filled = row.toBuilder().clearAwaitedNumber();
      if (put.hasSecret()) {
        filled.setSecret(put.getSecret()).setIsSecretLocal(true);
      }
      List<SegmentRow> segments = ObjectTable.addFragments(filled, put.getFragmentsList());
      if (!segments.isEmpty()) {
        filled.setSegmentCount(segments.size()).setSegmentNumber(numbers.allocateNumber(batch));
        ObjectTable.putSegments(batch, filled.getSegmentNumber(), segments);
      }
      replaceVersion(batch, time, key, row, filled.build());
    }
    ownership.acquireRanges(batch, put.getFragmentsList());
    AwaitedBytes.deleteRow(batch, bucketId, awaited);
    return CommandResult.getDefaultInstance();
  }

  /** Returns {@code copy} as it is stored. */
  ObjectRow putVersion(KeyValueBatch batch, WriteTime time, KeyRows key, ObjectRow copy) {
    ObjectRow newest = findNewest(key);
    ObjectRow local =
        newest == null || getVersion(newest) < getVersion(copy)
            ? null
            : key.findByNumber(getVersion(copy));
    if (local != null) {
      ObjectRow row = VersionCopies.keepLocalBytes(copy, local).build();
      if (!row.equals(local)) {
        replaceVersion(batch, time, key, local, row);
      }
      return row;
    }
    ObjectRow row = awaitBytes(batch, time, key, copy);
    // A key has one null version, so the source has destroyed any other.
    boolean isNull = !row.getInfo().getHasVersionId();
    ObjectRow destroyed = isNull ? key.findNoncurrentNullVersion() : null;
    KeyState after;
    if (newest != null && getVersion(newest) > getVersion(row)) {
      after = new KeyState(newest, row);
    } else {
      after =
          new KeyState(
              row, isNull && newest != null && !newest.getInfo().getHasVersionId() ? null : newest);
    }
    changes.applyObjectChange(batch, time, key, new KeyState(newest, destroyed), after);
    return row;
  }

  ObjectRow awaitBytes(KeyValueBatch batch, WriteTime time, KeyRows key, ObjectRow copy) {
    ObjectRow.Builder row = copy.toBuilder().clearFragments();
    if (copy.getSegmentCount() > 0) {
      // Versions are counters of the source's shards, so two of them may be equal here.
      ObjectRow numbered = row.setSegmentNumber(numbers.allocateNumber(batch)).build();
      for (int index = 0; index < copy.getSegmentCount(); index++) {
        batch.put(RowKeys.createSegmentKey(numbered, index), ABSENT_PART);
      }
      return numbered;
    }
    var awaited =
        AwaitedRow.newBuilder()
            .setKey(key.getKey())
            .setVersion(getVersion(copy))
            .addAllFragments(copy.getFragmentsList())
            .setIsEncrypted(copy.hasSecret());
    return row.setAwaitedNumber(queueBytes(batch, time, key.getBucketId(), awaited)).build();
  }

  void addParts(
      KeyValueBatch batch,
      WriteTime time,
      long bucketId,
      String key,
      ObjectRow row,
      VersionCopy copy) {
    for (int offset = 0; offset < copy.getPartsCount(); offset++) {
      int index = copy.getFirstPartIndex() + offset;
      if (ObjectTable.getSegment(batch, row, index).hasPart()) {
        continue;
      }
      SegmentRow part = Rows.parseRow(SegmentRow.parser(), copy.getParts(offset).toByteArray());
      var awaited =
          AwaitedRow.newBuilder()
              .setKey(key)
              .setVersion(getVersion(row))
              .setPartIndex(index)
              .addAllFragments(part.getFragmentsList())
              .setIsEncrypted(part.hasSecret());
      batch.put(
          RowKeys.createSegmentKey(row, index),
          part.toBuilder()
              .clearFragments()
              .setAwaitedNumber(queueBytes(batch, time, bucketId, awaited))
              .build()
              .toByteArray());
    }
  }

  /** Returns the row's number, or 0 if it has no bytes. */
  private long queueBytes(
      KeyValueBatch batch, WriteTime time, long bucketId, AwaitedRow.Builder awaited) {
    if (awaited.getFragmentsCount() > 0) {
      AwaitedBytes.addRow(
          batch,
          bucketId,
          awaited
              .setNumber(numbers.allocateNumber(batch))
              .setQueuedMillis(time.nowMillis())
              .build());
    }
    return awaited.getNumber();
  }

  void replaceVersion(
      KeyValueBatch batch, WriteTime time, KeyRows key, ObjectRow before, ObjectRow after) {
    changes.applyObjectChange(batch, time, key, createState(key, before), createState(key, after));
  }

  private static KeyState createState(KeyRows key, ObjectRow row) {
    return key.isNewest(row) ? new KeyState(row, null) : new KeyState(findNewest(key), row);
  }

  /** Returns the rows that remain. */
  private KeyRows destroyNewestWhile(
      KeyValueBatch batch,
      WriteTime time,
      long bucketId,
      String key,
      Predicate<ObjectRow> condition) {
    while (true) {
      KeyRows rows = KeyRows.read(batch, bucketId, key);
      ObjectRow newest = findNewest(rows);
      if (newest == null || !condition.test(newest)) {
        return rows;
      }
      destroyVersion(batch, time, rows, newest);
    }
  }

  /** Unlike in a primary, a predecessor takes over unchanged: the source sends its new dates. */
  private void destroyVersion(
      KeyValueBatch batch, WriteTime time, KeyRows key, @Nullable ObjectRow row) {
    if (row == null) {
      return;
    }
    if (key.isNewest(row)) {
      ObjectRow predecessor = key.findPredecessor(row);
      changes.applyObjectChange(
          batch, time, key, new KeyState(row, predecessor), new KeyState(predecessor, null));
    } else {
      changes.applyObjectChange(
          batch, time, key, createState(key, row), new KeyState(findNewest(key), null));
    }
  }

  /** A key's head row has its newest marker without the attachment. */
  static @Nullable ObjectRow findNewest(KeyRows key) {
    ObjectRow newest = key.findNewest();
    return newest == null ? null : key.findByNumber(getVersion(newest));
  }

  static long getVersion(ObjectRow row) {
    return row.getInfo().getVersion();
  }
}

package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.index.VersionCopy;
import io.homeward.protocol.index.VersionRecovery;
import io.homeward.protocol.index.VersionRepair;
import io.homeward.protocol.storage.Fragment;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Takes single versions from the bucket's other home, outside the stream: for a standby that has
 * lost bytes, and for a primary that lacks writes of its predecessor. Their bytes are then awaited.
 * Applying a command twice changes nothing.
 */
record VersionImports(StandbyVersions versions, RangeOwnership ownership) {
  /**
   * The primary had each version when it exported it. If it has destroyed one since, it holds the
   * ranges until this shard has destroyed it too.
   */
  void repairVersions(KeyValueBatch batch, WriteTime time, long bucketId, VersionRepair repair) {
    Set<Long> damagedIds = Set.copyOf(repair.getDamagedExtentIdsList());
    Predicate<Fragment> isDamaged = fragment -> damagedIds.contains(fragment.getExtentId());
    Set<Long> obsoleteNumbers = Set.copyOf(repair.getObsoleteAwaitedNumbersList());
    for (KeyUpdate update : repair.getUpdatesList()) {
      ObjectRow source = parseRow(update);
      KeyRows key = KeyRows.read(batch, bucketId, update.getKey());
      ObjectRow local = key.findByNumber(StandbyVersions.getVersion(source));
      if (local != null && VersionCopies.countParts(local) > 0) {
        discardDamagedParts(
            batch, bucketId, local, update.getVersions(0), isDamaged, obsoleteNumbers);
        versions.addParts(batch, time, bucketId, update.getKey(), local, update.getVersions(0));
      } else if (local != null
          && (obsoleteNumbers.contains(local.getAwaitedNumber())
              || ObjectTable.readAllFragments(batch, local).stream().anyMatch(isDamaged))) {
        replaceBytes(batch, time, key, local, source);
      }
    }
  }

  /**
   * Each version keeps its number, which is below those of all writes since the failover. So it
   * becomes current only if the key has no later version, and replaces no later null version. It
   * stays absent if a client has deleted it since.
   */
  void recoverVersions(
      KeyValueBatch batch,
      WriteTime time,
      long bucketId,
      BucketSettings settings,
      VersionRecovery recovery) {
    ChangeCause objectCause =
        recovery.getMatchesAnyCreationRule()
            ? ChangeCause.CHANGE_CAUSE_RECOVERY
            : ChangeCause.CHANGE_CAUSE_PUT;
    for (KeyUpdate update : recovery.getUpdatesList()) {
      ObjectRow source = parseRow(update);
      long number = StandbyVersions.getVersion(source);
      KeyRows key = KeyRows.read(batch, bucketId, update.getKey());
      ObjectRow stored = key.findByNumber(number);
      if (stored == null
          && update.getVersions(0).getFirstPartIndex() == 0
          && (source.getInfo().getHasVersionId() || !key.hasNullVersionAbove(number))
          && !DeletionTombstones.isDeleted(
              batch, bucketId, settings, update.getKey(), source.getInfo())) {
        stored = insertVersion(batch, time, key, source, objectCause);
      }
      if (stored != null) {
        versions.addParts(batch, time, bucketId, update.getKey(), stored, update.getVersions(0));
      }
    }
  }

  private void discardDamagedParts(
      KeyValueBatch batch,
      long bucketId,
      ObjectRow local,
      VersionCopy copy,
      Predicate<Fragment> isDamaged,
      Set<Long> obsoleteNumbers) {
    for (int offset = 0; offset < copy.getPartsCount(); offset++) {
      int index = copy.getFirstPartIndex() + offset;
      SegmentRow part = ObjectTable.getSegment(batch, local, index);
      if (obsoleteNumbers.contains(part.getAwaitedNumber())
          || part.getFragmentsList().stream().anyMatch(isDamaged)) {
        ownership.releaseRanges(batch, part.getFragmentsList());
        AwaitedBytes.deleteRow(batch, bucketId, part.getAwaitedNumber());
        batch.put(RowKeys.createSegmentKey(local, index), StandbyVersions.ABSENT_PART);
      }
    }
  }

  /**
   * The bytes come with the source's secret, which differs if either home has encrypted plaintext.
   */
  private void replaceBytes(
      KeyValueBatch batch, WriteTime time, KeyRows key, ObjectRow local, ObjectRow source) {
    ownership.releaseRanges(batch, ObjectTable.readAllFragments(batch, local));
    AwaitedBytes.deleteRow(batch, key.getBucketId(), local.getAwaitedNumber());
    for (int index = 0; index < local.getSegmentCount(); index++) {
      batch.delete(RowKeys.createSegmentKey(local, index));
    }
    // The stream may have brought a later info than the export has.
    ObjectRow copy =
        source.toBuilder().setInfo(local.getInfo()).setAttachment(local.getAttachment()).build();
    versions.replaceVersion(batch, time, key, local, versions.awaitBytes(batch, time, key, copy));
  }

  /**
   * Returns {@code source} as it is stored. Conditions and lifecycle rules need both versions'
   * dates.
   */
  private ObjectRow insertVersion(
      KeyValueBatch batch, WriteTime time, KeyRows key, ObjectRow source, ChangeCause objectCause) {
    ObjectRow newest = StandbyVersions.findNewest(key);
    if (newest != null && StandbyVersions.getVersion(newest) > StandbyVersions.getVersion(source)) {
      return versions.putVersion(
          batch, time, key, ModificationDates.markSuperseded(source, newest));
    }
    // A subscriber's last event of the key must describe its current version.
    ChangeCause cause =
        source.getInfo().getIsDeleteMarker()
            ? ChangeCause.CHANGE_CAUSE_DELETE
            : source.getInfo().getPartCount() > 0
                ? ChangeCause.CHANGE_CAUSE_COMPLETE_UPLOAD
                : objectCause;
    ObjectRow stored =
        versions.putVersion(
            batch,
            time.withCause(cause),
            key,
            ModificationDates.markRestored(
                source, Objects.requireNonNullElse(newest, source), time));
    KeyRows changed = KeyRows.read(batch, key.getBucketId(), key.getKey());
    ObjectRow previous =
        newest == null ? null : changed.findByNumber(StandbyVersions.getVersion(newest));
    if (previous != null) {
      versions.replaceVersion(
          batch, time, changed, previous, ModificationDates.markSuperseded(previous, stored));
    }
    return stored;
  }

  private static ObjectRow parseRow(KeyUpdate update) {
    return Rows.parseRow(ObjectRow.parser(), update.getVersions(0).getRow().toByteArray());
  }
}

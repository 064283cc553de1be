package io.homeward.shard.state;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.index.VersionCopy;

/**
 * Converts a version's rows to the form that is equal in both homes, apart from its fragments. It
 * clears only the fields that belong to one shard, so any other field reaches the standby.
 */
final class VersionCopies {
  /** Once a message has this size, it takes no further version or part. */
  static final int MAX_PAGE_BYTES = 512 << 10;

  private VersionCopies() {}

  /** Returns {@code row} with all fragments of a put. A multipart object's are in its parts. */
  static ObjectRow exportRow(KeyValueReader store, long bucketId, ObjectRow row) {
    ObjectRow.Builder copy = clearLocalFields(row);
    if (countParts(row) == 0) {
      copy.addAllFragments(ObjectTable.readAllFragments(store, row))
          .addAllFragments(AwaitedBytes.readFragments(store, bucketId, row.getAwaitedNumber()));
    }
    return copy.build();
  }

  private static SegmentRow exportPart(
      KeyValueReader store, long bucketId, ObjectRow row, int index) {
    SegmentRow part = ObjectTable.getSegment(store, row, index);
    return part.toBuilder()
        .clearAwaitedNumber()
        .addAllFragments(AwaitedBytes.readFragments(store, bucketId, part.getAwaitedNumber()))
        .build();
  }

  /** Returns {@code copy} with the bytes that {@code local}, its predecessor, has or awaits. */
  static ObjectRow.Builder keepLocalBytes(ObjectRow copy, ObjectRow local) {
    ObjectRow.Builder row =
        copy.toBuilder()
            .clearFragments()
            .addAllFragments(local.getFragmentsList())
            .setSegmentCount(local.getSegmentCount())
            .setSegmentNumber(local.getSegmentNumber())
            .setAwaitedNumber(local.getAwaitedNumber())
            .setIsSecretLocal(local.getIsSecretLocal());
    return local.hasSecret() ? row.setSecret(local.getSecret()) : row.clearSecret();
  }

  static long computeDigest(KeyValueReader store, ObjectRow row) {
    ObjectRow.Builder content = clearLocalFields(row);
    if (row.getIsSecretLocal()) {
      content.clearSecret().clearIsSecretLocal();
    }
    Hasher hasher = Hashing.sha256().newHasher().putBytes(content.build().toByteArray());
    for (int index = 0; index < countParts(row); index++) {
      SegmentRow.Builder part =
          ObjectTable.getSegment(store, row, index).toBuilder()
              .clearFragments()
              .clearAwaitedNumber();
      if (part.getIsSecretLocal()) {
        part.clearSecret().clearIsSecretLocal();
      }
      hasher.putBytes(part.build().toByteArray());
    }
    return hasher.hash().asLong();
  }

  /** Returns whether later batches have yet to bring some parts of {@code row}. */
  static boolean lacksParts(KeyValueReader store, ObjectRow row) {
    return row.getSegmentNumber() != 0
        && countParts(row) > 0
        && !ObjectTable.getSegment(store, row, row.getSegmentCount() - 1).hasPart();
  }

  /**
   * Adds the parts that {@code copy} starts at until they have {@code maxBytes}, and at least one.
   * Returns their size.
   */
  static int addParts(
      KeyValueReader store, long bucketId, ObjectRow row, VersionCopy.Builder copy, int maxBytes) {
    int byteCount = 0;
    while (getEndPartIndex(copy) < countParts(row)
        && (byteCount < maxBytes || copy.getPartsCount() == 0)) {
      ByteString part = exportPart(store, bucketId, row, getEndPartIndex(copy)).toByteString();
      copy.addParts(part);
      byteCount += part.size();
    }
    return byteCount;
  }

  static int getEndPartIndex(VersionCopy.Builder copy) {
    return copy.getFirstPartIndex() + copy.getPartsCount();
  }

  /** Returns the number of segment rows that are parts. */
  static int countParts(ObjectRow row) {
    return row.getInfo().getPartCount() == 0 ? 0 : row.getSegmentCount();
  }

  private static ObjectRow.Builder clearLocalFields(ObjectRow row) {
    return row.toBuilder()
        .clearFragments()
        .setSegmentCount(countParts(row))
        .clearSegmentNumber()
        .clearAwaitedNumber()
        .clearAttachment();
  }
}

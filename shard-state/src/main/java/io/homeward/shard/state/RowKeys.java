package io.homeward.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.homeward.protocol.index.ObjectRow;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of a shard's rows. The first byte names the table, and numbers are big-endian. The
 * extent catalog's tables start at 0x80.
 */
final class RowKeys {
  /** To a ShardHeader. */
  static final byte HEADER = 0x01;

  /** To the next unused number, from which versions, upload ids and release sequences come. */
  static final byte COUNTER = 0x02;

  /** Bucket id and object key, to an ObjectRow. */
  static final byte OBJECT = 0x03;

  /** Version and segment index, to a SegmentRow. */
  static final byte SEGMENT = 0x04;

  /** Extent id and offset, to a ByteRange with only its length. */
  static final byte OWNER = 0x05;

  /** Upload number, to an UploadRow. */
  static final byte UPLOAD = 0x06;

  /** Bucket id, shifted object key, 0x00 and upload id, to an UploadInfo without metadata. */
  static final byte UPLOAD_LISTING = 0x07;

  /** Upload number and part number, to a SegmentRow. */
  static final byte PART = 0x08;

  /** Gateway slot and request slot, to a ResultRow. */
  static final byte RESULT = 0x09;

  /** Gateway slot, to its highest fenced session epoch. */
  static final byte FENCE = 0x0A;

  /** Bucket id, to a BucketRow. */
  static final byte BUCKET = 0x0B;

  /** Catalog shard id and sequence, to a ReleaseRow. */
  static final byte RELEASE = 0x0C;

  /**
   * A 16-bit hash of an object's row key, to a DeletedDatesRow. The table byte alone, to the latest
   * modification time of all deleted objects.
   */
  static final byte DELETED_DATE = 0x0D;

  /** Bucket id, to the latest modification time of its deleted objects. */
  static final byte BUCKET_DATE = 0x0E;

  /**
   * Bucket id, shifted object key, 0x00 and inverted version, to the ObjectRow of a noncurrent
   * version or of a delete marker.
   */
  static final byte VERSION = 0x10;

  /** Bucket id and object key, to a VersionHeadRow. */
  static final byte VERSION_HEAD = 0x11;

  /** Bucket id, to its BucketSettings. */
  static final byte BUCKET_SETTINGS = 0x12;

  /** Bucket id, to its BucketUsage. */
  static final byte USAGE = 0x13;

  /** To the row key from which object rows are not yet counted in the usage. */
  static final byte USAGE_CURSOR = 0x14;

  /** Bucket id and subscriber id, to a Subscription. */
  static final byte SUBSCRIPTION = 0x15;

  /** Bucket id, subscriber id and sequence, to a ChangeRow. */
  static final byte CHANGE = 0x16;

  /** Bucket id, to an ExpiryProgress. */
  static final byte EXPIRY_PROGRESS = 0x18;

  /** To a ResumeHistory. */
  static final byte RESUME_HISTORY = 0x20;

  /** Standby bucket id, to a StandbyRow. */
  static final byte STANDBY = 0x30;

  /** Standby bucket id and number, to an AwaitedRow. */
  static final byte AWAITED = 0x31;

  /** Standby bucket id, to its AwaitedTotals. */
  static final byte AWAITED_TOTALS = 0x32;

  /** Bucket id, subscriber id and number, to a ReleaseRow that waits for the standby. */
  static final byte HELD_RELEASE = 0x33;

  /** Bucket id, to a MissedFailoverRow. */
  static final byte MISSED_FAILOVER = 0x38;

  /** Bucket id, failover generation and a hash of a deleted version, to nothing. */
  static final byte DELETION_TOMBSTONE = 0x39;

  /** The size of a table byte and one number. */
  static final int PREFIX_SIZE = 1 + Long.BYTES;

  private static final byte[] KEY_TERMINATOR = {0};

  private RowKeys() {}

  static byte[] createKey(byte table) {
    return new byte[] {table};
  }

  static byte[] createKey(byte table, long number) {
    return ByteBuffer.allocate(PREFIX_SIZE).put(table).putLong(number).array();
  }

  static byte[] createKey(byte table, long firstNumber, long secondNumber) {
    return ByteBuffer.allocate(PREFIX_SIZE + Long.BYTES)
        .put(table)
        .putLong(firstNumber)
        .putLong(secondNumber)
        .array();
  }

  static long getFirstNumber(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getLong(1);
  }

  static long getSecondNumber(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getLong(PREFIX_SIZE);
  }

  static byte[] createObjectKey(long bucketId, String key) {
    return Bytes.concat(createKey(OBJECT, bucketId), key.getBytes(UTF_8));
  }

  static byte[] createSegmentKey(ObjectRow row, int index) {
    return createKey(
        SEGMENT,
        row.getSegmentNumber() != 0 ? row.getSegmentNumber() : row.getInfo().getVersion(),
        index);
  }

  static String getObjectKey(byte[] rowKey) {
    return new String(rowKey, PREFIX_SIZE, rowKey.length - PREFIX_SIZE, UTF_8);
  }

  /** Returns what the listing keys of all uploads under {@code keyPrefix} start with. */
  static byte[] createUploadListingPrefix(long bucketId, String keyPrefix) {
    return createShiftedPrefix(UPLOAD_LISTING, bucketId, keyPrefix);
  }

  static byte[] createUploadListingKey(long bucketId, String key, String uploadId) {
    return Bytes.concat(
        createUploadListingPrefix(bucketId, key), KEY_TERMINATOR, uploadId.getBytes(UTF_8));
  }

  /** Returns what the version rows of all keys under {@code keyPrefix} start with. */
  static byte[] createVersionPrefix(long bucketId, String keyPrefix) {
    return createShiftedPrefix(VERSION, bucketId, keyPrefix);
  }

  /** Returns what the version rows of exactly {@code key} start with. */
  static byte[] createKeyVersionsPrefix(long bucketId, String key) {
    return Bytes.concat(createVersionPrefix(bucketId, key), KEY_TERMINATOR);
  }

  /** The inversion sorts a key's newest version first. */
  static byte[] createVersionKey(long bucketId, String key, long version) {
    return Bytes.concat(
        createVersionPrefix(bucketId, key), KEY_TERMINATOR, Longs.toByteArray(~version));
  }

  /** Returns the object key, in UTF-8, of a row of the version table. */
  static byte[] getVersionedKeyBytes(byte[] rowKey) {
    int end = rowKey.length - KEY_TERMINATOR.length - Long.BYTES;
    return shiftBytes(Arrays.copyOfRange(rowKey, PREFIX_SIZE, end), -1);
  }

  static String getVersionedKey(byte[] rowKey) {
    return new String(getVersionedKeyBytes(rowKey), UTF_8);
  }

  static byte[] createVersionHeadKey(long bucketId, String key) {
    return Bytes.concat(createKey(VERSION_HEAD, bucketId), key.getBytes(UTF_8));
  }

  /** Adding 1 to each byte keeps the order and frees 0x00 as a terminator: UTF-8 has no 0xFF. */
  private static byte[] createShiftedPrefix(byte table, long bucketId, String keyPrefix) {
    return Bytes.concat(createKey(table, bucketId), shiftBytes(keyPrefix.getBytes(UTF_8), 1));
  }

  private static byte[] shiftBytes(byte[] bytes, int increment) {
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (bytes[i] + increment);
    }
    return bytes;
  }
}

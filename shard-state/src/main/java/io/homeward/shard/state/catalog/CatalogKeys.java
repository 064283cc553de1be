package io.homeward.shard.state.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * The catalog's keys in a shard's store: a table byte, then big-endian 64-bit numbers. Values are
 * messages of extents.proto. UNSETTLED, and the tables from TASK on, are functions of the extent
 * rows.
 *
 * <p>An extent id is the shard id in its high 16 bits and a number from the header's counter, which
 * also gives replica and lease ids. From the first resume on, extents have their own counter.
 */
final class CatalogKeys {
  /** The first byte of a key is {@code 0x80} plus the ordinal, so the order is a stored format. */
  enum Table {
    /** To a CatalogHeader: format version 1, counters and the minimum session epoch. */
    HEADER,
    /** Gateway slot, to a SlotRow. */
    SLOT,
    /** Session id, to a SessionRow. */
    SESSION,
    /** Session id and extent id. */
    UNSETTLED,
    /** Extent id, to an ExtentRow. */
    EXTENT,
    /** Extent id and end offset, to a ReleasedRangeRow. */
    RELEASED,
    /** Due time and extent id: the durable task queue. */
    TASK,
    /** Node id, extent id and replica id: the node index. */
    REFERENCE,
    /** Region, seal time and extent id. */
    PENDING,
    /** Region, to a UsageRow of its pending bytes. */
    REGION_USAGE,
    /** Node id, to a UsageRow of its replicas. */
    NODE_USAGE,
    /** An {@link ExtentFlag} and an extent id. */
    FLAGGED,
    /** An {@link ExtentFlag}, to the number of its extents. */
    FLAG_COUNT
  }

  private static final int FIRST_TABLE_BYTE = 0x80;

  private CatalogKeys() {}

  /** Returns a key, or with fewer numbers a prefix. */
  static byte[] create(Table table, long... numbers) {
    return create(table, new byte[0], numbers);
  }

  /** Returns a key whose numbers follow a zero-terminated region name. */
  static byte[] create(Table table, String region, long... numbers) {
    return create(table, (region + '\0').getBytes(UTF_8), numbers);
  }

  private static byte[] create(Table table, byte[] name, long... numbers) {
    ByteBuffer key = ByteBuffer.allocate(1 + name.length + numbers.length * Long.BYTES);
    key.put((byte) (FIRST_TABLE_BYTE + table.ordinal())).put(name);
    for (long number : numbers) {
      key.putLong(number);
    }
    return key.array();
  }

  /** Returns the number at {@code index} of a key without a region name. */
  static long getNumber(byte[] key, int index) {
    return ByteBuffer.wrap(key).getLong(1 + index * Long.BYTES);
  }

  static long getLastNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  /** Returns the region of a key without numbers. */
  static String getRegion(byte[] key) {
    return new String(key, 1, key.length - 2, UTF_8);
  }
}

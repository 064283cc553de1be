package io.homeward.shard.state.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * The catalog's keys in a shard's store: a table byte, then big-endian 64-bit numbers. The tables
 * are described in docs/relocation.md.
 */
final class CatalogKeys {
  /** The first byte of a key is {@code 0x80} plus the ordinal, so the order is a stored format. */
  enum Table {
    HEADER,
    SLOT,
    SESSION,
    UNSETTLED,
    EXTENT,
    RELEASED,
    TASK,
    REFERENCE,
    PENDING,
    REGION_USAGE,
    NODE_USAGE,
    FLAGGED,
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

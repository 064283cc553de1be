package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.util.CRC64;
import com.alipay.sofa.jraft.util.CrcUtil;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * JRaft's checksum of log entries, CRC-64/ECMA-182, computed eight bytes at a time instead of one.
 * JRaft computes it about a dozen times for each entry, mostly while a commit waits.
 */
final class SlicedCrc64 extends CRC64 {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int TABLE_LENGTH = 1 << Byte.SIZE;

  /** Table {@code n} has the checksum of each byte value, followed by {@code n} zero bytes. */
  private static final long[] TABLES = createTables();

  private long checksum;

  /** Makes JRaft use this class on the current thread. */
  @SuppressWarnings("unchecked") // The field is a ThreadLocal<CRC64>.
  static void install() {
    PrivateFields.readStaticField(CrcUtil.class, "CRC_64_THREAD_LOCAL", ThreadLocal.class)
        .set(new SlicedCrc64());
  }

  private static long[] createTables() {
    var tables = new long[Long.BYTES * TABLE_LENGTH];
    for (int value = 0; value < TABLE_LENGTH; value++) {
      var reference = new CRC64();
      reference.update(value);
      for (int zeroCount = 0; zeroCount < Long.BYTES; zeroCount++) {
        tables[zeroCount * TABLE_LENGTH + value] = reference.getValue();
        reference.update(0);
      }
    }
    return tables;
  }

  @Override
  public void update(byte value) {
    checksum = TABLES[((int) (checksum >>> 56) ^ value) & 0xFF] ^ (checksum << Byte.SIZE);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    int index = offset;
    for (; index <= offset + length - Long.BYTES; index += Long.BYTES) {
      long word = checksum ^ (long) LONGS.get(bytes, index);
      long next = 0;
      for (int zeroCount = 0; zeroCount < Long.BYTES; zeroCount++) {
        next ^=
            TABLES[zeroCount * TABLE_LENGTH + ((int) (word >>> (zeroCount * Byte.SIZE)) & 0xFF)];
      }
      checksum = next;
    }
    for (; index < offset + length; index++) {
      update(bytes[index]);
    }
  }

  @Override
  public long getValue() {
    return checksum;
  }

  @Override
  public void reset() {
    checksum = 0;
  }
}

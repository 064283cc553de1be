package io.homeward.objectapi;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Checksum;

/** CRC-64/NVME, which the JDK lacks, by the slicing-by-8 algorithm. */
final class Crc64Nvme implements Checksum {
  private static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;

  /** Entry {@code 256 * n + b} is the remainder of byte {@code b} followed by n zero bytes. */
  private static final long[] TABLE = createTable();

  private long state = -1;

  private static long[] createTable() {
    var table = new long[8 * 256];
    for (int value = 0; value < 256; value++) {
      long remainder = value;
      for (int bit = 0; bit < 8; bit++) {
        remainder = (remainder >>> 1) ^ (-(remainder & 1) & REFLECTED_POLYNOMIAL);
      }
      table[value] = remainder;
    }
    for (int index = 256; index < table.length; index++) {
      long previous = table[index - 256];
      table[index] = (previous >>> 8) ^ table[(int) previous & 0xff];
    }
    return table;
  }

  @Override
  public void update(int value) {
    state = (state >>> 8) ^ TABLE[((int) state ^ value) & 0xff];
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    update(ByteBuffer.wrap(bytes, offset, length));
  }

  @Override
  public void update(ByteBuffer buffer) {
    ByteOrder callerOrder = buffer.order();
    buffer.order(ByteOrder.LITTLE_ENDIAN);
    long remainder = state;
    int index = buffer.position();
    for (int lastWordIndex = buffer.limit() - 8; index <= lastWordIndex; index += 8) {
      long word = remainder ^ buffer.getLong(index);
      remainder =
          TABLE[7 * 256 + ((int) word & 0xff)]
              ^ TABLE[6 * 256 + ((int) (word >>> 8) & 0xff)]
              ^ TABLE[5 * 256 + ((int) (word >>> 16) & 0xff)]
              ^ TABLE[4 * 256 + ((int) (word >>> 24) & 0xff)]
              ^ TABLE[3 * 256 + ((int) (word >>> 32) & 0xff)]
              ^ TABLE[2 * 256 + ((int) (word >>> 40) & 0xff)]
              ^ TABLE[256 + ((int) (word >>> 48) & 0xff)]
              ^ TABLE[(int) (word >>> 56)];
    }
    state = remainder;
    buffer.position(index).order(callerOrder);
    while (buffer.hasRemaining()) {
      update(buffer.get());
    }
  }

  @Override
  public long getValue() {
    return ~state;
  }

  @Override
  public void reset() {
    state = -1;
  }
}

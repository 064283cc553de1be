package io.homeward.consensus.store;

import java.util.Arrays;

/** Bounds of key ranges. */
public final class Keys {
  /** The first byte of the keys that the consensus module keeps beside a state machine's. */
  public static final byte RESERVED_PREFIX = (byte) 0xFF;

  private Keys() {}

  /** Returns the lowest key above all unreserved keys that start with {@code prefix}. */
  public static byte[] getPrefixEnd(byte[] prefix) {
    for (int i = prefix.length - 1; i >= 0; i--) {
      if (prefix[i] != (byte) 0xFF) {
        byte[] end = Arrays.copyOf(prefix, i + 1);
        end[i]++;
        return end;
      }
    }
    return new byte[] {RESERVED_PREFIX};
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}

package io.homeward.shard.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads rows and decodes their values. */
final class Rows {
  private Rows() {}

  static <M> M parseRow(Parser<M> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw createCorruption(value, e);
    }
  }

  static IllegalStateException createCorruption(byte[] value, IOException cause) {
    return new IllegalStateException(
        "An index row of length=" + value.length + " is corrupt", cause);
  }

  /**
   * Returns a cursor over the keys with {@code prefix} from {@code startKey} on. Unlike a seek
   * after the opening, it passes no tombstone before {@code startKey}.
   */
  static KeyValueCursor openPrefixCursor(KeyValueReader store, byte[] prefix, byte[] startKey) {
    byte[] endKey = Keys.getPrefixEnd(prefix);
    byte[] firstKey = Arrays.compareUnsigned(startKey, prefix) < 0 ? prefix : startKey;
    return store.openCursor(
        Arrays.compareUnsigned(firstKey, endKey) < 0 ? firstKey : endKey, endKey);
  }

  static <M> @Nullable M findRow(KeyValueReader store, Parser<M> parser, byte[] rowKey) {
    byte[] value = store.get(rowKey);
    return value == null ? null : parseRow(parser, value);
  }
}

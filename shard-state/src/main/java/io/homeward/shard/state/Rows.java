package io.homeward.shard.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.homeward.consensus.store.KeyValueReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decodes the values of rows. */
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

  static <M> @Nullable M findRow(KeyValueReader store, Parser<M> parser, byte[] rowKey) {
    byte[] value = store.get(rowKey);
    return value == null ? null : parseRow(parser, value);
  }
}

package io.homeward.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * A message with bulk bytes that bypass protobuf. Whoever receives an envelope, as an argument or
 * as a result, owns {@code payload} and must release it or pass it on. An empty payload needs no
 * release.
 */
public record Envelope<M>(M message, ByteBuf payload) {
  /** The largest encoded message plus payload. */
  public static final int MAX_SIZE_BYTES = 32 << 20;

  public static <M> Envelope<M> of(M message) {
    return new Envelope<>(message, Unpooled.EMPTY_BUFFER);
  }
}

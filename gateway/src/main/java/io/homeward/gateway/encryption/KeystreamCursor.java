package io.homeward.gateway.encryption;

import io.homeward.common.PayloadAllocator;
import io.homeward.protocol.encryption.KeystreamRange;
import io.netty.buffer.ByteBuf;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decrypts a sequence of buffers by consecutive keystreams. Without any, they are plaintext. */
public final class KeystreamCursor {
  private final boolean isPlaintext;
  private final Iterator<KeystreamRange> keystreams;
  private @Nullable ContentCipher cipher;
  private long position;
  private long remainingLength;

  public KeystreamCursor(List<KeystreamRange> keystreams) {
    isPlaintext = keystreams.isEmpty();
    this.keystreams = keystreams.iterator();
  }

  /**
   * Takes ownership of {@code bytes}, and does not overwrite them, since a cache may share them.
   */
  public ByteBuf decryptBytes(ByteBuf bytes) {
    if (isPlaintext) {
      return bytes;
    }
    ByteBuf plaintext = PayloadAllocator.INSTANCE.directBuffer(bytes.readableBytes());
    try {
      while (bytes.isReadable()) {
        transferBytes(bytes, plaintext);
      }
      return plaintext;
    } catch (RuntimeException e) {
      plaintext.release();
      throw e;
    } finally {
      bytes.release();
    }
  }

  /** Transfers the bytes of one keystream. */
  private void transferBytes(ByteBuf source, ByteBuf target) {
    if (remainingLength == 0) {
      KeystreamRange next = keystreams.next();
      cipher = next.getKey().isEmpty() ? null : new ContentCipher(next.getKey());
      position = next.getPosition();
      remainingLength = next.getLength();
    }
    int length = (int) Math.min(remainingLength, source.readableBytes());
    if (cipher == null) {
      target.writeBytes(source, length);
    } else {
      cipher.transferBytes(position, source, target, length);
    }
    position += length;
    remainingLength -= length;
  }
}

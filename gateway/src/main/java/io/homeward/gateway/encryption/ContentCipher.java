package io.homeward.gateway.encryption;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.homeward.common.PayloadAllocator;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * AES-256-CTR under one key, with random access. The counter block is the big-endian index of the
 * 16-byte block, without a nonce, so a key must encrypt only one plaintext. Encryption and
 * decryption are the same operation. Immutable and thread-safe.
 */
public final class ContentCipher {
  public static final int KEY_BYTES = 32;

  private static final int BLOCK_BYTES = 16;

  /** Both arrays of an engine stay in the first-level cache. */
  private static final int SLICE_BYTES = 4 << 10;

  private static final ThreadLocal<Engine> ENGINES = ThreadLocal.withInitial(Engine::new);

  private final SecretKeySpec key;

  public ContentCipher(ByteString key) {
    checkArgument(key.size() == KEY_BYTES, "key has size=%s, not %s", key.size(), KEY_BYTES);
    this.key = new SecretKeySpec(key.toByteArray(), "AES");
  }

  /**
   * Does {@code target.writeBytes(source, length)}, and transforms the bytes on the way. The first
   * one is at {@code position} of the keystream.
   */
  public void transferBytes(long position, ByteBuf source, ByteBuf target, int length) {
    target.ensureWritable(length);
    transformBytes(position, source, source.readerIndex(), target, target.writerIndex(), length);
    source.skipBytes(length);
    target.writerIndex(target.writerIndex() + length);
  }

  /** Returns the transformed bytes in a new buffer, and releases {@code source}. */
  public ByteBuf transformToCopy(long position, ByteBuf source) {
    int length = source.readableBytes();
    ByteBuf target = PayloadAllocator.INSTANCE.directBuffer(length);
    transferBytes(position, source, target, length);
    source.release();
    return target;
  }

  /** Overwrites the readable bytes, which no one else may be reading. No index moves. */
  public void transformInPlace(long position, ByteBuf bytes) {
    int index = bytes.readerIndex();
    transformBytes(position, bytes, index, bytes, index, bytes.readableBytes());
  }

  ByteString getKey() {
    return ByteString.copyFrom(key.getEncoded());
  }

  /** The JDK's intrinsic takes only arrays, and its own path for buffers allocates per call. */
  private void transformBytes(
      long position, ByteBuf source, int sourceIndex, ByteBuf target, int targetIndex, int length) {
    checkArgument(position >= 0, "position=%s must not be negative", position);
    Engine engine = ENGINES.get();
    try {
      engine.seek(this, position);
      for (int doneLength = 0; doneLength < length; ) {
        int sliceLength = Math.min(SLICE_BYTES, length - doneLength);
        source.getBytes(sourceIndex + doneLength, engine.input, 0, sliceLength);
        engine.transformInput(sliceLength);
        target.setBytes(targetIndex + doneLength, engine.output, 0, sliceLength);
        doneLength += sliceLength;
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-256-CTR failed at position=" + position, e);
    }
  }

  /** One thread's JDK cipher, since creating one costs more than encrypting 20 KB. */
  private static final class Engine {
    final byte[] input = new byte[SLICE_BYTES];
    final byte[] output = new byte[SLICE_BYTES];
    private final Cipher cipher;
    private @Nullable ContentCipher owner;
    private long position;

    Engine() {
      try {
        cipher = Cipher.getInstance("AES/CTR/NoPadding");
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("The JDK lacks AES/CTR/NoPadding", e);
      }
    }

    @SuppressWarnings("ReferenceEquality")
    void seek(ContentCipher newOwner, long newPosition) throws GeneralSecurityException {
      if (owner == newOwner && position == newPosition) {
        return;
      }
      byte[] counter = new byte[BLOCK_BYTES];
      ByteBuffer.wrap(counter).putLong(Long.BYTES, newPosition / BLOCK_BYTES);
      cipher.init(Cipher.ENCRYPT_MODE, newOwner.key, new IvParameterSpec(counter));
      int skippedLength = (int) (newPosition % BLOCK_BYTES);
      owner = newOwner;
      position = newPosition - skippedLength;
      transformInput(skippedLength);
    }

    void transformInput(int length) throws GeneralSecurityException {
      int outputLength = cipher.update(input, 0, length, output, 0);
      if (outputLength != length) {
        owner = null;
        throw new GeneralSecurityException(
            "The provider returned outputLength=%d for length=%d".formatted(outputLength, length));
      }
      position += length;
    }
  }
}

package io.homeward.bench.client;

import com.google.common.hash.HashCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.SplittableRandom;

/**
 * The bytes of one written object, as a function of a random {@code id} and a size, so that any
 * reader can verify them. Each block is a header, {@code id:8 size:8 offset:8}, and incompressible
 * bytes that the header selects. No two blocks are equal, within or across objects.
 */
public record Content(long id, long size) {
  public static final int HEADER_SIZE = 24;
  private static final int BLOCK_SIZE = 64 << 10;
  private static final int POOL_SIZE = 4 << 20;
  private static final ByteBuf POOL = createPool();

  public Content {
    if (size < HEADER_SIZE) {
      throw new IllegalArgumentException(
          "Object size=%d must be at least %d bytes".formatted(size, HEADER_SIZE));
    }
  }

  /** Returns the next bytes from {@code offset}: at least one, and at most {@code maxLength}. */
  ByteBuf getBytes(long offset, long maxLength) {
    int offsetInBlock = (int) (offset % BLOCK_SIZE);
    long blockStart = offset - offsetInBlock;
    if (offsetInBlock < HEADER_SIZE) {
      return Unpooled.buffer(HEADER_SIZE)
          .writeLong(id)
          .writeLong(size)
          .writeLong(blockStart)
          .slice(offsetInBlock, (int) Math.min(HEADER_SIZE - offsetInBlock, maxLength));
    }
    int poolOffset = new SplittableRandom(id + blockStart).nextInt(POOL_SIZE - BLOCK_SIZE);
    return POOL.slice(
        poolOffset + offsetInBlock, (int) Math.min(BLOCK_SIZE - offsetInBlock, maxLength));
  }

  /** Returns the MD5 digest of {@code length} bytes from {@code offset}. */
  public HashCode computeMd5(long offset, long length) {
    MessageDigest digest = createMd5();
    for (long done = 0; done < length; ) {
      ByteBuf bytes = getBytes(offset + done, length - done);
      done += bytes.readableBytes();
      digest.update(bytes.nioBuffer());
    }
    return HashCode.fromBytes(digest.digest());
  }

  /** Returns the ETag, without quotes, of an upload in two parts that meet at {@code offset}. */
  public String computeTwoPartEtag(long offset) {
    MessageDigest digest = createMd5();
    digest.update(computeMd5(0, offset).asBytes());
    digest.update(computeMd5(offset, size - offset).asBytes());
    return HashCode.fromBytes(digest.digest()) + "-2";
  }

  private static MessageDigest createMd5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static ByteBuf createPool() {
    byte[] bytes = new byte[POOL_SIZE];
    new SplittableRandom(1).nextBytes(bytes);
    return Unpooled.unreleasableBuffer(Unpooled.directBuffer(POOL_SIZE).writeBytes(bytes));
  }
}

package io.homeward.objectapi;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.security.MessageDigest;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Computes the MD5 of a body, and at most one checksum, in a single pass. */
public final class ContentDigester {
  /**
   * The JDK's digests read only arrays, and allocate one per instance when given a direct buffer.
   * This one is shared, and small enough to stay in the level 1 cache between the digests.
   */
  private static final FastThreadLocal<byte[]> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[16 * 1024];
        }
      };

  private final MessageDigest md5 = Digests.MD5.create();
  private final ChecksumAlgorithm algorithm;
  private final java.util.zip.@Nullable Checksum crc;
  private final @Nullable MessageDigest sha;

  public ContentDigester(ChecksumAlgorithm algorithm) {
    this.algorithm = algorithm;
    crc =
        switch (algorithm) {
          case CHECKSUM_ALGORITHM_CRC32 -> new CRC32();
          case CHECKSUM_ALGORITHM_CRC32C -> new CRC32C();
          case CHECKSUM_ALGORITHM_CRC64NVME -> new Crc64Nvme();
          default -> null;
        };
    sha =
        switch (algorithm) {
          case CHECKSUM_ALGORITHM_SHA1 -> Digests.SHA1.create();
          case CHECKSUM_ALGORITHM_SHA256 -> Digests.SHA256.create();
          default -> null;
        };
  }

  /** Adds the readable bytes, without moving the reader index. */
  public void update(ByteBuf bytes) {
    update(bytes, null);
  }

  /** Like {@link #update(ByteBuf)}, and adds the bytes to {@code otherDigest} in the same pass. */
  public void update(ByteBuf bytes, @Nullable MessageDigest otherDigest) {
    byte[] scratch = SCRATCH.get();
    for (int index = bytes.readerIndex(); index < bytes.writerIndex(); index += scratch.length) {
      int length = Math.min(scratch.length, bytes.writerIndex() - index);
      bytes.getBytes(index, scratch, 0, length);
      md5.update(scratch, 0, length);
      if (crc != null) {
        crc.update(scratch, 0, length);
      }
      if (sha != null) {
        sha.update(scratch, 0, length);
      }
      if (otherDigest != null) {
        otherDigest.update(scratch, 0, length);
      }
    }
  }

  /** Returns the MD5. Call it once, after the last update. */
  public ByteString finishMd5() {
    return ByteString.copyFrom(md5.digest());
  }

  /**
   * Returns the checksum, or the default instance for none. Call it once, after the last update.
   */
  public Checksum finishChecksum() {
    ByteString value;
    if (sha != null) {
      value = ByteString.copyFrom(sha.digest());
    } else if (crc != null) {
      int width = crc instanceof Crc64Nvme ? Long.BYTES : Integer.BYTES;
      value = ByteString.copyFrom(Longs.toByteArray(crc.getValue()), Long.BYTES - width, width);
    } else {
      return Checksum.getDefaultInstance();
    }
    return Checksum.newBuilder().setAlgorithm(algorithm).setValue(value).build();
  }
}

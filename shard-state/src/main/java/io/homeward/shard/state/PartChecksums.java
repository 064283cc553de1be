package io.homeward.shard.state;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ChecksumType;
import io.homeward.protocol.object.PartInfo;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/** Computes a multipart object's ETag and checksum from those of its parts. */
@SuppressWarnings("deprecation") // S3 prescribes MD5 and SHA-1.
final class PartChecksums {
  private static final Crc CRC32 = new Crc(0xEDB88320L, Integer.SIZE);
  private static final Crc CRC32C = new Crc(0x82F63B78L, Integer.SIZE);
  private static final Crc CRC64NVME = new Crc(0x9A6C9329AC4BC9B5L, Long.SIZE);

  private PartChecksums() {}

  static ByteString combineMd5(List<PartInfo> parts) {
    Hasher hasher = Hashing.md5().newHasher();
    parts.forEach(part -> hasher.putBytes(part.getMd5().toByteArray()));
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  /** Returns nothing without an algorithm, or if a part has no checksum of that algorithm. */
  static Optional<Checksum> combine(
      ChecksumAlgorithm algorithm, ChecksumType type, List<PartInfo> parts) {
    if (parts.stream().anyMatch(part -> part.getChecksum().getAlgorithm() != algorithm)) {
      return Optional.empty();
    }
    boolean isComposite = type == ChecksumType.CHECKSUM_TYPE_COMPOSITE;
    Optional<Checksum.Builder> checksum =
        switch (algorithm) {
          case CHECKSUM_ALGORITHM_CRC32 ->
              Optional.of(isComposite ? hash(Hashing.crc32(), parts) : CRC32.concatenate(parts));
          case CHECKSUM_ALGORITHM_CRC32C ->
              Optional.of(isComposite ? hash(Hashing.crc32c(), parts) : CRC32C.concatenate(parts));
          case CHECKSUM_ALGORITHM_CRC64NVME -> Optional.of(CRC64NVME.concatenate(parts));
          case CHECKSUM_ALGORITHM_SHA1 -> Optional.of(hash(Hashing.sha1(), parts));
          case CHECKSUM_ALGORITHM_SHA256 -> Optional.of(hash(Hashing.sha256(), parts));
          case CHECKSUM_ALGORITHM_NONE, UNRECOGNIZED -> Optional.empty();
        };
    return checksum.map(builder -> builder.setAlgorithm(algorithm).build());
  }

  private static Checksum.Builder hash(HashFunction function, List<PartInfo> parts) {
    Hasher hasher = function.newHasher();
    parts.forEach(part -> hasher.putBytes(part.getChecksum().getValue().toByteArray()));
    byte[] value =
        function.bits() == Integer.SIZE
            ? Ints.toByteArray(hasher.hash().asInt())
            : hasher.hash().asBytes();
    return Checksum.newBuilder()
        .setType(ChecksumType.CHECKSUM_TYPE_COMPOSITE)
        .setValue(ByteString.copyFrom(value));
  }

  /** A reflected CRC: the highest bit of a value is the coefficient of x^0. */
  private record Crc(long polynomial, int bitCount) {
    /** Uses crc(A + B) = crc(A) * x^(8 * length(B)) + crc(B), modulo the polynomial. */
    Checksum.Builder concatenate(List<PartInfo> parts) {
      long crc = 0;
      long shiftedSize = 0;
      long shift = getOne();
      for (PartInfo part : parts) {
        if (part.getSize() != shiftedSize) {
          shiftedSize = part.getSize();
          shift = raiseX(shiftedSize * Byte.SIZE);
        }
        long partCrc = new BigInteger(1, part.getChecksum().getValue().toByteArray()).longValue();
        crc = multiply(crc, shift) ^ partCrc;
      }
      ByteString value = ByteString.copyFrom(Longs.toByteArray(crc));
      return Checksum.newBuilder().setValue(value.substring(Long.BYTES - bitCount / Byte.SIZE));
    }

    private long getOne() {
      return 1L << (bitCount - 1);
    }

    private long raiseX(long exponent) {
      long power = getOne();
      long square = getOne() >>> 1;
      for (long bits = exponent; bits != 0; bits >>>= 1) {
        if ((bits & 1) != 0) {
          power = multiply(power, square);
        }
        square = multiply(square, square);
      }
      return power;
    }

    private long multiply(long first, long second) {
      long product = 0;
      long term = second;
      for (long bit = getOne(); bit != 0; bit >>>= 1) {
        if ((first & bit) != 0) {
          product ^= term;
        }
        term = (term & 1) != 0 ? (term >>> 1) ^ polynomial : term >>> 1;
      }
      return product;
    }
  }
}

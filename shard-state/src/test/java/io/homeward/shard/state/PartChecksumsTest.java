package io.homeward.shard.state;

import static io.homeward.protocol.object.ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC32;
import static io.homeward.protocol.object.ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC32C;
import static io.homeward.protocol.object.ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC64NVME;
import static io.homeward.protocol.object.ChecksumAlgorithm.CHECKSUM_ALGORITHM_SHA256;
import static io.homeward.protocol.object.ChecksumType.CHECKSUM_TYPE_COMPOSITE;
import static io.homeward.protocol.object.ChecksumType.CHECKSUM_TYPE_FULL_OBJECT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.PartInfo;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class PartChecksumsTest {
  private final ByteString content = createContent();

  @Test
  void fullObjectCrcEqualsCrcOfWholeContent() {
    assertThat(computeCrc(CHECKSUM_ALGORITHM_CRC64NVME, ByteString.copyFromUtf8("123456789")))
        .isEqualTo(ByteString.fromHex("ae8b14860a799888"));
    for (ChecksumAlgorithm algorithm :
        List.of(
            CHECKSUM_ALGORITHM_CRC32, CHECKSUM_ALGORITHM_CRC32C, CHECKSUM_ALGORITHM_CRC64NVME)) {
      Checksum combined =
          PartChecksums.combine(algorithm, CHECKSUM_TYPE_FULL_OBJECT, split(algorithm))
              .orElseThrow();

      assertThat(combined.getValue()).isEqualTo(computeCrc(algorithm, content));
    }
  }

  @Test
  void compositeCrcCoversChecksumsOfParts() {
    List<PartInfo> parts = split(CHECKSUM_ALGORITHM_CRC32);
    ByteString checksums =
        ByteString.copyFrom(parts.stream().map(part -> part.getChecksum().getValue()).toList());

    Checksum combined =
        PartChecksums.combine(CHECKSUM_ALGORITHM_CRC32, CHECKSUM_TYPE_COMPOSITE, parts)
            .orElseThrow();

    assertThat(combined.getValue()).isEqualTo(computeCrc(CHECKSUM_ALGORITHM_CRC32, checksums));
  }

  @Test
  void partsOfAnotherAlgorithmGiveNoChecksum() {
    assertThat(
            PartChecksums.combine(
                CHECKSUM_ALGORITHM_SHA256,
                CHECKSUM_TYPE_COMPOSITE,
                split(CHECKSUM_ALGORITHM_CRC32)))
        .isEmpty();
  }

  private List<PartInfo> split(ChecksumAlgorithm algorithm) {
    return Stream.of(
            content.substring(0, 4000),
            content.substring(4000, 8000),
            content.substring(8000),
            ByteString.EMPTY)
        .map(
            bytes ->
                PartInfo.newBuilder()
                    .setSize(bytes.size())
                    .setChecksum(
                        Checksum.newBuilder()
                            .setAlgorithm(algorithm)
                            .setValue(computeCrc(algorithm, bytes)))
                    .build())
        .toList();
  }

  private static ByteString createContent() {
    byte[] bytes = new byte[9001];
    new Random(1).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static ByteString computeCrc(ChecksumAlgorithm algorithm, ByteString bytes) {
    if (algorithm != CHECKSUM_ALGORITHM_CRC64NVME) {
      var crc = algorithm == CHECKSUM_ALGORITHM_CRC32 ? new CRC32() : new CRC32C();
      crc.update(bytes.toByteArray());
      return ByteString.copyFrom(Ints.toByteArray((int) crc.getValue()));
    }
    long crc = -1;
    for (byte value : bytes) {
      crc ^= value & 0xFF;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc >>> 1) ^ ((crc & 1) * 0x9A6C9329AC4BC9B5L);
      }
    }
    return ByteString.copyFrom(Longs.toByteArray(~crc));
  }
}

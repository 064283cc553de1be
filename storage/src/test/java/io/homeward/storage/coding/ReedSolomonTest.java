package io.homeward.storage.coding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the code with ISA-L, and with a bit-by-bit implementation that has no tables. */
class ReedSolomonTest {
  private final Random random = new Random(1);

  private static int multiplyBitwise(int left, int right) {
    int product = 0;
    for (int bit = 7; bit >= 0; bit--) {
      product = (product << 1) ^ (product >= 0x80 ? 0x11d : 0) ^ ((right >> bit & 1) * left);
    }
    return product;
  }

  private static int invertBySearch(int value) {
    return IntStream.range(1, 256)
        .filter(i -> multiplyBitwise(i, value) == 1)
        .findAny()
        .orElseThrow();
  }

  private static byte[] combineBitwise(int[] coefficients, List<byte[]> inputs) {
    byte[] output = new byte[inputs.getFirst().length];
    for (int i = 0; i < coefficients.length; i++) {
      for (int j = 0; j < output.length; j++) {
        output[j] ^= (byte) multiplyBitwise(coefficients[i], inputs.get(i)[j] & 0xff);
      }
    }
    return output;
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void kernelMatchesReferenceForEveryCoefficient(boolean isVectorized) {
    for (int coefficient = 0; coefficient < 256; coefficient++) {
      int length = 1 + random.nextInt(20_000);
      List<byte[]> inputs = List.of(createBytes(length), createBytes(length));
      int[] coefficients = {coefficient, random.nextInt(256)};
      ByteBuffer output = ByteBuffer.wrap(createBytes(length));

      GaloisKernel.combine(
          new int[][] {coefficients},
          inputs.stream().map(Unpooled::wrappedBuffer).toList(),
          List.of(Unpooled.wrappedBuffer(output)),
          isVectorized);

      assertThat(output.array()).isEqualTo(combineBitwise(coefficients, inputs));
    }
  }

  @ParameterizedTest
  @CsvSource({"1,2", "2,2", "4,2", "6,2", "12,3"})
  void recoversEveryBufferOfReferenceCodeFromAnySubset(int dataCount, int parityCount) {
    List<byte[]> data = IntStream.range(0, dataCount).mapToObj(_ -> createBytes(333)).toList();
    List<byte[]> buffers = new ArrayList<>(data);
    for (int i = 0; i < parityCount; i++) {
      int row = dataCount + i;
      int[] coefficients =
          IntStream.range(0, dataCount).map(j -> invertBySearch(row ^ j)).toArray();
      buffers.add(combineBitwise(coefficients, data));
    }
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, buffers.size()).boxed().toList());

    for (int trial = 0; trial < 200; trial++) {
      Collections.shuffle(indexes, random);
      List<Integer> survivors = indexes.subList(0, dataCount);
      for (int lostIndex : indexes.subList(dataCount, indexes.size())) {
        ByteBuffer output = ByteBuffer.allocate(333);
        new ReedSolomon(dataCount, parityCount)
            .computeBuffers(
                survivors.stream().mapToInt(Integer::intValue).toArray(),
                survivors.stream().map(i -> Unpooled.wrappedBuffer(buffers.get(i))).toList(),
                new int[] {lostIndex},
                List.of(Unpooled.wrappedBuffer(output)));
        assertThat(output.array()).isEqualTo(buffers.get(lostIndex));
      }
    }
  }

  /**
   * The digests are of ISA-L 2.32.1's {@code ec_encode_data} with {@code gf_gen_cauchy1_matrix}.
   */
  @ParameterizedTest
  @CsvSource({
    "4,ff92484ecd5a58a16c36ac25731aca4ff633b280f6164f7089e2b0409dd8c2c6",
    "6,9290cfd161bfd5be09b718be0c305d82d386b9b7db4b07327e3e9fb1852a2f02"
  })
  void parityMatchesIntelIsaL(int dataCount, String expectedDigest) {
    int length = 10_007;
    List<ByteBuffer> data = new ArrayList<>();
    for (int i = 0; i < dataCount; i++) {
      data.add(ByteBuffer.allocate(length));
      for (int j = 0; j < length; j++) {
        data.get(i).put(j, (byte) (j * j + j / 251 + i * 37 + i * j));
      }
    }
    ByteBuffer parity = ByteBuffer.allocate(2 * length);

    new ReedSolomon(dataCount, 2)
        .computeBuffers(
            IntStream.range(0, dataCount).toArray(),
            data.stream().map(Unpooled::wrappedBuffer).toList(),
            new int[] {dataCount, dataCount + 1},
            List.of(
                Unpooled.wrappedBuffer(parity.slice(0, length)),
                Unpooled.wrappedBuffer(parity.slice(length, length))));

    assertThat(Hashing.sha256().hashBytes(parity)).hasToString(expectedDigest);
  }
}

package io.homeward.storage.coding;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A systematic Reed-Solomon code over GF(2^8): any {@code dataCount} of its buffers determine all
 * others. Parity row {@code i} has the Cauchy coefficients {@code 1 / (i xor j)}, as in Intel
 * ISA-L. The coefficients are part of the stored format.
 */
public record ReedSolomon(int dataCount, int parityCount) {
  public ReedSolomon {
    if (dataCount < 1 || parityCount < 0 || dataCount + parityCount > 256) {
      throw new IllegalArgumentException(
          "dataCount=%d must be positive, and with parityCount=%d at most 256"
              .formatted(dataCount, parityCount));
    }
  }

  /**
   * Fills {@code outputs} with the buffers of the code indexes {@code outputIndexes}.
   *
   * @param inputIndexes the {@code dataCount} distinct code indexes of {@code inputs}
   * @param inputs buffers with as many readable bytes as each output. No index changes.
   */
  public void computeBuffers(
      int[] inputIndexes, List<ByteBuf> inputs, int[] outputIndexes, List<ByteBuf> outputs) {
    int[][] coefficients =
        IntStream.of(outputIndexes)
            .mapToObj(outputIndex -> solveCoefficients(inputIndexes, outputIndex))
            .toArray(int[][]::new);
    GaloisKernel.combine(coefficients, inputs, outputs);
  }

  /** Expresses the generator row of {@code outputIndex} in the rows of {@code inputIndexes}. */
  private int[] solveCoefficients(int[] inputIndexes, int outputIndex) {
    int[][] equations = new int[dataCount][dataCount + 1];
    for (int column = 0; column < dataCount; column++) {
      for (int input = 0; input < dataCount; input++) {
        equations[column][input] = getCoefficient(inputIndexes[input], column);
      }
      equations[column][dataCount] = getCoefficient(outputIndex, column);
    }
    return GaloisField.solve(equations);
  }

  private int getCoefficient(int codeIndex, int column) {
    if (codeIndex < dataCount) {
      return codeIndex == column ? 1 : 0;
    }
    return GaloisField.invert(codeIndex ^ column);
  }
}

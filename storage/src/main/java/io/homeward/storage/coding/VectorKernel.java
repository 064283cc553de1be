package io.homeward.storage.coding;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Multiplies in GF(2^8) with two byte shuffles, one for each half of a byte. */
final class VectorKernel {
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
  private static final byte[][] LOW_PRODUCTS = createTables(0);
  private static final byte[][] HIGH_PRODUCTS = createTables(4);

  private VectorKernel() {}

  /** Adds {@code coefficient * source} to {@code sum} in whole vectors; returns the bytes done. */
  static int addProducts(int coefficient, byte[] source, byte[] sum, int length) {
    if (SPECIES.length() < 16) {
      return 0;
    }
    ByteVector lowProducts = ByteVector.fromArray(SPECIES, LOW_PRODUCTS[coefficient], 0);
    ByteVector highProducts = ByteVector.fromArray(SPECIES, HIGH_PRODUCTS[coefficient], 0);
    int bound = SPECIES.loopBound(length);
    for (int i = 0; i < bound; i += SPECIES.length()) {
      ByteVector value = ByteVector.fromArray(SPECIES, source, i);
      ByteVector low = value.and((byte) 0x0f).selectFrom(lowProducts);
      // x86 cannot shift single bytes, so this shifts integers and masks.
      ByteVector shifted =
          value.reinterpretAsInts().lanewise(VectorOperators.LSHR, 4).reinterpretAsBytes();
      ByteVector high = shifted.and((byte) 0x0f).selectFrom(highProducts);
      ByteVector.fromArray(SPECIES, sum, i)
          .lanewise(VectorOperators.XOR, low.lanewise(VectorOperators.XOR, high))
          .intoArray(sum, i);
    }
    return bound;
  }

  private static byte[][] createTables(int shift) {
    byte[][] tables = new byte[256][SPECIES.length()];
    for (int coefficient = 0; coefficient < 256; coefficient++) {
      for (int lane = 0; lane < SPECIES.length(); lane++) {
        tables[coefficient][lane] = (byte) GaloisField.multiply(coefficient, (lane & 15) << shift);
      }
    }
    return tables;
  }
}

package io.homeward.storage.coding;

/** Arithmetic in GF(2^8) with the polynomial x^8 + x^4 + x^3 + x^2 + 1. */
final class GaloisField {
  private static final int POLYNOMIAL = 0x11d;
  private static final int ORDER = 255;
  private static final int[] POWERS = new int[2 * ORDER];
  private static final int[] LOGARITHMS = new int[ORDER + 1];

  static {
    int power = 1;
    for (int exponent = 0; exponent < ORDER; exponent++) {
      POWERS[exponent] = power;
      POWERS[exponent + ORDER] = power;
      LOGARITHMS[power] = exponent;
      power = power < 0x80 ? power << 1 : (power << 1) ^ POLYNOMIAL;
    }
  }

  private GaloisField() {}

  static int multiply(int left, int right) {
    return left == 0 || right == 0 ? 0 : POWERS[LOGARITHMS[left] + LOGARITHMS[right]];
  }

  static int invert(int value) {
    return POWERS[ORDER - LOGARITHMS[value]];
  }

  /** Solves a square system, given as an augmented matrix that is overwritten. */
  static int[] solve(int[][] rows) {
    int size = rows.length;
    for (int column = 0; column < size; column++) {
      int pivotIndex = column;
      while (pivotIndex < size && rows[pivotIndex][column] == 0) {
        pivotIndex++;
      }
      if (pivotIndex == size) {
        throw new IllegalArgumentException("The matrix is singular at column=" + column);
      }
      int[] pivot = rows[pivotIndex];
      rows[pivotIndex] = rows[column];
      rows[column] = pivot;
      int scale = invert(pivot[column]);
      for (int i = 0; i <= size; i++) {
        pivot[i] = multiply(pivot[i], scale);
      }
      for (int rowIndex = 0; rowIndex < size; rowIndex++) {
        int factor = rows[rowIndex][column];
        if (rowIndex != column && factor != 0) {
          for (int i = 0; i <= size; i++) {
            rows[rowIndex][i] ^= multiply(pivot[i], factor);
          }
        }
      }
    }
    int[] solution = new int[size];
    for (int i = 0; i < size; i++) {
      solution[i] = rows[i][size];
    }
    return solution;
  }
}

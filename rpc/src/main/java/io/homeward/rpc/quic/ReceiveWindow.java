package io.homeward.rpc.quic;

/** The most recent sequence numbers that have arrived. They start at 1. */
final class ReceiveWindow {
  private static final int SIZE = 1024;

  private final long[] sequences = new long[SIZE];
  private long highestSequence;

  /** May return false for a sequence number that is far below the highest. */
  boolean contains(long sequence) {
    return sequence > 0 && sequences[Math.floorMod(sequence, SIZE)] == sequence;
  }

  void add(long sequence) {
    sequences[Math.floorMod(sequence, SIZE)] = sequence;
    highestSequence = Math.max(highestSequence, sequence);
  }

  long getHighestSequence() {
    return highestSequence;
  }

  /** Returns a bitmap whose bit {@code i} says that the highest sequence minus i has arrived. */
  long getBitmap() {
    long bitmap = 0;
    for (int distance = 0; distance < Long.SIZE; distance++) {
      bitmap |= contains(highestSequence - distance) ? 1L << distance : 0;
    }
    return bitmap;
  }

  static boolean isInBitmap(long sequence, long highestSequence, long bitmap) {
    long distance = highestSequence - sequence;
    return distance >= 0 && distance < Long.SIZE && (bitmap >>> distance & 1) != 0;
  }
}

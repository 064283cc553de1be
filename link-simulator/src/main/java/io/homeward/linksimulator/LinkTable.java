package io.homeward.linksimulator;

import java.util.List;

/** The simulator's settings, as stored in its file: its loopback port and each link direction. */
public record LinkTable(int formatVersion, int port, List<Direction> directions) {
  static final int FORMAT_VERSION = 1;

  /** Traffic from one region to another. */
  public record Direction(
      String from, String to, long delayNanos, long bitsPerSecond, boolean partitioned) {
    Direction withPartitioned(boolean isPartitioned) {
      return new Direction(from, to, delayNanos, bitsPerSecond, isPartitioned);
    }

    boolean connects(String source, String target) {
      return from.equals(source) && to.equals(target);
    }

    String getName() {
      return formatName(from, to);
    }

    static String formatName(String from, String to) {
      return from + ">" + to;
    }
  }
}

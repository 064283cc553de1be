package io.homeward.linksimulator;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The simulator's settings, as stored in its file: its loopback port and each link direction. */
public record LinkTable(int formatVersion, int port, List<Direction> directions) {
  static final int FORMAT_VERSION = 1;

  /**
   * Traffic from one region to another.
   *
   * @param partitioned blocks the link, and every detour from {@code from} to {@code to}
   * @param down blocks only the link
   * @param conditions absent unless one is set, so that release 0.1.0 can read the file
   */
  public record Direction(
      String from,
      String to,
      long delayNanos,
      long bitsPerSecond,
      boolean partitioned,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean down,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LinkConditions conditions) {
    public LinkConditions resolveConditions() {
      return Objects.requireNonNullElse(conditions, LinkConditions.NONE);
    }

    Direction withPartitioned(boolean isPartitioned) {
      return new Direction(from, to, delayNanos, bitsPerSecond, isPartitioned, down, conditions);
    }

    Direction withDown(boolean isDown) {
      return new Direction(from, to, delayNanos, bitsPerSecond, partitioned, isDown, conditions);
    }

    boolean isBlocked() {
      return partitioned || down;
    }

    Direction withConditions(LinkConditions changed) {
      LinkConditions stored = changed.equals(LinkConditions.NONE) ? null : changed;
      return new Direction(from, to, delayNanos, bitsPerSecond, partitioned, down, stored);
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

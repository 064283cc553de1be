package io.homeward.cli.dev;

import io.homeward.linksimulator.LinkConditions;
import io.homeward.linksimulator.LinkControl;
import io.homeward.linksimulator.LinkTable.Direction;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The simulated links of a local cluster. */
public final class DevLinks {
  private static final int DEFAULT_RTT_MILLIS = 150;
  private static final Map<Set<String>, Integer> RTT_MILLIS_BY_REGIONS =
      Map.of(Set.of("sin", "usw"), 180, Set.of("sin", "fra"), 160, Set.of("usw", "fra"), 140);

  private final LinkControl control;

  public DevLinks(Path directory) {
    control = new LinkControl(getFile(directory));
  }

  static Path getFile(Path directory) {
    return directory.resolve("links.json");
  }

  public LinkControl getControl() {
    return control;
  }

  /** Gives every pair of regions that has no link the default one. */
  void addMissingLinks(DevState state) {
    for (String first : state.listRegions()) {
      for (String second : state.listRegions()) {
        if (!first.equals(second) && control.findDirection(first, second).isEmpty()) {
          int rttMillis =
              RTT_MILLIS_BY_REGIONS.getOrDefault(Set.of(first, second), DEFAULT_RTT_MILLIS);
          control.setLink(
              first, second, Duration.ofMillis(rttMillis), state.parameters().linkBitsPerSecond());
        }
      }
    }
  }

  /** Changes the values that are not null. */
  void changeLink(
      String first, String second, @Nullable Duration roundTrip, @Nullable Long bitsPerSecond) {
    control.setLink(
        first,
        second,
        roundTrip == null ? getRoundTrip(first, second) : roundTrip,
        bitsPerSecond == null ? getBitsPerSecond(first, second) : bitsPerSecond);
  }

  Duration getRoundTrip(String first, String second) {
    return first.equals(second)
        ? Duration.ZERO
        : Duration.ofNanos(2 * getDirection(first, second).delayNanos());
  }

  long getBitsPerSecond(String first, String second) {
    return getDirection(first, second).bitsPerSecond();
  }

  LinkConditions getConditions(String first, String second) {
    return getDirection(first, second).resolveConditions();
  }

  /** Returns the directions that are down, after a comma, or the empty string. */
  String describeCut(String first, String second) {
    List<Direction> cut =
        Stream.of(getDirection(first, second), getDirection(second, first))
            .filter(Direction::down)
            .toList();
    return switch (cut.size()) {
      case 0 -> "";
      case 1 -> ", down from %s to %s".formatted(cut.getFirst().from(), cut.getFirst().to());
      default -> ", down";
    };
  }

  private Direction getDirection(String from, String to) {
    return control.findDirection(from, to).orElseThrow();
  }
}

package io.homeward.server.config;

import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Lists the settings of a record in the syntax that {@link RecordBinder} reads. */
public final class RecordPrinter {
  private static final List<Map.Entry<String, ChronoUnit>> DURATION_UNITS =
      List.of(
          Map.entry("d", ChronoUnit.DAYS),
          Map.entry("h", ChronoUnit.HOURS),
          Map.entry("min", ChronoUnit.MINUTES),
          Map.entry("s", ChronoUnit.SECONDS),
          Map.entry("ms", ChronoUnit.MILLIS));
  private static final List<String> SIZE_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB");

  private RecordPrinter() {}

  /** Returns the values by path, such as {@code log.level}, in the order of declaration. */
  public static Map<String, String> listSettings(Record settings) {
    var values = new LinkedHashMap<String, String>();
    collect("", settings, values);
    return values;
  }

  private static void collect(String path, Object value, Map<String, String> values) {
    switch (value) {
      case Record section -> collectComponents(path.isEmpty() ? "" : path + ".", section, values);
      case Optional<?> optional ->
          optional.ifPresentOrElse(
              present -> collect(path, present, values), () -> values.put(path, "not set"));
      default -> values.put(path, formatValue(path, value));
    }
  }

  /** The end of {@code name} selects the unit of a number. */
  static String formatValue(String name, Object value) {
    return switch (value) {
      case Duration duration -> formatDuration(duration);
      case Number size when name.endsWith("bytes") -> formatSize(size.longValue());
      case Number rate when name.endsWith("bytes_per_second") ->
          formatSize(rate.longValue()) + "/s";
      case Number rate when name.endsWith("bits_per_second") -> rate + "bps";
      case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
      default -> value.toString();
    };
  }

  private static void collectComponents(String prefix, Record section, Map<String, String> values) {
    for (RecordComponent component : section.getClass().getRecordComponents()) {
      try {
        Object value = component.getAccessor().invoke(section);
        collect(prefix + RecordBinder.getSettingName(component), value, values);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(section.getClass() + " must be a public record", e);
      }
    }
  }

  private static String formatDuration(Duration duration) {
    for (var unit : DURATION_UNITS) {
      if (duration.truncatedTo(unit.getValue()).equals(duration) && !duration.isZero()) {
        return duration.dividedBy(unit.getValue().getDuration()) + unit.getKey();
      }
    }
    return duration.isZero() ? "0s" : duration.toNanos() / 1000 + "us";
  }

  private static String formatSize(long bytes) {
    int exponent = bytes == 0 ? 0 : Math.min(5, Long.numberOfTrailingZeros(bytes) / 10);
    return (bytes >> (10 * exponent)) + SIZE_UNITS.get(exponent);
  }
}

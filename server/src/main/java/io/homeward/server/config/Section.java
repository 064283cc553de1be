package io.homeward.server.config;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** An untyped mapping of settings. Its values are strings, lists and maps. */
public record Section(Map<String, Object> entries) {
  public static final Section EMPTY = new Section(Map.of());

  public Section {
    entries = Collections.unmodifiableMap(new LinkedHashMap<>(entries));
  }

  /** Returns the section for a mapping of a parsed document. */
  static Section from(Map<?, ?> mapping) {
    var entries = new LinkedHashMap<String, Object>();
    mapping.forEach((key, value) -> entries.put(String.valueOf(key), value));
    return new Section(entries);
  }

  /** Returns a copy in which the setting at a path such as {@code log.level} has {@code value}. */
  public Section with(String path, Object value) {
    int separator = path.lastIndexOf('.');
    return separator < 0
        ? merge(new Section(Map.of(path, value)))
        : with(path.substring(0, separator), Map.of(path.substring(separator + 1), value));
  }

  /** Returns a copy with the given values, by path as in {@link #with}. */
  public Section withAll(Map<String, String> valuesByPath) {
    Section result = this;
    for (var entry : valuesByPath.entrySet()) {
      result = result.with(entry.getKey(), entry.getValue());
    }
    return result;
  }

  /** Returns the recursive union of both sections, in which {@code overrides} wins. */
  public Section merge(Section overrides) {
    var merged = new LinkedHashMap<>(entries);
    overrides.entries.forEach((key, value) -> merged.merge(key, value, Section::mergeValues));
    return new Section(merged);
  }

  private static Object mergeValues(Object base, Object override) {
    return base instanceof Map<?, ?> baseMap && override instanceof Map<?, ?> overrideMap
        ? from(baseMap).merge(from(overrideMap)).entries()
        : override;
  }
}

package io.homeward.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Primitives;
import io.homeward.common.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Parses one setting's text. The end of a number's name selects its units. */
record ScalarParser(Path baseDirectory) {
  Object parse(String name, String rawText, Class<?> declaredType) {
    String text = CharMatcher.whitespace().trimFrom(rawText);
    Class<?> type = Primitives.wrap(declaredType);
    if (type == String.class) {
      return text;
    }
    checkArgument(!text.isEmpty(), "the value is empty");
    if (type == Path.class) {
      return baseDirectory.resolve(text).normalize();
    }
    if (type == Duration.class) {
      return text.startsWith("-")
          ? Units.parseDuration(text.substring(1)).negated()
          : Units.parseDuration(text);
    }
    if (type == Boolean.class) {
      return parseBoolean(text);
    }
    if (type == Long.class) {
      return parseInteger(name, text);
    }
    if (type == Integer.class) {
      long value = parseInteger(name, text);
      checkArgument(value == (int) value, "'%s' exceeds %s", text, Integer.MAX_VALUE);
      return (int) value;
    }
    if (type == Double.class) {
      Double value = Doubles.tryParse(text);
      if (value == null || !Double.isFinite(value)) {
        throw new IllegalArgumentException("'%s' is not a number such as 0.75".formatted(text));
      }
      return value;
    }
    if (type.isEnum()) {
      return parseEnum(text, type.getEnumConstants());
    }
    throw new IllegalStateException("The setting %s has unsupported type %s".formatted(name, type));
  }

  private static long parseInteger(String name, String text) {
    if (name.endsWith("bytes")) {
      return Units.parseSize(text);
    }
    if (name.endsWith("bytes_per_second")) {
      return Units.parseBytesPerSecond(text);
    }
    if (name.endsWith("bits_per_second")) {
      return Units.parseBitsPerSecond(text);
    }
    checkArgument(text.matches("[+-]?\\d{1,18}"), "'%s' is not a whole number", text);
    return Long.parseLong(text);
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw new IllegalArgumentException("'%s' is not true or false".formatted(text));
    };
  }

  private static Object parseEnum(String text, Object[] constants) {
    List<String> names =
        Arrays.stream(constants).map(value -> value.toString().toLowerCase(Locale.ROOT)).toList();
    int index = names.indexOf(text.toLowerCase(Locale.ROOT).replace('-', '_'));
    checkArgument(index >= 0, "'%s' is not one of %s", text, String.join(", ", names));
    return constants[index];
  }
}

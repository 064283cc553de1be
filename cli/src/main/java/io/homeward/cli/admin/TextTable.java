package io.homeward.cli.admin;

import com.google.common.base.Strings;
import io.homeward.common.Units;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Left-aligned columns. An unknown value is shown as "?", and a list with commas. */
final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  TextTable(String... headings) {
    rows.add(List.of(headings));
  }

  static @Nullable String formatSize(@Nullable Long bytes) {
    return bytes == null ? null : Units.formatSize(bytes);
  }

  /** Replaces control characters, which would let a user's text command the terminal. */
  static String formatValue(@Nullable Object value) {
    String text =
        switch (value) {
          case null -> "?";
          case List<?> items when items.isEmpty() -> "-";
          case List<?> items ->
              items.stream().map(String::valueOf).collect(Collectors.joining(","));
          case Boolean flag -> flag ? "yes" : "no";
          default -> value.toString();
        };
    return text.replaceAll("\\p{Cc}", "\uFFFD");
  }

  void addRow(@Nullable Object... values) {
    rows.add(Arrays.stream(values).map(TextTable::formatValue).toList());
  }

  void print(PrintWriter output) {
    int[] widths =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
            .toArray();
    for (List<String> row : rows) {
      output.println(
          IntStream.range(0, widths.length)
              .mapToObj(column -> Strings.padEnd(row.get(column), widths[column], ' '))
              .collect(Collectors.joining("  "))
              .stripTrailing());
    }
  }
}

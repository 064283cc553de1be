package io.homeward.common;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats sizes, rates and durations. Space before a unit does not matter. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("\\h*(\\d{1,20}(?:\\.\\d{1,12})?)\\h*([a-zA-Z/]*)\\h*");
  private static final Map<String, Long> SIZE_PREFIXES =
      Map.ofEntries(
          Map.entry("", 1L),
          Map.entry("k", 1_000L),
          Map.entry("m", 1_000_000L),
          Map.entry("g", 1_000_000_000L),
          Map.entry("t", 1_000_000_000_000L),
          Map.entry("p", 1_000_000_000_000_000L),
          Map.entry("ki", 1L << 10),
          Map.entry("mi", 1L << 20),
          Map.entry("gi", 1L << 30),
          Map.entry("ti", 1L << 40),
          Map.entry("pi", 1L << 50));
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "us", 1_000L,
          "ms", 1_000_000L,
          "s", 1_000_000_000L,
          "m", 60_000_000_000L,
          "min", 60_000_000_000L,
          "h", 3_600_000_000_000L,
          "d", 86_400_000_000_000L);

  private Units() {}

  /** Returns the bytes in a size such as {@code 512MiB}, {@code 20 KB} or {@code 4096}. */
  public static long parseSize(String text) {
    String expected = "a size such as 20KB or 512MiB";
    Matcher quantity = matchQuantity(text, expected);
    String prefix = getUnit(quantity).replaceFirst("b$", "");
    return scale(quantity, SIZE_PREFIXES, prefix, expected);
  }

  /**
   * Returns the bits per second in a rate such as {@code 10Gbps}, {@code 100 Mbit/s} or {@code
   * 100mb/s}. Only the capital B of {@code MB/s} and {@code MBps} means bytes.
   */
  public static long parseBitsPerSecond(String text) {
    String expected = "a rate such as 100Mbps, 10Gbit/s or 50MB/s";
    Matcher quantity = matchQuantity(text, expected);
    boolean isBytes = quantity.group(2).matches(".*B(/[sS]|ps)");
    String unit = getUnit(quantity);
    String prefix = unit.replaceFirst("(b/s|bps|bit/s|bit)$", "");
    if (prefix.equals(unit)) {
      throw createError(text, expected);
    }
    return scale(quantity, SIZE_PREFIXES, prefix, expected) * (isBytes ? 8 : 1);
  }

  /**
   * Returns the bytes per second in a rate such as {@code 50MB/s}, {@code 50mb/s}, {@code 50MB} or
   * {@code 400Mbps}. Only {@code bps} and {@code bit} mean bits.
   */
  public static long parseBytesPerSecond(String text) {
    return text.strip().matches("(?i).*(bps|bit|bit/s)")
        ? parseBitsPerSecond(text) / 8
        : parseSize(text.strip().replaceFirst("/[sS]$", ""));
  }

  /** Returns a duration such as {@code 180ms}, {@code 1.5s}, {@code 10min} or {@code 7d}. */
  public static Duration parseDuration(String text) {
    String expected = "a duration such as 180ms, 30s, 10min, 2h or 7d";
    if (text.strip().equals("0")) {
      return Duration.ZERO;
    }
    Matcher quantity = matchQuantity(text, expected);
    return Duration.ofNanos(scale(quantity, NANOS_BY_UNIT, getUnit(quantity), expected));
  }

  /** Formats a size for people, with decimal prefixes. */
  public static String formatSize(long bytes) {
    return formatDecimal((double) bytes, "B");
  }

  public static String formatBitsPerSecond(double bitsPerSecond) {
    return formatDecimal(bitsPerSecond, "bps");
  }

  private static String formatDecimal(double value, String unit) {
    int exponent = value < 1000 ? 0 : Math.min(5, (int) (Math.log10(value) / 3));
    if (exponent == 0) {
      return Math.round(value) + " " + unit;
    }
    return String.format(
        Locale.ROOT,
        "%.1f %c%s",
        value / Math.pow(1000, exponent),
        "KMGTP".charAt(exponent - 1),
        unit);
  }

  private static Matcher matchQuantity(String text, String expected) {
    Matcher quantity = QUANTITY.matcher(text.strip());
    if (!quantity.matches()) {
      throw createError(text, expected);
    }
    return quantity;
  }

  private static String getUnit(Matcher quantity) {
    return quantity.group(2).toLowerCase(Locale.ROOT);
  }

  private static long scale(
      Matcher quantity, Map<String, Long> factors, String unit, String expected) {
    Long factor = factors.get(unit);
    if (factor == null) {
      throw createError(quantity.group(), expected);
    }
    BigDecimal value = new BigDecimal(quantity.group(1)).multiply(BigDecimal.valueOf(factor));
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE / 8)) > 0) {
      throw new IllegalArgumentException("'%s' is too large".formatted(quantity.group()));
    }
    return value.setScale(0, RoundingMode.HALF_UP).longValueExact();
  }

  private static IllegalArgumentException createError(String text, String expected) {
    return new IllegalArgumentException("'%s' is not %s".formatted(text, expected));
  }
}

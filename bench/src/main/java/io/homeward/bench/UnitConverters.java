package io.homeward.bench;

import io.homeward.common.Units;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;

/** Lets command-line flags take values with units. */
public final class UnitConverters {
  private UnitConverters() {}

  /** Converts text such as {@code 180ms}. */
  public static final class ToDuration implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return Units.parseDuration(text);
    }
  }

  /** Converts text such as {@code 20KB}. */
  public static final class ToBytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Units.parseSize(text);
    }
  }
}

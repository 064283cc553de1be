package io.homeward.bench;

import io.homeward.common.Units;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts option values with units. */
public final class UnitConverters {
  private UnitConverters() {}

  /** Converts to bytes. */
  public static final class ToBytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parse(text, Units::parseSize);
    }
  }

  /** Converts to bits per second. */
  public static final class ToBitsPerSecond implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      long bitsPerSecond = parse(text, Units::parseBitsPerSecond);
      if (bitsPerSecond == 0) {
        throw new TypeConversionException("'%s' must be above zero".formatted(text));
      }
      return bitsPerSecond;
    }
  }

  /** Converts to a duration. */
  public static final class ToDuration implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return parse(text, Units::parseDuration);
    }
  }

  private static <T> T parse(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}

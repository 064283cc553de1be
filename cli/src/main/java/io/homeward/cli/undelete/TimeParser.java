package io.homeward.cli.undelete;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.homeward.common.Units;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a past time as people type it, or as they copy it from date, a listing or a header. */
final class TimeParser {
  private static final Pattern AGE =
      Pattern.compile(
          "(?i)-?([0-9.]+) ?(?:s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?)(?: ago)?");
  private static final Pattern EPOCH_SECONDS =
      Pattern.compile("@?([0-9]{10})(?:\\.?([0-9]{3})[0-9]*)?");
  private static final Pattern RELATIVE_DAY = Pattern.compile("(?i)(today|yesterday)\\b");
  private static final Pattern UTC_ABBREVIATION =
      Pattern.compile("(?i)(?<=[0-9]) ?(UTC|GMT|Z)(?=$| [0-9]{4}$)");

  /** No abbreviation of a zone is accepted, because those such as CST and IST name several. */
  private static final List<DateTimeFormatter> FORMATS =
      List.of(
          createFormat("uuuu-MM-dd['T'][ ]", ""),
          createFormat("", ""),
          createFormat("EEE, d MMM uuuu ", ""),
          createFormat("EEE d MMM uuuu ", ""),
          createFormat("EEE MMM d ", " uuuu"));

  private TimeParser() {}

  /**
   * Returns the last millisecond that {@code text} names. A time without a fraction includes its
   * whole second, as the times in listings do. One without a zone is in that of {@code now}.
   */
  static Instant parseTime(String text, ZonedDateTime now) {
    String normalized = text.strip().replaceAll("\\h+", " ");
    Matcher age = AGE.matcher(normalized);
    if (age.matches()) {
      String unit = normalized.substring(age.end(1)).strip().substring(0, 1);
      return now.toInstant().minus(Units.parseDuration(age.group(1) + unit));
    }
    Matcher epoch = EPOCH_SECONDS.matcher(normalized);
    if (epoch.matches()) {
      return Instant.ofEpochSecond(Long.parseLong(epoch.group(1)))
          .plusMillis(epoch.group(2) == null ? 999 : Long.parseLong(epoch.group(2)));
    }
    normalized =
        RELATIVE_DAY
            .matcher(normalized)
            .replaceFirst(
                day ->
                    now.toLocalDate()
                        .minusDays(Ascii.equalsIgnoreCase(day.group(), "today") ? 0 : 1)
                        .toString());
    normalized =
        UTC_ABBREVIATION
            .matcher(normalized)
            .replaceFirst("+00:00")
            .replaceFirst("(?<=:[0-9]{2}),(?=[0-9])", ".");
    for (DateTimeFormatter format : FORMATS) {
      try {
        return resolveFields(text, format.parse(normalized), now);
      } catch (DateTimeParseException _) {
        // The next format may match.
      }
    }
    throw createSyntaxError(text);
  }

  private static Instant resolveFields(String text, TemporalAccessor fields, ZonedDateTime now) {
    LocalDate date = fields.query(TemporalQueries.localDate());
    LocalTime time = fields.query(TemporalQueries.localTime());
    if (date == null && time == null) {
      throw createSyntaxError(text);
    }
    var local =
        LocalDateTime.of(
            Objects.requireNonNullElse(date, now.toLocalDate()),
            Objects.requireNonNullElse(time, LocalTime.MIDNIGHT));
    ZoneId zone = Objects.requireNonNullElse(fields.query(TemporalQueries.zone()), now.getZone());
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    checkArgument(
        offsets.size() == 1,
        "'%s' is skipped or repeated by a clock change in zone=%s; add an offset such as +02:00",
        text,
        zone);
    // Listings print every time with the fraction ".000".
    return local
        .toInstant(offsets.getFirst())
        .plusMillis(local.get(ChronoField.NANO_OF_SECOND) == 0 ? 999 : 0);
  }

  private static DateTimeFormatter createFormat(String prefixPattern, String suffixPattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(prefixPattern)
        .appendPattern("[h:mm[:ss][ ]a][H:mm[:ss")
        .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
        .appendPattern("]][[ ]XXX][[ ]XX][[ ]X][ VV]")
        .appendPattern(suffixPattern)
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  private static IllegalArgumentException createSyntaxError(String text) {
    return new IllegalArgumentException(
        "'%s' is not a time such as 2027-01-09T14:30:00Z, '2027-01-09 14:30', '14:30 Europe/Berlin', 'yesterday 18:00' or '10 minutes ago'; give a zone as UTC, as an offset or by its full name"
            .formatted(text));
  }
}

package io.homeward.cli.undelete;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZonedDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeParserTest {
  private static final ZonedDateTime NOW =
      ZonedDateTime.parse("2027-01-09T16:00:00+01:00[Europe/Berlin]");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-09T13:30:00Z",
        "2027-01-09t13:30:00z",
        "2027-01-09T13:30:00.000Z",
        "2027-01-09T13:30:00+00:00",
        "2027-01-09 13:30:00 UTC",
        "2027-01-09 13:30 gmt",
        "2027-01-09 05:30:00 -0800",
        "2027-01-09 21:30+08",
        "2027-01-09 21:30 Asia/Singapore",
        "2027-01-09 14:30",
        " 2027-01-09  14:30:00\r\n",
        "14:30",
        "2:30 PM",
        "2:30pm",
        "today 14:30",
        "13:30 UTC",
        "Sat, 09 Jan 2027 13:30:00 GMT",
        "Sat Jan  9 13:30:00 UTC 2027",
        "Sat Jan  9 01:30:00 PM UTC 2027",
        "1799501400",
        "@1799501400"
      })
  void includesTheWholeSecondOfATime(String text) {
    assertThat(TimeParser.parseTime(text, NOW)).isEqualTo("2027-01-09T13:30:00.999Z");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "2027-01-09T13:30:00.25Z|2027-01-09T13:30:00.250Z",
        "2027-01-09T13:30:00,250000000+00:00|2027-01-09T13:30:00.250Z",
        "1799501400250|2027-01-09T13:30:00.250Z",
        "1799501400.250000000|2027-01-09T13:30:00.250Z",
        "10 minutes ago|2027-01-09T14:50:00Z",
        "10m|2027-01-09T14:50:00Z",
        "-1.5H|2027-01-09T13:30:00Z",
        "1 day ago|2027-01-08T15:00:00Z",
        "yesterday 18:00|2027-01-08T17:00:00.999Z",
        "2027-01-09|2027-01-08T23:00:00.999Z"
      })
  void parsesFractionsAgesAndDays(String text, String expected) {
    assertThat(TimeParser.parseTime(text, NOW)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "soon",
        "10",
        "01/09/2027",
        "2027-02-30 10:00",
        "2027-01-09 10:00 IST",
        "25:00",
        "3 months ago",
        "2026-10-25 02:30",
        "2026-03-29 02:30"
      })
  void refusesAnInvalidOrAmbiguousTime(String text) {
    assertThatThrownBy(() -> TimeParser.parseTime(text, NOW))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("'" + text + "'");
  }
}

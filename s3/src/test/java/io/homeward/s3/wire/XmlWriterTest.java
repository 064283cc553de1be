package io.homeward.s3.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class XmlWriterTest {
  @Test
  void writesTimesAsTheJdkDoes() {
    var format = new DateTimeFormatterBuilder().appendInstant(3).toFormatter();
    var document = new XmlWriter("Times");
    var expected = new StringBuilder();

    LongStream.concat(
            LongStream.of(0, 999, 86_399_999, 86_400_000, 951_782_400_000L),
            new Random(1).longs(1000, 0, 4_000_000_000_000L))
        .forEach(
            millis -> {
              document.addTime("T", millis);
              Instant time = Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS);
              expected.append("<T>").append(format.format(time)).append("</T>");
            });

    assertThat(document.finish()).endsWith(expected + "</Times>");
  }
}

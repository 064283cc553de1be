package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({"4096,4096", "20KB,20000", "20 kb,20000", "512MiB,536870912", "1.5G,1500000000"})
  void parsesSizes(String text, long expectedBytes) {
    assertThat(Units.parseSize(text)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10Gbps",
        "10 gbps",
        "10GBPS",
        "10 Gbit/s",
        "10gb/s",
        "10Gb/s",
        "1250MB/s",
        "1250MBps",
        " 10000Mbps\r"
      })
  void parsesRates(String text) {
    assertThat(Units.parseBitsPerSecond(text)).isEqualTo(10_000_000_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10", "10G", "10GB", "-1Gbps", "1,5Gbps", ""})
  void refusesAmbiguousRates(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Units.parseBitsPerSecond(text))
        .withMessageContaining("'" + text + "'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"50MB/s", "50mb/s", "50MB", "50MBps", "400Mbps", "400 mbit/s", "50000000"})
  void parsesByteRates(String text) {
    assertThat(Units.parseBytesPerSecond(text)).isEqualTo(50_000_000L);
  }

  @Test
  void parsesDurationsOnlyWithAUnit() {
    assertThat(Units.parseDuration("1.5 S")).isEqualTo(Duration.ofMillis(1500));
    assertThat(Units.parseDuration("7d")).isEqualTo(Duration.ofDays(7));
    assertThatIllegalArgumentException().isThrownBy(() -> Units.parseDuration("180"));
  }

  @Test
  void formatsWithDecimalPrefixes() {
    assertThat(Units.formatSize(999)).isEqualTo("999 B");
    assertThat(Units.formatBitsPerSecond(2.5e9)).isEqualTo("2.5 Gbps");
  }
}

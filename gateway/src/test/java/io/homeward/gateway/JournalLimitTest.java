package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.GatewaySettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JournalLimitTest {
  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @ParameterizedTest
  @CsvSource({"200000, 3", "750000, 0"})
  void writesOnlyShortUploadsTwice(int size, double expectedEntryCount) {
    byte[] content = fixture.createContent(size);

    fixture.putObject("key", content);

    assertThat(fixture.meters.counter("homeward.storage.journal.appends").count())
        .isEqualTo(expectedEntryCount);
    assertThat(fixture.getObject("key")).isEqualTo(content);
  }
}

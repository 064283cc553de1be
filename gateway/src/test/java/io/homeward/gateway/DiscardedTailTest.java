package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.GatewaySettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiscardedTailTest {
  private final GatewayFixture fixture =
      new GatewayFixture(GatewaySettings.DEFAULTS.withNearbyCoding(false), 1);

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 30000"})
  void sealReportsLosingAppendFromFeatureVersion3(int featureVersion, long expectedTailBytes) {
    fixture.view.update(map -> map.setFeatureVersion(featureVersion));
    fixture.putObject("kept", fixture.createContent(20_000));
    fixture.processes.get(fixture.findOtherNodeId("kept")).pause(Duration.ofSeconds(1));

    fixture.putObject("hedged", fixture.createContent(30_000));

    fixture.assertNoByteIsLeaked();
    assertThat(getRow("kept").sealedLength).isEqualTo(20_000);
    assertThat(getRow("kept").discardedTailBytes).isEqualTo(expectedTailBytes);
    assertThat(getRow("hedged").discardedTailBytes).isZero();
  }

  private FakeCatalog.Row getRow(String key) {
    return fixture.catalog.rows.get(fixture.locateFirstExtent(key).getExtentId());
  }
}

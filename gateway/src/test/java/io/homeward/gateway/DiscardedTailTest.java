package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.GatewaySettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiscardedTailTest {
  private final GatewayFixture fixture =
      new GatewayFixture(GatewaySettings.DEFAULTS.withNearbyCoding(false), 1);

  @Test
  void sealReportsLosingAppend() {
    fixture.putObject("kept", fixture.createContent(20_000));
    fixture.processes.get(fixture.findOtherNodeId("kept")).pause(Duration.ofSeconds(1));

    fixture.putObject("hedged", fixture.createContent(30_000));

    fixture.assertNoByteIsLeaked();
    assertThat(getRow("kept").sealedLength).isEqualTo(20_000);
    assertThat(getRow("kept").discardedTailBytes).isEqualTo(30_000);
    assertThat(getRow("hedged").discardedTailBytes).isZero();
  }

  private FakeCatalog.Row getRow(String key) {
    return fixture.catalog.rows.get(fixture.locateFirstExtent(key).getExtentId());
  }
}

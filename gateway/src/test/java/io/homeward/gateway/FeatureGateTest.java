package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.GatewaySettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureGateTest {
  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void allowsNewTokenFormatsFromFeatureVersion3(int featureVersion, boolean isAllowed) {
    fixture.view.update(map -> map.setFeatureVersion(featureVersion));

    assertThat(fixture.gateway.allowsOpaqueMarkers()).isEqualTo(isAllowed);
    assertThat(fixture.gateway.allowsConditionInUploadId()).isEqualTo(isAllowed);
  }
}

package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.GatewaySettings;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ExpirationDate;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.object.UploadInfo;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbortDateTest {
  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @ParameterizedTest
  @CsvSource({"2, 3", "30, 7"})
  void announcesTheEarlierOfTheRuleAndTheLimitOfTheCluster(int ruleDays, int expectedDays) {
    fixture.view.update(
        map ->
            map.getSharedSettingsBuilder().setMultipartExpiryMillis(Duration.ofDays(7).toMillis()));
    Bucket.Builder bucket = Bucket.newBuilder();
    bucket
        .getSettingsBuilder()
        .getLifecycleBuilder()
        .addRules(LifecycleRule.newBuilder().setIsEnabled(true).setAbortUploadDays(ruleDays));

    assertThat(
            fixture.gateway.findAbortDate(
                bucket.build(), UploadInfo.newBuilder().setInitiatedMillis(1).build()))
        .map(ExpirationDate::getDueMillis)
        .map(millis -> Duration.ofMillis(millis).toDays())
        .contains((long) expectedDays);
  }
}

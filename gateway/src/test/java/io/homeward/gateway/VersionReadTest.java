package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.VersionNames;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the index is asked for a read that names a version. */
class VersionReadTest {
  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @BeforeEach
  void putObject() {
    fixture.putObject("key", new byte[1]);
  }

  @Test
  void decodesANameWithTheBucketThatServesTheRequest() {
    BucketAccess outdatedAccess = fixture.getAccess();
    long newBucketId = 1L << 40;
    fixture.view.update(
        map ->
            map.setFeatureVersion(FeatureVersion.V4)
                .setBuckets(0, map.getBuckets(0).toBuilder().setId(newBucketId)));

    readVersion(outdatedAccess, VersionNames.formatNumber(newBucketId, "key", 7));
    assertThat(fixture.index.lastLookup.getVersionId().getNumber()).isEqualTo(7);

    readVersion(
        fixture.getAccess(), VersionNames.formatNumber(outdatedAccess.bucket().getId(), "key", 7));
    assertThat(fixture.index.lastLookup.getVersionId().getNumber())
        .isGreaterThanOrEqualTo(newBucketId);
  }

  @Test
  void decodesTheNameOfAnotherKeyToAnotherNumber() {
    fixture.view.update(map -> map.setFeatureVersion(FeatureVersion.V4));
    BucketAccess access = fixture.getAccess();

    readVersion(access, VersionNames.formatNumber(access.bucket().getId(), "other", 7));

    assertThat(fixture.index.lastLookup.getVersionId().getNumber()).isGreaterThan(1L << 40);
  }

  private void readVersion(BucketAccess access, String versionName) {
    fixture.scheduler.await(fixture.gateway.findObjectParts(access, "key", versionName, 0, 0));
  }
}

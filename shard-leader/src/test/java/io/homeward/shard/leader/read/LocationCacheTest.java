package io.homeward.shard.leader.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocationCacheTest {
  @ParameterizedTest
  @CsvSource({
    "7,1,7,999,true",
    "7,1,7,1000,false",
    "7,2,7,0,false",
    "7,1,4103,0,false",
    "0,1,0,0,false"
  })
  void returnsOnlyARecentLocationOfTheSameExtent(
      long nonce, long extentId, long fragmentNonce, long ageMillis, boolean isFound) {
    var cache = new LocationCache();
    var location = ExtentLocation.newBuilder().setExtentId(1).setNonce(nonce).build();
    cache.addLocation(location, /* readNanos= */ 0);

    var fragment = Fragment.newBuilder().setExtentId(extentId).setExtentNonce(fragmentNonce);

    assertThat(cache.findLocation(fragment.build(), ageMillis * 1_000_000))
        .isEqualTo(isFound ? location : null);
  }
}

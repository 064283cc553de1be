package io.homeward.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.objectapi.VersionNames;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.index.FoundKeys;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostKeyFinderTest {
  private static final Map<String, FoundKeys> PAGES_BY_CURSOR =
      Map.of("", createPage("a", "b"), "b", createPage("c", "é"), "é", createPage("ü", ""));

  @Test
  void namesTheVersionOnlyInAVersionedBucket() {
    Bucket.Builder bucket = Bucket.newBuilder().setId(9).setName("clips");
    FoundKey.Builder key = FoundKey.newBuilder().setKey("key");
    assertThat(LostKeyFinder.createLostKey(bucket.build(), key.build(), null))
        .isEqualTo(new LostKey("clips", "key", null, null, null));

    bucket.getSettingsBuilder().setGeneration(1);
    assertThat(LostKeyFinder.createLostKey(bucket.build(), key.build(), null))
        .isEqualTo(new LostKey("clips", "key", "null", null, null));

    key.setIsNoncurrent(true).getVersionIdBuilder().setNumber(5);
    assertThat(LostKeyFinder.createLostKey(bucket.build(), key.build(), null))
        .isEqualTo(new LostKey("clips", "key", VersionNames.formatNumber(9, "key", 5), true, null));
  }

  @ParameterizedTest
  @CsvSource({"b, a", "d, a c", "é, a c", "'', a c ü"})
  void secondScanCoversTheFirstScansPage(String endCursor, String expectedKeys) {
    assertThat(
            LostKeyFinder.collectKeys(
                cursor -> PAGES_BY_CURSOR.get(cursor.toStringUtf8()),
                ByteString.EMPTY,
                ByteString.copyFromUtf8(endCursor)))
        .map(FoundKey::getKey)
        .containsExactlyInAnyOrder(expectedKeys.split(" "));
  }

  private static FoundKeys createPage(String key, String nextCursor) {
    return FoundKeys.newBuilder()
        .addKeys(FoundKey.newBuilder().setKey(key))
        .setNextCursor(ByteString.copyFromUtf8(nextCursor))
        .build();
  }
}

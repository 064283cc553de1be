package io.homeward.cluster.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.HomeNumbers;
import io.homeward.cluster.view.Standbys;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.index.CopyState;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyRolesTest {
  private static final long STANDBY_ID = (7L << 32) + TestMaps.BUCKET_ID;

  @Test
  void prefersARestoredCompleteStandbyToALaterOneThatIsStillSeeding() {
    Bucket.Builder bucket = TestMaps.createMapOfHomes(5, 1, "sin", "fra").getBuckets(0).toBuilder();
    bucket.getSettingsBuilder().getStandbyBuilder().setId(STANDBY_ID).setHomeRegion("fra");
    CopyState.Builder restored = CopyState.newBuilder().setHasRows(true).setHasStream(true);
    restored
        .getRoleBuilder()
        .getMissedFailoverBuilder()
        .setPreviousGeneration(2)
        .setWasStandby(true);
    CopyState.Builder seeding =
        CopyState.newBuilder().setHasRows(true).setHasStream(true).setIsSeeding(true);
    seeding.getRoleBuilder().setGeneration(9).setIsStandby(true);
    var primary = new BucketCopy(TestMaps.BUCKET_ID, "sin", List.of(restored.build()));
    var standby = new BucketCopy(STANDBY_ID, "fra", List.of(seeding.build()));

    assertThat(CopyRoles.assignRoles(bucket.build(), primary, List.of(standby)))
        .contains(new CopyRoles(bucket.build(), primary, standby, /* isFrozen= */ true));
  }

  @Test
  void skipsTheLostNumbersOfAHomeThatHasYetToFinishItsResume() {
    ClusterMap.Builder map = TestMaps.createMapOfHomes(5, 1, "sin", "fra").toBuilder();
    long reachedNumber = 1L << 51;
    HomeNumbers.recordNumber(FeatureVersion.setLatest(map), "sin", reachedNumber);
    Bucket.Builder bucket = map.getBuckets(0).toBuilder();
    List<CopyState> shards = List.of(CopyState.newBuilder().setNextNumber(100).build());

    new CopyRoles(
            bucket.build(),
            new BucketCopy(TestMaps.BUCKET_ID, "sin", shards),
            new BucketCopy(STANDBY_ID, "fra", shards),
            /* isFrozen= */ true)
        .applyTo(map, bucket);

    assertThat(bucket.getSettings().getMinimumNumber())
        .isBetween(reachedNumber + HomeNumbers.MIN_SKIP, reachedNumber + 2 * HomeNumbers.MIN_SKIP);
  }

  @Test
  void replacesACopyThatTheRestoredBackupHadPurged() {
    ClusterMap.Builder map = TestMaps.createMapOfHomes(5, 1, "sin", "fra").toBuilder();
    Bucket.Builder bucket = map.getBuckets(0).toBuilder();
    bucket.getSettingsBuilder().getStandbyBuilder().setId(STANDBY_ID).setHomeRegion("fra");
    CopyState.Builder purged = CopyState.newBuilder().setIsClosed(true);
    purged.getRoleBuilder().getMissedFailoverBuilder().setPreviousGeneration(2).setWasStandby(true);
    CopyState.Builder complete = CopyState.newBuilder().setHasRows(true);
    complete.getRoleBuilder().getMissedFailoverBuilder().setPreviousGeneration(3);

    CopyRoles.assignRoles(
            bucket.build(),
            new BucketCopy(TestMaps.BUCKET_ID, "sin", List.of(purged.build())),
            List.of(new BucketCopy(STANDBY_ID, "fra", List.of(complete.build()))))
        .orElseThrow()
        .applyTo(map, bucket);

    assertThat(bucket.getId()).isEqualTo(STANDBY_ID);
    Bucket standby = Standbys.getStandby(bucket.build());
    assertThat(standby.getHomeRegion()).isEqualTo("sin");
    assertThat(standby.getId()).isNotEqualTo(TestMaps.BUCKET_ID);
    assertThat(map.getDeletedBucketsList())
        .map(DeletedBucket::getId)
        .containsExactly(TestMaps.BUCKET_ID);
  }
}

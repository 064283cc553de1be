package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.DeleteObjects;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.Requester;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions that a leader dates whose clock is behind that of its predecessor. */
class LeaderClockDateTest {
  private static final long SLOW_CLOCK_MILLIS = 1_800_000_000_000L;
  private static final long FAST_CLOCK_MILLIS = SLOW_CLOCK_MILLIS + 180_000;

  private final KeyValueBatch batch = new KeyValueBatch(new InMemoryKeyValueStore());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsDateOfPreviousVersionAndMarksIt(boolean deletesBetweenPuts) {
    putObject("key", FAST_CLOCK_MILLIS);
    if (deletesBetweenPuts) {
      deleteObject("key");
    }

    CommandResult second = putObject("key", SLOW_CLOCK_MILLIS);

    assertThat(second.getModifiedMillis()).isEqualTo(FAST_CLOCK_MILLIS);
    assertThat(second.getIsDateAmbiguous()).isTrue();
    assertThat(putObject("other", SLOW_CLOCK_MILLIS).getModifiedMillis())
        .isEqualTo(SLOW_CLOCK_MILLIS);
    assertThat(putObject("key", FAST_CLOCK_MILLIS + 1000).getIsDateAmbiguous()).isFalse();
  }

  @Test
  void keepsDateOfVersionInDeletedBucket() {
    putObject("key", FAST_CLOCK_MILLIS);
    putObject("older", SLOW_CLOCK_MILLIS);
    deleteObject("key");
    deleteObject("older");
    var time =
        new WriteTime(
            SLOW_CLOCK_MILLIS,
            true,
            ModificationDates.readBucketMillis(batch, 1),
            /* featureVersion= */ 0,
            ChangeCause.CHANGE_CAUSE_PUT,
            Requester.getDefaultInstance());

    CommandResult second = putObject(/* bucketId= */ 2, "key", time);

    assertThat(second.getModifiedMillis())
        .as("date in the recreated bucket")
        .isGreaterThanOrEqualTo(FAST_CLOCK_MILLIS);
    assertThat(second.getIsDateAmbiguous()).isTrue();
    assertThat(ModificationDates.readBucketMillis(batch, 2)).isZero();
  }

  private void deleteObject(String key) {
    var deletes = DeleteObjects.newBuilder().addObjects(DeleteObject.newBuilder().setKey(key));
    loadTable().deleteObjects(batch, new WriteTime(SLOW_CLOCK_MILLIS, true), 1, deletes.build());
  }

  private CommandResult putObject(String key, long nowMillis) {
    return putObject(/* bucketId= */ 1, key, new WriteTime(nowMillis, true));
  }

  private CommandResult putObject(long bucketId, String key, WriteTime time) {
    return loadTable()
        .putObject(batch, time, bucketId, PutObject.newBuilder().setKey(key).build(), false);
  }

  /** Every write starts from the rows alone, as after a restart. */
  private ObjectTable loadTable() {
    var numbers = new NumberAllocator();
    var dates = new ModificationDates();
    numbers.reloadState(batch);
    dates.reloadState(batch);
    var ownership = new RangeOwnership(numbers, _ -> {});
    return new ObjectTable(
        numbers,
        ownership,
        dates,
        new BucketSettingsTable(),
        new UsageCounters(),
        new ChangeLog(
            numbers,
            new BucketSettingsTable(),
            new HeldReleases(numbers, ownership),
            LogPosition::getDefaultInstance,
            _ -> {}));
  }
}

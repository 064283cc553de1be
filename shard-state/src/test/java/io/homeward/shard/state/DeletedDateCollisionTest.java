package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.protocol.object.ObjectInfo;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** So many keys are deleted within one second that they share rows. */
class DeletedDateCollisionTest {
  private static final WriteTime TIME = new WriteTime(1_800_000_000_000L, true);

  private final ModificationDates dates = new ModificationDates();
  private final KeyValueBatch batch = new InMemoryKeyValueStore().createBatch();

  @Test
  void marksNoOtherKey() {
    deleteKeys(10_000);

    assertThat(IntStream.range(10_000, 20_000).filter(this::isAmbiguous).count())
        .as("marked new keys")
        .isZero();
  }

  @Test
  void marksEveryDeletedKeyAlthoughItsRowHasOverflowed() {
    deleteKeys(300_000);

    assertThat(IntStream.range(0, 300_000).allMatch(this::isAmbiguous)).isTrue();
  }

  private void deleteKeys(int count) {
    var deleted = ObjectInfo.newBuilder().setLastModifiedMillis(TIME.nowMillis()).build();
    for (int number = 0; number < count; number++) {
      dates.recordDeletion(batch, TIME, createRowKey(number), deleted);
    }
  }

  private boolean isAmbiguous(int number) {
    ObjectInfo.Builder info = ObjectInfo.newBuilder();
    dates.assignDate(batch, TIME, createRowKey(number), null, info);
    return info.getIsDateAmbiguous();
  }

  private static byte[] createRowKey(int number) {
    return RowKeys.createObjectKey(1, "key-" + number);
  }
}

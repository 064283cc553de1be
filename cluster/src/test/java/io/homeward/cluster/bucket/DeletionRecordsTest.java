package io.homeward.cluster.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.DeletedBucket;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeletionRecordsTest {
  private final ClusterMap.Builder map = ClusterMap.newBuilder();

  @Test
  void keepsTheRecordOfAStandbyThroughManyDeletions() {
    addRecords(1, 1, DeletedBucket.newBuilder().setWasStandby(true));
    addRecords(2, 2000, DeletedBucket.newBuilder());

    assertThat(map.getDeletedBucketsList())
        .map(DeletedBucket::getId)
        .hasSize(1025)
        .startsWith(1L, 977L);
  }

  @Test
  void evictsTheRecordOfAStandbyOnlyAfterItsPurge() {
    addRecords(1, 1, DeletedBucket.newBuilder().setWasStandby(true));
    addRecords(2, 2000, DeletedBucket.newBuilder().setWasStandby(true).setIsPurged(true));

    assertThat(map.getDeletedBucketsList())
        .map(DeletedBucket::getId)
        .hasSize(1025)
        .startsWith(1L, 977L);
  }

  private void addRecords(long firstId, long lastId, DeletedBucket.Builder template) {
    LongStream.rangeClosed(firstId, lastId)
        .forEach(id -> DeletionRecords.addRecord(map, template.setId(id).build()));
  }
}

package io.homeward.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.operations.api.UsageInfo;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.BucketUsage;
import io.homeward.protocol.index.ShardUsage;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageCollectorTest {
  private static final Bucket BUCKET = Bucket.newBuilder().setId(5).setName("clips").build();
  private static final ShardUsage COUNTED =
      ShardUsage.newBuilder()
          .putUsagesByBucketId(
              5, BucketUsage.newBuilder().setObjectCount(1).setVersionCount(2).setBytes(3).build())
          .build();

  @Test
  void sumsShardsWhoseCountHasPassedTheBucket() {
    ShardUsage passed = COUNTED.toBuilder().setFirstUncountedBucketId(6).build();

    assertThat(
            UsageCollector.sumShards(
                BUCKET, List.of(COUNTED, passed, ShardUsage.getDefaultInstance())))
        .isEqualTo(new UsageInfo("clips", 2L, 4L, 6L, 0L, /* isCounting= */ false));
  }

  @Test
  void givesNoFigureWhileOneShardCountsTheBucket() {
    ShardUsage counting = COUNTED.toBuilder().setFirstUncountedBucketId(5).build();

    assertThat(UsageCollector.sumShards(BUCKET, List.of(COUNTED, counting)))
        .isEqualTo(UsageInfo.createUnknown("clips", /* isCounting= */ true));
  }

  @Test
  void givesNoFigureWithoutAnswers() {
    assertThat(UsageCollector.sumShards(BUCKET, List.of()))
        .isEqualTo(UsageInfo.createUnknown("clips", /* isCounting= */ false));
  }
}

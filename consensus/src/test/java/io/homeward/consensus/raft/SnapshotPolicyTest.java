package io.homeward.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.DiskSpace;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SnapshotPolicyTest {
  private static final long MIB = 1 << 20;
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final SnapshotPolicy policy = new SnapshotPolicy(32 * MIB);

  @Test
  void keepsALongLogForALargeStoreOnALargeDisk() {
    var space = new DiskSpace(1_000_000 * MIB, 1024 * MIB, 1024 * MIB);

    assertThat(policy.isDue(511 * MIB, MINUTE, 9000 * MIB, space, false)).isFalse();
    assertThat(policy.isDue(512 * MIB, MINUTE, 9000 * MIB, space, false)).isTrue();
    assertThat(policy.isSpaceShort(space)).isFalse();
  }

  @Test
  void takesOneSnapshotForAnEmptyReplicaIfTheLogIsLong() {
    assertThat(policy.isDueBeforeCopy(32 * MIB, MINUTE)).isTrue();
    assertThat(policy.isDueBeforeCopy(31 * MIB, MINUTE)).isFalse();
    assertThat(policy.isDueBeforeCopy(100 * MIB, Duration.ofSeconds(2))).isFalse();
  }

  @Test
  void keepsAShortLogOnASmallDisk() {
    var space = new DiskSpace(128 * MIB, 16 * MIB, 8 * MIB);

    assertThat(policy.isDue(MIB, MINUTE, 0, space, false)).isFalse();
    assertThat(policy.isDue(2 * MIB, MINUTE, 0, space, false)).isTrue();
    assertThat(policy.isSpaceShort(space)).isTrue();
  }

  @Test
  void takesSnapshotsOfAnIdleGroupOnAFullDiskUnlessAJoinerNeedsTheLog() {
    var space = new DiskSpace(15 * MIB, 16 * MIB, 8 * MIB);

    assertThat(policy.isDue(0, MINUTE, 0, space, false)).isTrue();
    assertThat(policy.isDue(0, MINUTE, 0, space, true)).isFalse();
  }
}

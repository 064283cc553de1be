package io.homeward.shard.leader.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.ExtentRow;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlaintextEraserTest {
  private static final long NOW_MILLIS = 1_000_000;
  private static final long CUTOFF_MILLIS = NOW_MILLIS + 150_000;

  @Test
  void awaitsTheRangesThatALeaseOfAFasterClockDelays() {
    ExtentRow.Builder leased = ExtentRow.newBuilder();
    leased.getLeaseBuilder().setCutoffMillis(CUTOFF_MILLIS);
    ExtentRow.Builder displaced = ExtentRow.newBuilder();
    displaced.getDisplacedLeaseBuilder().setCutoffMillis(CUTOFF_MILLIS);

    assertThat(computeDueMillis(leased)).isGreaterThan(CUTOFF_MILLIS);
    assertThat(computeDueMillis(displaced)).isGreaterThan(CUTOFF_MILLIS);
    assertThat(computeDueMillis(ExtentRow.newBuilder())).isBetween(NOW_MILLIS, NOW_MILLIS + 1000);
  }

  private static long computeDueMillis(ExtentRow.Builder row) {
    return PlaintextEraser.computeDueMillis(new ExtentPage(List.of(row.build()), 0), NOW_MILLIS);
  }
}

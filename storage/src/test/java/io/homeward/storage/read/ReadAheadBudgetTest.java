package io.homeward.storage.read;

import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.SimulatedStorageCluster.HOME_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.DirectMemoryLimit;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.storage.ExtentStream;
import io.homeward.storage.SimulatedStorageCluster;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadBudgetTest {
  @Test
  void grantsExactlyItsLimitToConcurrentThreads() {
    var budget = new ReadAheadBudget(100_000);

    long grantedCount =
        IntStream.range(0, 800_000).parallel().filter(_ -> budget.tryAcquire(1)).count();
    assertThat(grantedCount).isEqualTo(100_000);

    IntStream.range(0, 100_000).parallel().forEach(_ -> budget.release(1));
    assertThat(budget.tryAcquire(100_001)).isFalse();
    assertThat(budget.tryAcquire(100_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAheadOnlyWhileOtherEventLoopsLeaveBudget(boolean isBudgetExhausted) {
    var cluster = new SimulatedStorageCluster(1);
    var sharedState = new SharedReadState();
    cluster.replaceReader(HOME_CLIENT, sharedState);
    int length = 2 << 20;
    ExtentLocation extent = cluster.writeExtent(REPLICATED, cluster.createBytes(length));
    int heldBytes =
        isBudgetExhausted ? Math.toIntExact(DirectMemoryLimit.READ_AHEAD.getBytes()) : 0;
    assertThat(sharedState.readAheadBudget.tryAcquire(heldBytes)).isTrue();

    try (ExtentStream stream = cluster.openStream(HOME_CLIENT, extent, 0, length)) {
      cluster.scheduler.await(stream.readNext()).release();
      cluster.scheduler.runFor(Duration.ofSeconds(10));
    }

    assertThat(cluster.getCrossRegionBytes() < length / 8)
        .as("reads on demand, with crossRegionBytes=%d", cluster.getCrossRegionBytes())
        .isEqualTo(isBudgetExhausted);
  }
}

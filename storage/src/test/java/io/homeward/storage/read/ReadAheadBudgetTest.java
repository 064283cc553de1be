package io.homeward.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}

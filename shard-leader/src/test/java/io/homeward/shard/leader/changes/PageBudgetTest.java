package io.homeward.shard.leader.changes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PageBudgetTest {
  private static final int QUEUE_COUNT = 100 * 16;

  @Test
  void queuesOfAStalledRegionShrinkOnlyTheirOwnPages() {
    var budget = new PageBudget();

    long heldBytes = LongStream.generate(() -> budget.reserveBytes("fra")).limit(QUEUE_COUNT).sum();

    assertThat(heldBytes)
        .isLessThan(PageBudget.BYTES_PER_REGION + QUEUE_COUNT * PageBudget.MIN_PAGE_BYTES);
    long fullPageBytes = budget.reserveBytes("usw");
    assertThat(fullPageBytes).isGreaterThan(2 << 20);
    budget.releaseBytes("fra", heldBytes);
    assertThat(budget.reserveBytes("fra")).isEqualTo(fullPageBytes);
  }
}

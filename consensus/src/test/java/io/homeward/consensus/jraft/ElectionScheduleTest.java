package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Utils;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader has been silent for a minute, so the voter's turn is overdue. */
class ElectionScheduleTest {
  private final NodeImpl node = new NodeImpl("group", new PeerId("localhost", 1));
  private final ElectionSchedule schedule = new ElectionSchedule(node);

  @BeforeEach
  void expireLeader() {
    schedule.setTimeout(Duration.ofMillis(500));
    PrivateFields.writeField(node, "lastLeaderTimestamp", Utils.monotonicMs() - 60_000);
  }

  @Test
  void postponesItsTurnAfterGrantingAPreVote() {
    long startMillis = Utils.monotonicMs();

    schedule.recordGrantedPreVote();

    Duration remaining = Duration.ofNanos(schedule.getRemainingNanos());
    assertThat(remaining.plusMillis(Utils.monotonicMs() - startMillis))
        .isGreaterThan(Duration.ofMillis(100));
  }

  @Test
  void campaignsAlthoughAnotherCandidateRepeatsItsPreVote() {
    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              schedule.recordGrantedPreVote();
              return schedule.getRemainingNanos() <= 0;
            });
  }
}

package io.homeward.cluster.group;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.testkit.SimulatedScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplicaRetentionTest {
  private static final int GROUP_ID = 1;
  private static final int FORMER_VOTER_NODE_ID = 6;

  private static final class UnreadableHost implements GroupHost {
    boolean isReadable;

    @Override
    public <C extends MessageLite, R> ReplicatedGroup<C, R> openGroup(
        GroupOptions options, Scheduler scheduler, StateMachine<C, R> stateMachine) {
      throw new AssertionError("ReplicaRetention must not open groupId=" + options.groupId());
    }

    @Override
    public CompletableFuture<Set<Integer>> listStoredGroupIds() {
      return isReadable
          ? completedFuture(Set.of(GROUP_ID))
          : failedFuture(new IOException("Input/output error"));
    }
  }

  @Test
  void findsAFormerVotersReplicaOnceItsDirectoryIsReadable() {
    var snapshot = new ClusterSnapshot(TestMaps.createMap(5, 1, "sin", "usw").toBuilder().build());
    var scheduler = new SimulatedScheduler();
    var host = new UnreadableHost();
    var retention =
        new ReplicaRetention(
            FORMER_VOTER_NODE_ID, () -> snapshot, scheduler, _ -> completedFuture(false), () -> {});
    retention.start(host);
    scheduler.runFor(Duration.ofMinutes(1));
    assertThat(retention.shouldRun(snapshot, GROUP_ID)).isFalse();

    host.isReadable = true;
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(retention.shouldRun(snapshot, GROUP_ID)).isTrue();
  }
}

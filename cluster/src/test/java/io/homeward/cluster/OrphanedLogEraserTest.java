package io.homeward.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.homeward.cluster.group.OrphanedLogEraser;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.protocol.cluster.SharedSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OrphanedLogEraserTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          TestMaps.createMap(5, 2, "sin").toBuilder()
              .setSharedSettings(SharedSettings.newBuilder().setEraseDeadlineMillis(60_000))
              .build(),
          1);
  private boolean isDeleted;

  @Test
  void waitsUntilTheNodeVotesInAllItsGroups() {
    runEraser();
    assertThat(isDeleted).isFalse();

    IntStream.rangeClosed(1, 5).forEach(cluster::openShards);
    runEraser();
    assertThat(isDeleted).isTrue();
  }

  private void runEraser() {
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    GroupHost host =
        new GroupHost() {
          @Override
          public <C extends MessageLite, R> ReplicatedGroup<C, R> openGroup(
              GroupOptions options, Scheduler scheduler, StateMachine<C, R> stateMachine) {
            throw new UnsupportedOperationException();
          }

          @Override
          public CompletableFuture<Void> deleteOrphanedLogs(
              long historyId, Duration minAge, Supplier<CompletableFuture<Boolean>> isSafe) {
            assertThat(minAge).isEqualTo(Duration.ofSeconds(15));
            return isSafe.get().thenAccept(answer -> isDeleted = answer);
          }
        };
    ClusterNode node = cluster.getNode(1);
    var eraser = new OrphanedLogEraser(1, node.getView(), node.getGroups(), host);
    cluster.scheduler.await(
        Futures.startOn(cluster.getEndpoint(1).getScheduler(), eraser::eraseDueLogs)
            .exceptionally(_ -> null));
  }
}

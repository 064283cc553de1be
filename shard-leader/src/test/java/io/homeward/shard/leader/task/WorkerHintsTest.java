package io.homeward.shard.leader.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.shard.api.TaskPriority;
import io.homeward.shard.leader.ExtentSettings;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WorkerHintsTest {
  private static final int NODE_COUNT = 100;

  @Test
  void announcesTheRepairsOfALostNodeToEveryWorkerOnce() {
    assertThat(announceTasks(TaskPriority.REPAIR)).hasSize(NODE_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void announcesABacklogToFewWorkers() {
    assertThat(announceTasks(TaskPriority.NORMAL)).hasSize(4);
  }

  /** Returns the ids of the nodes that receive a hint. */
  private static List<Integer> announceTasks(TaskPriority priority) {
    var scheduler = new SimulatedScheduler();
    var network = new SimulatedNetwork(scheduler, new Random(1));
    List<Integer> nodeIds = new ArrayList<>();
    network.setDropFilter(message -> nodeIds.add(message.targetNodeId()));
    var health = new InMemoryClusterHealth();
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      network.addNode(nodeId, scheduler);
      health.setHealth(
          nodeId, new NodeHealth(NodeHealth.Liveness.ALIVE, 1, Duration.ZERO, DiskUsage.NONE));
    }
    var environment =
        new LeaderEnvironment(
            network.addNode(NODE_COUNT + 1, scheduler),
            null,
            new InMemoryClusterView(TestMaps.createMap(NODE_COUNT, 1, "sin")),
            health,
            new Random(1),
            ExtentSettings.DEFAULTS,
            new SimpleMeterRegistry());
    var hints = new WorkerHints(environment, 1);
    for (int queuedCount = 1; queuedCount <= 1000; queuedCount++) {
      hints.announce(new Task.Route("sin", "sin"), priority.createRank(0), queuedCount);
    }
    scheduler.runFor(Duration.ofSeconds(1));
    return nodeIds;
  }
}

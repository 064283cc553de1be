package io.homeward.shard.leader.task;

import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.extents.TaskHint;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.api.TaskPriority;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.NodeStates;
import io.homeward.shard.leader.task.Task.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells workers, in rotation, that a route has tasks. A worker remembers a hint until it has room
 * and finds the route empty, so idle workers never poll.
 */
public final class WorkerHints {
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(2));
  private static final int MAX_HINTS_PER_TICK = 4;

  private final LeaderEnvironment environment;
  private final NodeStates nodes;
  private final int shardId;
  private final Map<Route, Integer> nextWorkerIndexByRoute = new HashMap<>();

  public WorkerHints(LeaderEnvironment environment, int shardId) {
    this.environment = environment;
    this.nodes = new NodeStates(environment.view(), environment.health());
    this.shardId = shardId;
  }

  /** Announces a new task at once, unless workers already know of a backlog. */
  void announce(Route route, long rank, int queuedCount) {
    // The first workers to hear of a lost node would otherwise take all of its small extents.
    int maxQueuedCount =
        TaskPriority.isRepair(rank)
            ? nodes.listWorkingNodes(route.workerRegion()).size()
            : MAX_HINTS_PER_TICK;
    if (queuedCount <= maxQueuedCount || TaskPriority.isUrgent(rank)) {
      remind(route, rank, 1);
    }
  }

  /** Sends hints to as many workers as there are queued tasks, up to a limit. */
  void remind(Route route, long rank, int queuedCount) {
    List<Node> workers = nodes.listWorkingNodes(route.workerRegion());
    TaskHint hint =
        TaskHint.newBuilder()
            .setShardId(shardId)
            .setSourceRegion(route.sourceRegion())
            .setRank(rank)
            .build();
    int hintCount = Math.min(Math.min(queuedCount, MAX_HINTS_PER_TICK), workers.size());
    for (int i = 0; i < hintCount; i++) {
      int index =
          nextWorkerIndexByRoute.computeIfAbsent(
                  route, _ -> environment.random().nextInt(workers.size()))
              % workers.size();
      nextWorkerIndexByRoute.put(route, index + 1);
      environment.rpc().call(workers.get(index).getId(), ExtentMethods.HINT_TASK, hint, OPTIONS);
    }
  }
}

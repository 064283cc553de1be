package io.homeward.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.homeward.rpc.RpcClient;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionWarmerTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final List<Object> connectedNodeIds = new ArrayList<>();
  private boolean hasClientReads;

  @Test
  void connectsToFewNodesUntilTheFirstReadAndThenToAll() {
    List<Integer> nodeIds = IntStream.rangeClosed(1, 48).boxed().toList();
    RpcClient rpc =
        Reflection.newProxy(
            RpcClient.class,
            (_, method, arguments) ->
                method.getName().equals("keepConnected")
                    ? connectedNodeIds.add(arguments[0])
                    : scheduler);

    try (var _ = new ConnectionWarmer(rpc, () -> nodeIds, () -> hasClientReads)) {
      scheduler.runFor(Duration.ofMinutes(1));
      assertThat(connectedNodeIds).hasSize(16);

      hasClientReads = true;
      scheduler.runFor(Duration.ofSeconds(6));
      assertThat(connectedNodeIds).isEqualTo(nodeIds);
    }
  }
}

package io.homeward.testkit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int32Value;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final RpcMethod<Int32Value, Int32Value> COUNT =
      new RpcMethod<>(1, "count", Callers.MEMBERS, Int32Value.parser(), Int32Value.parser());

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedScheduler serverProcess = scheduler.createProcess(Duration.ZERO);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, new Random(1));
  private final SimulatedNetwork.Endpoint client = network.addNode(1, scheduler);
  private int callCount;

  @BeforeEach
  void startServer() {
    network
        .addNode(2, serverProcess)
        .register(COUNT, serverProcess, (_, _) -> completedFuture(Int32Value.of(++callCount)));
  }

  @Test
  void delaysAResponseWhileTheServerIsPaused() {
    serverProcess.pause(Duration.ofMillis(500));

    assertThat(scheduler.await(callServer()).getValue()).isEqualTo(1);
    assertThat(scheduler.getNanoTime()).isEqualTo(Duration.ofMillis(501).toNanos());
  }

  @Test
  void handlesARequestWhoseResponseIsBlocked() {
    network.block(2, 1);

    assertThatThrownBy(() -> scheduler.await(callServer())).hasMessageContaining("TIMEOUT");
    assertThat(callCount).isEqualTo(1);
  }

  private CompletableFuture<Int32Value> callServer() {
    return client.call(
        2, COUNT, Int32Value.of(0), new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(1)));
  }
}

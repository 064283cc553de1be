package io.homeward.operations.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.map.MapGroupClient;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ForwardingLeasesTest {
  private static final int SENDER_NODE_ID = 1;
  private static final long LEASE_ID = 7;

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, new SplittableRandom(1));
  private final SimulatedNetwork.Endpoint endpoint = network.addNode(SENDER_NODE_ID, scheduler);
  private final ForwardingLeases sender = new ForwardingLeases(endpoint);
  private final ForwardingLeases receiver = new ForwardingLeases(network.addNode(2, scheduler));
  private final CompletableFuture<Void> call = new CompletableFuture<>();
  private final CompletableFuture<Runnable> leaseCheck = new CompletableFuture<>();
  private CompletableFuture<Void> answer;

  @BeforeEach
  void forwardRequest() {
    sender.serveRenewals(endpoint);
    answer = sender.grantLease(LEASE_ID, () -> call);
  }

  @Test
  void neverStartsARequestThatArrivesAfterItsFailure() {
    call.completeExceptionally(new IOException("The connection is silent"));
    scheduler.runFor(Duration.ofMillis(1));
    assertThat(answer).isCompletedExceptionally();

    assertThatThrownBy(() -> scheduler.await(receiveRequest()))
        .hasMessageContaining("no longer wait");
    assertThat(leaseCheck).isNotDone();
  }

  @Test
  void reportsAFailureOnlyOnceEveryProposalOfALongRequestHasExpired() {
    var _ = receiveRequest();
    scheduler.runFor(Duration.ofMinutes(1));
    leaseCheck.join().run();

    call.completeExceptionally(new IOException("The connection was reset"));
    scheduler.runFor(Duration.ofSeconds(3));

    assertThatThrownBy(leaseCheck.join()::run).hasMessageContaining("no longer wait");
    scheduler.runFor(MapGroupClient.REQUEST_TIMEOUT.minusSeconds(1));
    assertThat(answer).isNotDone();
    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(answer).isCompletedExceptionally();
  }

  private CompletableFuture<Void> receiveRequest() {
    return receiver.holdLease(
        SENDER_NODE_ID,
        LEASE_ID,
        check -> {
          leaseCheck.complete(check);
          return new CompletableFuture<>();
        });
  }
}

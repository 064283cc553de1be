package io.homeward.gateway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayQueueTest {
  private static final StringValue REQUEST = StringValue.of("x".repeat(1 << 20));

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final RelayQueue queue = new RelayQueue(scheduler, /* maxRunningCount= */ 1);
  private final CompletableFuture<String> operation = new CompletableFuture<>();
  private int startCount;

  @Test
  void refusesRequestsBeyondItsBytesAtOnce() {
    List<CompletableFuture<Optional<String>>> results =
        Stream.generate(this::submitRequest).limit(100).toList();
    int expectedCount = 1 + (RelayQueue.MAX_WAITING_BYTES >> 20);

    assertThat(results).filteredOn(CompletableFuture::isDone).hasSize(100 - expectedCount);
    operation.complete("result");
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(results).filteredOn(each -> each.resultNow().isPresent()).hasSize(expectedCount);
    assertThat(submitRequest()).isCompletedWithValue(Optional.of("result"));
  }

  @Test
  void neverStartsARequestThatHasWaitedTooLong() {
    CompletableFuture<Optional<String>> running = submitRequest();
    CompletableFuture<Optional<String>> waiting = submitRequest();

    scheduler.runFor(RelayQueue.MAX_WAIT.plusSeconds(1));
    assertThat(waiting).isCompletedWithValue(Optional.empty());
    operation.complete("result");
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(running).isCompletedWithValue(Optional.of("result"));
    assertThat(startCount).isEqualTo(1);
  }

  private CompletableFuture<Optional<String>> submitRequest() {
    return queue.submit(
        REQUEST,
        () -> {
          startCount++;
          return operation;
        });
  }
}

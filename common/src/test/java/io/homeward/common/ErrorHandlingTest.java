package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ErrorHandlingTest {
  @Test
  void repeatsAPeriodicTaskAfterAnError() {
    var runCount = new AtomicInteger();
    try (var loops = new EventLoops("test", 2)) {
      loops
          .getScheduler(1)
          .scheduleRepeatedly(
              Duration.ofMillis(1),
              () -> {
                if (runCount.incrementAndGet() == 1) {
                  throw new StackOverflowError("injected");
                }
              });

      await().atMost(Duration.ofMinutes(1)).until(() -> runCount.get() > 1);
    }
  }

  @Test
  void reportsTheFirstOutOfMemoryErrorThatAFutureCaptured() {
    List<Throwable> reported = new ArrayList<>();
    MemoryExhaustion.setHandler(reported::add);
    var expected = new OutOfMemoryError("injected");

    Futures.unwrap(new CompletionException(new IllegalStateException()));
    Futures.unwrap(new CompletionException(new IllegalStateException(expected)));
    Futures.unwrap(new OutOfMemoryError("second"));

    assertThat(reported).containsExactly(expected);
  }
}

package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SerialSchedulerTest {
  @AutoClose private final EventLoops loops = new EventLoops("test", 1);
  private final SerialScheduler scheduler = new SerialScheduler(loops.getScheduler(0));
  private final List<String> events = new ArrayList<>();

  @Test
  void runsTaskOnItsSubmitterAndNestedTaskAfterIt() {
    scheduler.execute(
        () -> {
          scheduler.execute(() -> events.add("nested"));
          events.add("isCurrentThread=" + scheduler.isCurrentThread());
          throw new IllegalStateException("Expected failure");
        });

    assertThat(events).containsExactly("isCurrentThread=true", "nested");
    assertThat(scheduler.isCurrentThread()).isFalse();
  }

  @Test
  void runsConcurrentTasksOneAtATimeAndInOrder() throws InterruptedException {
    int taskCount = 50_000;
    List<Integer> values = new ArrayList<>();
    List<Thread> submitters = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      IntStream range = IntStream.range(index * taskCount, (index + 1) * taskCount);
      submitters.add(
          Thread.ofPlatform()
              .start(() -> range.forEach(value -> scheduler.execute(() -> values.add(value)))));
    }
    for (Thread submitter : submitters) {
      submitter.join();
    }
    CompletableFuture.runAsync(() -> {}, scheduler).join();

    assertThat(values).hasSize(4 * taskCount);
    for (int index = 0; index < 4; index++) {
      int submitterIndex = index;
      assertThat(values.stream().filter(value -> value / taskCount == submitterIndex)).isSorted();
    }
  }

  @Test
  void skipsTimerThatIsCancelledAfterItsExpiry() {
    scheduler.execute(
        () -> {
          Cancellable timer = scheduler.schedule(Duration.ZERO, () -> events.add("timer"));
          var expired = new CompletableFuture<Void>();
          loops.getScheduler(0).schedule(Duration.ofMillis(1), () -> expired.complete(null));
          expired.join();
          timer.cancel();
        });

    assertThat(events).isEmpty();
  }

  @Test
  void discardsTasksOnceClosed() {
    scheduler.close();
    scheduler.execute(() -> events.add("task"));

    assertThat(events).isEmpty();
  }
}

package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.EventLoops;
import io.homeward.common.Scheduler;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BatchingExecutorTest {
  private record Execution(long submittedNanos, long startedNanos) {}

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final BatchingExecutor executor = new BatchingExecutor(scheduler);

  @Test
  void pollsForFrequentTasksAndRunsRareOnesAtOnce() {
    List<Execution> frequent = submitTasks(1000, Duration.ofNanos(100_000));
    List<Execution> rare = submitTasks(100, Duration.ofMillis(1));

    assertThat(frequent).hasSize(1000).map(Execution::submittedNanos).isSorted();
    assertThat(frequent)
        .allMatch(
            each -> each.startedNanos() - each.submittedNanos() <= BatchingExecutor.INTERVAL_NANOS);
    assertThat(frequent.stream().map(Execution::startedNanos).distinct()).hasSizeLessThan(110);
    assertThat(rare).hasSize(100).allMatch(each -> each.startedNanos() == each.submittedNanos());
  }

  @Test
  void backlogStarvesNoTimerOfARealEventLoop() {
    try (var loops = new EventLoops("test", 1)) {
      Scheduler loop = loops.getScheduler(0);
      var loopExecutor = new BatchingExecutor(loop);
      var runCount = new AtomicInteger();
      var runCountAtTimer = new CompletableFuture<Integer>();
      loop.execute(
          () -> {
            loopExecutor.execute(
                () -> loop.schedule(Duration.ZERO, () -> runCountAtTimer.complete(runCount.get())));
            for (int index = 0; index < 10_000; index++) {
              loopExecutor.execute(runCount::incrementAndGet);
            }
          });

      assertThat(runCountAtTimer.join()).isLessThan(BatchingExecutor.MAX_TASKS_PER_RUN);
      assertThat(CompletableFuture.supplyAsync(runCount::get, loopExecutor).join())
          .isEqualTo(10_000);
    }
  }

  private List<Execution> submitTasks(int count, Duration gap) {
    List<Execution> executions = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      long submittedNanos = scheduler.getNanoTime();
      executor.execute(
          () -> executions.add(new Execution(submittedNanos, scheduler.getNanoTime())));
      scheduler.runFor(gap);
    }
    scheduler.runFor(Duration.ofMillis(10));
    return executions;
  }
}

package io.homeward.shard.leader.thread;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.common.EventLoops;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MovableSchedulerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @AutoClose private final EventLoops loops = new EventLoops("test", 3);
  private final MovableScheduler scheduler = new MovableScheduler(loops.getScheduler(0));

  @Test
  void keepsTheOrderOfTasksAndRunsOneAtATimeWhileItMoves() {
    List<Integer> numbers = new ArrayList<>();
    Set<Thread> threads = new HashSet<>();
    for (int round = 0; round < 300; round++) {
      scheduler.moveTo(loops.getScheduler(round));
      for (int index = 0; index < 100; index++) {
        int number = round * 100 + index;
        scheduler.execute(
            () -> {
              scheduler.checkOwnership("the numbers");
              numbers.add(number);
              threads.add(Thread.currentThread());
            });
      }
      if (round % 10 == 0) {
        CompletableFuture.runAsync(() -> {}, scheduler).join();
      }
    }

    assertThat(CompletableFuture.runAsync(() -> {}, scheduler)).succeedsWithin(TIMEOUT);
    assertThat(numbers).isEqualTo(IntStream.range(0, 30_000).boxed().toList());
    assertThat(threads).hasSizeGreaterThan(1);
  }

  @Test
  void runsATimerOnTheLoopToWhichItHasMoved() {
    var isOnSecondLoop = new CompletableFuture<Boolean>();
    Scheduler second = loops.getScheduler(1);
    scheduler.execute(
        () -> {
          scheduler.schedule(
              Duration.ZERO, () -> isOnSecondLoop.complete(second.isCurrentThread()));
          scheduler.moveTo(second);
        });

    assertThat(isOnSecondLoop).succeedsWithin(TIMEOUT).isEqualTo(true);
  }

  @Test
  void backlogStarvesNoTimer() {
    var runCount = new AtomicInteger();
    var runCountAtTimer = new CompletableFuture<Integer>();
    loops
        .getScheduler(0)
        .execute(
            () -> {
              scheduler.execute(
                  () ->
                      scheduler.schedule(
                          Duration.ZERO, () -> runCountAtTimer.complete(runCount.get())));
              for (int index = 0; index < 10_000; index++) {
                scheduler.execute(runCount::incrementAndGet);
              }
            });

    assertThat(runCountAtTimer.join()).isLessThan(MovableScheduler.MAX_TASKS_PER_RUN);
    assertThat(CompletableFuture.supplyAsync(runCount::get, scheduler).join()).isEqualTo(10_000);
  }

  @Test
  void fewLongTasksStarveNoTimer() {
    var runCount = new AtomicInteger();
    var runCountAtTimer = new CompletableFuture<Integer>();
    loops
        .getScheduler(0)
        .execute(
            () -> {
              scheduler.schedule(
                  Duration.ofMillis(1), () -> runCountAtTimer.complete(runCount.get()));
              for (int index = 0; index < 20; index++) {
                scheduler.execute(
                    () -> {
                      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                      runCount.incrementAndGet();
                    });
              }
            });

    assertThat(runCountAtTimer.join()).isLessThan(10);
  }
}

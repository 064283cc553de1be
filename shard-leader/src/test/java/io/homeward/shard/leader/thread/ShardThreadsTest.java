package io.homeward.shard.leader.thread;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.EventLoops;
import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ShardThreadsTest {
  @AutoClose private final EventLoops loops = new EventLoops("test", 3);
  private final Scheduler sharedLoop = loops.getScheduler(0);
  private final AtomicBoolean isBusy = new AtomicBoolean();
  private final AtomicLong cpuNanos = new AtomicLong();

  @Test
  void runsOnlyLeadersOnTheSharedLoopAndOnlyWhileItIsCalm() {
    var threads =
        new ShardThreads(
            sharedLoop,
            loops.getSchedulers().subList(1, 3),
            () -> cpuNanos.addAndGet(isBusy.get() ? Duration.ofMinutes(1).toNanos() : 0));
    Scheduler leader = threads.getSchedulers().getFirst();
    Scheduler follower = threads.getSchedulers().getLast();
    long startNanos = System.nanoTime();
    threads.start(leader::equals);

    awaitLoop(leader, sharedLoop);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("the time for which a new leader keeps its own loop")
        .isGreaterThan(Duration.ofSeconds(4));
    awaitLoop(follower, loops.getScheduler(2));
    isBusy.set(true);
    awaitLoop(leader, loops.getScheduler(1));
    isBusy.set(false);
    awaitLoop(leader, sharedLoop);
  }

  private static void awaitLoop(Scheduler scheduler, Scheduler expected) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> CompletableFuture.supplyAsync(expected::isCurrentThread, scheduler).join());
  }
}

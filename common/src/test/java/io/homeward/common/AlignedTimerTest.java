package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class AlignedTimerTest {
  private static final Duration PERIOD = Duration.ofMillis(500);

  private final ManualScheduler scheduler = new ManualScheduler();

  @Test
  void alignsTimersWithoutChangingTheirIntervalsMuch() {
    List<Long> frequentRunNanos = new ArrayList<>();
    List<Long> rareRunNanos = new ArrayList<>();
    AlignedTimer.start(scheduler, PERIOD, () -> frequentRunNanos.add(scheduler.nowNanos));
    scheduler.nowNanos += 123_456_789;
    AlignedTimer.start(
        scheduler, PERIOD.multipliedBy(2), () -> rareRunNanos.add(scheduler.nowNanos));

    scheduler.runTimers(200);

    assertThat(frequentRunNanos).contains(rareRunNanos.get(rareRunNanos.size() - 2));
    for (int index = 1; index < frequentRunNanos.size(); index++) {
      assertThat(Duration.ofNanos(frequentRunNanos.get(index) - frequentRunNanos.get(index - 1)))
          .isBetween(Duration.ofMillis(490), PERIOD);
    }
  }

  @Test
  void stopsWhenItsTaskCancelsIt() {
    List<Cancellable> timers = new ArrayList<>();
    timers.add(AlignedTimer.start(scheduler, PERIOD, () -> timers.removeFirst().cancel()));

    scheduler.runTimers(1);

    assertThat(timers).isEmpty();
    assertThat(scheduler.timers).isEmpty();
  }

  private static final class ManualScheduler implements Scheduler {
    private record Timer(long dueNanos, Runnable task) {}

    final PriorityQueue<Timer> timers =
        new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
    long nowNanos;

    void runTimers(int count) {
      for (int index = 0; index < count; index++) {
        Timer timer = timers.remove();
        nowNanos = timer.dueNanos();
        timer.task().run();
      }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      var timer = new Timer(nowNanos + delay.toNanos(), task);
      timers.add(timer);
      return () -> timers.remove(timer);
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getEpochMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isCurrentThread() {
      return true;
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cancellable scheduleRepeatedly(Duration period, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}

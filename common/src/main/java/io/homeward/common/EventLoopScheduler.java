package io.homeward.common;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A scheduler on a Netty event loop, so that socket I/O and protocol logic share one thread. */
public record EventLoopScheduler(EventLoop eventLoop, WallClock wallClock) implements Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoopScheduler.class);

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return wallClock.getEpochMillis();
  }

  @Override
  public OptionalLong findAgreedEpochMillis() {
    return wallClock.findAgreedMillis();
  }

  @Override
  public boolean isWallClockConfirmed() {
    return wallClock.isConfirmed();
  }

  @Override
  public boolean isCurrentThread() {
    return eventLoop.inEventLoop();
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    Future<?> timer =
        eventLoop.schedule(() -> runLogged(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public Cancellable scheduleRepeatedly(Duration period, Runnable task) {
    return AlignedTimer.start(this, period, () -> runLogged(task));
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOG.error("Scheduled task failed", e);
    }
  }
}

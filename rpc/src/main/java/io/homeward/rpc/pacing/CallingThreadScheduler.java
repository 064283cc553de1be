package io.homeward.rpc.pacing;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import java.time.Duration;

/** Makes a handler without state run on the thread that has read its request. */
record CallingThreadScheduler(Scheduler delegate) implements Scheduler {
  @Override
  public boolean isCurrentThread() {
    return true;
  }

  @Override
  public long getNanoTime() {
    return delegate.getNanoTime();
  }

  @Override
  public long getEpochMillis() {
    return delegate.getEpochMillis();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return delegate.schedule(delay, task);
  }

  @Override
  public Cancellable scheduleRepeatedly(Duration period, Runnable task) {
    return delegate.scheduleRepeatedly(period, task);
  }
}

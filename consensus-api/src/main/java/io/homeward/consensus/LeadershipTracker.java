package io.homeward.consensus;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A replica's {@link Leadership}, with its listeners and its {@link LeaderClock}. */
public final class LeadershipTracker {
  private final Scheduler scheduler;
  private final List<Consumer<Leadership>> listeners = new ArrayList<>();
  private volatile Leadership leadership = Leadership.UNKNOWN;
  private long clockTerm;
  private long clockOriginNanos;

  public LeadershipTracker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public Leadership getLeadership() {
    return leadership;
  }

  public void setLeadership(Leadership changed) {
    if (changed.equals(leadership)) {
      return;
    }
    // A failed transfer restores the leadership within its term, and the clock must run on.
    if (changed.isLeader() && changed.term() != clockTerm) {
      clockTerm = changed.term();
      clockOriginNanos = scheduler.getNanoTime();
    }
    leadership = changed;
    List.copyOf(listeners).forEach(listener -> listener.accept(changed));
  }

  public void clearLeader() {
    setLeadership(new Leadership(leadership.term(), Leadership.NO_LEADER, false));
  }

  public Cancellable addListener(Consumer<Leadership> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  public Optional<LeaderClock> readLeaderClock() {
    if (!leadership.isLeader()) {
      return Optional.empty();
    }
    long elapsedNanos = scheduler.getNanoTime() - clockOriginNanos;
    return Optional.of(new LeaderClock(clockTerm, TimeUnit.NANOSECONDS.toMillis(elapsedNanos)));
  }

  public ConsensusException createNotLeaderError() {
    return new ConsensusException(
        ConsensusException.Reason.NOT_LEADER, "leaderNodeId=" + leadership.leaderNodeId());
  }
}

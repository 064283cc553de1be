package io.homeward.gateway.admission;

import io.homeward.common.load.DecayingSum;
import java.time.Duration;

/**
 * Detects that a flow's refusals take most of the event loop. They then get a larger share of each
 * pass.
 */
final class RefusalStormDetector {
  /** Shedding empties a queue within this time, unless requests arrive faster than refusals. */
  private static final double MAX_BACKLOG_SECONDS = 1;

  /** Outlasts the pauses between the retries of clients. */
  private static final double MIN_STORM_SECONDS = 4;

  /** A storm ends once the loop causes fewer refusals per admission than this. */
  private static final double MIN_STORM_RATIO = 0.1;

  private final DecayingSum loopRefusals = new DecayingSum(Duration.ofSeconds(1));
  private double backlogSeconds;
  private double stormSeconds;
  private boolean isStorm;

  /** Returns whether refusals add to the delay of the requests that run. */
  boolean isLoopSaturated() {
    return isStorm || backlogSeconds > 0;
  }

  /** Records a refusal that the pass quota caused, and not the limit. */
  void recordLoopRefusal(long nowNanos) {
    loopRefusals.add(1, nowNanos);
  }

  /** {@code hasBacklog} is whether more requests are due for a refusal than fit a short pass. */
  void update(boolean hasBacklog, double admissionRate, double elapsedSeconds, long nowNanos) {
    backlogSeconds = hasBacklog ? backlogSeconds + elapsedSeconds : 0;
    stormSeconds = isStorm ? stormSeconds + elapsedSeconds : 0;
    isStorm &=
        stormSeconds < MIN_STORM_SECONDS
            || loopRefusals.getRate(nowNanos) > MIN_STORM_RATIO * admissionRate;
    isStorm |= backlogSeconds > MAX_BACKLOG_SECONDS;
  }
}

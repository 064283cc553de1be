package io.homeward.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.shard.api.EventPublisher;
import io.homeward.shard.api.EventPublisher.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The notification targets, as one process reaches them. Requests and answers are delayed and lost.
 * A request arrives even if its sender has died meanwhile.
 */
record SimulatedTargets(SimulatedCluster cluster, Scheduler sender) implements EventPublisher {
  static final String FLAKY_NAME = "flaky";

  /** This target is also down for 20 s of every minute, which is enough to detach it. */
  static final String INTERMITTENT_NAME = "intermittent";

  @Override
  public CompletableFuture<?> publishEvents(NotificationTarget target, List<Event> events) {
    if (cluster.eventPublisher != null) {
      return cluster.eventPublisher.publishEvents(target, events);
    }
    boolean isDown =
        target.getName().equals(INTERMITTENT_NAME)
            && Duration.ofNanos(cluster.timeline.getNanoTime()).toSeconds() % 60 / 20 == 1;
    int fate = cluster.random.nextInt(20);
    boolean isRequestLost = isDown || cluster.areTargetsDown || fate == 0;
    Duration delay = Duration.ofMillis(cluster.random.nextInt(fate == 2 ? 2000 : 100));
    if (!isRequestLost) {
      cluster.timeline.schedule(
          delay,
          () ->
              events.forEach(
                  event -> cluster.invariants.events.recordDelivery(target.getId(), event)));
    }
    if (isRequestLost || fate == 1) {
      events.forEach(event -> cluster.invariants.events.recordFailure(target.getId(), event));
    }
    return Futures.sleep(sender, delay.plusMillis(1))
        .thenCompose(
            _ ->
                isRequestLost || fate == 1
                    ? CompletableFuture.failedFuture(new IOException("No answer"))
                    : completedFuture(null));
  }
}

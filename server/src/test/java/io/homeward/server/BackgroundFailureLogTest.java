package io.homeward.server;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.UnexpectedFailures;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.bucket.MapDrivenTask;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** What a node's log shows of the failures of a shard leader's background tasks. */
class BackgroundFailureLogTest {
  private final Logger logger = (Logger) LoggerFactory.getLogger("io.homeward");
  private final ListAppender<ILoggingEvent> appender = new ListAppender<>();
  private final SimulatedScheduler scheduler = new SimulatedScheduler();

  @BeforeEach
  void attachAppender() {
    appender.start();
    logger.addAppender(appender);
  }

  @AfterEach
  void detachAppender() {
    logger.detachAppender(appender);
  }

  @Test
  void warnsOfAStepThatThrowsAnUnexpectedException() {
    var router =
        new IndexRouter(
            new SimulatedNetwork(scheduler, new Random(1)).addNode(1, scheduler),
            new InMemoryClusterView(TestMaps.createMap(5, 1, "sin", "usw")),
            new InMemoryClusterHealth());
    var attemptCount = new AtomicInteger();
    var task =
        new MapDrivenTask(
            router,
            Duration.ZERO,
            _ -> {
              attemptCount.incrementAndGet();
              throw new NullPointerException("test");
            });

    scheduler.runFor(Duration.ofMinutes(1));
    task.cancel();

    assertThat(attemptCount).hasPositiveValue();
    assertThat(appender.list)
        .as("warnings about the failing step")
        .filteredOn(event -> event.getLevel().isGreaterOrEqual(Level.WARN))
        .singleElement()
        .matches(event -> event.getThrowableProxy() != null);
  }

  @Test
  void doesNotWarnOfAFault() {
    UnexpectedFailures.report(new CompletionException(IndexException.createShardTimeout(1)));
    UnexpectedFailures.report(new IOException("test"));
    UnexpectedFailures.report(new CancellationException("test"));

    assertThat(appender.list).isEmpty();
  }
}

package io.homeward.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import io.homeward.common.MemoryExhaustion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryExhaustionFilterTest {
  @Test
  void reportsErrorsThatADisabledLoggerReceives() {
    var context = new LoggerContext();
    context.addTurboFilter(new MemoryExhaustionFilter());
    Logger logger = context.getLogger("library");
    logger.setLevel(Level.OFF);
    List<Throwable> reported = new ArrayList<>();
    var expected = new OutOfMemoryError("injected");

    MemoryExhaustion.setHandler(reported::add);
    logger.warn("A task failed", expected);
    MemoryExhaustion.setHandler(reported::add);
    logger.debug("task={} failed", 1, expected);

    assertThat(reported).containsExactly(expected, expected);
  }
}

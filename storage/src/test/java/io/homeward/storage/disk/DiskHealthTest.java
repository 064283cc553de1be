package io.homeward.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.storage.disk.DiskHealth.OperationQueue;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DiskHealthTest {
  @Test
  void toleratesALongQueueOfSlowOperations() {
    var scheduler = new SimulatedScheduler();
    var health = new DiskHealth("disk", scheduler, () -> {});
    List<Runnable> completions =
        Stream.generate(() -> health.startOperation(OperationQueue.WRITE, () -> {}))
            .limit(50)
            .toList();

    for (Runnable completion : completions) {
      scheduler.runFor(Duration.ofSeconds(8));
      completion.run();
    }

    assertThat(health.findFault()).isEmpty();
  }
}

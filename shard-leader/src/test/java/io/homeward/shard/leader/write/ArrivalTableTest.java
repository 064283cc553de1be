package io.homeward.shard.leader.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.Write;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalTableTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final ArrivalTable table = new ArrivalTable(scheduler);

  @Test
  void neverReturnsTimeBeforeThePreviousArrival() {
    var random = new Random(1);
    Map<String, Long> arrivalNanosByKey = new HashMap<>();
    for (int index = 0; index < 400_000; index++) {
      scheduler.runFor(Duration.ofNanos(random.nextInt(3)));
      String key = "clip-" + random.nextInt(150_000);
      Long previousNanos = arrivalNanosByKey.put(key, scheduler.getNanoTime());
      long boundNanos = recordPut(key);
      if (previousNanos != null) {
        assertThat(boundNanos).isGreaterThanOrEqualTo(previousNanos);
      }
    }
  }

  @Test
  void countsUnknownWritesForEveryTarget() {
    scheduler.runFor(Duration.ofSeconds(1));
    table.recordUnknownWrites();

    assertThat(recordPut("key")).isEqualTo(scheduler.getNanoTime());
  }

  /** One shard takes all of the writes, whose checks are 300 ms old. */
  @ParameterizedTest
  @CsvSource({"4000, 0", "20000, 2", "60000, 1000"})
  void rarelyTakesNewKeyForRecentOne(int writesPerSecond, int maxMistakeCount) {
    scheduler.runFor(Duration.ofSeconds(1));
    int mistakeCount = 0;
    for (int index = 0; index < 400_000; index++) {
      scheduler.runFor(Duration.ofSeconds(1).dividedBy(writesPerSecond));
      long ageNanos = scheduler.getNanoTime() - recordPut("clips/" + Integer.toString(index, 36));
      mistakeCount += ageNanos < Duration.ofMillis(300).toNanos() ? 1 : 0;
    }

    System.out.printf("writesPerSecond=%d mistakeCount=%d%n", writesPerSecond, mistakeCount);
    assertThat(mistakeCount).isLessThanOrEqualTo(maxMistakeCount);
  }

  private long recordPut(String key) {
    var write = Write.newBuilder().setBucketId(1).setPutObject(PutObject.newBuilder().setKey(key));
    return table.recordArrival(WriteTargets.hashTargets(write.build()));
  }
}

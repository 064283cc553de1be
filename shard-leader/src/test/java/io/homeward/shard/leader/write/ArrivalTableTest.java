package io.homeward.shard.leader.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.Write;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalTableTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final ArrivalTable table = new ArrivalTable(scheduler);
  private long sessionCount;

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
  void omitsOnlyTheEarlierWritesOfTheSameSession() {
    record Arrival(WriteId id, long nanos) {}
    var random = new Random(1);
    List<Arrival> arrivals = new ArrayList<>();
    int exemptCount = 0;
    for (int index = 0; index < 3000; index++) {
      scheduler.runFor(Duration.ofMillis(1));
      var id = new WriteId(random.nextInt(10) == 0 ? 1 : 2, index + random.nextLong(4));

      long boundNanos = recordPut("key", id);

      assertThat(arrivals)
          .filteredOn(each -> each.nanos() > boundNanos)
          .allMatch(
              each ->
                  each.id().sessionId() == id.sessionId() && each.id().sequence() <= id.sequence());
      exemptCount += index > 0 && boundNanos < arrivals.getLast().nanos() ? 1 : 0;
      arrivals.add(new Arrival(id, scheduler.getNanoTime()));
    }
    assertThat(exemptCount).isPositive();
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

  /** Each put has a session of its own. */
  private long recordPut(String key) {
    return recordPut(key, new WriteId(++sessionCount, 1));
  }

  private long recordPut(String key, WriteId id) {
    var write = Write.newBuilder().setBucketId(1).setPutObject(PutObject.newBuilder().setKey(key));
    return table.recordArrival(WriteTargets.hashTargets(write.build()), id);
  }
}

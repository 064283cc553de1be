package io.homeward.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.load.DelayMeter;
import io.homeward.objectapi.RequestKind;
import io.homeward.testkit.KnownBug;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Ten event loops spread Poisson arrivals over twelve first-come, first-served shards that are 180
 * ms away, in virtual time.
 */
class SlowShardTest {
  private static final int SHARD_COUNT = 12;
  private static final int SHARD_RATE = 1000;
  private static final long ONE_WAY_NANOS = Duration.ofMillis(90).toNanos();

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final Random random = new Random(1);
  private final List<Shard> shards = Stream.generate(Shard::new).limit(SHARD_COUNT).toList();
  private final List<Loop> loops = Stream.generate(Loop::new).limit(10).toList();
  private final Shard slowShard = shards.getFirst();

  @Test
  void refusesOnlyTheExcessOfTheSlowShardAndKeepsItsQueueShort() {
    offerWrites("key", SHARD_COUNT * SHARD_RATE);
    runPhase(3);
    slowShard.capacity = SHARD_RATE / 2.0;
    runPhase(5);
    assertThat(slowShard.maxDelayNanos).isLessThan(Duration.ofSeconds(2).toNanos());

    runPhase(10);
    assertThat(slowShard.maxDelayNanos).isLessThan(Duration.ofSeconds(1).toNanos());
    assertThat(slowShard.committedCount / 10.0).isGreaterThan(0.9 * slowShard.capacity);
    assertThat(shards.subList(1, SHARD_COUNT)).allMatch(shard -> shard.refusedCount == 0);

    slowShard.capacity = 2 * SHARD_RATE;
    runPhase(5);
    runPhase(5);
    assertThat(shards).allMatch(shard -> shard.refusedCount == 0);
  }

  @Test
  void refusesNothingAfterAStall() {
    offerWrites("key", SHARD_COUNT * SHARD_RATE);
    runPhase(3);
    slowShard.idleNanos = scheduler.getNanoTime() + Duration.ofSeconds(1).toNanos();
    runPhase(10);

    assertThat(shards).allMatch(shard -> shard.refusedCount == 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1000, 6", "1500, 0"})
  void refusesNoOtherWritesWhileShardsAreUnavailable(int stallMillis, int unavailableCount) {
    assertNoOtherRefusals(stallMillis, unavailableCount);
  }

  /** The stall sets the limit that all shards share, in which the failing writes then count. */
  @Test
  @KnownBug(failureMessage = "refusals of available shards")
  void refusesNoOtherWritesIfHalfOfTheShardsFailDuringALongStall() {
    assertNoOtherRefusals(/* stallMillis= */ 1500, /* unavailableCount= */ 6);
  }

  private void assertNoOtherRefusals(int stallMillis, int unavailableCount) {
    offerWrites("key", SHARD_COUNT * SHARD_RATE);
    runPhase(10);
    long stallEndNanos = scheduler.getNanoTime() + Duration.ofMillis(stallMillis).toNanos();
    shards.forEach(shard -> shard.idleNanos = stallEndNanos);
    shards.subList(0, unavailableCount).forEach(shard -> shard.isAvailable = false);
    runPhase(20);

    assertThat(shards.subList(unavailableCount, SHARD_COUNT))
        .extracting(shard -> shard.refusedCount)
        .as("refusals of available shards")
        .containsOnly(0);
  }

  @Test
  void keepsALightKeysShareOfTheSlowShard() {
    slowShard.capacity = SHARD_RATE / 2.0;
    offerWrites("heavy", SHARD_COUNT * SHARD_RATE);
    runPhase(5);

    List<CompletableFuture<Void>> writes =
        IntStream.range(0, 200)
            .mapToObj(
                _ -> {
                  scheduler.runFor(Duration.ofMillis(20));
                  return loops.getFirst().write("light", /* shardId= */ 0);
                })
            .toList();
    runPhase(2);

    assertThat(writes).allMatch(write -> write.isDone() && !write.isCompletedExceptionally());
  }

  private void runPhase(int seconds) {
    shards.forEach(Shard::resetCounts);
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  private void offerWrites(String accessKeyId, double rate) {
    scheduler.schedule(
        Duration.ofNanos((long) (1e9 * random.nextExponential() / rate)),
        () -> {
          var _ =
              loops
                  .get(random.nextInt(loops.size()))
                  .write(accessKeyId, random.nextInt(SHARD_COUNT));
          offerWrites(accessKeyId, rate);
        });
  }

  private final class Shard {
    double capacity = 2 * SHARD_RATE;
    long idleNanos = scheduler.getNanoTime();
    boolean isAvailable = true;
    long maxDelayNanos;
    int committedCount;
    int refusedCount;

    void resetCounts() {
      maxDelayNanos = 0;
      committedCount = 0;
      refusedCount = 0;
    }

    /** Completes with the queueing delay. */
    CompletableFuture<Long> commit() {
      long arrivalNanos = scheduler.getNanoTime() + ONE_WAY_NANOS;
      idleNanos = Math.max(idleNanos, arrivalNanos) + (long) (1e9 / capacity);
      long delayNanos = idleNanos - arrivalNanos;
      maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
      return Futures.sleep(scheduler, Duration.ofNanos(2 * ONE_WAY_NANOS + delayNanos))
          .thenRun(() -> committedCount++)
          .thenApply(_ -> delayNanos);
    }
  }

  private final class Loop implements RequestAdmission.PathDelay {
    final DelayMeter meanDelay = new DelayMeter();
    final List<DelayMeter> shardDelays =
        Stream.generate(DelayMeter::new).limit(SHARD_COUNT).toList();
    final RequestAdmission admission =
        new RequestAdmission(
            scheduler, random, new SimpleMeterRegistry(), this, new SharedWriteLoad());

    @Override
    public long getNanos(String homeRegion, RequestKind kind) {
      return meanDelay.getNanos(scheduler.getNanoTime());
    }

    @Override
    public long getShardNanos(int shardId) {
      return shardDelays.get(shardId).getNanos(scheduler.getNanoTime());
    }

    CompletableFuture<Void> write(String accessKeyId, int shardId) {
      Shard shard = shards.get(shardId);
      return admission
          .admitWrite(accessKeyId, "sin", RequestKind.WRITE, shardId)
          .thenCompose(
              permit ->
                  !shard.isAvailable
                      ? Futures.sleep(scheduler, Deadlines.GIVE_UP).thenRun(permit::release)
                      : shard
                          .commit()
                          .thenAccept(
                              delayNanos -> {
                                meanDelay.addSample(delayNanos, scheduler.getNanoTime());
                                shardDelays
                                    .get(shardId)
                                    .addSample(delayNanos, scheduler.getNanoTime());
                                permit.release();
                              }))
          .whenComplete((_, refusal) -> shard.refusedCount += refusal == null ? 0 : 1);
    }
  }
}

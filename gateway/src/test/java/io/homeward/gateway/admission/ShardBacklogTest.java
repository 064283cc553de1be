package io.homeward.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.load.DelayMeter;
import io.homeward.objectapi.RequestKind;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Twelve gateways write to four shards in virtual time, and one shard falls behind for three
 * seconds after a step in the load. A leader defers writes beyond its backlog, as the real one
 * does.
 */
class ShardBacklogTest {
  private static final int SHARD_COUNT = 4;
  private static final int SHARD_RATE = 3750;
  private static final int MAX_BACKLOG_COUNT = 2048;
  private static final long ONE_WAY_NANOS = Duration.ofMillis(90).toNanos();
  private static final Duration DEFERRAL_WAIT = Duration.ofMillis(180 + 250);
  private static final long DEFERRAL_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final Random random = new Random(1);
  private final List<Shard> shards = Stream.generate(Shard::new).limit(SHARD_COUNT).toList();
  private final List<Loop> loops = Stream.generate(Loop::new).limit(12).toList();
  private double loadFactor = 1 / 3.0;
  private int refusedCount;
  private long maxLatencyNanos;

  @ParameterizedTest
  @CsvSource({"0.7, 1.2", "0.6, 1.2", "0.5, 1.4"})
  void refusesNothingOfABacklogThatDrains(double slowCapacityFactor, double capacityFactor) {
    Shard slowShard = shards.getFirst();
    scheduleArrival();
    scheduler.runFor(Duration.ofSeconds(10));

    loadFactor = 1.3;
    slowShard.capacity = slowCapacityFactor * SHARD_RATE;
    scheduler.runFor(Duration.ofSeconds(1));
    loadFactor = 1;
    scheduler.runFor(Duration.ofSeconds(2));
    slowShard.capacity = capacityFactor * SHARD_RATE;
    scheduler.runFor(Duration.ofSeconds(12));

    assertThat(refusedCount).isZero();
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Deadlines.GIVE_UP);
  }

  private void scheduleArrival() {
    scheduler.schedule(
        Duration.ofNanos(
            (long) (1e9 * random.nextExponential() / (loadFactor * SHARD_COUNT * SHARD_RATE))),
        () -> {
          loops.get(random.nextInt(loops.size())).write(random.nextInt(SHARD_COUNT));
          scheduleArrival();
        });
  }

  private final class Shard {
    double capacity = 1.5 * SHARD_RATE;
    long idleNanos = scheduler.getNanoTime();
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

    void write(int shardId) {
      long startNanos = scheduler.getNanoTime();
      var _ =
          admission
              .admitWrite("key", "sin", RequestKind.WRITE, shardId)
              .thenCompose(permit -> commit(shardId).thenRun(permit::release))
              .whenComplete(
                  (_, refusal) -> {
                    refusedCount += refusal == null ? 0 : 1;
                    maxLatencyNanos =
                        Math.max(maxLatencyNanos, scheduler.getNanoTime() - startNanos);
                  });
    }

    private CompletableFuture<Void> commit(int shardId) {
      Shard shard = shards.get(shardId);
      long arrivalNanos = scheduler.getNanoTime() + ONE_WAY_NANOS;
      if ((shard.idleNanos - arrivalNanos) * shard.capacity / 1e9 > MAX_BACKLOG_COUNT) {
        scheduler.schedule(
            Duration.ofNanos(2 * ONE_WAY_NANOS),
            () ->
                shardDelays.get(shardId).addSample(DEFERRAL_DELAY_NANOS, scheduler.getNanoTime()));
        return Futures.sleep(scheduler, DEFERRAL_WAIT).thenCompose(_ -> commit(shardId));
      }
      shard.idleNanos = Math.max(shard.idleNanos, arrivalNanos) + (long) (1e9 / shard.capacity);
      long delayNanos = shard.idleNanos - arrivalNanos;
      return Futures.sleep(scheduler, Duration.ofNanos(2 * ONE_WAY_NANOS + delayNanos))
          .thenRun(
              () -> {
                meanDelay.addSample(delayNanos, scheduler.getNanoTime());
                shardDelays.get(shardId).addSample(delayNanos, scheduler.getNanoTime());
              });
    }
  }
}

package io.homeward.linksimulator;

import static io.homeward.linksimulator.LoopbackRegions.HOME_NODE_ID;

import io.homeward.common.Units;
import io.homeward.rpc.TrafficClass;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the payload rate of bulk transfers and the delay of small calls beside them.
 *
 * <p>Arguments: a scratch directory; {@code delay}, {@code unpaced} or a fixed rate; the round
 * trip; and the link's bandwidth in each phase. A phase is measured for 3 s, and then for 12 s.
 */
public final class PacerBenchmark {
  private static final int CALLS_IN_FLIGHT = 192;

  private final AtomicLong receivedBytes = new AtomicLong();
  private final LoopbackRegions regions;
  private final Duration roundTrip;
  private final int chunkBytes;

  private PacerBenchmark(LoopbackRegions regions, Duration roundTrip, long bitsPerSecond) {
    chunkBytes = (int) Math.min(1 << 20, bitsPerSecond / 2000);
    this.regions = regions;
    this.roundTrip = roundTrip;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String mode = arguments[1];
    Duration roundTrip = Units.parseDuration(arguments[2]);
    List<Long> bandwidths =
        List.of(arguments).subList(3, arguments.length).stream()
            .map(Units::parseBitsPerSecond)
            .toList();
    OptionalLong fixedRate =
        switch (mode) {
          case "delay" -> OptionalLong.empty();
          case "unpaced" -> OptionalLong.of(100 * bandwidths.getFirst());
          default -> OptionalLong.of(Units.parseBitsPerSecond(mode));
        };
    try (var regions =
        new LoopbackRegions(Path.of(arguments[0]), roundTrip, bandwidths.getFirst(), fixedRate)) {
      var benchmark = new PacerBenchmark(regions, roundTrip, bandwidths.getFirst());
      for (int i = 0; i < CALLS_IN_FLIGHT; i++) {
        benchmark.fetchRepeatedly(1 + i % 3);
      }
      for (long bitsPerSecond : bandwidths) {
        regions.control.setLink("usw", "sin", roundTrip, bitsPerSecond);
        benchmark.measure(bitsPerSecond, 3);
        benchmark.measure(bitsPerSecond, 12);
      }
    }
  }

  private void fetchRepeatedly(int sourceId) {
    regions
        .fetch(HOME_NODE_ID, sourceId, chunkBytes, TrafficClass.BULK)
        .thenAccept(
            sizeBytes -> {
              receivedBytes.addAndGet(sizeBytes);
              fetchRepeatedly(sourceId);
            });
  }

  private void measure(long bitsPerSecond, int seconds) throws InterruptedException {
    var excessNanos = new ConcurrentLinkedQueue<Long>();
    long startBytes = receivedBytes.get();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < seconds * 1_000_000_000L) {
      long sentNanos = System.nanoTime();
      regions
          .fetch(1, HOME_NODE_ID, 0, TrafficClass.CONTROL)
          .thenRun(() -> excessNanos.add(System.nanoTime() - sentNanos - roundTrip.toNanos()));
      Thread.sleep(5);
    }
    double payloadRate =
        (receivedBytes.get() - startBytes) * 8e9 / (System.nanoTime() - startNanos);
    List<Long> sorted = excessNanos.stream().sorted().toList();
    System.out.printf(
        "link %s, %2d s: payload %.1f%%, small call excess p50 %.1f ms, p99 %.1f ms%n",
        Units.formatBitsPerSecond((double) bitsPerSecond),
        seconds,
        100 * payloadRate / bitsPerSecond,
        sorted.get(sorted.size() / 2) / 1e6,
        sorted.get(sorted.size() * 99 / 100) / 1e6);
  }
}

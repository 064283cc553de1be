package io.homeward.bench.load;

import io.homeward.bench.client.Content;
import io.homeward.common.Units;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Draws object sizes in bytes. */
@FunctionalInterface
public interface SizeDistribution {
  long drawSize(RandomGenerator random);

  default double estimateMeanSize() {
    var random = new SplittableRandom(1);
    return LongStream.generate(() -> drawSize(random)).limit(10_000).average().orElseThrow();
  }

  /**
   * Parses a fixed size, {@code peak} (mostly thumbnails, mean 52 KB) or {@code daily} (mean 750
   * KB, up to 4 GB). A draw above {@code maxSizeBytes} is cut to it, which lowers the mean.
   */
  static SizeDistribution parse(String text, long maxSizeBytes) {
    SizeDistribution sizes =
        switch (text.strip().toLowerCase(Locale.ROOT)) {
          case "peak" -> random -> drawWithTail(random, 16_500, 1.15);
          case "daily" -> SizeDistribution::drawDailySize;
          default -> {
            long size = new Content(0, Units.parseSize(text)).size();
            yield _ -> size;
          }
        };
    long limit = new Content(0, maxSizeBytes).size();
    return random -> Math.min(sizes.drawSize(random), limit);
  }

  private static long drawDailySize(RandomGenerator random) {
    double share = random.nextDouble();
    if (share < 0.9) {
      return drawWithTail(random, 16_500, 1.15);
    }
    // Clips, and one raw video in 5,000 uploads.
    return share < 0.9998
        ? drawWithTail(random, 3_000_000, 1)
        : Math.min(drawWithTail(random, 700_000_000, 1), 4_000_000_000L);
  }

  /** Returns a log-normal excess with the given median over a thumbnail of 20 KB. */
  private static long drawWithTail(RandomGenerator random, double median, double sigma) {
    return 20_000 + (long) (median * Math.exp(sigma * random.nextGaussian()));
  }
}

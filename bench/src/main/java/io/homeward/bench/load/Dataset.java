package io.homeward.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import io.homeward.bench.client.Content;
import java.util.random.RandomGenerator;

/** Objects whose keys and bytes follow from their index, so that any process can verify them. */
public record Dataset(int objectCount, long sizeBytes) {
  /** Coprime with every count, so that popular objects are spread over keys and extents. */
  private static final long SCATTER_PRIME = Integer.MAX_VALUE;

  private static final int INDEX_DIGIT_COUNT = 10;

  public Dataset {
    checkArgument(
        objectCount > 0 && objectCount < SCATTER_PRIME,
        "objectCount=%s must be from 1 to %s",
        objectCount,
        SCATTER_PRIME - 1);
  }

  String getPrefix() {
    return "bench-dataset/" + objectCount + "x" + sizeBytes + "/";
  }

  /** Keys sort by their index. */
  String getKey(int index) {
    return getPrefix() + Strings.padStart(Integer.toString(index), INDEX_DIGIT_COUNT, '0') + ".jpg";
  }

  Content getContent(int index) {
    return new Content(index * SCATTER_PRIME, sizeBytes);
  }

  /** A log-uniform rank is Zipf-distributed with exponent 1. */
  int drawPopularIndex(RandomGenerator random) {
    long rank = (long) Math.pow(objectCount + 1.0, random.nextDouble());
    return (int) (rank * SCATTER_PRIME % objectCount);
  }
}

package io.homeward.objectapi;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The recent successful uploads of one or more gateways, for the console.
 *
 * @param latencyCounts uploads by the time from their last byte to their answer; the key is that
 *     time in milliseconds, rounded to two or three significant digits
 * @param accessKeys the access key ids with the most bytes, in descending order
 * @param prefixes likewise for a bucket name followed by the first segment of the key
 */
public record UploadActivity(
    Rate total, Map<Long, Long> latencyCounts, List<Rate> accessKeys, List<Rate> prefixes) {
  private static final int MAX_RANKED_COUNT = 20;

  /** The uploads of one access key or prefix. The name of the total is empty. */
  public record Rate(String name, double uploadsPerSecond, double bytesPerSecond) {
    Rate add(Rate other) {
      return new Rate(
          name, uploadsPerSecond + other.uploadsPerSecond, bytesPerSecond + other.bytesPerSecond);
    }
  }

  /** Adds up {@code activities}, and keeps the highest ranked access keys and prefixes. */
  public static UploadActivity merge(List<UploadActivity> activities) {
    var total = new Rate("", 0, 0);
    Map<Long, Long> latencyCounts = new TreeMap<>();
    for (UploadActivity activity : activities) {
      total = total.add(activity.total);
      activity.latencyCounts.forEach(
          (millis, count) -> latencyCounts.merge(millis, count, Long::sum));
    }
    return new UploadActivity(
        total,
        latencyCounts,
        rankRates(activities, UploadActivity::accessKeys),
        rankRates(activities, UploadActivity::prefixes));
  }

  /** Returns the latency at {@code quantile} (0 to 1) in milliseconds, or -1 without uploads. */
  public long getLatencyMillis(double quantile) {
    double remainingCount =
        quantile * latencyCounts.values().stream().mapToLong(Long::longValue).sum();
    for (Map.Entry<Long, Long> entry : new TreeMap<>(latencyCounts).entrySet()) {
      remainingCount -= entry.getValue();
      if (remainingCount <= 0) {
        return entry.getKey();
      }
    }
    return -1;
  }

  private static List<Rate> rankRates(
      List<UploadActivity> activities, Function<UploadActivity, List<Rate>> getRates) {
    Map<String, Rate> ratesByName = new TreeMap<>();
    for (UploadActivity activity : activities) {
      getRates.apply(activity).forEach(rate -> ratesByName.merge(rate.name(), rate, Rate::add));
    }
    return ratesByName.values().stream()
        .sorted(Comparator.comparingDouble(Rate::bytesPerSecond).reversed())
        .limit(MAX_RANKED_COUNT)
        .toList();
  }
}

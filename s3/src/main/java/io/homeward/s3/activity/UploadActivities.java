package io.homeward.s3.activity;

import io.homeward.protocol.console.UploadActivity;
import io.homeward.protocol.console.UploadRate;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Combines the upload counts of time windows, event loops and gateways. */
public final class UploadActivities {
  private static final int MAX_RANKED_COUNT = 20;

  private UploadActivities() {}

  /** Adds up {@code activities}, and keeps the highest ranked access keys and prefixes. */
  public static UploadActivity merge(List<UploadActivity> activities) {
    UploadRate total = UploadRate.getDefaultInstance();
    Map<Long, Long> latencyCounts = new TreeMap<>();
    for (UploadActivity activity : activities) {
      total = addRates(total, activity.getTotal());
      activity
          .getCountsByLatencyMillisMap()
          .forEach((millis, count) -> latencyCounts.merge(millis, count, Long::sum));
    }
    return UploadActivity.newBuilder()
        .setTotal(total)
        .putAllCountsByLatencyMillis(latencyCounts)
        .addAllAccessKeys(rankRates(activities, UploadActivity::getAccessKeysList))
        .addAllPrefixes(rankRates(activities, UploadActivity::getPrefixesList))
        .build();
  }

  /** Returns the latency at {@code quantile} (0 to 1), or empty without uploads. */
  public static Optional<Long> findLatencyMillis(UploadActivity activity, double quantile) {
    Map<Long, Long> counts = new TreeMap<>(activity.getCountsByLatencyMillisMap());
    double remainingCount = quantile * counts.values().stream().mapToLong(Long::longValue).sum();
    for (Map.Entry<Long, Long> entry : counts.entrySet()) {
      remainingCount -= entry.getValue();
      if (remainingCount <= 0) {
        return Optional.of(entry.getKey());
      }
    }
    return Optional.empty();
  }

  private static UploadRate addRates(UploadRate first, UploadRate second) {
    return first.toBuilder()
        .setUploadsPerSecond(first.getUploadsPerSecond() + second.getUploadsPerSecond())
        .setBytesPerSecond(first.getBytesPerSecond() + second.getBytesPerSecond())
        .build();
  }

  private static List<UploadRate> rankRates(
      List<UploadActivity> activities, Function<UploadActivity, List<UploadRate>> getRates) {
    Map<String, UploadRate> ratesByName = new TreeMap<>();
    for (UploadActivity activity : activities) {
      for (UploadRate rate : getRates.apply(activity)) {
        ratesByName.merge(rate.getName(), rate, UploadActivities::addRates);
      }
    }
    return ratesByName.values().stream()
        .sorted(Comparator.comparingDouble(UploadRate::getBytesPerSecond).reversed())
        .limit(MAX_RANKED_COUNT)
        .toList();
  }
}

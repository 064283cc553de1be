package io.homeward.shard.api;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.ExpirationDate;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.UploadInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Evaluates a bucket's lifecycle rules, for the scan that applies them and for the headers that
 * announce it. A period of days ends at the first midnight UTC after that many days have passed.
 */
public record LifecycleRules(List<LifecycleRule> rules, long dayMillis) {
  /** Returns the length of a day, which only tests shorten. */
  public static long getDayMillis(ClusterSnapshot snapshot) {
    long configuredMillis = snapshot.getMap().getSharedSettings().getLifecycleDayMillis();
    return configuredMillis == 0 ? TimeUnit.DAYS.toMillis(1) : configuredMillis;
  }

  public static boolean expiresCurrent(LifecycleRule rule) {
    return rule.getExpirationDays() > 0 || rule.hasExpirationDateMillis();
  }

  public static boolean expiresLoneMarkers(LifecycleRule rule) {
    return rule.getExpiresLoneMarkers() || rule.getExpirationDays() > 0;
  }

  public long getDayStart(long epochMillis) {
    return epochMillis - Math.floorMod(epochMillis, dayMillis);
  }

  /** Returns when {@code info} expires if it stays the current version of {@code key}. */
  public Optional<ExpirationDate> findExpiration(String key, ObjectInfo info) {
    return findEarliest(
        rule -> expiresCurrent(rule) && matches(rule, key, info),
        rule ->
            rule.hasExpirationDateMillis()
                ? rule.getExpirationDateMillis()
                : addDays(info.getLastModifiedMillis(), rule.getExpirationDays()));
  }

  public Optional<ExpirationDate> findAbortDate(UploadInfo upload) {
    return findEarliest(
        rule ->
            rule.getAbortUploadDays() > 0
                && matches(rule, upload.getKey(), ObjectInfo.getDefaultInstance()),
        rule -> addDays(upload.getInitiatedMillis(), rule.getAbortUploadDays()));
  }

  /**
   * Returns how many newer noncurrent versions must exist for the noncurrent {@code info} to expire
   * now, or nothing if no rule is due. Its age counts from its successor's creation.
   */
  public OptionalInt findRetainedCount(String key, ObjectInfo info, long nowMillis) {
    return rules.stream()
        .filter(
            rule ->
                rule.getNoncurrentDays() > 0
                    && addDays(info.getSupersededMillis(), rule.getNoncurrentDays()) <= nowMillis
                    && matches(rule, key, info))
        .mapToInt(LifecycleRule::getRetainedVersionCount)
        .min();
  }

  /** Returns whether {@code marker} expires now if it is the only version of {@code key}. */
  public boolean isLoneMarkerDue(String key, ObjectInfo marker, long nowMillis) {
    return rules.stream()
        .filter(rule -> expiresLoneMarkers(rule) && matches(rule, key, marker))
        .anyMatch(
            rule ->
                rule.getExpiresLoneMarkers()
                    || addDays(marker.getLastModifiedMillis(), rule.getExpirationDays())
                        <= nowMillis);
  }

  private Optional<ExpirationDate> findEarliest(
      Predicate<LifecycleRule> applies, ToLongFunction<LifecycleRule> getDueMillis) {
    return rules.stream()
        .filter(applies)
        .min(Comparator.comparingLong(getDueMillis))
        .map(
            rule ->
                ExpirationDate.newBuilder()
                    .setRuleId(rule.getId())
                    .setDueMillis(getDueMillis.applyAsLong(rule))
                    .build());
  }

  private long addDays(long epochMillis, int dayCount) {
    return getDayStart(epochMillis) + (dayCount + 1L) * dayMillis;
  }

  private static boolean matches(LifecycleRule rule, String key, ObjectInfo info) {
    return rule.getIsEnabled()
        && key.startsWith(rule.getPrefix())
        && (!rule.hasSizeGreaterThan() || info.getSize() > rule.getSizeGreaterThan())
        && (!rule.hasSizeLessThan() || info.getSize() < rule.getSizeLessThan())
        && info.getMetadata().getTagsList().containsAll(rule.getTagsList());
  }
}

package io.homeward.simulation;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import io.homeward.consensus.EntryContext;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.object.ObjectInfo;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks that the rules justify whatever an expiry command has changed, in the state that directly
 * precedes the command. It shares no code with the scan, and ignores what the command names.
 */
final class ExpiryChecker {
  static final long DAY_MILLIS = 1000;

  /** Settings of a lower generation predate an acknowledged change of the rules. */
  private long minGeneration;

  int changeCount;

  private final VersionHistories histories;
  private final Violations violations;

  ExpiryChecker(VersionHistories histories, Violations violations) {
    this.histories = histories;
    this.violations = violations;
  }

  /**
   * Records the success of a change of the rules that began at map version {@code startVersion}.
   */
  void recordAcknowledgement(long startVersion) {
    minGeneration = Math.max(minGeneration, startVersion + 1);
  }

  void applyAndCheck(int shardId, ReferenceShard shard, EntryContext context, Command command) {
    ListMultimap<String, ObjectInfo> before = readVersions(shard);
    shard.applyCommand(context, command);
    ListMultimap<String, ObjectInfo> after = readVersions(shard);
    BucketSettings settings = shard.readSettings(histories.bucketId);
    for (String key : Sets.union(before.keySet(), after.keySet())) {
      List<ObjectInfo> old = before.get(key);
      List<ObjectInfo> added = subtract(after.get(key), old);
      List<ObjectInfo> removed = subtract(old, after.get(key));
      Predicate<Predicate<LifecycleRule>> hasRule =
          test ->
              settings.getLifecycle().getRulesList().stream()
                  .filter(rule -> rule.getIsEnabled() && key.startsWith(rule.getPrefix()))
                  .anyMatch(test);
      boolean isCurrentDue =
          !old.isEmpty()
              && hasRule.test(rule -> expiresCurrent(rule, old.getFirst(), context.epochMillis()));
      violations.check(
          added.isEmpty()
              || (isCurrentDue && added.size() == 1 && added.getFirst().getIsDeleteMarker()),
          "L1: an expiry added %s to key=%s with %s",
          added,
          key,
          old);
      for (ObjectInfo version : removed) {
        boolean isReplaced =
            isCurrentDue
                && !version.getHasVersionId()
                && settings.getVersioning() != VersioningState.VERSIONING_STATE_ENABLED;
        violations.check(
            isReplaced
                || hasRule.test(rule -> destroysVersion(rule, old, version, context.epochMillis())),
            "L1: an expiry destroyed %s of key=%s under %s",
            version,
            key,
            settings);
      }
      changeCount += added.size() + removed.size();
      violations.check(
          (added.isEmpty() && removed.isEmpty()) || settings.getGeneration() >= minGeneration,
          "L2: key=%s expired under generation=%d, after generation=%d was acknowledged",
          key,
          settings.getGeneration(),
          minGeneration);
    }
    histories.adoptState(shardId, shard);
  }

  private static boolean expiresCurrent(LifecycleRule rule, ObjectInfo info, long nowMillis) {
    return !info.getIsDeleteMarker()
        && selects(rule, info)
        && isOlder(info.getLastModifiedMillis(), rule.getExpirationDays(), nowMillis);
  }

  private static boolean destroysVersion(
      LifecycleRule rule, List<ObjectInfo> versions, ObjectInfo info, long nowMillis) {
    int index = versions.indexOf(info);
    if (index == 0) {
      return versions.size() == 1
          && info.getIsDeleteMarker()
          && selects(rule, info)
          && (rule.getExpiresLoneMarkers()
              || isOlder(info.getLastModifiedMillis(), rule.getExpirationDays(), nowMillis));
    }
    long newerCount =
        versions.subList(1, index).stream().filter(newer -> !newer.getIsDeleteMarker()).count();
    return selects(rule, info)
        && newerCount >= rule.getRetainedVersionCount()
        && isOlder(info.getSupersededMillis(), rule.getNoncurrentDays(), nowMillis);
  }

  private static boolean selects(LifecycleRule rule, ObjectInfo info) {
    return info.getMetadata().getTagsList().containsAll(rule.getTagsList())
        && (!rule.hasSizeGreaterThan() || info.getSize() > rule.getSizeGreaterThan());
  }

  private static boolean isOlder(long millis, int dayCount, long nowMillis) {
    return dayCount > 0
        && Math.floorDiv(nowMillis, DAY_MILLIS) - Math.floorDiv(millis, DAY_MILLIS) > dayCount;
  }

  private static List<ObjectInfo> subtract(List<ObjectInfo> versions, List<ObjectInfo> others) {
    return versions.stream()
        .filter(
            version ->
                others.stream().noneMatch(other -> other.getVersion() == version.getVersion()))
        .toList();
  }

  /** Returns each key's versions, newest first. */
  private ListMultimap<String, ObjectInfo> readVersions(ReferenceShard shard) {
    ListMultimap<String, ObjectInfo> versions =
        MultimapBuilder.treeKeys().arrayListValues().build();
    shard.listVersions().stream()
        .filter(stored -> stored.key().getBucketId() == histories.bucketId)
        .forEach(stored -> versions.put(stored.key().getKey(), shard.lookUp(stored).getInfo()));
    return versions;
  }
}

package io.homeward.cluster.notification;

import static io.homeward.cluster.map.MapEntries.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.NotificationRule;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.cluster.Subscriber;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Changes the notification targets in the cluster map, and the subscribers that name them. */
public final class NotificationTargets {
  private static final String ARN_PREFIX = "arn:aws:sqs:::";
  private static final int MAX_TARGET_COUNT = 100;

  /** Of all targets together, so that they leave the map to buckets and keys. */
  private static final int MAX_TOTAL_BYTES = 256 << 10;

  private final MapUpdater updater;

  public NotificationTargets(MapUpdater updater) {
    this.updater = updater;
  }

  public static String getArn(String targetName) {
    return ARN_PREFIX + targetName;
  }

  /** A target that is removed and added again has the same id, so rules that name it stay valid. */
  public static long computeId(String targetName) {
    return Hashing.sha256().hashString(targetName, UTF_8).asLong();
  }

  /** With {@code mayReplace}, a target of the same name passes its rules and its backlog on. */
  public CompletableFuture<?> addTarget(NotificationTarget definition, boolean mayReplace) {
    NotificationTarget target =
        definition.toBuilder().setId(computeId(definition.getName())).build();
    return updater.updateMap(
        map -> {
          int index =
              Iterables.indexOf(
                  map.getNotificationTargetsList(), other -> other.getId() == target.getId());
          if (index < 0) {
            map.addNotificationTargets(target);
          } else {
            require(
                mayReplace || map.getNotificationTargets(index).equals(target),
                Reason.ALREADY_EXISTS,
                "target=%s exists with another definition; use --replace"
                    .formatted(target.getName()));
            map.setNotificationTargets(index, target);
          }
          require(
              map.getNotificationTargetsCount() <= MAX_TARGET_COUNT
                  && map.getNotificationTargetsList().stream()
                          .mapToInt(NotificationTarget::getSerializedSize)
                          .sum()
                      <= MAX_TOTAL_BYTES,
              Reason.LIMIT_EXCEEDED,
              "A cluster has at most %d notification targets, of %d bytes together"
                  .formatted(MAX_TARGET_COUNT, MAX_TOTAL_BYTES));
          return map;
        });
  }

  /** Refuses while a bucket names the target. Events that are still queued for it are discarded. */
  public CompletableFuture<?> removeTarget(String name) {
    return updater.updateMap(
        map -> {
          int index =
              MapEntries.getIndex(
                  map.getNotificationTargetsList(),
                  target -> target.getName().equals(name),
                  "target=" + name);
          List<String> bucketNames = listBucketNames(map.getBucketsList(), name);
          require(
              bucketNames.isEmpty(),
              Reason.INVALID_ARGUMENT,
              "target=%s is in the notification configuration of buckets=%s; remove it there first"
                  .formatted(name, bucketNames));
          return map.removeNotificationTargets(index);
        });
  }

  /** Returns the buckets that have a rule for the target. */
  public static List<String> listBucketNames(List<Bucket> buckets, String targetName) {
    String arn = getArn(targetName);
    return buckets.stream()
        .filter(
            bucket ->
                bucket.getSettings().getNotificationRulesList().stream()
                    .anyMatch(rule -> rule.getTargetArn().equals(arn)))
        .map(Bucket::getName)
        .toList();
  }

  /** Attaches the target's subscriber in the shards that have detached it. */
  public static void reattachSubscriber(
      BucketSettings.Builder settings, String targetName, boolean requestsBackfill) {
    long id = computeId(targetName);
    int index =
        Iterables.indexOf(settings.getSubscribersList(), subscriber -> subscriber.getId() == id);
    require(
        index >= 0,
        Reason.INVALID_ARGUMENT,
        "The bucket has no notification rule for target=" + targetName);
    Subscriber.Builder subscriber = settings.getSubscribersBuilder(index);
    subscriber.setAttachment(subscriber.getAttachment() + 1).setRequestsBackfill(requestsBackfill);
  }

  /** Notes that the queues of the bucket's targets stay in {@code region}, which it leaves. */
  public static void recordFormerHome(BucketSettings.Builder settings, String region) {
    Stream.concat(
            settings.getSubscribersBuilderList().stream().filter(Subscriber.Builder::hasEvents),
            settings.getRemovedSubscribersBuilderList().stream())
        .filter(each -> !each.getFormerHomeRegionsList().contains(region))
        .forEach(each -> each.addFormerHomeRegions(region));
  }

  /** Ends the report of the events that the target has missed through the loss of a home. */
  public static void forgetLostHomes(
      BucketSettings.Builder settings, String targetName, ClusterSnapshot snapshot) {
    for (Subscriber.Builder each : settings.getSubscribersBuilderList()) {
      if (each.getId() == computeId(targetName)) {
        List<String> retained =
            each.getFormerHomeRegionsList().stream()
                .filter(region -> !snapshot.isRegionLost(region))
                .toList();
        each.clearFormerHomeRegions().addAllFormerHomeRegions(retained);
      }
    }
  }

  /** Gives the bucket's new rules their subscribers, and removes the subscribers without a rule. */
  public static void followRules(ClusterMap.Builder map, Bucket.Builder bucket) {
    BucketSettings.Builder settings = bucket.getSettingsBuilder();
    Set<Long> targetIds = new LinkedHashSet<>();
    for (NotificationRule.Builder rule : settings.getNotificationRulesBuilderList()) {
      if (rule.getSubscriberId() == 0) {
        rule.setSubscriberId(resolveArn(map, rule.getTargetArn()));
      }
      targetIds.add(rule.getSubscriberId());
    }
    List<Subscriber> previous = settings.build().getSubscribersList();
    Map<Long, List<String>> formerHomesByRemovedId = new LinkedHashMap<>();
    settings
        .getRemovedSubscribersList()
        .forEach(
            each ->
                formerHomesByRemovedId.put(
                    each.getId(), List.copyOf(each.getFormerHomeRegionsList())));
    settings.clearSubscribers().clearRemovedSubscribers();
    for (Subscriber subscriber : previous) {
      if (!subscriber.hasEvents() || targetIds.remove(subscriber.getId())) {
        settings.addSubscribers(subscriber);
      } else if (map.getFeatureVersion() >= FeatureVersion.V5) {
        formerHomesByRemovedId.put(subscriber.getId(), subscriber.getFormerHomeRegionsList());
      }
    }
    for (long id : targetIds) {
      settings
          .addSubscribersBuilder()
          .setId(id)
          .addAllFormerHomeRegions(formerHomesByRemovedId.getOrDefault(id, List.of()))
          .getEventsBuilder()
          .setBucketName(bucket.getName());
      formerHomesByRemovedId.remove(id);
    }
    formerHomesByRemovedId.forEach(
        (id, regions) -> {
          if ((settings.hasStandby() || !regions.isEmpty())
              && map.getNotificationTargetsList().stream().anyMatch(each -> each.getId() == id)) {
            settings.addRemovedSubscribersBuilder().setId(id).addAllFormerHomeRegions(regions);
          }
        });
  }

  private static long resolveArn(ClusterMap.Builder map, String arn) {
    return map.getNotificationTargetsList().stream()
        .filter(target -> getArn(target.getName()).equals(arn))
        .findFirst()
        .orElseThrow(
            () ->
                new ClusterException(
                    Reason.INVALID_ARGUMENT,
                    "Queue=%s is not the ARN of a notification target; an admin adds one with `homeward notification-target add`"
                        .formatted(arn)))
        .getId();
  }
}

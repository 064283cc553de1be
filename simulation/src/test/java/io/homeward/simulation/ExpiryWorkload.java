package io.homeward.simulation;

import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.protocol.object.Tag;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.leader.ExtentSettings;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Changes the lifecycle rules and the tags of the {@link VersionWorkload}'s bucket at random. */
final class ExpiryWorkload {
  private static final Tag TAG = Tag.newBuilder().setKey("expires").build();

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final Random random;
  private int quietKeyCount;

  ExpiryWorkload(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    random = cluster.random;
  }

  /** Publishes the nodes' own settings, with a short day. */
  static void shortenDay(SimulatedCluster cluster) {
    ExtentSettings extents = SimulatedNode.EXTENT_SETTINGS;
    cluster
        .listProcesses()
        .getFirst()
        .member()
        .publishSettings(
            SharedSettings.newBuilder()
                .setGracePeriodMillis(extents.gracePeriod().toMillis())
                .setEraseDeadlineMillis(extents.eraseDeadline().toMillis())
                .setRepairDelayMillis(extents.repairDelay().toMillis())
                .setSessionTimeoutMillis(extents.sessionTimeout().toMillis())
                .setMinCodedBytes(extents.minCodedBytes())
                .setMultipartExpiryMillis(SimulatedNode.INDEX_SETTINGS.multipartExpiry().toMillis())
                .setVoterReplacementDelayMillis(
                    SimulatedNode.CLUSTER_SETTINGS.voterReplacementDelay().toMillis())
                .setLifecycleDayMillis(ExpiryChecker.DAY_MILLIS)
                .build());
  }

  boolean hasShortDay() {
    return cluster.getNewestSnapshot().getMap().getSharedSettings().getLifecycleDayMillis()
        == ExpiryChecker.DAY_MILLIS;
  }

  void startRandomRequest() {
    int choice = random.nextInt(100);
    if (choice < 30) {
      String key = "key" + random.nextInt(VersionWorkload.KEY_COUNT);
      List<Tag> tags = choice < 20 ? List.of(TAG) : List.of();
      workload.send(
          VersionWorkload.BUCKET_NAME,
          client ->
              client
                  .getStore()
                  .setObjectTags(client.createAccess(), key, VersionNames.CURRENT, tags));
    } else if (choice < 32) {
      setRules(Stream.generate(this::createRandomRule).limit(random.nextInt(4)).toList());
    } else if (choice < 34) {
      // In an unversioned bucket, overwrites of the busy keys could preempt every expiry.
      String key = "key%d-%d".formatted(random.nextInt(VersionWorkload.KEY_COUNT), quietKeyCount++);
      int size = random.nextInt(10_000);
      workload.send(
          VersionWorkload.BUCKET_NAME,
          client ->
              client.putObject(key, size, WriteCondition.getDefaultInstance(), Duration.ZERO));
    }
  }

  CompletableFuture<Void> removeRules() {
    return setRules(List.of());
  }

  CompletableFuture<Void> expireEverything() {
    return setRules(
        List.of(
            LifecycleRule.newBuilder()
                .setIsEnabled(true)
                .setExpirationDays(1)
                .setNoncurrentDays(1)
                .build()));
  }

  private LifecycleRule createRandomRule() {
    LifecycleRule.Builder rule =
        LifecycleRule.newBuilder()
            .setIsEnabled(random.nextInt(8) > 0)
            .setExpirationDays(random.nextInt(3))
            .setExpiresLoneMarkers(random.nextBoolean())
            .setNoncurrentDays(random.nextInt(4))
            .setRetainedVersionCount(random.nextInt(3))
            .setAbortUploadDays(random.nextInt(3));
    return switch (random.nextInt(5)) {
      case 0 -> rule.setPrefix("key" + random.nextInt(VersionWorkload.KEY_COUNT)).build();
      case 1 -> rule.setSizeGreaterThan(5000).build();
      case 2, 3 -> rule.addTags(TAG).build();
      default -> rule.build();
    };
  }

  private CompletableFuture<Void> setRules(List<LifecycleRule> rules) {
    long startVersion = cluster.getNewestSnapshot().getVersion();
    Consumer<BucketSettings.Builder> change =
        settings -> {
          settings.clearLifecycle();
          rules.forEach(rule -> settings.getLifecycleBuilder().addRules(rule));
        };
    return workload.send(
        VersionWorkload.BUCKET_NAME,
        client ->
            client
                .getStore()
                .changeBucketSettings(
                    client.bucket(), change, CheckedClient.createCaller(client.process()))
                .thenRun(() -> cluster.invariants.expiries.recordAcknowledgement(startVersion)));
  }
}

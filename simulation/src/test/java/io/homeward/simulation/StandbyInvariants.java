package io.homeward.simulation;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.StandbyQuery;
import io.homeward.protocol.index.StandbyQueryResult;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.protocol.index.StreamPosition;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.api.StandbyPositions;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.ShardQueries;
import io.homeward.shard.state.StandbyStreams;
import io.homeward.shard.state.SubscriptionId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares each standby with its primary after every command that may have changed either. */
final class StandbyInvariants {
  /** False where S3 would report a removed fence before the invariant that a test checks. */
  boolean checksReleasedBytes = true;

  private final Violations violations;
  private final IntFunction<ReferenceShard> getShard;
  private final Predicate<Fragment> isLive;
  private final Map<Long, Bucket> primariesByStandbyId = new TreeMap<>();

  /** By standby shard, the versions that it has now, and those that it has destroyed. */
  private final Map<String, Set<String>> presentVersions = new HashMap<>();

  private final Map<String, Set<String>> destroyedVersions = new HashMap<>();
  private @Nullable ClusterSnapshot map;

  StandbyInvariants(
      Violations violations, IntFunction<ReferenceShard> getShard, Predicate<Fragment> isLive) {
    this.violations = violations;
    this.getShard = getShard;
    this.isLive = isLive;
  }

  /** Starts checking the standby of {@code primary}, and the two after a failover. */
  void watchStandby(ClusterSnapshot snapshot, Bucket primary) {
    map = snapshot;
    Bucket.Builder promoted = Standbys.getStandby(primary).toBuilder();
    promoted
        .getSettingsBuilder()
        .getStandbyBuilder()
        .setId(primary.getId())
        .setHomeRegion(primary.getHomeRegion());
    primariesByStandbyId.put(promoted.getId(), primary);
    primariesByStandbyId.put(primary.getId(), promoted.build());
  }

  /** Ends all checks, as before a removal or a loss of commits. */
  void forgetStandbys() {
    primariesByStandbyId.clear();
  }

  void observeCommand(int shardId, Command command) {
    Bucket primary =
        primariesByStandbyId.get(
            command.hasStandby()
                ? command.getStandby().getBucketId()
                : command.getChangeLog().getSubscriberId());
    if (primary == null || command.getStandby().hasCheckpoint()) {
      return;
    }
    Bucket standby = Standbys.getStandby(primary);
    if (command.hasStandby()) {
      checkNoResurrection(standby, shardId);
    }
    for (Shard source : map.getShards(primary.getHomeRegion())) {
      for (Shard target : map.getShards(standby.getHomeRegion())) {
        if (source.getId() == shardId || target.getId() == shardId) {
          checkStream(primary, source.getId(), standby, target.getId());
        }
      }
    }
  }

  private void checkNoResurrection(Bucket standby, int shardId) {
    String name = standby.getId() + " " + shardId;
    Set<String> present =
        listDigests(shardId, standby).stream()
            .map(each -> each.getKey() + " " + each.getVersion())
            .collect(Collectors.toSet());
    Set<String> destroyed = destroyedVersions.computeIfAbsent(name, _ -> new HashSet<>());
    violations.check(
        Collections.disjoint(present, destroyed),
        "S1: shardId=%d of the standby has %s again",
        shardId,
        Sets.intersection(present, destroyed));
    destroyed.addAll(Sets.difference(presentVersions.getOrDefault(name, Set.of()), present));
    presentVersions.put(name, present);
  }

  private void checkStream(Bucket primary, int sourceId, Bucket standby, int targetId) {
    KeyValueReader source = getShard.apply(sourceId).getStore();
    StandbyRow row = StandbyStreams.readRow(getShard.apply(targetId).getStore(), standby.getId());
    StreamPosition position = StandbyPositions.getPosition(row, sourceId);
    Subscription subscription =
        ChangeQueues.findSubscription(source, new SubscriptionId(primary.getId(), standby.getId()))
            .orElse(null);
    if (subscription == null
        || !ChangeQueues.isAttached(subscription)
        || subscription.getSubscriber().getAttachment() != position.getAttachment()
        || !position.getIsSeeded()
        || row.getNeedsSweep()) {
      return;
    }
    Set<String> changingKeys =
        ChangeQueues.readChanges(source, subscription, position.getSequence(), Integer.MAX_VALUE)
            .stream()
            .map(ChangeRow::getKey)
            .collect(Collectors.toSet());
    Predicate<String> isInStream =
        key -> getShardId(primary, key) == sourceId && getShardId(standby, key) == targetId;
    Predicate<VersionDigest> isSettled =
        each -> isInStream.test(each.getKey()) && !changingKeys.contains(each.getKey());
    List<VersionDigest> expected =
        listDigests(sourceId, primary).stream().filter(isSettled).toList();
    List<VersionDigest> actual = listDigests(targetId, standby).stream().filter(isSettled).toList();
    violations.check(
        expected.equals(actual),
        "S2: the standby has %s at its position, but the primary has %s",
        actual,
        expected);
    var awaited =
        StandbyQuery.newBuilder()
            .setAwaitedPage(AwaitedPageRequest.newBuilder().setMaxRowCount(Integer.MAX_VALUE));
    for (AwaitedRow each : runQuery(targetId, standby, awaited).getAwaitedPage().getRowsList()) {
      violations.check(
          !checksReleasedBytes
              || !isInStream.test(each.getKey())
              || each.getFragmentsList().stream().allMatch(isLive),
          "S3: the primary has released the bytes of %s",
          each);
    }
  }

  private int getShardId(Bucket bucket, String key) {
    return KeyHash.getShardId(map, new BucketRef(bucket.getId(), bucket.getHomeRegion(), 0), key);
  }

  private List<VersionDigest> listDigests(int shardId, Bucket bucket) {
    return runQuery(shardId, bucket, StandbyQuery.newBuilder().setScanCursor(ByteString.EMPTY))
        .getDigests()
        .getVersionsList();
  }

  private StandbyQueryResult runQuery(int shardId, Bucket bucket, StandbyQuery.Builder query) {
    return ShardQueries.runQuery(
            getShard.apply(shardId).getStore(),
            Query.newBuilder().setStandby(query.setBucketId(bucket.getId())).build())
        .getStandby();
  }
}

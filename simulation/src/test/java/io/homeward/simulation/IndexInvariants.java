package io.homeward.simulation;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Bytes;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.consensus.EntryContext;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.StoredVersion;
import io.homeward.simulation.KeyHistories.ObjectKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;

/** Checks the index after every command of every shard. */
final class IndexInvariants {
  final VersionHistories versions;
  final EventHistories events;
  final KeystreamInvariants keystreams;
  final StandbyInvariants standbys;
  final ExpiryChecker expiries;

  /**
   * A move frees the fragments with which the first bucket's versions were written, so I7 follows
   * its rows.
   */
  boolean isBucketMoving;

  /** False where a {@link BucketModel} checks the clients' writes instead. */
  boolean recordsKeyHistories = true;

  /** Selects the copies, by id, whose awaited fragments I7 does not cover. */
  LongPredicate mayAwaitReleasedBytes = _ -> false;

  private final Violations violations;
  private final KeyHistories histories;
  private final BiPredicate<ExtentLocation, Replica> isReplicaWritten;
  private final BooleanSupplier mayHaveLostBytes;
  private final IntFunction<String> getHomeRegion;
  private final Map<Integer, ReferenceShard> shardsById = new TreeMap<>();
  private final Set<Long> issuedExtentIds = new HashSet<>();

  /** The extents from before the last loss of commits, whose rows and replicas may disagree. */
  private final Set<Long> unprotectedExtentIds = new HashSet<>();

  private Consumer<Command> commandListener = _ -> {};
  private final Set<String> lostRegions = new HashSet<>();

  /** The extents that were in a region at its loss. Their rows may move home without the bytes. */
  private final Set<Long> exposedExtentIds = new HashSet<>();

  /** {@code isReplicaWritten} tells whether a replica of a location has reached its disk. */
  IndexInvariants(
      Violations violations,
      KeyHistories histories,
      VersionHistories versions,
      BiPredicate<ExtentLocation, Replica> isReplicaWritten,
      BooleanSupplier mayHaveLostBytes,
      IntFunction<String> getHomeRegion) {
    this.getHomeRegion = getHomeRegion;
    this.mayHaveLostBytes = mayHaveLostBytes;
    this.violations = violations;
    this.histories = histories;
    this.versions = versions;
    events = new EventHistories(violations);
    keystreams = new KeystreamInvariants(violations, this::findExtent, this::isAtHome);
    standbys = new StandbyInvariants(violations, this::getShard, this::isLive);
    expiries = new ExpiryChecker(versions, violations);
    this.isReplicaWritten = isReplicaWritten;
  }

  private boolean isAtHome(Fragment fragment) {
    String homeRegion = getHomeRegion.apply(ExtentIds.getShardId(fragment.getExtentId()));
    return findExtent(fragment.getExtentId()).stream()
        .allMatch(row -> row.getLocation().getRegion().equals(homeRegion));
  }

  /** {@code listener} receives each committed command once. */
  void setCommandListener(Consumer<Command> listener) {
    commandListener = listener;
  }

  void observeCommand(int shardId, EntryContext context, Command command, CommandResult result) {
    ReferenceShard shard = getShard(shardId);
    if (!shard.hasApplied(context)) {
      commandListener.accept(command);
      keystreams.observeWrite(shardId, command.getWrite(), result);
      boolean isCopy = command.getWrite().getPutObject().getAwaitedNumber() != 0;
      long bucketId =
          command.hasExpireObjects()
              ? command.getExpireObjects().getBucketId()
              : isCopy ? 0 : command.getWrite().getBucketId();
      if (command.hasExpireObjects()) {
        expiries.applyAndCheck(shardId, shard, context, command);
      } else if (events.isSubscribed(command.getChangeLog().getBucketId())) {
        // These are frequent, and the checks of the next command would show any damage.
        shard.applyCommand(context, command);
      } else if (!command.hasWrite() || isCopy) {
        applyBackgroundCommand(shard, context, command);
        standbys.observeCommand(shardId, command);
        versions.checkUnchanged(shardId, shard);
        if (command.hasSetBucketSettings()) {
          versions.recordSettings(command.getSetBucketSettings());
        }
      } else if (bucketId != 0 && bucketId == versions.bucketId) {
        shard.applyCommand(context, command);
        versions.recordWrite(shardId, shard, command.getWrite());
      } else if (recordsKeyHistories) {
        applyWrite(shard, context, command);
      } else {
        shard.applyCommand(context, command);
      }
      events.recordCommand(shardId, shard, context, command);
      long countedId =
          isCopy
              ? command.getWrite().getBucketId()
              : command.hasStandby() && !command.getStandby().hasCheckpoint()
                  ? command.getStandby().getBucketId()
                  : bucketId;
      violations.check(
          countedId == 0 || shard.hasExactUsage(countedId),
          "V3: the usage of bucketId=%d differs from the rows of shardId=%d",
          countedId,
          shardId);
    }
    violations.check(
        shard.getResult(context).equals(result),
        "The replicas of shardId=%d disagree at index=%d",
        shardId,
        context.index());
  }

  /** From now on, the writes and extents so far must only give no wrong answer. */
  void rollBackShard(int shardId, int keptCommitCount) {
    var rolledBack = new ReferenceShard(shardId, getHomeRegion.apply(shardId));
    getShard(shardId).replayTo(rolledBack, keptCommitCount);
    shardsById.put(shardId, rolledBack);
    unprotectedExtentIds.addAll(issuedExtentIds);
    histories.recordLoss(this::lookUp);
    versions.adoptState(shardId, rolledBack);
    events.recordLoss(shardId, keptCommitCount);
  }

  /** From now on, the extents that are still in {@code region} may be reported as lost. */
  void recordRegionLoss(String region) {
    lostRegions.add(region);
    listExtents().stream()
        .filter(row -> ExtentRows.getRegion(row).equals(region))
        .forEach(row -> exposedExtentIds.add(ExtentRows.getId(row)));
  }

  /** From now on, the extents of the shards of {@code region} may be released or deleted. */
  void unprotectExtents(String region) {
    issuedExtentIds.stream()
        .filter(extentId -> getHomeRegion.apply(ExtentIds.getShardId(extentId)).equals(region))
        .forEach(unprotectedExtentIds::add);
  }

  /** Forgets a shard of a home that has been removed as lost. */
  void removeShard(int shardId) {
    shardsById.remove(shardId);
  }

  boolean isInLostRegion(long extentId) {
    return exposedExtentIds.contains(extentId)
        || findExtent(extentId)
            .map(ExtentRows::getRegion)
            .filter(lostRegions::contains)
            .isPresent();
  }

  /** Returns whether a key refers to bytes that are not live, which only lost commits may cause. */
  boolean isDangling(ObjectKey key) {
    return !lookUp(key).getFragmentsList().stream().allMatch(this::isLive);
  }

  long countDanglingVersions() {
    return versions.listLiveVersions().stream()
        .filter(version -> !version.fragments.stream().allMatch(this::isLive))
        .count();
  }

  void checkReplicaIsRetired(int nodeId, ReplicaKey key) {
    if (unprotectedExtentIds.contains(key.getExtentId())) {
      return;
    }
    List<Replica> referenced =
        findExtent(key.getExtentId()).map(ExtentRows::listReferencedReplicas).orElse(List.of());
    violations.check(
        referenced.stream()
            .noneMatch(
                each -> each.getReplicaId() == key.getReplicaId() && each.getNodeId() == nodeId),
        "I7: replicaId=%d of extentId=%x is deleted while a row refers to it",
        key.getReplicaId(),
        key.getExtentId());
  }

  List<StoredVersion> listVersions(long bucketId) {
    return shardsById.values().stream()
        .flatMap(shard -> shard.listVersions().stream())
        .filter(version -> version.key().getBucketId() == bucketId)
        .toList();
  }

  LookupResult lookUp(StoredVersion version) {
    return shardsById.values().stream()
        .map(shard -> shard.lookUp(version))
        .filter(LookupResult::hasInfo)
        .findFirst()
        .orElseThrow();
  }

  List<ExtentRow> listExtents() {
    return shardsById.values().stream()
        .flatMap(shard -> shard.getCatalog().listExtents(0, Integer.MAX_VALUE).stream())
        .filter(row -> !unprotectedExtentIds.contains(ExtentRows.getId(row)))
        .toList();
  }

  /** Returns whether the key or the value of any shard's row holds {@code sample}. */
  boolean hasRowContaining(byte[] sample) {
    for (ReferenceShard shard : shardsById.values()) {
      try (var cursor = shard.getStore().openPrefixCursor(new byte[0])) {
        for (; cursor.isValid(); cursor.next()) {
          if (Bytes.indexOf(Bytes.concat(cursor.getKey(), cursor.getValue()), sample) >= 0) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns the subscriptions of all shards. */
  List<Subscription> listSubscriptions() {
    return shardsById.values().stream()
        .flatMap(shard -> shard.listSubscriptions().stream())
        .toList();
  }

  LookupResult lookUp(ObjectKey key) {
    return shardsById.values().stream()
        .map(shard -> shard.lookUp(key))
        .filter(LookupResult::hasInfo)
        .findFirst()
        .orElse(LookupResult.getDefaultInstance());
  }

  private void applyWrite(ReferenceShard shard, EntryContext context, Command command) {
    Write write = command.getWrite();
    List<String> names =
        switch (write.getMutationCase()) {
          case PUT_OBJECT -> List.of(write.getPutObject().getKey());
          case COMPLETE_UPLOAD -> List.of(write.getCompleteUpload().getKey());
          case DELETE_OBJECTS ->
              write.getDeleteObjects().getObjectsList().stream().map(DeleteObject::getKey).toList();
          default -> List.of();
        };
    List<ObjectKey> keys =
        names.stream().map(name -> new ObjectKey(write.getBucketId(), name)).toList();
    List<LookupResult> before = keys.stream().map(shard::lookUp).toList();
    shard.applyCommand(context, command);
    for (int i = 0; i < keys.size(); i++) {
      LookupResult after = shard.lookUp(keys.get(i));
      if (!after.equals(before.get(i)) && keys.indexOf(keys.get(i)) == i) {
        String tag =
            write.hasDeleteObjects()
                ? write.getDeleteObjects().getObjects(i).getCondition().getIfMatchEtags(0)
                : after.getInfo().getMetadata().getContentType();
        histories.recordEffect(
            new ObjectKey(KeyHistories.getOriginId(write.getBucketId()), names.get(i)),
            tag,
            after.getInfo().getVersion(),
            after.getFragmentsList());
        after.getFragmentsList().forEach(fragment -> checkFragmentIsLive(tag, fragment));
      }
    }
  }

  private void applyBackgroundCommand(ReferenceShard shard, EntryContext context, Command command) {
    long relocatedExtentId = command.getCatalog().getCompleteTask().getLease().getExtentId();
    Optional<ExtentRow> before = shard.getCatalog().findExtent(relocatedExtentId);
    shard.applyCommand(context, command);
    violations.check(
        !command.getCatalog().hasMarkUnreadable()
            || mayHaveLostBytes.getAsBoolean()
            || isInLostRegion(command.getCatalog().getMarkUnreadable().getExtentId())
            || unprotectedExtentIds.contains(
                command.getCatalog().getMarkUnreadable().getExtentId()),
        "An extent is reported as lost after at most two losses: %s",
        command);
    findExtent(command.getCatalog().getAdvanceStream().getLease().getExtentId())
        .ifPresent(this::checkHomePrefix);
    if (command.getCatalog().hasRegisterExtents()) {
      for (ExtentRow row : shard.getResult(context).getCatalog().getRowsList()) {
        long extentId = ExtentRows.getId(row);
        violations.check(
            issuedExtentIds.add(extentId), "I5: extentId=%x was issued twice", extentId);
      }
    }
    if (before.isPresent() && !unprotectedExtentIds.contains(relocatedExtentId)) {
      findExtent(relocatedExtentId).ifPresent(after -> checkSwap(before.get(), after));
    }
    if ((isBucketMoving || keystreams.mayMoveUploads) && !command.getStandby().hasCheckpoint()) {
      checkRowFragments();
    }
    for (var live : histories.listLiveVersions()) {
      if (!isBucketMoving || live.getKey().bucketId() != TestMaps.BUCKET_ID) {
        checkFragmentsInShard(shard, live.getValue().write().tag, live.getValue().fragments());
      }
    }
    for (VersionHistories.Version live : versions.listLiveVersions()) {
      checkFragmentsInShard(shard, live.getTag(), live.fragments);
    }
  }

  /** Checks the fragments that any row has now, and those that a primary awaits. */
  private void checkRowFragments() {
    for (ReferenceShard shard : List.copyOf(shardsById.values())) {
      List<Fragment> fragments = new ArrayList<>(shard.listAwaitedFragments(mayAwaitReleasedBytes));
      shard.listVersions().forEach(version -> fragments.addAll(version.fragments()));
      for (Fragment fragment : fragments) {
        violations.check(
            isLive(fragment) || unprotectedExtentIds.contains(fragment.getExtentId()),
            "I7: a row refers to offset=%d of extentId=%x, which is released",
            fragment.getOffset(),
            fragment.getExtentId());
      }
    }
  }

  private void checkFragmentsInShard(ReferenceShard shard, String tag, List<Fragment> fragments) {
    for (Fragment fragment : fragments) {
      if (getShard(ExtentIds.getShardId(fragment.getExtentId())).equals(shard)) {
        checkFragmentIsLive(tag, fragment);
      }
    }
  }

  private void checkHomePrefix(ExtentRow row) {

    for (Replica replica : row.getLocation().getHomePrefix().getPlacement().getReplicasList()) {
      violations.check(
          isReplicaWritten.test(row.getLocation().getHomePrefix(), replica),
          "I6: the home prefix of extentId=%x names replicaId=%d, which nobody wrote",
          ExtentRows.getId(row),
          replica.getReplicaId());
    }
  }

  private void checkSwap(ExtentRow before, ExtentRow after) {
    Placement placement = ExtentRows.getPlacement(after);
    long extentId = ExtentRows.getId(after);
    violations.check(
        ExtentRows.countSpareReplicas(placement, _ -> true) >= ExtentRows.TOLERATED_FAILURE_COUNT,
        "I6: extentId=%x no longer survives two losses",
        extentId);
    for (Replica replica : placement.getReplicasList()) {
      violations.check(
          ExtentRows.getPlacement(before).getReplicasList().contains(replica)
              || isReplicaWritten.test(after.getLocation(), replica),
          "I6: extentId=%x was swapped to replicaId=%d, which nobody wrote",
          extentId,
          replica.getReplicaId());
    }
  }

  private void checkFragmentIsLive(String tag, Fragment fragment) {
    if (!histories.getWrite(tag).mayBeLost && !isLive(fragment)) {
      violations.check(
          false,
          "I7: %s refers to offset=%d of extentId=%x, whose live ranges are %s",
          tag,
          fragment.getOffset(),
          fragment.getExtentId(),
          getLiveRanges(fragment.getExtentId()));
    }
  }

  private boolean isLive(Fragment fragment) {
    return getLiveRanges(fragment.getExtentId())
        .encloses(createRange(fragment.getOffset(), fragment.getLength()));
  }

  private RangeSet<Long> getLiveRanges(long extentId) {
    RangeSet<Long> live = TreeRangeSet.create();
    findExtent(extentId)
        .ifPresent(
            row ->
                getShard(ExtentIds.getShardId(extentId))
                    .getCatalog()
                    .listRetainedRanges(
                        extentId,
                        row.getSealed() ? row.getLength() : Long.MAX_VALUE,
                        Long.MAX_VALUE)
                    .forEach(range -> live.add(createRange(range.getOffset(), range.getLength()))));
    return live;
  }

  Optional<ExtentRow> findExtent(long extentId) {
    return getShard(ExtentIds.getShardId(extentId)).getCatalog().findExtent(extentId);
  }

  private ReferenceShard getShard(int shardId) {
    return shardsById.computeIfAbsent(
        shardId, id -> new ReferenceShard(id, getHomeRegion.apply(id)));
  }

  private static Range<Long> createRange(long offset, long length) {
    return Range.closedOpen(offset, offset + length);
  }
}

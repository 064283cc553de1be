package io.homeward.simulation;

import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.state.StoredVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Every version and delete marker that the versioned bucket has had in the index, and the rules for
 * which command may add or destroy one.
 */
final class VersionHistories {
  private static final long NEVER = Long.MAX_VALUE;

  /** A version or marker. One that returns after lost commits gets a second instance. */
  static final class Version {
    final int shardId;
    final String key;
    final ObjectInfo info;
    final List<Fragment> fragments;
    final long addedNanos;
    long destroyedNanos = NEVER;

    Version(int shardId, String key, LookupResult stored, long addedNanos) {
      this.shardId = shardId;
      this.key = key;
      this.addedNanos = addedNanos;
      info = stored.getInfo();
      fragments = stored.getFragmentsList();
    }

    /** Returns the number in its id, which is 0 for a null version. */
    long getId() {
      return info.getHasVersionId() ? info.getVersion() : 0;
    }

    String getTag() {
      return info.getMetadata().getContentType();
    }

    boolean hasExistedThroughout(long startedNanos) {
      return addedNanos < startedNanos && destroyedNanos == NEVER;
    }

    @Override
    public String toString() {
      return "version=%d of key=%s".formatted(info.getVersion(), key);
    }
  }

  /** 0 unless the run has a versioned bucket. */
  long bucketId;

  private final Scheduler clock;
  private final Violations violations;
  private final Function<String, ClientWrite> getWrite;
  private final List<Version> versions = new ArrayList<>();
  private final NavigableMap<Long, VersioningState> statesByGeneration = new TreeMap<>();
  private long acknowledgedGeneration;

  VersionHistories(Scheduler clock, Violations violations, Function<String, ClientWrite> getWrite) {
    this.clock = clock;
    this.violations = violations;
    this.getWrite = getWrite;
  }

  void recordSettings(SetBucketSettings command) {
    if (command.getBucketId() == bucketId) {
      BucketSettings settings = command.getSettings();
      statesByGeneration.put(settings.getGeneration(), settings.getVersioning());
    }
  }

  /** Records the success of a request for {@code state}. No two such requests overlap. */
  void recordAcknowledgement(VersioningState state) {
    Optional<Long> generation =
        statesByGeneration.tailMap(acknowledgedGeneration, true).entrySet().stream()
            .filter(entry -> entry.getValue() == state)
            .map(Map.Entry::getKey)
            .findFirst();
    violations.check(generation.isPresent(), "V1: no shard has logged versioning=%s", state);
    acknowledgedGeneration = generation.orElse(acknowledgedGeneration);
  }

  /** Checks what {@code write}, which {@code shard} has just applied, has changed. */
  void recordWrite(int shardId, ReferenceShard shard, Write write) {
    BucketSettings settings = shard.readSettings(bucketId);
    List<Version> added = addNewVersions(shardId, shard);
    for (Version version : added) {
      violations.check(
          settings.getGeneration() >= acknowledgedGeneration,
          "V1: %s was written under generation=%d, after generation=%d was acknowledged",
          version,
          settings.getGeneration(),
          acknowledgedGeneration);
      violations.check(
          version.info.getHasVersionId()
              == (settings.getVersioning() == VersioningState.VERSIONING_STATE_ENABLED),
          "V1: the id of %s contradicts versioning=%s",
          version,
          settings.getVersioning());
      if (!version.info.getIsDeleteMarker()) {
        recordEffect(getWrite.apply(version.getTag()));
      }
    }
    for (Version version : destroyMissingVersions(shardId, shard)) {
      boolean isReplaced =
          version.getId() == 0
              && added.stream().anyMatch(each -> each.key.equals(version.key) && each.getId() == 0);
      violations.check(
          isReplaced
              || write.getDeleteObjects().getObjectsList().stream()
                  .anyMatch(delete -> mayDestroy(delete, version, settings)),
          "V2: %s was lost to %s",
          version,
          write.getMutationCase());
    }
  }

  /** Checks that a command that is no write to the bucket has left its versions alone. */
  void checkUnchanged(int shardId, ReferenceShard shard) {
    if (bucketId != 0) {
      List<Version> lost = destroyMissingVersions(shardId, shard);
      violations.check(lost.isEmpty(), "V2: %s were lost without a write", lost);
    }
  }

  /** Takes over the state of a shard that has lost commits or expired versions. */
  void adoptState(int shardId, ReferenceShard shard) {
    addNewVersions(shardId, shard);
    destroyMissingVersions(shardId, shard);
  }

  List<Version> listAllVersions() {
    return versions;
  }

  List<Version> listLiveVersions() {
    return versions.stream().filter(version -> version.destroyedNanos == NEVER).toList();
  }

  /**
   * Returns the versions of {@code key} that have existed at some time since {@code startedNanos}.
   */
  List<Version> listVersionsSince(String key, long startedNanos) {
    return versions.stream()
        .filter(version -> version.key.equals(key) && version.destroyedNanos >= startedNanos)
        .toList();
  }

  /**
   * Checks that {@code number}, or with 0 no object, was current at some time since {@code
   * startedNanos}.
   */
  void checkCurrentRead(String key, long number, long startedNanos) {
    List<Version> candidates = listVersionsSince(key, startedNanos);
    List<Long> instants = new ArrayList<>(List.of(startedNanos - 1));
    candidates.forEach(each -> instants.addAll(List.of(each.addedNanos, each.destroyedNanos)));
    boolean wasCurrent =
        instants.stream()
            .filter(nanos -> nanos >= startedNanos - 1 && nanos != NEVER)
            .anyMatch(nanos -> getCurrentNumber(candidates, nanos) == number);
    violations.check(
        wasCurrent, "P2: a read of key=%s returned version=%d of %s", key, number, candidates);
  }

  private static long getCurrentNumber(List<Version> candidates, long nanos) {
    return candidates.stream()
        .filter(version -> version.addedNanos <= nanos && nanos < version.destroyedNanos)
        .map(version -> version.info)
        .max(Comparator.comparingLong(ObjectInfo::getVersion))
        .filter(info -> !info.getIsDeleteMarker())
        .map(ObjectInfo::getVersion)
        .orElse(0L);
  }

  private static boolean mayDestroy(DeleteObject delete, Version version, BucketSettings settings) {
    return delete.getKey().equals(version.key)
        && (delete.hasVersionId()
            ? delete.getVersionId().getNumber() == version.getId()
            : settings.getVersioning() == VersioningState.VERSIONING_STATE_UNVERSIONED);
  }

  private void recordEffect(ClientWrite write) {
    violations.check(!write.isApplied || write.mayBeLost, "I3: %s took effect twice", write.tag);
    write.isApplied = true;
  }

  private List<Version> addNewVersions(int shardId, ReferenceShard shard) {
    List<Long> knownNumbers =
        listLiveVersions(shardId).stream().map(version -> version.info.getVersion()).toList();
    List<Version> added =
        listStoredVersions(shard).stream()
            .filter(stored -> !knownNumbers.contains(stored.number()))
            .map(
                stored ->
                    new Version(
                        shardId, stored.key().getKey(), shard.lookUp(stored), clock.getNanoTime()))
            .toList();
    versions.addAll(added);
    return added;
  }

  private List<Version> destroyMissingVersions(int shardId, ReferenceShard shard) {
    List<Long> numbers = listStoredVersions(shard).stream().map(StoredVersion::number).toList();
    List<Version> missing =
        listLiveVersions(shardId).stream()
            .filter(version -> !numbers.contains(version.info.getVersion()))
            .toList();
    missing.forEach(version -> version.destroyedNanos = clock.getNanoTime());
    return missing;
  }

  private List<Version> listLiveVersions(int shardId) {
    return listLiveVersions().stream().filter(version -> version.shardId == shardId).toList();
  }

  private List<StoredVersion> listStoredVersions(ReferenceShard shard) {
    return shard.listVersions().stream()
        .filter(version -> version.key().getBucketId() == bucketId)
        .toList();
  }
}

package io.homeward.simulation;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Scheduler;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.Fragment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Every version that each key has had in the index, and the rules that tie them to requests. */
final class KeyHistories {
  /** The version number of a key that does not exist. */
  static final long ABSENT = 0;

  record ObjectKey(long bucketId, String name) {}

  record Version(long number, long appliedNanos, ClientWrite write, List<Fragment> fragments) {}

  private final Scheduler clock;
  private final Violations violations;
  private final Map<String, ClientWrite> writesByTag = new HashMap<>();
  private final Map<ObjectKey, List<Version>> versionsByKey =
      new TreeMap<>(Comparator.comparingLong(ObjectKey::bucketId).thenComparing(ObjectKey::name));

  KeyHistories(Scheduler clock, Violations violations) {
    this.clock = clock;
    this.violations = violations;
  }

  /** The history of the first bucket continues under its first id after a failover. */
  static long getOriginId(long bucketId) {
    return Standbys.isSameBucket(bucketId, TestMaps.BUCKET_ID) ? TestMaps.BUCKET_ID : bucketId;
  }

  ClientWrite startWrite(int size) {
    var write = new ClientWrite(writesByTag.size(), clock.getNanoTime(), size);
    writesByTag.put(write.tag, write);
    return write;
  }

  ClientWrite getWrite(String tag) {
    return writesByTag.get(tag);
  }

  void recordEffect(ObjectKey key, String tag, long versionNumber, List<Fragment> fragments) {
    ClientWrite write = getWrite(tag);
    violations.check(
        !write.isApplied || write.mayBeLost, "I3: %s took effect twice on %s", tag, key);
    violations.check(!write.isRejected, "I3: %s took effect after its rejection", tag);
    write.isApplied = true;
    List<Version> versions = versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    for (Version earlier : versions) {
      violations.check(
          earlier.write().startedNanos <= write.answeredNanos,
          "I3: %s overtook %s, which began after its answer",
          tag,
          earlier.write().tag);
      violations.check(
          earlier.write().startedNanos <= write.connection.closedNanos,
          "I3: %s overtook %s, which began after its client had disconnected",
          tag,
          earlier.write().tag);
    }
    versions.add(new Version(versionNumber, clock.getNanoTime(), write, fragments));
  }

  /** Records that the index has lost commits, after which {@code lookUp} gives each key's state. */
  void recordLoss(Function<ObjectKey, LookupResult> lookUp) {
    writesByTag.values().forEach(write -> write.mayBeLost = true);
    versionsByKey.forEach(
        (key, versions) ->
            versions.add(
                new Version(
                    lookUp.apply(key).getInfo().getVersion(),
                    clock.getNanoTime(),
                    versions.getLast().write(),
                    List.of())));
  }

  /** Forgets the keys of a bucket whose home has been removed as lost. */
  void removeBucket(long bucketId) {
    listKeys(bucketId).forEach(versionsByKey::remove);
  }

  /** Checks that {@code versionNumber} was current at some time since {@code startedNanos}. */
  void checkRead(ObjectKey key, long versionNumber, long startedNanos) {
    List<Long> candidates = new ArrayList<>(List.of(ABSENT));
    for (Version version : versionsByKey.getOrDefault(key, List.of())) {
      if (version.appliedNanos() < startedNanos) {
        candidates.clear();
      }
      candidates.add(version.number());
    }
    violations.check(
        candidates.contains(versionNumber),
        "P2: a read of %s returned version=%d, but expected one of %s",
        key,
        versionNumber,
        candidates);
  }

  List<ObjectKey> listKeys(long bucketId) {
    return versionsByKey.keySet().stream().filter(key -> key.bucketId() == bucketId).toList();
  }

  /** Returns the current version of each key that exists, unless it may be lost. */
  List<Map.Entry<ObjectKey, Version>> listLiveVersions() {
    return versionsByKey.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), entry.getValue().getLast()))
        .filter(entry -> entry.getValue().number() != ABSENT && !entry.getValue().write().mayBeLost)
        .toList();
  }
}

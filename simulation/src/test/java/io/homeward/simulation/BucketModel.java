package io.homeward.simulation;

import static org.assertj.core.api.Assertions.fail;

import com.google.common.collect.Comparators;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.ObjectInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one bucket must hold, by its clients' answers and its operator's consents. It knows nothing
 * of copies or extents. The writes of one key never overlap, so their order is that of their
 * starts.
 */
final class BucketModel {
  /** The lifecycle rules expire the current versions of these keys. */
  static final String EXPIRING_PREFIX = "tmp/";

  /** They expire the noncurrent versions and lone delete markers of these. */
  static final String PRUNED_PREFIX = "log/";

  enum Kind {
    PUT,
    /** In a versioned bucket, it adds a marker. */
    DELETE,
    DELETE_VERSION
  }

  enum Effect {
    CERTAIN,
    /** It has failed, or the operator has accepted its loss. */
    POSSIBLE,
    /** A listing has shown that it has none, unless another copy takes over or is recovered. */
    ABSENT
  }

  /** One attempt of a client. */
  static final class Write {
    static final long UNANSWERED = Long.MAX_VALUE;

    final int id;
    final Kind kind;
    final String key;
    final long startedNanos;

    /** Of the version that it has added, if known, or that it deletes. */
    @Nullable String versionName;

    Effect effect = Effect.POSSIBLE;

    /** Since when the primary has had its effect. */
    long confirmedNanos = UNANSWERED;

    /** It was certain in a primary that a forced failover has replaced. */
    boolean isRecoverable;

    /** A command with the operator's consent has named its bytes. */
    boolean mayLackBytes;

    /** A former primary may have destroyed it, and erases its bytes by the erase deadline. */
    boolean mayBeErased;

    Write(int id, Kind kind, String key, long startedNanos) {
      this.id = id;
      this.kind = kind;
      this.key = key;
      this.startedNanos = startedNanos;
    }

    void confirm(long nowNanos) {
      effect = Effect.CERTAIN;
      confirmedNanos = nowNanos;
      isRecoverable = false;
    }

    /** It identifies the upload in a listing. */
    int getSize() {
      return (id % 8 == 0 ? 150_000 : 5000) + id;
    }

    byte[] createContent() {
      byte[] content = new byte[getSize()];
      new Random(id).nextBytes(content);
      return content;
    }

    Write copy() {
      var copy = new Write(id, kind, key, startedNanos);
      copy.versionName = versionName;
      copy.effect = effect;
      copy.confirmedNanos = confirmedNanos;
      copy.mayLackBytes = mayLackBytes;
      copy.mayBeErased = mayBeErased;
      return copy;
    }

    @Override
    public String toString() {
      return "%s #%d of %s %s from %.3f s, %s"
          .formatted(kind, id, key, Objects.toString(versionName, ""), startedNanos / 1e9, effect);
    }
  }

  final String name;
  final boolean isVersioned;

  /** The lifecycle rules may have applied to the versions from before this time. */
  long rulesEndNanos = -1;

  private final List<Write> writes = new ArrayList<>();
  private List<Write> backupWrites = List.of();

  BucketModel(String name, boolean isVersioned) {
    this.name = name;
    this.isVersioned = isVersioned;
  }

  void addWrite(Write write) {
    writes.add(write);
  }

  /** Returns the writes that have added a version whose id is known. */
  List<Write> listNamedVersions() {
    return streamAdditions(writes).filter(write -> write.versionName != null).toList();
  }

  /**
   * The operator accepts the loss of the writes that were acknowledged from {@code cutoffNanos}.
   */
  void recordForcedFailover(long cutoffNanos) {
    forgetFormerPrimary();
    allowAbsentWrites();
    for (Write write : writes) {
      if (write.effect == Effect.CERTAIN && write.confirmedNanos >= cutoffNanos) {
        write.effect = Effect.POSSIBLE;
        write.isRecoverable = true;
      }
    }
    streamAdditions(writes)
        .forEach(
            write ->
                write.mayBeErased |=
                    mayExpire(write) || hasDestroyer(write, Set.of(Effect.POSSIBLE)));
  }

  /** Call it before another copy's writes may appear. */
  void allowAbsentWrites() {
    writes.stream()
        .filter(write -> write.effect == Effect.ABSENT)
        .forEach(write -> write.effect = Effect.POSSIBLE);
  }

  /** The bucket now has every write of its former primary, except to {@code namedKeys}. */
  void recordRecovery(Set<String> namedKeys, long nowNanos) {
    writes.stream()
        .filter(write -> write.isRecoverable && !namedKeys.contains(write.key))
        .forEach(write -> write.confirm(nowNanos));
    forgetFormerPrimary();
  }

  /** The copy that has the recoverable writes is the primary, or about to take over. */
  void recordRecoveryByFailover() {
    writes.stream()
        .filter(write -> write.isRecoverable)
        .forEach(write -> write.confirm(write.confirmedNanos));
  }

  /** The bucket has all its bytes in its own home. */
  void recordResync() {
    writes.forEach(write -> write.mayBeErased = false);
  }

  void forgetFormerPrimary() {
    writes.forEach(write -> write.isRecoverable = false);
  }

  /** {@code versionName} is null for the only version of an unversioned key. */
  void allowLostBytes(String key, @Nullable String versionName) {
    listWrites(key).stream()
        .filter(
            write ->
                isVersioned
                    ? write.versionName == null || write.versionName.equals(versionName)
                    : !hasDestroyer(write, Set.of(Effect.CERTAIN)))
        .forEach(write -> write.mayLackBytes = true);
  }

  void allowAllLostBytes() {
    writes.forEach(write -> write.mayLackBytes = true);
  }

  /**
   * The primary's home has returned to a state with the writes from before {@code cutoffNanos}. A
   * standby elsewhere still has those from before {@code standbyCompleteNanos}.
   */
  void recordRollback(long cutoffNanos, long standbyCompleteNanos) {
    recordForcedFailover(cutoffNanos);
    writes.forEach(write -> write.isRecoverable &= write.confirmedNanos < standbyCompleteNanos);
  }

  void takeBackup() {
    backupWrites = writes.stream().map(Write::copy).toList();
  }

  void restoreBackup() {
    writes.clear();
    backupWrites.forEach(write -> writes.add(write.copy()));
  }

  /** Checks the advice of {@code lost-writes} to repeat a delete of a version. */
  void checkWasDeleted(String key, String versionName, List<ListedObject> listing) {
    for (ObjectInfo info : selectVersions(listing, key)) {
      Optional<Write> write = findWrite(key, info);
      if (VersionNames.getName(info).equals(versionName)
          && write.isPresent()
          && !mayExpire(write.get())
          && !hasDestroyer(write.get(), Set.of(Effect.values()))) {
        report("lost-writes advises to delete " + write.get(), key, List.of(info));
      }
    }
  }

  /**
   * Checks a listing of all versions, which began when no write could take effect any more. What it
   * shows must stay.
   */
  void checkListing(List<ListedObject> listing, long nowNanos) {
    Stream.concat(writes.stream().map(write -> write.key), listing.stream().map(o -> o.getKey()))
        .distinct()
        .toList()
        .forEach(key -> checkKey(key, selectVersions(listing, key), nowNanos));
  }

  /** Finds the write that has added the version {@code info}. */
  Optional<Write> findWrite(String key, ObjectInfo info) {
    return streamAdditions(listWrites(key))
        .filter(
            write ->
                info.getIsDeleteMarker()
                    ? info.getVersionName().equals(write.versionName)
                    : write.kind == Kind.PUT && write.getSize() == info.getSize())
        .findAny();
  }

  boolean mayExpire(Write write) {
    return write.startedNanos <= rulesEndNanos
        && (write.key.startsWith(EXPIRING_PREFIX)
            || (isVersioned
                && write.key.startsWith(PRUNED_PREFIX)
                && (write.kind == Kind.DELETE
                    || streamAdditions(listWrites(write.key)).anyMatch(w -> w.id > write.id))));
  }

  private void checkKey(String key, List<ObjectInfo> versions, long nowNanos) {
    List<Write> history = listWrites(key);
    List<Write> present = new ArrayList<>();
    for (ObjectInfo info : versions) {
      Optional<Write> write = findWrite(key, info);
      write.ifPresent(present::add);
      if (write.isEmpty() && !(info.getIsDeleteMarker() && mayHaveUnnamedMarker(history))) {
        report("no client has written a version", key, versions);
      }
    }
    if (!Comparators.isInStrictOrder(present, Comparator.comparingInt(write -> -write.id))) {
      report("the versions are not in the order of their writes", key, versions);
    }
    for (Write write : present) {
      if (write.effect == Effect.ABSENT || hasDestroyer(write, Set.of(Effect.CERTAIN))) {
        report(write + " has returned", key, versions);
      }
    }
    for (Write write : streamAdditions(history).toList()) {
      if (write.effect == Effect.CERTAIN
          && !present.contains(write)
          && !mayBeGone(write, present)) {
        report(write + " is lost", key, versions);
      }
    }
    for (ObjectInfo info : versions) {
      findWrite(key, info).ifPresent(write -> recordPresence(write, info, nowNanos));
    }
  }

  /** An overwrite explains the absence of {@code write} only if it is there, or is gone itself. */
  private boolean mayBeGone(Write write, List<Write> present) {
    return mayExpire(write)
        || streamDestroyers(write)
            .filter(later -> later.effect != Effect.ABSENT)
            .anyMatch(
                later -> later.kind != Kind.PUT || present.contains(later) || mayExpire(later));
  }

  private void recordPresence(Write write, ObjectInfo info, long nowNanos) {
    if (write.effect != Effect.CERTAIN) {
      write.confirm(nowNanos);
    }
    write.versionName = isVersioned ? info.getVersionName() : null;
    streamDestroyers(write).forEach(later -> later.effect = Effect.ABSENT);
  }

  private boolean mayHaveUnnamedMarker(List<Write> history) {
    return history.stream()
        .anyMatch(
            write ->
                write.kind == Kind.DELETE
                    ? write.versionName == null
                    : write.key.startsWith(EXPIRING_PREFIX) && mayExpire(write));
  }

  private boolean hasDestroyer(Write write, Set<Effect> effects) {
    return streamDestroyers(write).anyMatch(later -> effects.contains(later.effect));
  }

  private Stream<Write> streamDestroyers(Write write) {
    return listWrites(write.key).stream()
        .filter(later -> later.id > write.id)
        .filter(
            later ->
                !isVersioned
                    || (later.kind == Kind.DELETE_VERSION
                        && Objects.equals(later.versionName, write.versionName)));
  }

  private Stream<Write> streamAdditions(List<Write> history) {
    return history.stream()
        .filter(write -> write.kind == Kind.PUT || (isVersioned && write.kind == Kind.DELETE));
  }

  private List<Write> listWrites(String key) {
    return writes.stream().filter(write -> write.key.equals(key)).toList();
  }

  private static List<ObjectInfo> selectVersions(List<ListedObject> listing, String key) {
    return listing.stream()
        .filter(object -> object.getKey().equals(key))
        .map(ListedObject::getInfo)
        .toList();
  }

  private void report(String violation, String key, List<ObjectInfo> versions) {
    fail(
        "In bucket=%s, %s. key=%s has %s after %s",
        name,
        violation,
        key,
        versions.stream()
            .map(info -> findWrite(key, info).map(write -> "#" + write.id).orElse("unknown"))
            .toList(),
        listWrites(key));
  }
}

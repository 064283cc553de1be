package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.Standbys;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.RowBatch;
import io.homeward.protocol.index.StreamPosition;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.VersionCopy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads what a source shard sends to its standby. {@code store} must be one linearizable read. */
public final class StandbySnapshot {

  /** A version that a change has written or destroyed. The parts before the index are sent. */
  public record ChangedVersion(String key, long version, int firstPartIndex) {}

  /** The updates of the first changed versions, and the versions that did not fit. */
  public record Page(List<KeyUpdate> updates, List<ChangedVersion> remaining) {}

  private final KeyValueReader store;
  private final Subscription subscription;
  private final BucketSettings settings;

  public StandbySnapshot(KeyValueReader store, Subscription subscription) {
    this.store = store;
    this.subscription = subscription;
    settings = BucketSettingsTable.readSettings(store, subscription.getBucketId());
  }

  public static List<ChangedVersion> listChangedVersions(List<ChangeRow> changes) {
    return changes.stream()
        .flatMap(
            change ->
                Stream.concat(
                        change.getVersions().getWrittenVersionsList().stream(),
                        change.getVersions().getDestroyedVersionsList().stream())
                    .map(version -> new ChangedVersion(change.getKey(), version, 0)))
        .distinct()
        .toList();
  }

  public StandbyBucket getStandby() {
    return settings.getStandby();
  }

  /**
   * Returns what the batches to all standby shards have in common. The queue must not be empty.
   *
   * @param deliveredChanges the changes that the standby has in full after this batch
   */
  public RowBatch.Builder createBatch(long previousSequence, List<ChangeRow> deliveredChanges) {
    ChangeRow last =
        ChangeQueues.readChanges(store, subscription, subscription.getLastSequence() - 1, 1)
            .getFirst();
    var batch =
        RowBatch.newBuilder()
            .setPreviousSequence(previousSequence)
            .setIsFirst(previousSequence <= subscription.getAttachedSequence());
    batch
        .setSettings(Standbys.createStandbySettings(settings))
        .setFollowsFailover(!subscription.getSubscriber().getRequestsBackfill());
    batch
        .getPositionBuilder()
        .setAttachment(subscription.getSubscriber().getAttachment())
        .setSequence(
            deliveredChanges.isEmpty()
                ? previousSequence
                : deliveredChanges.getLast().getSequence())
        .setSnapshotSequence(last.getSequence())
        .setSnapshotCommit(last.getVersions().getPosition())
        .setIsSeeded(
            deliveredChanges.stream()
                .anyMatch(change -> change.getCause() == ChangeCause.CHANGE_CAUSE_BACKFILL_END));
    return batch;
  }

  /**
   * Each update also has its key's newest version. A changed version may be destroyed already, and
   * the standby would otherwise show an older one until the next change arrives.
   *
   * @param maxBytes the size at which the page ends, if that is less than the usual one
   */
  public Page readPage(List<ChangedVersion> changedVersions, long previousSequence, long maxBytes) {
    int maxPageBytes = (int) Math.min(maxBytes, VersionCopies.MAX_PAGE_BYTES);
    Set<ChangedVersion> namedVersions =
        changedVersions.stream()
            .map(each -> new ChangedVersion(each.key(), each.version(), 0))
            .collect(Collectors.toCollection(HashSet::new));
    Map<String, UpdateBuilder> buildersByKey = new LinkedHashMap<>();
    Deque<ChangedVersion> remaining = new ArrayDeque<>(changedVersions);
    int pageBytes = 0;
    while (!remaining.isEmpty() && pageBytes < maxPageBytes) {
      ChangedVersion changed = remaining.remove();
      UpdateBuilder update = buildersByKey.computeIfAbsent(changed.key(), UpdateBuilder::new);
      ObjectRow newest = update.rows.findNewest();
      if (newest != null
          && VersionCopies.countParts(newest) > 0
          && newest.getInfo().getVersion() > previousSequence) {
        // A later change has created it, and it would be unreadable until that one arrives.
        var created = new ChangedVersion(changed.key(), newest.getInfo().getVersion(), 0);
        if (namedVersions.add(created)) {
          remaining.addLast(created);
        }
      }
      pageBytes -= update.countedBytes;
      update.addVersion(changed, maxPageBytes - pageBytes).ifPresent(remaining::addFirst);
      update.countedBytes = update.byteCount;
      pageBytes += update.countedBytes;
    }
    return new Page(
        buildersByKey.values().stream().map(UpdateBuilder::build).toList(), List.copyOf(remaining));
  }

  /**
   * Returns whether a standby shard at {@code position} has rows from commits that this shard has
   * lost, and no operator has accepted that. It may then hold their only copy.
   */
  public boolean isDiverged(StreamPosition position) {
    return position.hasSnapshotCommit()
        && position.getAttachment() >= getStandby().getConsentedAttachment()
        && (position.getSnapshotSequence() > subscription.getLastSequence()
            || !Resumes.mayContainCommit(store, position.getSnapshotCommit()));
  }

  private final class UpdateBuilder {
    final KeyRows rows;
    final KeyUpdate.Builder update;
    final NavigableMap<Long, VersionCopy.Builder> copiesByVersion = new TreeMap<>();
    int byteCount;
    int countedBytes;

    UpdateBuilder(String key) {
      rows = KeyRows.read(store, subscription.getBucketId(), key);
      update = KeyUpdate.newBuilder().setKey(key);
      byteCount = key.length();
      Optional.ofNullable(rows.findNewest()).ifPresent(this::addRow);
    }

    /** Returns the rest of {@code changed}, if its parts take the update past {@code maxBytes}. */
    Optional<ChangedVersion> addVersion(ChangedVersion changed, int maxBytes) {
      ObjectRow row = rows.findByNumber(changed.version());
      if (row == null) {
        update.addDestroyedVersions(changed.version());
        return Optional.empty();
      }
      VersionCopy.Builder copy = addRow(row).setFirstPartIndex(changed.firstPartIndex());
      byteCount +=
          VersionCopies.addParts(store, rows.getBucketId(), row, copy, maxBytes - byteCount);
      int endIndex = VersionCopies.getEndPartIndex(copy);
      return endIndex < VersionCopies.countParts(row)
          ? Optional.of(new ChangedVersion(changed.key(), changed.version(), endIndex))
          : Optional.empty();
    }

    KeyUpdate build() {
      copiesByVersion.descendingMap().values().forEach(update::addVersions);
      return update.build();
    }

    private VersionCopy.Builder addRow(ObjectRow row) {
      return copiesByVersion.computeIfAbsent(
          row.getInfo().getVersion(),
          _ -> {
            ByteString copy =
                VersionCopies.exportRow(store, rows.getBucketId(), row).toByteString();
            byteCount += copy.size();
            return VersionCopy.newBuilder().setRow(copy);
          });
    }
  }
}

package io.homeward.shard.client.standby;

import com.google.common.collect.Maps;
import io.homeward.cluster.view.StandbyProgress;
import io.homeward.cluster.view.StandbyState;
import io.homeward.protocol.cluster.SourceSnapshot;
import io.homeward.protocol.index.SourceShardState;
import io.homeward.protocol.index.StandbyCheckpoint;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.protocol.index.StandbyShardState;
import io.homeward.protocol.index.StreamPosition;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.api.StandbyPositions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The shards' answers about one standby. Each side is empty unless all of its shards have answered.
 *
 * @param sourcesByShardId read after {@code startMillis}
 * @param standbyShards read after the sources, and in hash order
 * @param awaitsComparison see {@code Standbys.awaitsComparison}
 */
public record StandbyReport(
    long startMillis,
    Map<Integer, SourceShardState> sourcesByShardId,
    List<StandbyShardState> standbyShards,
    boolean awaitsComparison) {

  /** Exceeds the election of a standby shard's leader. */
  private static final long STALL_MILLIS = 5000;

  /** Like {@link #getState}, but {@code FOLLOWING} only if no loss may be uncounted. */
  public StandbyState getStateWithBytes() {
    StandbyState state = getState();
    return state == StandbyState.FOLLOWING
            && (awaitsComparison
                || standbyShards.stream().anyMatch(StandbyShardState::getIsRepairing))
        ? StandbyState.REPAIRING
        : state;
  }

  /** Returns the state of the rows. */
  public StandbyState getState() {
    if (standbyShards.isEmpty()) {
      return StandbyState.UNREACHABLE;
    }
    if (sourcesByShardId.isEmpty()) {
      return StandbyState.PRIMARY_UNREACHABLE;
    }
    if (sourcesByShardId.values().stream().anyMatch(SourceShardState::getIsDiverged)) {
      return StandbyState.FROZEN;
    }
    if (findAttachment().isEmpty()) {
      return StandbyState.SEEDING;
    }
    if (sourcesByShardId.keySet().stream().anyMatch(this::hasGap)) {
      return StandbyState.DETACHED;
    }
    if (findMaximum(SourceShardState::getFailingMillis) >= STALL_MILLIS) {
      return StandbyState.STALLED;
    }
    return hasReached(
            StandbyCheckpoint.newBuilder().setAttachment(findAttachment().getAsLong()).build())
        ? StandbyState.FOLLOWING
        : StandbyState.SEEDING;
  }

  /** Returns why a source shard's last delivery has failed, if it has. */
  public Optional<String> findDeliveryError() {
    return sourcesByShardId.values().stream()
        .map(SourceShardState::getDeliveryError)
        .filter(error -> !error.isEmpty())
        .findFirst();
  }

  /** Returns the attachment that all source shards have logged. */
  public OptionalLong findAttachment() {
    List<Long> attachments =
        streamSubscriptions().map(each -> each.getSubscriber().getAttachment()).distinct().toList();
    return attachments.size() == 1 && attachments.getFirst() != 0
        ? OptionalLong.of(attachments.getFirst())
        : OptionalLong.empty();
  }

  /** Returns the positions that include every write acknowledged before {@code startMillis}. */
  public StandbyCheckpoint createCheckpoint() {
    var checkpoint =
        StandbyCheckpoint.newBuilder()
            .setTimeMillis(startMillis)
            .setAttachment(findAttachment().orElseThrow());
    sourcesByShardId.forEach(
        (shardId, source) ->
            checkpoint.putSequencesBySourceShardId(
                shardId, source.getSubscription().getLastSequence()));
    sourcesByShardId.values().stream()
        .map(SourceShardState::getBackfilledAttachmentsBySubscriberIdMap)
        .reduce((first, second) -> Maps.difference(first, second).entriesInCommon())
        .ifPresent(checkpoint::putAllBackfilledAttachmentsBySubscriberId);
    return checkpoint.addAllBackfillingSubscriberIds(collectBackfillingSubscriberIds()).build();
  }

  private Set<Long> collectBackfillingSubscriberIds() {
    return sourcesByShardId.values().stream()
        .flatMap(source -> source.getBackfillingSubscriberIdsList().stream())
        .collect(Collectors.toSet());
  }

  public boolean hasReached(StandbyCheckpoint checkpoint) {
    return !standbyShards.isEmpty()
        && standbyShards.stream()
            .allMatch(shard -> StandbyPositions.hasReached(shard.getRow(), checkpoint));
  }

  /**
   * Returns a time, on the standby's clock, up to which it has the row of every acknowledged write.
   * It needs no source. There is none during a backfill, or after a shard has lost those rows.
   */
  public Optional<Long> findCompleteMillis() {
    return findCheckpoint().map(StandbyCheckpoint::getTimeMillis);
  }

  private Optional<StandbyCheckpoint> findCheckpoint() {
    return standbyShards.stream()
        .limit(1)
        .map(first -> first.getRow().getCheckpoint())
        .filter(this::hasReached)
        .findFirst();
  }

  /** Returns for how long the standby may have lacked a change. */
  public Optional<Long> findRowLagMillis(long nowMillis) {
    StandbyState state = getState();
    boolean isQueueComplete =
        state == StandbyState.FOLLOWING
            || ((state == StandbyState.UNREACHABLE || state == StandbyState.STALLED)
                && findAttachment().isPresent()
                && streamSubscriptions()
                    .allMatch(
                        each ->
                            each.getDetachmentReason().isEmpty()
                                && each.getBackfillCursor().isEmpty()));
    Optional<Long> sinceMillis =
        isQueueComplete
            ? Optional.of(
                sourcesByShardId.values().stream()
                    .map(SourceShardState::getOldestChangeMillis)
                    .filter(millis -> millis != 0)
                    .reduce(nowMillis, Math::min))
            : findCompleteMillis();
    return sinceMillis.map(millis -> Math.max(0, nowMillis - millis));
  }

  public Optional<Long> findAwaitedByteCount() {
    return standbyShards.stream().map(shard -> shard.getAwaited().getByteCount()).reduce(Long::sum);
  }

  /** Returns for how long the oldest awaited bytes have been awaited, or 0. */
  public Optional<Long> findByteLagMillis(long nowMillis) {
    return standbyShards.stream()
        .map(StandbyShardState::getAwaited)
        .map(
            awaited ->
                awaited.getRowCount() == 0
                    ? 0
                    : Math.max(0, nowMillis - awaited.getFirstQueuedMillis()))
        .reduce(Math::max);
  }

  /** Returns the bytes that the primary awaits from the standby, after a failover. */
  public Optional<Long> findPrimaryAwaitedByteCount() {
    return sourcesByShardId.values().stream()
        .map(SourceShardState::getAwaitedByteCount)
        .reduce(Long::sum);
  }

  /** {@code failoverAttempt} is that of the caller's map, or 0. */
  public StandbyProgress summarize(long failoverAttempt) {
    boolean hasLoggedAttempt =
        !standbyShards.isEmpty()
            && standbyShards.stream()
                .allMatch(
                    shard ->
                        !shard.hasRole() || shard.getRole().getGeneration() >= failoverAttempt);
    boolean isHandedOver =
        failoverAttempt != 0
            && hasLoggedAttempt
            && getState() == StandbyState.FOLLOWING
            && sourcesByShardId.values().stream()
                .allMatch(source -> source.getFailoverAttempt() == failoverAttempt)
            && hasReached(createCheckpoint());
    return new StandbyProgress(
        getStateWithBytes(),
        findAttachment().orElse(0),
        findMaximum(source -> source.getSubscription().getRowCount()),
        findPrimaryAwaitedByteCount(),
        isHandedOver
            ? Optional.of(
                new StandbyProgress.Handover(
                    findMaximum(SourceShardState::getNextNumber),
                    findMaximum(SourceShardState::getDeletedDateMillis),
                    collectBackfillingSubscriberIds()))
            : Optional.empty(),
        standbyShards.stream()
            .flatMap(shard -> shard.getRow().getPositionsBySourceShardIdMap().values().stream())
            .mapToLong(StreamPosition::getSnapshotSequence)
            .reduce(findMaximum(SourceShardState::getNextNumber), Math::max),
        findCheckpoint(),
        collectSequences(),
        collectSnapshots(),
        findDeliveryError(),
        sourcesByShardId.values().stream()
            .filter(SourceShardState::hasRole)
            .map(SourceShardState::getRole)
            .toList(),
        hasLoggedAttempt);
  }

  private List<SourceSnapshot> collectSnapshots() {
    List<StandbyRow> rows = standbyShards.stream().map(StandbyShardState::getRow).toList();
    if (rows.stream().anyMatch(row -> !StandbyPositions.isSeeded(row) || row.getNeedsSweep())) {
      return List.of();
    }
    return rows.stream()
        .flatMap(row -> row.getPositionsBySourceShardIdMap().entrySet().stream())
        .map(
            position ->
                SourceSnapshot.newBuilder()
                    .setShardId(position.getKey())
                    .setSequence(position.getValue().getSnapshotSequence())
                    .setCommit(position.getValue().getSnapshotCommit())
                    .build())
        .distinct()
        .toList();
  }

  /** Returns the lowest position in each stream. A backfill has versions of any number. */
  private Map<Integer, Long> collectSequences() {
    Map<Integer, Long> sequences = new TreeMap<>();
    if (standbyShards.stream().allMatch(shard -> StandbyPositions.isSeeded(shard.getRow()))) {
      for (StandbyShardState shard : standbyShards) {
        shard
            .getRow()
            .getPositionsBySourceShardIdMap()
            .forEach(
                (shardId, position) -> sequences.merge(shardId, position.getSequence(), Math::min));
      }
    }
    return sequences;
  }

  private long findMaximum(ToLongFunction<SourceShardState> getValue) {
    return sourcesByShardId.values().stream().mapToLong(getValue).max().orElse(0);
  }

  private Stream<Subscription> streamSubscriptions() {
    return sourcesByShardId.values().stream().map(SourceShardState::getSubscription);
  }

  /**
   * A resume of a standby shard may have lost acknowledged changes or its part in a failover, and
   * one of the map an attachment.
   */
  private boolean hasGap(int sourceShardId) {
    Subscription source =
        Objects.requireNonNull(sourcesByShardId.get(sourceShardId)).getSubscription();
    long attachment = source.getSubscriber().getAttachment();
    return !source.getDetachmentReason().isEmpty()
        || standbyShards.stream()
            .anyMatch(
                shard ->
                    shard.getRole().hasMissedFailover()
                        && (!source.getSubscriber().getRequestsBackfill()
                            || shard.getRow().getAttachment() == attachment))
        || standbyShards.stream()
            .map(StandbyShardState::getRow)
            .anyMatch(
                row -> {
                  StreamPosition position = StandbyPositions.getPosition(row, sourceShardId);
                  long sequence =
                      position.getAttachment() == attachment
                          ? position.getSequence()
                          : source.getAttachedSequence();
                  return row.getAttachment() > attachment
                      || sequence < source.getAcknowledgedSequence();
                });
  }
}

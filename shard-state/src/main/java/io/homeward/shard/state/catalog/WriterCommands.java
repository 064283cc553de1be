package io.homeward.shard.state.catalog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.homeward.protocol.extents.CatalogResponse.Status;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ExtentSeal;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.extents.RecoverExtent;
import io.homeward.protocol.extents.RegisterExtents;
import io.homeward.protocol.extents.SessionRow;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.UpdateExtents;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentRows;
import io.homeward.storage.Placements;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The commands that decide which bytes of an extent are live. */
final class WriterCommands {
  private final CatalogTransaction transaction;
  private final CatalogReader reader;

  WriterCommands(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.reader = transaction.getReader();
  }

  void registerExtents(int shardId, RegisterExtents register) {
    long sessionId = register.getSessionId();
    if (!checkSession(sessionId)) {
      return;
    }
    if (!register.getExtentsList().stream().allMatch(WriterCommands::isRedundant)) {
      transaction.reject();
      return;
    }
    SessionRow session = reader.findSession(sessionId).orElseThrow();
    if (register.getSequence() < session.getRegisterSequence()) {
      transaction.reject();
      return;
    }
    List<ExtentRow> rows = reader.findExtents(session.getRegisteredExtentIdsList());
    if (register.getSequence() > session.getRegisterSequence()) {
      rows =
          register.getExtentsList().stream()
              .map(spec -> createExtent(shardId, sessionId, spec))
              .toList();
      new SessionCommands(transaction)
          .putSession(
              sessionId,
              SessionRow.newBuilder()
                  .setRegisterSequence(register.getSequence())
                  .addAllRegisteredExtentIds(rows.stream().map(ExtentRows::getId).toList())
                  .build());
    }
    rows.forEach(row -> transaction.getResponse().addLocations(row.getLocation()));
  }

  private static boolean isRedundant(ExtentSpec spec) {
    Layout layout = spec.getLayout();
    int nodeCount = spec.getNodeIdsCount();
    return Set.copyOf(spec.getNodeIdsList()).size() == nodeCount
        && nodeCount - Placements.getRequiredReplicaCount(layout)
            >= ExtentRows.TOLERATED_FAILURE_COUNT
        && (!Placements.isCoded(layout)
            || nodeCount == layout.getDataCount() + layout.getParityCount());
  }

  private ExtentRow createExtent(int shardId, long sessionId, ExtentSpec spec) {
    transaction.getIds().recordExtentKind(spec.getIsEncrypted());
    Placement.Builder placement = Placement.newBuilder().setLayout(spec.getLayout());
    for (int i = 0; i < spec.getNodeIdsCount(); i++) {
      placement.addReplicas(
          Replica.newBuilder()
              .setNodeId(spec.getNodeIds(i))
              .setReplicaId(transaction.getIds().allocateNumber())
              .setCodeIndex(Placements.isCoded(spec.getLayout()) ? i : 0));
    }
    ExtentRow row =
        ExtentRow.newBuilder()
            .setSessionId(sessionId)
            .setIsEncrypted(spec.getIsEncrypted())
            .setLocation(
                ExtentLocation.newBuilder()
                    .setExtentId(
                        ExtentIds.create(shardId, transaction.getIds().allocateExtentNumber()))
                    .setNonce(spec.getNonce())
                    .setEpoch(1)
                    .setRegion(spec.getRegion())
                    .setPlacement(placement))
            .build();
    transaction.insertExtent(row);
    return row;
  }

  void updateExtents(UpdateExtents update) {
    long sessionId = update.getSessionId();
    if (!checkSession(sessionId)) {
      return;
    }
    // No reader has seen a range that was never committed, so it needs no grace period.
    groupByExtent(update.getReleasesList())
        .forEach(
            (extentId, fragments) ->
                updateOwnExtent(
                    sessionId,
                    extentId,
                    row -> release(row, fragments, transaction.getNowMillis())));
    for (ExtentSeal seal : update.getSealsList()) {
      updateOwnExtent(sessionId, seal.getExtentId(), row -> applyWriterSeal(row, seal));
    }
    for (long extentId : update.getSettledExtentIdsList()) {
      updateOwnExtent(
          sessionId, extentId, row -> row.setSessionId(row.getSealed() ? 0 : sessionId));
    }
  }

  void releaseRanges(List<Fragment> fragments) {
    groupByExtent(fragments)
        .forEach(
            (extentId, group) ->
                transaction.updateExtent(
                    extentId, row -> release(row, group, transaction.getGraceEndMillis())));
  }

  void recoverExtent(RecoverExtent recover) {
    transaction.updateExtent(
        recover.getExtentId(),
        row -> {
          if (row.getSessionId() != 0 && !reader.isSessionActive(row.getSessionId())) {
            recover(row, recover.getOwnedRangesList());
          }
        });
  }

  private void recover(ExtentRow.Builder row, List<ByteRange> ownedRanges) {
    var released = new ReleasedSet(transaction, row);
    if (!row.getSealed()) {
      long ownedEnd = ownedRanges.isEmpty() ? 0 : Placements.getEndOffset(ownedRanges.getLast());
      // Every replica acknowledged the released ranges too, and their readers may still be running.
      seal(
          row,
          transaction.hasFeatureVersion3()
              ? Math.max(ownedEnd, released.getReadableEndOffset())
              : ownedEnd);
      // The replicas may hold uncommitted bytes past the end, which only a rewrite removes.
      released.scheduleCompaction(transaction.getGraceEndMillis());
    }
    // A range without an owner may have been deleted a moment ago, so it gets a grace period.
    long offset = 0;
    for (ByteRange owned : ownedRanges) {
      released.add(offset, owned.getOffset(), transaction.getGraceEndMillis());
      offset = Math.max(offset, Placements.getEndOffset(owned));
    }
    released.add(offset, row.getLength(), transaction.getGraceEndMillis());
    row.clearSessionId();
  }

  private void applyWriterSeal(ExtentRow.Builder row, ExtentSeal seal) {
    if (row.getSealed()) {
      return;
    }
    seal(row, seal.getLength());
    // Outside the home region, the copy home omits the tail.
    if (seal.getDiscardedTailBytes() > 0 && transaction.isHome(row)) {
      new ReleasedSet(transaction, row).scheduleTailErasure(seal.getDiscardedTailBytes());
    }
  }

  private void seal(ExtentRow.Builder row, long length) {
    row.setSealed(true).setLength(length).setSealedAtMillis(transaction.getNowMillis());
    row.setNeedsCoding(transaction.needsCoding(row));
    if (row.getLease().getKind() != TaskKind.TASK_KIND_STREAM) {
      row.clearLease();
    }
    resolvePrefixCopies(row);
    new ReleasedSet(transaction, row).clipToLength();
  }

  /**
   * Keeps the copies of the open extent that hold all of the sealed length, and retires the rest.
   */
  private static void resolvePrefixCopies(ExtentRow.Builder row) {
    List<Replica> replicas = ExtentRows.getPlacement(row).getReplicasList();
    if (replicas.stream().noneMatch(Replica::hasPrefixLength)) {
      return;
    }
    List<Replica> complete =
        replicas.stream()
            .filter(each -> !each.hasPrefixLength() || each.getPrefixLength() >= row.getLength())
            .map(each -> each.toBuilder().clearPrefixLength().build())
            .toList();
    ExtentLocation.Builder location = row.getLocationBuilder();
    location.setEpoch(location.getEpoch() + 1);
    location.getPlacementBuilder().clearReplicas().addAllReplicas(complete);
  }

  private void release(ExtentRow.Builder row, List<Fragment> fragments, long dropAfterMillis) {
    var released = new ReleasedSet(transaction, row);
    for (Fragment fragment : fragments) {
      if (Placements.belongsTo(fragment, row.getLocation())) {
        released.add(
            fragment.getOffset(), fragment.getOffset() + fragment.getLength(), dropAfterMillis);
      }
    }
  }

  private void updateOwnExtent(long sessionId, long extentId, Consumer<ExtentRow.Builder> change) {
    transaction.updateExtent(
        extentId,
        row -> {
          if (row.getSessionId() == sessionId) {
            change.accept(row);
          }
        });
  }

  private boolean checkSession(long sessionId) {
    boolean isActive = reader.isSessionActive(sessionId);
    if (!isActive) {
      transaction.getResponse().setStatus(Status.STATUS_SESSION_EXPIRED);
    }
    return isActive;
  }

  private static Map<Long, List<Fragment>> groupByExtent(List<Fragment> fragments) {
    return fragments.stream().collect(groupingBy(Fragment::getExtentId, TreeMap::new, toList()));
  }
}

package io.homeward.shard.state.catalog;

import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.testing.InMemoryKeyValueStore;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ExtentSeal;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.extents.FragmentList;
import io.homeward.protocol.extents.GrantLease;
import io.homeward.protocol.extents.LeaseRef;
import io.homeward.protocol.extents.OpenSession;
import io.homeward.protocol.extents.RegisterExtents;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.extents.UpdateExtents;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Packing;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogKeys.Table;
import io.homeward.storage.Placements;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** One shard's catalog on an in-memory store, with a clock that the test sets. */
final class CatalogFixture {
  static final int SLOT = 7 << 8;
  static final long GRACE_MILLIS = 1_000;
  static final long ERASE_DELAY_MILLIS = 100_000;

  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private final ExtentCatalog catalog = new ExtentCatalog(3, "home");
  final CatalogReader reader = new CatalogReader(store);
  long nowMillis = 1_000_000;
  long term = 1;
  long eraseDelayMillis = ERASE_DELAY_MILLIS;
  boolean isEncrypted;
  private long nextSequence = 1;

  CatalogResponse apply(CatalogCommand.Builder command) {
    command.setGracePeriodMillis(GRACE_MILLIS).setEraseDelayMillis(eraseDelayMillis);
    KeyValueBatch batch = store.createBatch();
    CatalogResponse response =
        catalog.apply(batch, new EntryContext(term, 1, 0, nowMillis), command.build());
    store.write(batch);
    return response;
  }

  long openSession() {
    return openSession(nextSequence++);
  }

  long openSession(long token) {
    var open = OpenSession.newBuilder().setSlot(SLOT).setOpenToken(token);
    return apply(CatalogCommand.newBuilder().setOpenSession(open)).getSessionId();
  }

  CatalogResponse register(long sessionId, long sequence, Integer... nodeIds) {
    var spec =
        ExtentSpec.newBuilder()
            .setRegion("nearby")
            .setIsEncrypted(isEncrypted)
            .addAllNodeIds(List.of(nodeIds));
    var register = RegisterExtents.newBuilder().setSessionId(sessionId).setSequence(sequence);
    return apply(CatalogCommand.newBuilder().setRegisterExtents(register.addExtents(spec)));
  }

  long registerExtent(long sessionId) {
    return register(sessionId, nextSequence++, 6, 7, 8).getLocations(0).getExtentId();
  }

  CatalogResponse seal(long sessionId, long extentId, long length) {
    var seal = ExtentSeal.newBuilder().setExtentId(extentId).setLength(length);
    return update(UpdateExtents.newBuilder().setSessionId(sessionId).addSeals(seal));
  }

  CatalogResponse update(UpdateExtents.Builder update) {
    return apply(CatalogCommand.newBuilder().setUpdateExtents(update));
  }

  long createPendingExtent(long length) {
    long sessionId = openSession();
    long extentId = registerExtent(sessionId);
    seal(sessionId, extentId, length);
    update(UpdateExtents.newBuilder().setSessionId(sessionId).addSettledExtentIds(extentId));
    return extentId;
  }

  CatalogResponse release(long extentId, long offset, long length) {
    var fragments =
        FragmentList.newBuilder().addFragments(createFragment(extentId, offset, length));
    return apply(CatalogCommand.newBuilder().setReleaseRanges(fragments));
  }

  static Fragment createFragment(long extentId, long offset, long length) {
    return Fragment.newBuilder().setExtentId(extentId).setOffset(offset).setLength(length).build();
  }

  /** Returns the completion that the lease's worker would send. */
  CompleteTask.Builder grantLease(long extentId, TaskKind kind, int... nodeIds) {
    TaskLease.Builder lease = TaskLease.newBuilder().setKind(kind).setTargetRegion("home");
    for (int nodeId : nodeIds) {
      lease.addTargets(Replica.newBuilder().setNodeId(nodeId));
    }
    long epoch = getRow(extentId).getLocation().getEpoch();
    var grant = GrantLease.newBuilder().setExtentId(extentId).setEpoch(epoch).setLease(lease);
    apply(CatalogCommand.newBuilder().setGrantLease(grant));
    long leaseId = getRow(extentId).getLease().getLeaseId();
    return CompleteTask.newBuilder()
        .setLease(LeaseRef.newBuilder().setExtentId(extentId).setLeaseId(leaseId))
        .setEpoch(epoch)
        .setPacking(
            Packing.newBuilder().setPackedLength(Placements.sumLengths(listRetained(extentId))));
  }

  CompleteTask.Builder grantRewrite(long extentId) {
    return grantLease(extentId, TaskKind.TASK_KIND_REWRITE, 1, 2, 3);
  }

  CatalogResponse complete(CompleteTask.Builder completion) {
    return apply(CatalogCommand.newBuilder().setCompleteTask(completion));
  }

  /** Returns the ranges that a rewrite would keep now. */
  List<ByteRange> listRetained(long extentId) {
    return reader.listRetainedRanges(extentId, getRow(extentId).getLength(), nowMillis);
  }

  ExtentRow getRow(long extentId) {
    return reader.findExtent(extentId).orElseThrow();
  }

  List<Integer> getNodeIds(long extentId) {
    return ExtentRows.getPlacement(getRow(extentId)).getReplicasList().stream()
        .map(Replica::getNodeId)
        .toList();
  }

  List<CatalogReader.TaskKey> listTasks() {
    return reader.listTasks(new CatalogReader.TaskKey(0, 0), Long.MAX_VALUE - 1, 100);
  }

  Set<Table> listUsedTables() {
    Set<Table> tables = EnumSet.noneOf(Table.class);
    for (Table table : Table.values()) {
      try (KeyValueCursor cursor = store.openPrefixCursor(CatalogKeys.create(table))) {
        if (cursor.isValid()) {
          tables.add(table);
        }
      }
    }
    return tables;
  }
}

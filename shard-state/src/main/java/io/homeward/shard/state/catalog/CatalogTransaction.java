package io.homeward.shard.state.catalog;

import com.google.protobuf.MessageLite;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.RetiredReplica;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogKeys.Table;
import io.homeward.storage.Placements;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The changes of one command, and the response that reports them to the leader. */
final class CatalogTransaction {
  private final KeyValueBatch batch;
  private final CatalogReader reader;
  private final EntryContext context;
  private final CatalogCommand command;
  private final String homeRegion;
  private final CatalogResponse.Builder response = CatalogResponse.newBuilder();

  CatalogTransaction(
      KeyValueBatch batch, EntryContext context, CatalogCommand command, String homeRegion) {
    this.batch = batch;
    this.reader = new CatalogReader(batch);
    this.context = context;
    this.command = command;
    this.homeRegion = homeRegion;
  }

  CatalogReader getReader() {
    return reader;
  }

  CatalogResponse.Builder getResponse() {
    return response;
  }

  long getNowMillis() {
    return context.epochMillis();
  }

  int getForcedResumeCount() {
    return context.getForcedResumeCount();
  }

  /** Returns false for a command that an earlier release logged, which must replay as it ran. */
  boolean hasFeatureVersion3() {
    return command.getHasFeatureVersion3();
  }

  long getGraceEndMillis() {
    return getNowMillis() + command.getGracePeriodMillis();
  }

  long getEraseAtMillis() {
    return getEraseAtMillis(getNowMillis());
  }

  /** Returns when a compaction must start for bytes that became garbage at {@code startMillis}. */
  long getEraseAtMillis(long startMillis) {
    return startMillis + command.getEraseDelayMillis();
  }

  long getGracePeriodMillis() {
    return command.getGracePeriodMillis();
  }

  /**
   * Returns whether a sealed extent is in the home region, and lacks the code that it should have.
   */
  boolean needsCoding(ExtentRow.Builder row) {
    return command.getMinCodedBytes() > 0
        && row.getLength() >= command.getMinCodedBytes()
        && isHome(row)
        && ExtentRows.getPlacement(row).getLayout().getDataCount()
            < Math.max(1, command.getHomeDataCount());
  }

  boolean isHome(ExtentRow.Builder row) {
    return ExtentRows.getRegion(row).equals(homeRegion);
  }

  void reject() {
    response.setStatus(CatalogResponse.Status.STATUS_REJECTED);
  }

  CatalogIds getIds() {
    return new CatalogIds(batch, context);
  }

  void put(byte[] key, MessageLite value) {
    batch.put(key, value.toByteArray());
  }

  void delete(byte[] key) {
    batch.delete(key);
  }

  void insertExtent(ExtentRow row) {
    replaceExtent(ExtentRows.getId(row), null, row);
  }

  /**
   * Applies {@code change} to the row, if it exists. A row without live bytes is deleted once the
   * last grace period has ended.
   */
  void updateExtent(long extentId, Consumer<ExtentRow.Builder> change) {
    ExtentRow previous = reader.findExtent(extentId).orElse(null);
    if (previous == null) {
      return;
    }
    ExtentRow.Builder builder = previous.toBuilder();
    change.accept(builder);
    if (builder.getDamagedPrefixReplicaIdsCount() > 0) {
      HomePrefixes.pruneDamagedIds(builder);
    }
    if (builder.getLostOffset() > 0) {
      HomePrefixes.countLostBytes(reader, builder);
    }
    if (hasFeatureVersion3() || builder.hasReleasedTailBytes()) {
      HomePrefixes.countReleasedTailBytes(reader, builder);
    }
    ExtentRow row = builder.build();
    if (ExtentRows.isFullyReleased(row) && row.getLastDropAfterMillis() <= getNowMillis()) {
      new ReleasedSet(this, builder).deleteAll();
      replaceExtent(extentId, previous, null);
    } else if (!row.equals(previous)) {
      replaceExtent(extentId, previous, row);
    }
  }

  private void replaceExtent(long extentId, @Nullable ExtentRow previous, @Nullable ExtentRow row) {
    byte[] key = CatalogKeys.create(Table.EXTENT, extentId);
    if (row == null) {
      delete(key);
    } else {
      put(key, row);
      response.addRows(row);
    }
    new DerivedRows(row, homeRegion).writeChanges(batch, new DerivedRows(previous, homeRegion));
    List<Long> keptIds = listReplicas(row).stream().map(Replica::getReplicaId).toList();
    for (Replica replica : listReplicas(previous)) {
      if (!keptIds.contains(replica.getReplicaId())) {
        response.addRetiredReplicas(
            RetiredReplica.newBuilder()
                .setNodeId(replica.getNodeId())
                .setKey(Placements.createKey(extentId, replica.getReplicaId())));
      }
    }
  }

  private static List<Replica> listReplicas(@Nullable ExtentRow row) {
    return row == null ? List.of() : ExtentRows.listReferencedReplicas(row);
  }
}

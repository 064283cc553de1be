package io.homeward.shard.state.catalog;

import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentIdList;
import java.util.function.Consumer;

/**
 * The part of a shard's state machine that holds sessions, extent rows and their tasks. It is a
 * pure function of the log, keeps nothing in memory, and owns the keys whose first byte is from
 * {@code 0x80} to {@code 0x8F}.
 */
public final class ExtentCatalog {
  private final int shardId;
  private final String homeRegion;

  public ExtentCatalog(int shardId, String homeRegion) {
    this.shardId = shardId;
    this.homeRegion = homeRegion;
  }

  /** Skips the ids that lost commits may have issued. {@code seed} is random. */
  public void skipIds(KeyValueBatch batch, EntryContext context, long seed) {
    new CatalogIds(batch, context).skipNumbers(seed);
  }

  /** Expires the sessions of every slot below {@code sessionEpoch}, and opens none below it. */
  public void expireSessionsBelow(KeyValueBatch batch, EntryContext context, int sessionEpoch) {
    new SessionCommands(
            new CatalogTransaction(batch, context, CatalogCommand.getDefaultInstance(), homeRegion))
        .expireSessionsBelow(sessionEpoch);
  }

  /** Applies one committed command. A refusal is a status of the response. */
  public CatalogResponse apply(KeyValueBatch batch, EntryContext context, CatalogCommand command) {
    var transaction = new CatalogTransaction(batch, context, command, homeRegion);
    var sessions = new SessionCommands(transaction);
    var writers = new WriterCommands(transaction);
    var relocations = new RelocationCommands(transaction);
    switch (command.getCommandCase()) {
      case OPEN_SESSION -> sessions.openSession(command.getOpenSession());
      case EXPIRE_SESSION_ID -> sessions.expireSession(command.getExpireSessionId());
      case FORGET_SESSION_ID -> sessions.forgetSession(command.getForgetSessionId());
      case REGISTER_EXTENTS -> writers.registerExtents(shardId, command.getRegisterExtents());
      case UPDATE_EXTENTS -> writers.updateExtents(command.getUpdateExtents());
      case RELEASE_RANGES -> writers.releaseRanges(command.getReleaseRanges().getFragmentsList());
      case RECOVER_EXTENT -> writers.recoverExtent(command.getRecoverExtent());
      case GRANT_LEASE -> relocations.grantLease(command.getGrantLease());
      case REVOKE_LEASE -> relocations.revokeLease(command.getRevokeLease());
      case DISPLACE_LEASE -> relocations.displaceLease(command.getDisplaceLease());
      case COMPLETE_TASK -> relocations.completeTask(command.getCompleteTask());
      case ADVANCE_STREAM -> relocations.advanceStream(command.getAdvanceStream());
      case RESTORE_PLACEMENT -> relocations.restorePlacement(command.getRestorePlacement());
      case ADOPT_REPLICA -> new ReplicaAdoption(transaction, command.getAdoptReplica()).apply();
      case MARK_DAMAGED -> relocations.markDamaged(command.getMarkDamaged().getKeysList());
      case MARK_EVICTED -> relocations.markEvicted(command.getMarkEvicted().getKeysList());
      case MARK_LOST -> relocations.markLost(command.getMarkLost());
      case MARK_UNREADABLE -> relocations.markUnreadable(command.getMarkUnreadable());
      case ADVANCE_ERASURES ->
          updateReleasedSets(
              transaction, command.getAdvanceErasures(), ReleasedSet::advanceErasure);
      case ERASE_TAILS ->
          updateReleasedSets(
              transaction, command.getEraseTails(), ReleasedSet::scheduleReportedTailErasure);
      case EXTEND_GRACE ->
          command
              .getExtendGrace()
              .getFragmentsList()
              .forEach(
                  fragment ->
                      transaction.updateExtent(
                          fragment.getExtentId(),
                          row -> new ReleasedSet(transaction, row).extendGrace(fragment)));
      case DROP_EXTENT_ID -> transaction.updateExtent(command.getDropExtentId(), _ -> {});
      case COMMAND_NOT_SET -> transaction.reject();
    }
    return transaction.getResponse().build();
  }

  private static void updateReleasedSets(
      CatalogTransaction transaction, ExtentIdList extents, Consumer<ReleasedSet> change) {
    for (long extentId : extents.getExtentIdsList()) {
      transaction.updateExtent(extentId, row -> change.accept(new ReleasedSet(transaction, row)));
    }
  }
}

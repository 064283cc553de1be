package io.homeward.shard.state.catalog;

import io.homeward.protocol.extents.OpenSession;
import io.homeward.protocol.extents.SessionRow;
import io.homeward.protocol.extents.SlotRow;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.state.catalog.CatalogKeys.Table;

/** Opens, expires and forgets sessions. */
final class SessionCommands {
  /** Before feature version 2, each forced resume starts a new block of session epochs. */
  private static final int SESSION_EPOCHS_PER_RESUME_BITS = 24;

  private final CatalogTransaction transaction;
  private final CatalogReader reader;

  SessionCommands(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.reader = transaction.getReader();
  }

  void openSession(OpenSession open) {
    SlotRow slot = reader.findSlot(open.getSlot()).orElse(SlotRow.getDefaultInstance());
    long sessionId = SessionIds.create(open.getSlot(), slot.getSessionEpoch());
    if (slot.getOpenToken() != open.getOpenToken() || !reader.isSessionActive(sessionId)) {
      // Invariant: only a slot's last session is active, because a fence covers all earlier ones.
      expireSession(sessionId);
      int sessionEpoch = Math.max(slot.getSessionEpoch() + 1, getMinimumSessionEpoch());
      sessionId = SessionIds.create(open.getSlot(), sessionEpoch);
      transaction.put(
          CatalogKeys.create(Table.SLOT, open.getSlot()),
          SlotRow.newBuilder()
              .setSessionEpoch(sessionEpoch)
              .setOpenToken(open.getOpenToken())
              .build());
      putSession(sessionId, SessionRow.getDefaultInstance());
    }
    transaction.getResponse().setSessionId(sessionId);
  }

  private int getMinimumSessionEpoch() {
    int logged = reader.getHeader().getMinimumSessionEpoch();
    return logged > 0
        ? logged
        : transaction.getForcedResumeCount() << SESSION_EPOCHS_PER_RESUME_BITS;
  }

  void expireSessionsBelow(int sessionEpoch) {
    transaction.getIds().raiseMinimumSessionEpoch(sessionEpoch);
    reader.listSessionIds().stream()
        .filter(sessionId -> SessionIds.getSessionEpoch(sessionId) < sessionEpoch)
        .forEach(this::expireSession);
  }

  void expireSession(long sessionId) {
    if (reader.isSessionActive(sessionId)) {
      putSession(sessionId, SessionRow.newBuilder().setExpired(true).build());
    }
  }

  void forgetSession(long sessionId) {
    if (reader.isSessionActive(sessionId)
        || !reader.listUnsettledExtentIds(sessionId, 1).isEmpty()) {
      transaction.reject();
    } else {
      transaction.delete(CatalogKeys.create(Table.SESSION, sessionId));
    }
  }

  void putSession(long sessionId, SessionRow session) {
    transaction.put(CatalogKeys.create(Table.SESSION, sessionId), session);
  }
}

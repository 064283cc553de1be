package io.homeward.shard.leader.session;

import io.homeward.common.Futures;
import io.homeward.protocol.index.ShardHeader;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.SessionExpiredException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * In a region that has resumed, a leader accepts a session's writes only after the session's shard
 * has confirmed it once. A fence is not enough: if every shard has lost an earlier resume, a
 * gateway can hold a session above the session epoch at which the fence lies.
 */
public final class SessionVerifier {
  /** {@code UNKNOWN} means that the session's shard did not answer. */
  public enum Verdict {
    ACTIVE,
    EXPIRED,
    UNKNOWN
  }

  private static final CompletableFuture<Verdict> VERIFIED =
      CompletableFuture.completedFuture(Verdict.ACTIVE);

  private record Verification(long sessionId, CompletableFuture<Verdict> verdict) {}

  private final String homeRegion;
  private final ExtentCatalogClient catalog;
  private final Map<Integer, Verification> verificationsBySlot = new HashMap<>();
  private boolean hasRegionResumed;

  public SessionVerifier(String homeRegion, ExtentCatalogClient catalog, ShardHeader header) {
    this.homeRegion = homeRegion;
    this.catalog = catalog;
    hasRegionResumed = header.getMinimumSessionEpoch() > 0;
  }

  /** Records that a shard of the region has resumed. */
  public void handleResume() {
    hasRegionResumed = true;
    verificationsBySlot.clear();
  }

  public CompletableFuture<Verdict> verifySession(long sessionId) {
    if (!hasRegionResumed) {
      return VERIFIED;
    }
    int slot = SessionIds.getSlot(sessionId);
    Verification known = verificationsBySlot.get(slot);
    if (known == null
        || known.sessionId() != sessionId
        || known.verdict().getNow(Verdict.ACTIVE) != Verdict.ACTIVE) {
      known = new Verification(sessionId, requestVerdict(sessionId));
      verificationsBySlot.put(slot, known);
    }
    return known.verdict();
  }

  private CompletableFuture<Verdict> requestVerdict(long sessionId) {
    return catalog
        .renewSession(homeRegion, sessionId)
        .thenApply(_ -> Verdict.ACTIVE)
        .exceptionally(
            failure ->
                Futures.unwrap(failure) instanceof SessionExpiredException
                    ? Verdict.EXPIRED
                    : Verdict.UNKNOWN);
  }
}

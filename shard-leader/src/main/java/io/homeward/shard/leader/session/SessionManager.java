package io.homeward.shard.leader.session;

import static io.homeward.shard.client.ExtentCatalogClient.PARTITION_TIMEOUT;
import static io.homeward.shard.client.ExtentCatalogClient.RENEWAL_INTERVAL;

import com.google.common.collect.Comparators;
import io.homeward.common.Futures;
import io.homeward.common.UnexpectedFailures;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogResponse.Status;
import io.homeward.protocol.extents.OpenSession;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.catalog.NodeStates;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires the sessions that their gateways no longer renew, and has them recovered. Renewals are
 * not logged, so a new leader starts every lease anew.
 */
public final class SessionManager {
  private static final Logger LOG = LoggerFactory.getLogger(SessionManager.class);

  /** The timeout of a gateway whose own region reports it as down. */
  private static final Duration DOWN_GATEWAY_TIMEOUT = Duration.ofSeconds(8);

  /** A gateway that has renewed within this time still seals its extents itself. */
  private static final Duration CUT_OFF_SILENCE = RENEWAL_INTERVAL.multipliedBy(2);

  private static final Duration RECOVERY_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_CONCURRENT_RECOVERIES = 8;

  /** {@code resumedNanos} is the later of the renewal and the end of a partition. */
  private record Lease(long renewedNanos, long resumedNanos) {}

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final SessionRecovery recovery;
  private final NodeStates nodes;
  private final Map<Long, Lease> leasesBySessionId = new TreeMap<>();
  private final NavigableSet<Long> endedSessionIds = new TreeSet<>();
  private int runningRecoveryCount;

  public SessionManager(LeaderEnvironment environment, CatalogLog log, SessionRecovery recovery) {
    this.environment = environment;
    this.log = log;
    this.recovery = recovery;
    this.nodes = new NodeStates(environment.view(), environment.health());
    for (long sessionId : log.getLocalState().listSessionIds()) {
      if (log.getLocalState().isSessionActive(sessionId)) {
        startLease(sessionId);
      } else {
        endedSessionIds.add(sessionId);
      }
    }
  }

  public CompletableFuture<CatalogResponse> open(OpenSession open) {
    if (nodes.isRemoved(SessionIds.getNodeId(SessionIds.create(open.getSlot(), 0)))) {
      return CompletableFuture.completedFuture(createResponse(false));
    }
    return log.proposeForCaller(CatalogCommand.newBuilder().setOpenSession(open))
        .thenApply(
            response -> {
              long sessionId = response.getSessionId();
              leasesBySessionId.keySet().stream()
                  .filter(id -> SessionIds.getSlot(id) == open.getSlot() && id < sessionId)
                  .toList()
                  .forEach(this::end);
              startLease(sessionId);
              return response;
            });
  }

  public CompletableFuture<CatalogResponse> renew(long sessionId) {
    if (leasesBySessionId.containsKey(sessionId)) {
      startLease(sessionId);
      return CompletableFuture.completedFuture(createResponse(true));
    }
    // A deposed leader may not know a new session, and must not call it expired.
    return log.read(catalog -> createResponse(catalog.isSessionActive(sessionId)));
  }

  public CompletableFuture<CatalogResponse> close(long sessionId) {
    return log.proposeForCaller(CatalogCommand.newBuilder().setExpireSessionId(sessionId))
        .thenApply(
            response -> {
              if (leasesBySessionId.containsKey(sessionId)) {
                end(sessionId);
              }
              return response;
            });
  }

  public void endExpiredSessions() {
    leasesBySessionId.keySet().stream()
        .filter(sessionId -> !log.getLocalState().isSessionActive(sessionId))
        .toList()
        .forEach(this::end);
  }

  /** Returns whether the session's gateway can seal no extent. */
  public boolean isEndedOrCutOff(long sessionId) {
    Lease lease = leasesBySessionId.get(sessionId);
    return lease == null
        || (isCutOff(sessionId)
            && environment.getNanoTime() - lease.renewedNanos() > CUT_OFF_SILENCE.toNanos());
  }

  /** Ends a session that only a partition keeps active. */
  public void expireIfCutOff(long sessionId) {
    if (leasesBySessionId.containsKey(sessionId) && isEndedOrCutOff(sessionId)) {
      LOG.warn(
          "Ending sessionId={} of a cut-off gateway, because one of its open extents needs repair",
          Long.toHexString(sessionId));
      end(sessionId);
    }
  }

  public void tick() {
    long nowNanos = environment.getNanoTime();
    leasesBySessionId.replaceAll(
        (sessionId, lease) ->
            isCutOff(sessionId) ? new Lease(lease.renewedNanos(), nowNanos) : lease);
    List<Long> expiredIds =
        leasesBySessionId.entrySet().stream()
            .filter(entry -> hasExpired(entry.getKey(), entry.getValue(), nowNanos))
            .map(Map.Entry::getKey)
            .toList();
    expiredIds.forEach(this::end);
    while (runningRecoveryCount < MAX_CONCURRENT_RECOVERIES && !endedSessionIds.isEmpty()) {
      startRecovery(endedSessionIds.removeFirst());
    }
  }

  private boolean hasExpired(long sessionId, Lease lease, long nowNanos) {
    int nodeId = SessionIds.getNodeId(sessionId);
    Duration timeout = environment.settings().sessionTimeout();
    if (nodes.isGone(nodeId)) {
      timeout = Comparators.min(timeout, DOWN_GATEWAY_TIMEOUT);
    }
    return nodes.isRemoved(nodeId)
        || nowNanos - lease.resumedNanos() > timeout.toNanos()
        || nowNanos - lease.renewedNanos() > Comparators.max(timeout, PARTITION_TIMEOUT).toNanos();
  }

  private boolean isCutOff(long sessionId) {
    return environment
        .view()
        .getSnapshot()
        .findNode(SessionIds.getNodeId(sessionId))
        .filter(node -> !environment.health().isRegionReachable(node.getRegion()))
        .isPresent();
  }

  private void startRecovery(long sessionId) {
    runningRecoveryCount++;
    recovery
        .recover(sessionId)
        .whenComplete(
            (_, failure) -> {
              UnexpectedFailures.report(failure);
              runningRecoveryCount--;
              if (failure != null && !log.isClosed()) {
                LOG.info(
                    "Recovery of sessionId={} will be retried: {}",
                    Long.toHexString(sessionId),
                    Futures.unwrap(failure).toString());
                environment
                    .getScheduler()
                    .schedule(RECOVERY_RETRY_DELAY, () -> endedSessionIds.add(sessionId));
              }
            });
  }

  private void startLease(long sessionId) {
    long nowNanos = environment.getNanoTime();
    leasesBySessionId.put(sessionId, new Lease(nowNanos, nowNanos));
  }

  private void end(long sessionId) {
    leasesBySessionId.remove(sessionId);
    endedSessionIds.add(sessionId);
  }

  private static CatalogResponse createResponse(boolean isActive) {
    return CatalogResponse.newBuilder()
        .setStatus(isActive ? Status.STATUS_OK : Status.STATUS_SESSION_EXPIRED)
        .build();
  }
}

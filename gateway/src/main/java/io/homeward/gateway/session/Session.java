package io.homeward.gateway.session;

import io.homeward.common.Futures;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.protocol.extents.ExtentSeal;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.extents.OpenExtentReport;
import io.homeward.protocol.extents.UpdateExtents;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.SessionExpiredException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A gateway's lease in one home region, and its ordered stream of changes to extent rows. Only the
 * index ends a session: a timeout proves nothing. After the end, recovery decides about every range
 * that the session left, so nothing more is sent.
 */
public final class Session {
  private static final int MAX_CHANGES_PER_UPDATE = 1000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private static final long LATE_REGISTRATION_NANOS = Duration.ofSeconds(1).toNanos();

  private final GatewayContext context;
  private final ExtentCatalogClient catalog;
  private final String homeRegion;
  private final int shardId;
  private final long id;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** Bounded by the ranges of the registered extents, since none is added while home is away. */
  private final Queue<Consumer<UpdateExtents.Builder>> changes = new ArrayDeque<>();

  private CompletableFuture<?> lastRegistration = CompletableFuture.completedFuture(null);
  private long registrationCount;
  private long registrationStartNanos;
  private boolean isUpdating;
  private boolean isClosing;

  Session(GatewayContext context, ExtentCatalogClient catalog, SessionSlot slot, long id) {
    this.context = context;
    this.catalog = catalog;
    homeRegion = slot.homeRegion();
    shardId = slot.shardId();
    this.id = id;
    scheduleRenewal(ExtentCatalogClient.RENEWAL_INTERVAL);
  }

  public long getId() {
    return id;
  }

  int getShardId() {
    return shardId;
  }

  String getHomeRegion() {
    return homeRegion;
  }

  /** Returns a future that completes when the session has expired or was closed. */
  CompletableFuture<Void> getEnded() {
    return ended;
  }

  public boolean acceptsUploads() {
    return !isClosing && !ended.isDone();
  }

  /** Returns {@code request}, and ends the session if its failure says that it has expired. */
  public <T> CompletableFuture<T> watchForExpiry(CompletableFuture<T> request) {
    return request.whenComplete(
        (_, failure) -> {
          if (failure != null
              && (Futures.unwrap(failure) instanceof SessionExpiredException
                  || Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_SESSION_FENCED))) {
            ended.complete(null);
          }
        });
  }

  /**
   * The catalog remembers one registration per session. Each is therefore repeated until it is
   * answered, before the next starts; an extent unknown to its writer would never be sealed.
   */
  CompletableFuture<List<ExtentLocation>> registerExtents(List<ExtentSpec> specs) {
    var result = new CompletableFuture<List<ExtentLocation>>();
    long sequence = ++registrationCount;
    CompletableFuture<?> previous = lastRegistration;
    lastRegistration = result;
    previous.whenComplete(
        (_, _) -> {
          registrationStartNanos = context.getNanoTime();
          sendRegistration(sequence, specs, result);
        });
    return result;
  }

  boolean isRegistering() {
    return !lastRegistration.isDone();
  }

  /** Returns how long home has left a registration unanswered, or 0. */
  long getRegistrationWaitNanos(long nowNanos) {
    return isRegistering() ? nowNanos - registrationStartNanos : 0;
  }

  /** Returns whether home has left a registration unanswered for 1 s, as in a partition. */
  boolean isRegistrationLate(long nowNanos) {
    return getRegistrationWaitNanos(nowNanos) >= LATE_REGISTRATION_NANOS;
  }

  /** The replicas may hold up to {@code discardedTailBytes} past {@code length}. */
  void sealExtent(long extentId, long length, long discardedTailBytes) {
    var seal =
        ExtentSeal.newBuilder()
            .setExtentId(extentId)
            .setLength(length)
            .setDiscardedTailBytes(discardedTailBytes);
    addChange(update -> update.addSeals(seal));
  }

  /** Lets the copy home start before the seal. A report that fails is replaced by the next. */
  void reportOpenExtents(List<OpenExtentReport> reports, Consumer<List<Long>> sealExtents) {
    if (!reports.isEmpty()) {
      catalog.reportOpenExtents(reports).thenAccept(sealExtents);
    }
  }

  void releaseRange(Fragment range) {
    addChange(update -> update.addReleases(range));
  }

  void settleExtent(long extentId) {
    addChange(update -> update.addSettledExtentIds(extentId));
  }

  /** Sends the queued changes, and then gives up the lease. */
  void close() {
    isClosing = true;
    startUpdating();
  }

  private void sendRegistration(
      long sequence, List<ExtentSpec> specs, CompletableFuture<List<ExtentLocation>> result) {
    watchForExpiry(catalog.registerExtents(homeRegion, id, sequence, specs))
        .whenComplete(
            (locations, failure) -> {
              if (failure == null) {
                result.complete(locations);
              } else if (Futures.unwrap(failure) instanceof IndexException && acceptsUploads()) {
                context
                    .getScheduler()
                    .schedule(RETRY_DELAY, () -> sendRegistration(sequence, specs, result));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  private void addChange(Consumer<UpdateExtents.Builder> change) {
    if (!ended.isDone()) {
      changes.add(change);
      startUpdating();
    }
  }

  private void startUpdating() {
    if (!isUpdating) {
      isUpdating = true;
      context.getScheduler().execute(this::sendNextUpdate);
    }
  }

  /** One update is in flight, so an extent is never settled before its releases are logged. */
  private void sendNextUpdate() {
    if (!changes.isEmpty()) {
      var update = UpdateExtents.newBuilder().setSessionId(id);
      for (int i = 0; i < MAX_CHANGES_PER_UPDATE && !changes.isEmpty(); i++) {
        changes.remove().accept(update);
      }
      sendUpdate(update.build());
    } else if (isClosing) {
      catalog.closeSession(homeRegion, id).whenComplete((_, _) -> ended.complete(null));
    } else {
      isUpdating = false;
    }
  }

  private void sendUpdate(UpdateExtents update) {
    if (ended.isDone()) {
      return;
    }
    watchForExpiry(catalog.updateExtents(homeRegion, update))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                sendNextUpdate();
              } else {
                context.getScheduler().schedule(RETRY_DELAY, () -> sendUpdate(update));
              }
            });
  }

  private void scheduleRenewal(Duration delay) {
    context.getScheduler().schedule(delay, this::renewLease);
  }

  private void renewLease() {
    if (!ended.isDone()) {
      watchForExpiry(catalog.renewSession(homeRegion, id))
          .whenComplete(
              (_, failure) ->
                  scheduleRenewal(
                      failure == null ? ExtentCatalogClient.RENEWAL_INTERVAL : RETRY_DELAY));
    }
  }
}

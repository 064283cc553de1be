package io.homeward.gateway.session;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Deadlines;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a session, with its writer, open in each home region that is in use. While that session's
 * shard is unavailable, new writes take a session in another shard. Both then stay open.
 */
public final class HomeSessions {
  private static final Logger LOG = LoggerFactory.getLogger(HomeSessions.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final GatewayContext context;
  private final ExtentCatalogClient catalog;
  private final IndexClient index;
  private final Function<Session, ChunkWriter> createWriter;
  private final Map<String, SlotSelector> selectorsByHome = new LinkedHashMap<>();
  private final Map<SessionSlot, ChunkWriter> writersBySlot = new LinkedHashMap<>();
  private final Set<SessionSlot> openingSlots = new HashSet<>();
  private boolean isClosed;

  public HomeSessions(
      GatewayContext context,
      ExtentCatalogClient catalog,
      IndexClient index,
      Function<Session, ChunkWriter> createWriter) {
    this.context = context;
    this.catalog = catalog;
    this.index = index;
    this.createWriter = createWriter;
  }

  /** Returns the writer for new writes. Without one, it starts opening a session. */
  public @Nullable ChunkWriter findWriter(String homeRegion) {
    SessionSlot slot = findSlot(homeRegion);
    if (slot == null) {
      return null;
    }
    ChunkWriter writer = writersBySlot.get(slot);
    if (writer == null && !isClosed && openingSlots.add(slot)) {
      openSession(slot);
    }
    return writer;
  }

  public long getAppendDelayNanos(String homeRegion) {
    ChunkWriter writer = writersBySlot.get(findSlot(homeRegion));
    return writer == null ? 0 : writer.getAppendDelayNanos();
  }

  /**
   * Waits a few seconds for a session whose shard answers, and for {@code keyShardId} to answer.
   */
  public CompletableFuture<ChunkWriter> awaitWriter(
      String homeRegion, OptionalInt keyShardId, RequestDeadline deadline) {
    var result = new CompletableFuture<ChunkWriter>();
    pollWriter(
        homeRegion, keyShardId, context.getNanoTime() + Deadlines.MAX_START_WAIT.toNanos(), result);
    if (!result.isDone()) {
      deadline.startWaitAtLastByte();
    }
    return deadline.limitRead(result);
  }

  /** Does the periodic work of all sessions. */
  public void maintainSessions() {
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    selectorsByHome
        .values()
        .removeIf(selector -> snapshot.findShard(selector.getSlot().shardId()).isEmpty());
    selectorsByHome.values().forEach(SlotSelector::updateSelection);
    listWriters().forEach(ChunkWriter::maintainExtents);
  }

  /** Seals every extent and closes every session. Completes when the index has answered. */
  public CompletableFuture<Void> closeAll() {
    isClosed = true;
    return CompletableFuture.allOf(
        listWriters().stream().map(ChunkWriter::close).toArray(CompletableFuture<?>[]::new));
  }

  private List<ChunkWriter> listWriters() {
    return List.copyOf(writersBySlot.values());
  }

  /** Returns null if {@code homeRegion} has no shards. */
  private @Nullable SessionSlot findSlot(String homeRegion) {
    SlotSelector selector = selectorsByHome.get(homeRegion);
    if (selector == null) {
      if (context.clusterView().getSnapshot().getShards(homeRegion).isEmpty()) {
        return null;
      }
      selector = new SlotSelector(context, index, homeRegion);
      selectorsByHome.put(homeRegion, selector);
    }
    return selector.getSlot();
  }

  private void pollWriter(
      String homeRegion,
      OptionalInt keyShardId,
      long deadlineNanos,
      CompletableFuture<ChunkWriter> result) {
    ChunkWriter writer = findWriter(homeRegion);
    SessionSlot slot = findSlot(homeRegion);
    if (isClosed) {
      result.completeExceptionally(Failures.createUnavailable("The gateway is shutting down."));
      return;
    }
    if (slot == null || context.clusterView().getSnapshot().isRegionLost(homeRegion)) {
      result.completeExceptionally(Failures.createHomeLost(homeRegion));
      return;
    }
    boolean isKeyShardSilent = keyShardId.isPresent() && isSilent(keyShardId.getAsInt());
    if (writer != null && !isKeyShardSilent && !isSilent(slot.shardId())) {
      result.complete(writer);
    } else if (context.getNanoTime() - deadlineNanos >= 0) {
      int shardId = isKeyShardSilent ? keyShardId.getAsInt() : slot.shardId();
      result.completeExceptionally(Failures.createShardUnreachable(index, homeRegion, shardId));
    } else {
      context
          .getScheduler()
          .schedule(POLL_INTERVAL, () -> pollWriter(homeRegion, keyShardId, deadlineNanos, result));
    }
  }

  private boolean isSilent(int shardId) {
    return !index.hasAnsweredWithin(shardId, Deadlines.UNREACHABLE_SILENCE);
  }

  private void openSession(SessionSlot slot) {
    catalog
        .openSession(slot.homeRegion(), slot.number())
        .whenComplete(
            (sessionId, failure) -> {
              openingSlots.remove(slot);
              if (failure == null && !isClosed) {
                addSession(slot, sessionId);
              }
            });
  }

  private void addSession(SessionSlot slot, long sessionId) {
    String homeRegion = slot.homeRegion();
    LOG.info(
        "Opened sessionId={} in homeRegion={} shardId={}", sessionId, homeRegion, slot.shardId());
    var session = new Session(context, catalog, slot, sessionId);
    ChunkWriter writer = createWriter.apply(session);
    writersBySlot.put(slot, writer);
    session
        .getEnded()
        .thenRun(
            () -> {
              LOG.info("Ended sessionId={} in homeRegion={}", sessionId, homeRegion);
              writersBySlot.remove(slot);
              index.endSession(homeRegion, sessionId);
              writer.failAllChunks();
              findWriter(homeRegion);
            });
  }
}

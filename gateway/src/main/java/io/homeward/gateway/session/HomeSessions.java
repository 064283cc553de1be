package io.homeward.gateway.session;

import io.homeward.common.Deadlines;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one session, with its writer, open in each home region that is in use. */
public final class HomeSessions {
  private static final Logger LOG = LoggerFactory.getLogger(HomeSessions.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final GatewayContext context;
  private final ExtentCatalogClient catalog;
  private final IndexClient index;
  private final Function<Session, ChunkWriter> createWriter;
  private final Map<String, ChunkWriter> writersByHome = new LinkedHashMap<>();
  private final List<String> openingHomes = new ArrayList<>();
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

  /** Returns the writer of the open session. Without one, it starts opening a session. */
  public @Nullable ChunkWriter findWriter(String homeRegion) {
    ChunkWriter writer = writersByHome.get(homeRegion);
    if (writer == null && !isClosed && !openingHomes.contains(homeRegion)) {
      openSession(homeRegion);
    }
    return writer;
  }

  public long getAppendDelayNanos(String homeRegion) {
    ChunkWriter writer = writersByHome.get(homeRegion);
    return writer == null ? 0 : writer.getAppendDelayNanos();
  }

  /** Waits a few seconds for a session and for the home region to be reachable. */
  public CompletableFuture<ChunkWriter> awaitWriter(String homeRegion, RequestDeadline deadline) {
    var result = new CompletableFuture<ChunkWriter>();
    pollWriter(homeRegion, context.getNanoTime() + Deadlines.MAX_START_WAIT.toNanos(), result);
    if (!result.isDone()) {
      deadline.startWaitAtLastByte();
    }
    return deadline.limitRead(result);
  }

  public List<ChunkWriter> listWriters() {
    return List.copyOf(writersByHome.values());
  }

  /** Seals every extent and closes every session. Completes when the index has answered. */
  public CompletableFuture<Void> closeAll() {
    isClosed = true;
    return CompletableFuture.allOf(
        listWriters().stream().map(ChunkWriter::close).toArray(CompletableFuture<?>[]::new));
  }

  private void pollWriter(
      String homeRegion, long deadlineNanos, CompletableFuture<ChunkWriter> result) {
    ChunkWriter writer = findWriter(homeRegion);
    if (isClosed) {
      result.completeExceptionally(Failures.createUnavailable("The gateway is shutting down."));
    } else if (context.clusterView().getSnapshot().isRegionLost(homeRegion)) {
      result.completeExceptionally(Failures.createHomeLost(homeRegion));
    } else if (writer != null && index.isReachable(homeRegion)) {
      result.complete(writer);
    } else if (context.getNanoTime() - deadlineNanos >= 0) {
      result.completeExceptionally(Failures.createHomeUnreachable(homeRegion));
    } else {
      context
          .getScheduler()
          .schedule(POLL_INTERVAL, () -> pollWriter(homeRegion, deadlineNanos, result));
    }
  }

  private void openSession(String homeRegion) {
    openingHomes.add(homeRegion);
    catalog
        .openSession(homeRegion, SessionIds.createSlot(context.nodeId(), context.loopIndex()))
        .whenComplete(
            (sessionId, failure) -> {
              openingHomes.remove(homeRegion);
              if (failure == null && !isClosed) {
                addSession(new Session(context, catalog, homeRegion, sessionId));
              }
            });
  }

  private void addSession(Session session) {
    String homeRegion = session.getHomeRegion();
    LOG.info("Opened sessionId={} in homeRegion={}", session.getId(), homeRegion);
    ChunkWriter writer = createWriter.apply(session);
    writersByHome.put(homeRegion, writer);
    session
        .getEnded()
        .thenRun(
            () -> {
              LOG.info("Ended sessionId={} in homeRegion={}", session.getId(), homeRegion);
              writersByHome.remove(homeRegion);
              index.endSession(homeRegion, session.getId());
              writer.failAllChunks();
              findWriter(homeRegion);
            });
  }
}

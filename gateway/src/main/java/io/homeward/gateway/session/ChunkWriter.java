package io.homeward.gateway.session;

import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.load.DelayMeter;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewayMetrics;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.gateway.session.Chunk.StoredRange;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores chunks in the extents of one session. A failed append is repeated on another extent, and a
 * late one is hedged to an extent without the late nodes. The first complete append wins.
 */
public final class ChunkWriter implements Append.Listener {
  private static final int MAX_CONCURRENT_APPENDS_PER_CHUNK = 3;
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * How long a chunk waits for an extent or an append before an unreachable home region fails it.
   */
  private static final long CUT_OFF_TIMEOUT_NANOS = 2 * Deadlines.CHECK_INTERVAL.toNanos();

  /** How long a chunk waits for space or nodes. Clients give up after 60 s without progress. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(50).toNanos();

  /** How long a chunk waits for a registration before it takes the overflow extent. */
  private static final long OVERFLOW_DELAY_NANOS = Duration.ofSeconds(20).toNanos();

  /** A scan for due chunks visits all of them, and must not fill the loop when many are waiting. */
  private static final long SCAN_INTERVAL_PER_CHUNK_NANOS = 10_000;

  private final GatewaySettings settings;
  private final GatewayContext context;
  private final GatewayMetrics metrics;
  private final IndexClient index;
  private final Session session;
  private final RelayedChunks relayedChunks;
  private final Map<String, RegionExtents> extentsByRegion = new LinkedHashMap<>();
  private final ChunkHedging hedging;
  private final DelayMeter smallAppendDelay = new DelayMeter();
  private final Set<Chunk> unfinishedChunks = new LinkedHashSet<>();

  /** One timer serves all chunks, since a timer per chunk would cost a wake-up per upload. */
  private @Nullable Cancellable timer;

  private long timerDueNanos;
  private long nextScanNanos;

  /** When a chunk last waited for home. The time until then is no stall of the storage nodes. */
  private long homeWaitNanos;

  public ChunkWriter(
      GatewaySettings settings,
      GatewayContext context,
      GatewayMetrics metrics,
      IndexClient index,
      Session session) {
    this.settings = settings;
    this.context = context;
    this.metrics = metrics;
    this.index = index;
    this.session = session;
    homeWaitNanos = context.getNanoTime();
    nextScanNanos = homeWaitNanos;
    hedging = new ChunkHedging(context, settings.minHedgeDelay());
    relayedChunks = new RelayedChunks(context);
  }

  public Session getSession() {
    return session;
  }

  /** Returns how long small uploads have just waited for the nodes of this region. */
  public long getAppendDelayNanos() {
    return smallAppendDelay.getNanos(context.getNanoTime());
  }

  public RegionExtents getExtents(RegionStatus region) {
    RegionExtents extents = extentsByRegion.get(region.getName());
    if (extents == null) {
      extents = new RegionExtents(settings, context, session, region, this::sendWaitingChunks);
      extentsByRegion.put(region.getName(), extents);
      extents.maintainExtents(context.getNanoTime());
    }
    return extents;
  }

  public void writeChunk(Chunk chunk) {
    chunk.createdNanos = context.getNanoTime();
    hedging.recordChunk(chunk);
    unfinishedChunks.add(chunk);
    RegionStatus region = chunk.destination.get();
    if (!session.acceptsUploads()) {
      failChunk(chunk, Failures.createSessionEnded());
    } else if (region.isLocal() || chunk.source != null) {
      if (chunk.kind == ChunkKind.SMALL) {
        getExtents(region).recordSmallChunk(chunk.length, chunk.createdNanos);
      }
      sendChunk(chunk, chunk.createdNanos);
    } else {
      relayedChunks.addChunk(
          chunk, region.getName(), () -> sendChunk(chunk, context.getNanoTime()));
    }
  }

  /** Ends a chunk without calling its listener. Has no effect on a chunk that has ended. */
  public void cancelChunk(Chunk chunk) {
    if (unfinishedChunks.remove(chunk)) {
      relayedChunks.removeChunk(chunk);
      chunk.appends.forEach(Append::abandon);
      chunk.bytes.release();
      if (unfinishedChunks.isEmpty() && timer != null) {
        timer.cancel();
        timer = null;
      }
    }
  }

  public void maintainExtents() {
    long nowNanos = context.getNanoTime();
    extentsByRegion.values().forEach(extents -> extents.maintainExtents(nowNanos));
    relayedChunks.failAbandonedChunks(nowNanos, isShardSilent(), this::failChunk);
    failCutOffChunks(nowNanos);
  }

  /**
   * Fails the chunks whose clients wait for an answer that a silent home would make too late (P3).
   * One silent shard may be electing a leader, so only the whole region gets the shorter timeout.
   */
  private void failCutOffChunks(long nowNanos) {
    List<Chunk> lateChunks =
        unfinishedChunks.stream()
            .filter(chunk -> nowNanos - chunk.createdNanos >= CUT_OFF_TIMEOUT_NANOS)
            .filter(ChunkWriter::mayClientAwaitAnswer)
            .toList();
    if (lateChunks.isEmpty()) {
      return;
    }
    index.pollShards(session.getHomeRegion());
    boolean isHomeSilent =
        !index.hasAnyShardAnsweredWithin(session.getHomeRegion(), Deadlines.MAX_POLLED_SILENCE);
    for (Chunk chunk : lateChunks) {
      boolean isOverdue = nowNanos - chunk.createdNanos >= Deadlines.MAX_HOME_SILENCE.toNanos();
      if (isShardSilent() || (isOverdue && isHomeSilent)) {
        failChunk(chunk, createShardUnreachable());
      }
    }
  }

  void failAllChunks() {
    List.copyOf(unfinishedChunks).forEach(chunk -> failChunk(chunk, Failures.createSessionEnded()));
  }

  /** Seals every extent and closes the session. */
  CompletableFuture<Void> close() {
    session.close();
    failAllChunks();
    extentsByRegion.values().forEach(RegionExtents::closeAll);
    return session.getEnded();
  }

  @Override
  public void onSynced(Append append, StoredRange range) {
    Chunk chunk = append.getChunk();
    long nowNanos = context.getNanoTime();
    hedging.recordSync(append, nowNanos);
    if (chunk.kind == ChunkKind.SMALL
        && range.extent().getLocation().getRegion().equals(context.region())) {
      smallAppendDelay.addSample(nowNanos - range.sentNanos(), nowNanos);
    }
    relayedChunks.recordSync(chunk, range.sentNanos());
    cancelChunk(chunk);
    chunk.listener.onStored(chunk, range);
  }

  @Override
  public void onAppendFailed(Append append) {
    metrics.failedAppends().increment();
    Chunk chunk = append.getChunk();
    chunk.appends.remove(append);
    if (chunk.appends.isEmpty()) {
      retryChunk(chunk, context.getNanoTime());
    }
  }

  @Override
  public void onSourceUnreadable(Append append, ObjectStoreException failure) {
    failChunk(append.getChunk(), failure);
  }

  /** Starts the chunk's only attempt, on late nodes if there are no others. */
  private void sendChunk(Chunk chunk, long nowNanos) {
    RegionExtents extents = getExtents(chunk.destination.get());
    OpenExtent extent = null;
    if (chunk.kind == ChunkKind.CODED && extents.isCodingEnabled()) {
      extent = extents.selectExtent(ChunkKind.CODED, /* allowsLateNodes= */ false, nowNanos);
    }
    if (extent == null) {
      extent = selectExtent(extents, chunk, /* allowsLateNodes= */ false, nowNanos);
    }
    if (extent == null) {
      extent = selectExtent(extents, chunk, /* allowsLateNodes= */ true, nowNanos);
    }
    if (extent == null && mayOverflow(chunk, nowNanos)) {
      extent = extents.selectOverflowExtent(nowNanos);
    }
    startAppend(chunk, extent, nowNanos);
  }

  private static @Nullable OpenExtent selectExtent(
      RegionExtents extents, Chunk chunk, boolean allowsLateNodes, long nowNanos) {
    OpenExtent extent =
        chunk.kind == ChunkKind.SMALL && extents.codesSmallChunks()
            ? extents.selectExtent(ChunkKind.SMALL_CODED, allowsLateNodes, nowNanos)
            : null;
    return extent != null
        ? extent
        : extents.selectExtent(getReplicatedKind(chunk), allowsLateNodes, nowNanos);
  }

  /**
   * Without standby extents, an upload pauses until home returns. It advances a little at intervals
   * so that its client does not time out, and near its end at once, to find the last byte.
   */
  private boolean mayOverflow(Chunk chunk, long nowNanos) {
    return getReplicatedKind(chunk) == ChunkKind.LARGE
        && session.isRegistrationLate(nowNanos)
        && (chunk.listener.mayHaveSentLastByte()
            || nowNanos - chunk.createdNanos >= OVERFLOW_DELAY_NANOS);
  }

  private void hedgeChunk(Chunk chunk, long nowNanos) {
    OpenExtent extent = null;
    if (chunk.appends.size() < MAX_CONCURRENT_APPENDS_PER_CHUNK
        && hedging.allowsHedge(chunk, nowNanos)) {
      RegionExtents extents = getExtents(chunk.destination.get());
      extent = selectExtent(extents, chunk, /* allowsLateNodes= */ false, nowNanos);
    }
    if (extent != null) {
      hedging.recordHedge(chunk);
      metrics.hedges().increment();
    }
    startAppend(chunk, extent, nowNanos);
  }

  /** Without an extent, the chunk is looked at again shortly. */
  private void startAppend(Chunk chunk, @Nullable OpenExtent extent, long nowNanos) {
    if (extent == null) {
      long waitedNanos = nowNanos - chunk.createdNanos;
      long delayNanos =
          chunk.appends.isEmpty()
              ? RETRY_INTERVAL_NANOS
              : Math.min(RETRY_INTERVAL_NANOS, waitedNanos);
      setDueTime(chunk, nowNanos + delayNanos, nowNanos);
      return;
    }
    var append = new Append(chunk, extent, this, nowNanos);
    chunk.appends.add(append);
    setDueTime(chunk, hedging.getDueNanos(append, nowNanos), nowNanos);
    extent.getQueue().addAppend(append, nowNanos);
  }

  private void retryChunk(Chunk chunk, long nowNanos) {
    if (session.isRegistrationLate(nowNanos) || isShardSilent()) {
      homeWaitNanos = nowNanos;
    }
    long waitedNanos = Math.min(nowNanos - chunk.createdNanos, nowNanos - homeWaitNanos);
    if (waitedNanos >= STALL_TIMEOUT_NANOS) {
      RegionStatus region = chunk.destination.get();
      failChunk(
          chunk,
          region.getFillRatio() >= GatewaySettings.NEW_UPLOAD_WATERMARK
              ? Failures.createDisksFull(region.getName(), region.getFillRatio())
              : Failures.createUnavailable(
                  "Too few storage nodes answer in region %s.".formatted(region.getName())));
    } else {
      sendChunk(chunk, nowNanos);
    }
  }

  /** A late chunk waits for home if the registration of another extent is late too. */
  private boolean isPastDeadline(Chunk chunk, long nowNanos) {
    if (!mayClientAwaitAnswer(chunk)) {
      return Math.max(session.getRegistrationWaitNanos(nowNanos), nowNanos - chunk.createdNanos)
          >= ExtentCatalogClient.PARTITION_TIMEOUT.toNanos();
    }
    long waitNanos =
        Math.min(session.getRegistrationWaitNanos(nowNanos), nowNanos - chunk.createdNanos);
    return waitNanos >= CUT_OFF_TIMEOUT_NANOS
        && nowNanos - chunk.listener.getDeadline().startWaitAt(nowNanos - waitNanos) >= 0;
  }

  private static boolean mayClientAwaitAnswer(Chunk chunk) {
    return chunk.listener.mayHaveSentLastByte() && !chunk.listener.isAcceptingBytes();
  }

  private boolean isShardSilent() {
    return !index.hasAnsweredWithin(session.getShardId(), Deadlines.MAX_HOME_SILENCE);
  }

  private ObjectStoreException createShardUnreachable() {
    return Failures.createShardUnreachable(index, session.getHomeRegion(), session.getShardId());
  }

  private void sendWaitingChunks() {
    long nowNanos = context.getNanoTime();
    for (Chunk chunk : List.copyOf(unfinishedChunks)) {
      if (chunk.appends.isEmpty() && !chunk.isQueued && unfinishedChunks.contains(chunk)) {
        sendChunk(chunk, nowNanos);
      }
    }
  }

  private void handleDueChunks() {
    timer = null;
    long nowNanos = context.getNanoTime();
    nextScanNanos = nowNanos + SCAN_INTERVAL_PER_CHUNK_NANOS * unfinishedChunks.size();
    List<Chunk> dueChunks =
        unfinishedChunks.stream()
            .filter(chunk -> !chunk.isQueued && updateIsDue(chunk, nowNanos))
            .toList();
    dueChunks.forEach(chunk -> chunk.appends.forEach(Append::markLate));
    for (Chunk chunk : dueChunks) {
      if (!unfinishedChunks.contains(chunk)) {
        continue;
      }
      if (isPastDeadline(chunk, nowNanos)) {
        failChunk(chunk, createShardUnreachable());
      } else if (chunk.appends.isEmpty()) {
        retryChunk(chunk, nowNanos);
      } else {
        hedgeChunk(chunk, nowNanos);
      }
    }
    for (Chunk chunk : unfinishedChunks) {
      if (!chunk.isQueued) {
        armTimer(chunk.dueNanos, nowNanos);
      }
    }
  }

  /** The time that an append has spent in its queue does not count against its nodes. */
  private boolean updateIsDue(Chunk chunk, long nowNanos) {
    if (nowNanos - chunk.dueNanos >= 0 && !chunk.appends.isEmpty()) {
      chunk.dueNanos = hedging.getDueNanos(chunk.appends.getLast(), nowNanos);
      if (nowNanos - chunk.dueNanos >= 0 && !relayedChunks.tryStartHedge(chunk, nowNanos)) {
        chunk.dueNanos = nowNanos + Deadlines.CHECK_INTERVAL.toNanos();
      }
    }
    return nowNanos - chunk.dueNanos >= 0;
  }

  private void setDueTime(Chunk chunk, long dueNanos, long nowNanos) {
    chunk.dueNanos = dueNanos;
    armTimer(dueNanos, nowNanos);
  }

  private void armTimer(long chunkDueNanos, long nowNanos) {
    long dueNanos = chunkDueNanos - nextScanNanos < 0 ? nextScanNanos : chunkDueNanos;
    if (timer != null) {
      if (dueNanos - timerDueNanos >= 0) {
        return;
      }
      timer.cancel();
    }
    timerDueNanos = dueNanos;
    timer =
        context
            .getScheduler()
            .schedule(Duration.ofNanos(Math.max(0, dueNanos - nowNanos)), this::handleDueChunks);
  }

  private void failChunk(Chunk chunk, ObjectStoreException failure) {
    if (unfinishedChunks.contains(chunk)) {
      cancelChunk(chunk);
      chunk.listener.onFailed(failure);
    }
  }

  /** Three copies need the fewest nodes, so they stand in for a code. */
  private static ChunkKind getReplicatedKind(Chunk chunk) {
    return chunk.kind == ChunkKind.CODED ? ChunkKind.LARGE : chunk.kind;
  }
}

package io.homeward.s3.http;

import io.homeward.common.Cancellable;
import io.homeward.common.EventLoopScheduler;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one event loop. One timer checks all their timeouts every second, so a request
 * costs no timer operation, and a pause of this process does not count against a client.
 */
public final class ConnectionGroup {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  /** This many connections above the limit get an answer. Further ones are closed at once. */
  private static final int MAX_REFUSING_CONNECTION_COUNT = 1024;

  /** Buffers are limited per loop, so the balancer gathers only this much of small uploads. */
  private static final long MAX_RESERVED_UPLOAD_BYTES = 32 << 20;

  /** This many unanswered large uploads weigh as much as one body that is arriving. */
  private static final int LARGE_UPLOADS_PER_BODY = 8;

  /**
   * A download cannot leave its loop, so no more reads are gathered beside this many large ones.
   */
  private static final int MAX_LARGE_RESPONSE_COUNT = 2;

  /** Any gathered read may turn out large, so each counts as this much of the response budget. */
  private static final long GATHERED_READ_BYTES = 256 << 10;

  /** See {@code S3Settings}. The connection count applies to all groups together. */
  public record Limits(
      int maxConnectionCount,
      Duration idleTimeout,
      Duration stallTimeout,
      ConnectionRotation rotation) {}

  private final EventLoopScheduler scheduler;
  private final Limits limits;
  private final AtomicInteger totalConnectionCount;

  // Separate, so that slow viewers cannot make the gateway refuse uploads.
  private final BufferBudget requestBudget;
  private final BufferBudget responseBudget;
  private final EvictingBudget headBudget;
  private final EvictingBudget documentBudget;

  private final AtomicLong reservedUploadBytes = new AtomicLong();
  private final AtomicInteger largeBodyCount = new AtomicInteger();
  private final AtomicInteger largeUploadCount = new AtomicInteger();
  private final AtomicInteger gatheredReadCount = new AtomicInteger();
  private final AtomicInteger largeResponseCount = new AtomicInteger();
  private final long maxGatheredReadCount;
  private final RequestHandler handler;
  private final RefusalPacer refusalPacer;
  private final Set<HttpConnection> connections = new LinkedHashSet<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private @Nullable Cancellable timeoutTimer;
  private boolean isDraining;
  private boolean isClosed;

  /** {@code maxHeapBytes} limits request heads, and separately XML bodies and form fields. */
  public ConnectionGroup(
      EventLoopScheduler scheduler,
      Limits limits,
      AtomicInteger totalConnectionCount,
      AtomicInteger delayedRefusalCount,
      long maxBufferedBytes,
      long maxHeapBytes,
      RequestHandler handler) {
    this.scheduler = scheduler;
    this.limits = limits;
    this.totalConnectionCount = totalConnectionCount;
    requestBudget = new BufferBudget(maxBufferedBytes);
    responseBudget = new BufferBudget(maxBufferedBytes);
    headBudget = new EvictingBudget(Math.min(maxHeapBytes, maxBufferedBytes));
    documentBudget = new EvictingBudget(Math.min(maxHeapBytes, maxBufferedBytes));
    maxGatheredReadCount = maxBufferedBytes / GATHERED_READ_BYTES;
    this.handler = handler;
    refusalPacer = new RefusalPacer(scheduler, delayedRefusalCount);
  }

  /** Starts to serve {@code channel}, which belongs to this group's loop. */
  public void accept(Channel channel, LoopBalancer balancer) {
    int excessCount = totalConnectionCount.incrementAndGet() - limits.maxConnectionCount();
    if (excessCount > MAX_REFUSING_CONNECTION_COUNT) {
      totalConnectionCount.decrementAndGet();
      channel.close();
      return;
    }
    var watermark = new BodyWatermarkHandler(channel);
    var decoder = new MeteredRequestDecoder();
    var connection =
        new HttpConnection(channel, this, balancer, decoder, watermark, excessCount > 0);
    channel.pipeline().addLast(decoder, new HttpResponseEncoder(), watermark, connection);
    channel.closeFuture().addListener(_ -> connection.leaveGroup());
    addConnection(connection);
  }

  void addConnection(HttpConnection connection) {
    connections.add(connection);
    if (timeoutTimer == null) {
      timeoutTimer = scheduler.scheduleRepeatedly(CHECK_PERIOD, this::checkTimeouts);
    }
    if (isClosed) {
      connection.close();
    }
  }

  /**
   * Closes each connection after its current request. Once no group has a connection, the future of
   * at least one draining group completes. Any thread may call it.
   */
  public CompletableFuture<Void> drain() {
    scheduler.execute(
        () -> {
          isDraining = true;
          reportIfDrained();
        });
    return drained;
  }

  /** Returns the sum of this loop's budgets. Any thread may call it. */
  public CompletableFuture<Long> countBufferedBytes() {
    return CompletableFuture.supplyAsync(
        () ->
            requestBudget.getUsedBytes()
                + responseBudget.getUsedBytes()
                + headBudget.getUsedBytes()
                + documentBudget.getUsedBytes(),
        scheduler);
  }

  /** Closes all connections. Any thread may call it. */
  public void close() {
    scheduler.execute(
        () -> {
          isClosed = true;
          List.copyOf(connections).forEach(HttpConnection::close);
        });
  }

  /** Any thread may call it. */
  boolean tryReserveUploadBytes(long byteCount) {
    if (reservedUploadBytes.get() + byteCount > MAX_RESERVED_UPLOAD_BYTES) {
      return false;
    }
    reservedUploadBytes.addAndGet(byteCount);
    return true;
  }

  /** Any thread may call it. */
  void releaseUploadBytes(long byteCount) {
    reservedUploadBytes.addAndGet(-byteCount);
  }

  /** Any thread may call it. */
  boolean tryGatherRead() {
    if (largeResponseCount.get() >= MAX_LARGE_RESPONSE_COUNT
        || gatheredReadCount.get() >= maxGatheredReadCount) {
      return false;
    }
    gatheredReadCount.incrementAndGet();
    return true;
  }

  /** Any thread may call it. */
  void releaseGatheredRead() {
    gatheredReadCount.decrementAndGet();
  }

  /** Any thread may call it. */
  boolean hasGatheredReads() {
    return gatheredReadCount.get() > 0;
  }

  /** Counts large responses that are being sent. Any thread may call it. */
  void addLargeResponses(int count) {
    largeResponseCount.addAndGet(count);
  }

  /** Counts large uploads that are unanswered. Any thread may call it. */
  void addLargeUploads(int count) {
    largeUploadCount.addAndGet(count);
  }

  /** Counts large uploads whose bodies have not ended. Any thread may call it. */
  void addLargeBodies(int count) {
    largeBodyCount.addAndGet(count);
  }

  /** A body needs the loop's core while it arrives, and afterwards may still hold its buffers. */
  int getLargeUploadLoad() {
    return largeBodyCount.get() + largeUploadCount.get() / LARGE_UPLOADS_PER_BODY;
  }

  EventLoopScheduler getScheduler() {
    return scheduler;
  }

  Limits getLimits() {
    return limits;
  }

  BufferBudget getRequestBudget() {
    return requestBudget;
  }

  BufferBudget getResponseBudget() {
    return responseBudget;
  }

  EvictingBudget getHeadBudget() {
    return headBudget;
  }

  EvictingBudget getDocumentBudget() {
    return documentBudget;
  }

  RequestHandler getHandler() {
    return handler;
  }

  RefusalPacer getRefusalPacer() {
    return refusalPacer;
  }

  boolean isDraining() {
    return isDraining;
  }

  void removeConnection(HttpConnection connection) {
    connections.remove(connection);
  }

  void removeClosed(HttpConnection connection) {
    removeConnection(connection);
    totalConnectionCount.decrementAndGet();
    reportIfDrained();
  }

  private void reportIfDrained() {
    if (isDraining && totalConnectionCount.get() == 0) {
      drained.complete(null);
    }
  }

  private void checkTimeouts() {
    if (connections.isEmpty() && timeoutTimer != null) {
      timeoutTimer.cancel();
      timeoutTimer = null;
    }
    List.copyOf(connections).forEach(HttpConnection::countSecond);
  }
}

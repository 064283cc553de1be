package io.homeward.objectapi;

import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Scheduler;
import io.homeward.objectapi.ObjectStoreException.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The deadline that all of a request's waits for its home region share (P3): for the cluster map, a
 * session, an extent and index calls. It counts from the client's last byte, and so includes the
 * wait for admission. It starts again only if the client has sent bytes since, or after longer
 * backpressure. Use it on the request's scheduler.
 */
public final class RequestDeadline {
  /** Bytes that are read this soon after a wait may have been in the socket during that wait. */
  private static final long SOCKET_DRAIN_NANOS = Duration.ofMillis(500).toNanos();

  /** A longer time between two waits is backpressure, which must not fail the request. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * The longest time before the first wait for home that counts against the deadline. While home is
   * silent, admission refuses a request that has queued for longer.
   */
  private static final long MAX_CHARGED_NANOS = Deadlines.MAX_START_WAIT.plusMillis(100).toNanos();

  private final Scheduler scheduler;
  private final BooleanSupplier isClientConnected;

  /** The earliest time at which the client may have sent its last byte. */
  private long lastByteNanos;

  private long resumedNanos;
  private long homeWaitEndNanos;
  private long deadlineNanos;
  private boolean isRunning;

  /** Creates the deadline of a request whose client cannot disconnect. */
  public RequestDeadline(Scheduler scheduler) {
    this(scheduler, () -> true);
  }

  /** Call it when the request's headers arrive. */
  public RequestDeadline(Scheduler scheduler, BooleanSupplier isClientConnected) {
    this.scheduler = scheduler;
    this.isClientConnected = isClientConnected;
    lastByteNanos = scheduler.getNanoTime();
    resumedNanos = lastByteNanos;
  }

  public boolean isClientConnected() {
    return isClientConnected.getAsBoolean();
  }

  /**
   * Throws {@code CLIENT_DISCONNECTED} if the client has closed its connection. A write must not
   * start then, because it could replace the client's next write.
   */
  public void checkClientConnected() {
    if (!isClientConnected()) {
      throw new ObjectStoreException(
          Reason.CLIENT_DISCONNECTED, "The client closed the connection.");
    }
  }

  /** Records the start of a wait for home, and returns the time by which it must end. */
  public long startWait() {
    return startWaitAt(scheduler.getNanoTime());
  }

  /** Like {@link #startWait}, but returns the time that is left. */
  public Duration startTimedWait() {
    return Duration.ofNanos(Math.max(0, startWait() - scheduler.getNanoTime()));
  }

  /** Like {@link #startWait}, for something that has been unavailable since before the request. */
  public long startWaitAtLastByte() {
    return startWaitAt(lastByteNanos);
  }

  /** Like {@link #startWait}, for a wait that began at {@code startNanos} and still lasts. */
  public long startWaitAt(long startNanos) {
    if (!isRunning || startNanos - homeWaitEndNanos > MAX_GAP_NANOS) {
      isRunning = true;
      long elapsedNanos = Math.max(0, startNanos - lastByteNanos);
      long chargedNanos = elapsedNanos <= MAX_CHARGED_NANOS ? elapsedNanos : 0;
      deadlineNanos = startNanos - chargedNanos + Deadlines.GIVE_UP.toNanos();
    }
    endWait();
    return deadlineNanos;
  }

  /** Records that a wait for home has lasted until now. */
  public void endWait() {
    endAdmission();
    homeWaitEndNanos = resumedNanos;
  }

  /** Records that the store has not read the body until now. */
  public void endAdmission() {
    resumedNanos = scheduler.getNanoTime();
  }

  /** Records that bytes of the body have been read. */
  public void recordBodyProgress() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - resumedNanos > SOCKET_DRAIN_NANOS) {
      lastByteNanos = nowNanos;
    }
  }

  /** Records that the body's last byte has been read. */
  public void endBody() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - resumedNanos > SOCKET_DRAIN_NANOS) {
      restart();
    }
  }

  /** Gives the next wait the full time, because the time so far was not home's silence. */
  public void restart() {
    lastByteNanos = scheduler.getNanoTime();
    isRunning = false;
  }

  public Duration getTimeSinceLastByte() {
    return Duration.ofNanos(scheduler.getNanoTime() - lastByteNanos);
  }

  /**
   * Returns the outcome of {@code read}, or a failure at the deadline. It must not be a write,
   * which could take effect after the answer (I3).
   */
  public <T> CompletableFuture<T> limitRead(CompletableFuture<T> read) {
    if (read.isDone()) {
      return read;
    }
    CompletableFuture<T> result = read.copy();
    Cancellable timer =
        scheduler.schedule(
            startTimedWait(),
            () ->
                result.completeExceptionally(
                    new ObjectStoreException(
                        Reason.UNAVAILABLE, "The home region did not answer in time.")));
    return result.whenComplete(
        (_, _) -> {
          timer.cancel();
          endWait();
        });
  }
}

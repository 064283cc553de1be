package io.homeward.storage.disk;

import com.google.common.base.Suppliers;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.storage.disk.DiskHealth.OperationQueue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports a disk's operations to its {@link DiskHealth}, and fails them while the disk hangs, so
 * that their callers release buffers and permits. An operation that has timed out may still take
 * effect, but its encoder or decoder no longer runs.
 */
final class MonitoredDisk implements Disk {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);

  /** The result of one operation. */
  private final class Call<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private boolean hasTimedOut;

    synchronized void runEncoder(Consumer<ByteBuffer> encoder, ByteBuffer bytes) {
      checkNotTimedOut();
      encoder.accept(bytes);
    }

    synchronized T runDecoder(Function<ByteBuffer, T> decoder, ByteBuffer bytes) {
      checkNotTimedOut();
      return decoder.apply(bytes);
    }

    /** After a timeout the caller may have released its buffers. */
    private void checkNotTimedOut() {
      if (hasTimedOut) {
        throw new CancellationException();
      }
    }

    void handleTimeout() {
      synchronized (this) {
        hasTimedOut = true;
      }
      result.completeExceptionally(health.createRefusal());
    }
  }

  private final @Nullable Disk target;
  private final Scheduler scheduler;
  private final DiskHealth health;
  private long probeDueNanos;
  private boolean isProbing;

  /** {@code target} is null only if {@code health} has recorded its absence. */
  MonitoredDisk(@Nullable Disk target, Scheduler scheduler, DiskHealth health) {
    this.target = target;
    this.scheduler = scheduler;
    this.health = health;
    probeDueNanos = scheduler.getNanoTime() + PROBE_INTERVAL.toNanos();
  }

  private Disk getTarget() {
    return Objects.requireNonNull(target);
  }

  @Override
  public CompletableFuture<List<String>> listFiles() {
    return submit(OperationQueue.READ, _ -> getTarget().listFiles());
  }

  @Override
  public CompletableFuture<Long> getFileSize(String name) {
    return submit(OperationQueue.READ, _ -> getTarget().getFileSize(name));
  }

  /** Also starts a probe if one is due. */
  @Override
  public CompletableFuture<Long> getUsableBytes() {
    return this.<Long>submit(OperationQueue.READ, _ -> getTarget().getUsableBytes())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                findDeviceError(failure).ifPresent(health::recordLoss);
              } else if (!isProbing
                  && (health.hasFault() || scheduler.getNanoTime() - probeDueNanos >= 0)) {
                probeDevice();
              }
            });
  }

  @Override
  public CompletableFuture<Void> probeDevice() {
    isProbing = true;
    probeDueNanos = scheduler.getNanoTime() + PROBE_INTERVAL.toNanos();
    return this.<Void>submit(OperationQueue.WRITE, _ -> getTarget().probeDevice())
        .whenComplete(
            (_, failure) -> {
              isProbing = false;
              if (failure == null || Futures.unwrap(failure) instanceof DiskFullException) {
                health.recordSuccessfulProbe();
              } else {
                findDeviceError(failure).ifPresent(health::recordFault);
              }
            });
  }

  private static Optional<String> findDeviceError(Throwable failure) {
    return Optional.of(Futures.unwrap(failure))
        .filter(cause -> !(cause instanceof DiskUnavailableException))
        .map(Throwable::toString);
  }

  @Override
  public <T> CompletableFuture<T> read(
      String name,
      long position,
      int length,
      boolean usesPageCache,
      Function<ByteBuffer, T> decoder) {
    return submit(
        OperationQueue.READ,
        call ->
            getTarget()
                .read(
                    name,
                    position,
                    length,
                    usesPageCache,
                    bytes -> call.runDecoder(decoder, bytes)));
  }

  @Override
  public CompletableFuture<Void> rename(String name, String newName) {
    return submit(OperationQueue.WRITE, _ -> getTarget().rename(name, newName));
  }

  @Override
  public CompletableFuture<Void> renameForReuse(String name, String newName) {
    return submit(OperationQueue.WRITE, _ -> getTarget().renameForReuse(name, newName));
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return submit(OperationQueue.DELETE, _ -> getTarget().delete(name));
  }

  @Override
  public FileWriter openWriter(String name, WriteMode mode) {
    Supplier<FileWriter> writer = Suppliers.memoize(() -> getTarget().openWriter(name, mode));
    return new FileWriter() {
      @Override
      public CompletableFuture<Void> write(
          long position, int length, Consumer<ByteBuffer> encoder) {
        if (health.hasFault()) {
          // An open file accepts writes even after its directory is gone.
          return refuseOperation();
        }
        return submit(
            mode == WriteMode.SYNCED_URGENT ? OperationQueue.URGENT_WRITE : OperationQueue.WRITE,
            call -> writer.get().write(position, length, bytes -> call.runEncoder(encoder, bytes)));
      }

      @Override
      public CompletableFuture<Void> finish(long size, String finalName) {
        return submit(OperationQueue.WRITE, _ -> writer.get().finish(size, finalName));
      }

      @Override
      public CompletableFuture<Void> truncate(long size) {
        return submit(OperationQueue.DELETE, _ -> writer.get().truncate(size));
      }

      @Override
      public CompletableFuture<Void> sync() {
        return submit(OperationQueue.WRITE, _ -> writer.get().sync());
      }

      @Override
      public CompletableFuture<Void> delete() {
        return submit(OperationQueue.DELETE, _ -> writer.get().delete());
      }
    };
  }

  private <T> CompletableFuture<T> submit(
      OperationQueue queue, Function<Call<T>, CompletableFuture<T>> operation) {
    if (!health.isResponsive()) {
      return refuseOperation();
    }
    var call = new Call<T>();
    CompletableFuture<T> outcome = operation.apply(call);
    Runnable onEnd = health.startOperation(queue, call::handleTimeout);
    outcome.whenComplete(
        (value, failure) -> {
          onEnd.run();
          if (failure == null) {
            call.result.complete(value);
          } else {
            probeDueNanos = scheduler.getNanoTime();
            call.result.completeExceptionally(failure);
          }
        });
    return call.result;
  }

  private <T> CompletableFuture<T> refuseOperation() {
    var result = new CompletableFuture<T>();
    DiskUnavailableException refusal = health.createRefusal();
    scheduler.execute(() -> result.completeExceptionally(refusal));
    return result;
  }
}

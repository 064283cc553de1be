package io.homeward.storage.copy;

import io.homeward.common.Futures;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.WritePurpose;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.storage.StorageClient;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Writes a set of new replicas from a series of units, which are read at once and sent in order.
 */
final class Transfer {
  /**
   * The next bytes of every target.
   *
   * @param sourceBytes how many bytes {@code read} fetches
   * @param read returns one buffer for each target, of {@code replicaBytes}
   */
  record Unit(
      long sourceBytes, int replicaBytes, Supplier<CompletableFuture<List<ByteBuf>>> read) {}

  private static final CallOptions APPEND_OPTIONS =
      new CallOptions(TrafficClass.WRITE, Duration.ofSeconds(15));

  private final StorageClient client;
  private final long extentId;
  private final List<Replica> targets;
  private final WritePurpose purpose;
  private final List<Unit> units;
  private final long finalLength;
  private final long totalBytes;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** Completes once the last started unit has been sent or dropped. */
  private CompletableFuture<?> lastSend = CompletableFuture.completedFuture(null);

  private BooleanSupplier isThrottled = () -> false;
  private int nextUnitIndex;
  private long nextOffset;
  private long sentLength;
  private int syncedUnitCount;
  private long inFlightBytes;
  private long remainingBytes;

  /** Writes whole replicas, which reserve their space at once and close at their last byte. */
  static Transfer createCopy(
      StorageClient client,
      long extentId,
      List<Replica> targets,
      WritePurpose purpose,
      List<Unit> units) {
    return new Transfer(
        client,
        extentId,
        targets,
        purpose,
        units,
        units.stream().mapToLong(Unit::replicaBytes).sum());
  }

  /** Continues replicas that have {@code startOffset} bytes, and leaves them open. */
  static Transfer createExtension(
      StorageClient client,
      long extentId,
      List<Replica> targets,
      long startOffset,
      List<Unit> units) {
    var transfer =
        new Transfer(
            client,
            extentId,
            targets,
            WritePurpose.WRITE_PURPOSE_RELOCATION,
            units,
            /* finalLength= */ 0);
    transfer.nextOffset = startOffset;
    transfer.sentLength = startOffset;
    return transfer;
  }

  private Transfer(
      StorageClient client,
      long extentId,
      List<Replica> targets,
      WritePurpose purpose,
      List<Unit> units,
      long finalLength) {
    this.client = client;
    this.extentId = extentId;
    this.targets = targets;
    this.purpose = purpose;
    this.units = units;
    this.finalLength = finalLength;
    totalBytes = units.stream().mapToLong(Unit::sourceBytes).sum();
    remainingBytes = totalBytes;
    if (units.isEmpty()) {
      result.complete(null);
    }
  }

  /** Completes when every target has synced. Cancelling it stops the transfer. */
  CompletableFuture<Void> getResult() {
    return result;
  }

  /** Subjects the transfer to the {@link RepairThrottle} while {@code condition} holds. */
  Transfer throttleWhile(BooleanSupplier condition) {
    isThrottled = condition;
    return this;
  }

  boolean isThrottled() {
    return isThrottled.getAsBoolean();
  }

  WritePurpose getPurpose() {
    return purpose;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  /** Returns the source bytes of the units that have not ended. */
  long getRemainingBytes() {
    return remainingBytes;
  }

  long getFinishedBytes() {
    return totalBytes - remainingBytes;
  }

  boolean hasNextUnit() {
    return !result.isDone() && nextUnitIndex < units.size();
  }

  long getNextUnitBytes() {
    return units.get(nextUnitIndex).sourceBytes();
  }

  /** Returns whether the unit was synced, once it no longer occupies memory. */
  CompletableFuture<Boolean> startNextUnit() {
    Unit unit = units.get(nextUnitIndex++);
    long offset = nextOffset;
    nextOffset += unit.replicaBytes();
    inFlightBytes += unit.sourceBytes();
    CompletableFuture<List<ByteBuf>> read =
        CompletableFuture.completedFuture(unit)
            .thenCompose(started -> started.read().get())
            .exceptionally(
                failure -> {
                  result.completeExceptionally(Futures.unwrap(failure));
                  return List.of();
                });
    CompletableFuture<List<CompletableFuture<Void>>> sent =
        read.thenCombine(lastSend, (buffers, _) -> sendUnit(offset, buffers));
    lastSend = sent;
    return sent.thenCompose(Futures::collectAll)
        .handle(
            (_, failure) -> {
              inFlightBytes -= unit.sourceBytes();
              remainingBytes -= unit.sourceBytes();
              if (failure != null) {
                result.completeExceptionally(Futures.unwrap(failure));
              }
              boolean isSynced = !result.isDone();
              if (isSynced && ++syncedUnitCount == units.size()) {
                result.complete(null);
              }
              return isSynced;
            });
  }

  /** Sends empty appends, since a node seals a replica that gets no append for a minute. */
  void keepTargetsOpen() {
    if (sentLength > 0) {
      for (Replica target : targets) {
        var _ =
            client.appendToReplica(
                target.getNodeId(),
                createRequest(target, sentLength),
                Unpooled.EMPTY_BUFFER,
                APPEND_OPTIONS);
      }
    }
  }

  private AppendRequest createRequest(Replica target, long offset) {
    return AppendRequest.newBuilder()
        .setExtentId(extentId)
        .setReplicaId(target.getReplicaId())
        .setOffset(offset)
        .setPurpose(purpose)
        .setFinalLength(finalLength)
        .build();
  }

  private List<CompletableFuture<Void>> sendUnit(long offset, List<ByteBuf> buffers) {
    List<CompletableFuture<Void>> appends = new ArrayList<>();
    if (result.isDone()) {
      buffers.forEach(ByteBuf::release);
      return appends;
    }
    sentLength = offset + buffers.getFirst().readableBytes();
    for (int i = 0; i < targets.size(); i++) {
      appends.add(appendToTarget(targets.get(i), offset, buffers.get(i)));
    }
    return appends;
  }

  private CompletableFuture<Void> appendToTarget(Replica target, long offset, ByteBuf data) {
    return client
        .appendToReplica(target.getNodeId(), createRequest(target, offset), data, APPEND_OPTIONS)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                failTarget(target, Reason.TARGET_FAILED, Futures.unwrap(failure));
              } else if (response.getStatus() == AppendStatus.APPEND_STATUS_NO_SPACE) {
                failTarget(target, Reason.TARGET_FULL, response.getStatus());
              } else if (response.getStatus() != AppendStatus.APPEND_STATUS_OK) {
                failTarget(target, Reason.TARGET_FAILED, response.getStatus());
              }
              return null;
            });
  }

  private void failTarget(Replica target, Reason reason, Object cause) {
    result.completeExceptionally(
        new StorageException(
            reason,
            target.getNodeId(),
            "Cannot write extentId=%d to nodeId=%d: %s"
                .formatted(extentId, target.getNodeId(), cause)));
  }
}

package io.homeward.relocation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.view.DiskUsage;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.DeleteReplicasResponse;
import io.homeward.protocol.storage.InspectReplicasResponse;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ListReplicasResponse;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.ReadStatus;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.protocol.storage.SealResponse;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcServer;
import io.homeward.storage.Placements;
import io.homeward.storage.ReadResponses;
import io.homeward.storage.StorageMethods;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A storage node's replicas as lengths, on a disk with one queue for copies and repairs. */
final class LengthOnlyStore {
  private static final long DISK_BYTES_PER_SECOND = 500_000_000;
  private static final int MAX_PAGE_SIZE = 1000;

  private final NavigableMap<ReplicaKey, Long> lengthsByKey =
      new TreeMap<>(
          Comparator.comparingLong(ReplicaKey::getExtentId)
              .thenComparingLong(ReplicaKey::getReplicaId));
  private final Scheduler scheduler;
  private final long capacityBytes;
  private long storedBytes;
  private long busyUntilNanos;

  LengthOnlyStore(Scheduler scheduler, RpcServer server, long capacityBytes) {
    this.scheduler = scheduler;
    this.capacityBytes = capacityBytes;
    server.registerWithPayload(
        StorageMethods.APPEND,
        scheduler,
        (_, request) -> handleAppend(request.message(), request.payload().readableBytes()));
    server.registerWithPayload(
        StorageMethods.READ, scheduler, (_, request) -> handleRead(request.message()));
    server.register(
        StorageMethods.SEAL,
        scheduler,
        (_, _) -> completedFuture(SealResponse.getDefaultInstance()));
    server.register(
        StorageMethods.DELETE,
        scheduler,
        (_, request) -> {
          for (ReplicaKey key : request.getKeysList()) {
            storedBytes -= getLength(key);
            lengthsByKey.remove(key);
          }
          return completedFuture(DeleteReplicasResponse.getDefaultInstance());
        });
    server.register(
        StorageMethods.LIST, scheduler, (_, request) -> completedFuture(listReplicas(request)));
    server.register(
        StorageMethods.INSPECT,
        scheduler,
        (_, request) ->
            completedFuture(
                InspectReplicasResponse.newBuilder()
                    .addAllReplicas(
                        request.getKeysList().stream()
                            .filter(lengthsByKey::containsKey)
                            .map(this::describeReplica)
                            .toList())
                    .build()));
  }

  DiskUsage getDiskUsage() {
    return new DiskUsage(capacityBytes, Math.max(0, capacityBytes - storedBytes), storedBytes);
  }

  int getReplicaCount() {
    return lengthsByKey.size();
  }

  long getLength(ReplicaKey key) {
    return lengthsByKey.getOrDefault(key, 0L);
  }

  void addBytes(ReplicaKey key, long byteCount) {
    lengthsByKey.merge(key, byteCount, Long::sum);
    storedBytes += byteCount;
  }

  private CompletableFuture<Envelope<AppendResponse>> handleAppend(
      AppendRequest request, int byteCount) {
    ReplicaKey key = Placements.createKey(request.getExtentId(), request.getReplicaId());
    if (request.getOffset() > 0 && !lengthsByKey.containsKey(key)) {
      // As in ReplicaStore: a worker appends to a retired target until it learns of its lease's
      // end.
      return completedFuture(createResponse(AppendStatus.APPEND_STATUS_CLOSED));
    }
    if (request.getOffset() != getLength(key)) {
      throw new AssertionError("length=%d, but request=%s".formatted(getLength(key), request));
    }
    addBytes(key, byteCount);
    return waitForDisk(byteCount).thenApply(_ -> createResponse(AppendStatus.APPEND_STATUS_OK));
  }

  private static Envelope<AppendResponse> createResponse(AppendStatus status) {
    return Envelope.of(AppendResponse.newBuilder().setStatus(status).build());
  }

  private CompletableFuture<Envelope<ReadResponse>> handleRead(ReadRequest request) {
    if (Placements.getEndOffset(request.getRangesList().getLast()) > getLength(request.getKey())) {
      return completedFuture(ReadResponses.createFailure(ReadStatus.READ_STATUS_MISSING));
    }
    int byteCount = (int) Placements.sumLengths(request.getRangesList());
    return waitForDisk(byteCount)
        .thenApply(_ -> ReadResponses.createSuccess(SimulatedNetwork.createZeros(byteCount)));
  }

  private CompletableFuture<Void> waitForDisk(int byteCount) {
    long nowNanos = scheduler.getNanoTime();
    busyUntilNanos =
        Math.max(busyUntilNanos, nowNanos) + byteCount * 1_000_000_000L / DISK_BYTES_PER_SECOND;
    return Futures.sleep(scheduler, Duration.ofNanos(busyUntilNanos - nowNanos));
  }

  private ListReplicasResponse listReplicas(ListReplicasRequest request) {
    int limit = request.getLimit() > 0 ? request.getLimit() : MAX_PAGE_SIZE;
    List<ReplicaInfo> replicas =
        lengthsByKey.navigableKeySet().tailSet(request.getStartAfter(), false).stream()
            .limit(request.getOnlyCorrupt() ? 0 : limit)
            .map(this::describeReplica)
            .toList();
    return ListReplicasResponse.newBuilder()
        .addAllReplicas(replicas)
        .setHasMore(replicas.size() == limit)
        .build();
  }

  private ReplicaInfo describeReplica(ReplicaKey key) {
    return ReplicaInfo.newBuilder().setKey(key).setLength(getLength(key)).build();
  }
}

package io.homeward.storage.read;

import static io.homeward.storage.Placements.getEndOffset;

import io.homeward.common.load.FlowId;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.CachePush;
import io.homeward.protocol.storage.CancelReadsRequest;
import io.homeward.protocol.storage.ReadFlow;
import io.homeward.rpc.RpcClient;
import io.homeward.storage.LinkOverloadException;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.read.RemoteReadQueue.QueuedRead;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The unanswered reads of one stream from other regions, so that its close can cancel them. */
final class StreamRequests {
  private final long streamId;
  private final FlowId flowId;
  private final List<CachePush> pushes;
  private final RpcClient rpc;
  private final Map<Integer, Integer> callCountsByCacheNode = new TreeMap<>();
  private final Set<QueuedRead> directReads = new LinkedHashSet<>();
  private boolean isCancelled;

  StreamRequests(long streamId, FlowId flowId, List<CachePush> pushes, RpcClient rpc) {
    this.pushes = pushes;
    this.streamId = streamId;
    this.flowId = flowId;
    this.rpc = rpc;
  }

  static ReadFlow encodeFlow(FlowId flowId) {
    return ReadFlow.newBuilder().setKeyHash(flowId.keyHash()).setIsSmall(flowId.isSmall()).build();
  }

  static CompletableFuture<ByteBuf> createCancelledRead() {
    return CompletableFuture.failedFuture(new LinkOverloadException("The stream is closed"));
  }

  long getStreamId() {
    return streamId;
  }

  FlowId getFlowId() {
    return flowId;
  }

  /** Returns a push of some of {@code ranges} to {@code cacheNodeId}. */
  Optional<CachePush> findPush(int cacheNodeId, long extentId, List<ByteRange> ranges) {
    for (CachePush push : pushes) {
      if (push.getCacheNodeId() == cacheNodeId
          && push.getExtentId() == extentId
          && push.getRange().getOffset() < getEndOffset(ranges.getLast())
          && getEndOffset(push.getRange()) > ranges.getFirst().getOffset()) {
        return Optional.of(push);
      }
    }
    return Optional.empty();
  }

  boolean isCancelled() {
    return isCancelled;
  }

  /** {@code call} must carry the stream's id. */
  void trackCacheCall(int cacheNodeId, CompletableFuture<ByteBuf> call) {
    callCountsByCacheNode.merge(cacheNodeId, 1, Integer::sum);
    call.whenComplete(
        (_, _) ->
            callCountsByCacheNode.computeIfPresent(
                cacheNodeId, (_, count) -> count == 1 ? null : count - 1));
  }

  CompletableFuture<ByteBuf> trackDirectRead(QueuedRead read) {
    directReads.add(read);
    return read.getData().whenComplete((_, _) -> directReads.remove(read));
  }

  /** A cancellation takes the connection of the reads, so it cannot overtake them. */
  void cancelReads() {
    if (isCancelled) {
      return;
    }
    isCancelled = true;
    List.copyOf(directReads).forEach(QueuedRead::cancel);
    for (int cacheNodeId : List.copyOf(callCountsByCacheNode.keySet())) {
      rpc.call(
          cacheNodeId,
          StorageMethods.CANCEL_READS,
          CancelReadsRequest.newBuilder().setStreamId(streamId).build(),
          ReadPriority.FOREGROUND.getCallOptions());
    }
  }
}

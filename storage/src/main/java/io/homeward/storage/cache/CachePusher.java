package io.homeward.storage.cache;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.common.Futures;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.FillCacheRequest;
import io.homeward.protocol.storage.PushRequest;
import io.homeward.protocol.storage.PushResponse;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.LinkOverloadException;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.read.ClusterExtentReader;
import io.homeward.storage.read.PlacementReader;
import io.homeward.storage.read.ReadPriority;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends bytes of this region, as they are stored, to the cache of a reader's region. */
public final class CachePusher {
  /** The reader's response starts with this chunk. */
  private static final int FIRST_CHUNK_BYTES = 64 << 10;

  /** Chunks end at multiples of this, as do the reader's. */
  private static final int CHUNK_BYTES = 512 << 10;

  private final RpcClient rpc;
  private final PlacementReader reader;
  private final CacheBudget budget;

  /** It belongs to the scheduler of {@code rpc}, and shares the memory of {@code cache}. */
  public CachePusher(RpcClient rpc, ClusterExtentReader reader, RegionalCache cache) {
    this.rpc = rpc;
    this.reader = reader.getPlacementReader();
    budget = cache.getBudget();
  }

  /** After a failure, the cache node's readers time out and fetch the bytes. */
  public CompletableFuture<PushResponse> handlePush(PushRequest request) {
    ExtentLocation extent = request.getLocation();
    ByteRange range = request.getPush().getRange();
    ByteRanges.checkReadable(List.of(range));
    checkArgument(
        reader.isLocal(extent), "extentId=%s has no replica in this region", extent.getExtentId());
    if (!budget.hasRoomForPush(range.getLength())) {
      return CompletableFuture.failedFuture(
          new LinkOverloadException("No memory for a push of length=" + range.getLength()));
    }
    CompletableFuture<ByteBuf> read =
        reader.readLogical(extent, List.of(range), ReadPriority.FOREGROUND);
    budget.addBytes(range.getLength());
    return read.thenCompose(bytes -> Futures.collectAll(sendChunks(request, bytes)))
        .whenComplete((_, _) -> budget.removeBytes(range.getLength()))
        .thenApply(_ -> PushResponse.getDefaultInstance());
  }

  private List<CompletableFuture<Boolean>> sendChunks(PushRequest request, ByteBuf bytes) {
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    long offset = request.getPush().getRange().getOffset();
    while (bytes.isReadable()) {
      int maxLength = Math.min(bytes.readableBytes(), (int) (CHUNK_BYTES - offset % CHUNK_BYTES));
      int length = calls.isEmpty() ? Math.min(maxLength, FIRST_CHUNK_BYTES) : maxLength;
      FillCacheRequest fill =
          FillCacheRequest.newBuilder()
              .setExtentId(request.getLocation().getExtentId())
              .setNonce(request.getLocation().getNonce())
              .setOffset(offset)
              .build();
      calls.add(
          rpc.callWithPayload(
                  request.getPush().getCacheNodeId(),
                  StorageMethods.FILL_CACHE,
                  new Envelope<>(fill, bytes.readRetainedSlice(length)),
                  ReadPriority.FOREGROUND.getCallOptions())
              .thenApply(response -> response.payload().release()));
      offset += length;
    }
    bytes.release();
    return calls;
  }
}

package io.homeward.storage.read;

import static com.google.common.base.Preconditions.checkArgument;
import static io.homeward.storage.Placements.createRange;
import static io.homeward.storage.Placements.getEndOffset;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.MessageLite;
import io.homeward.common.Futures;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Packing;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.ReadStatus;
import io.homeward.protocol.storage.ReconstructRequest;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.storage.ByteRanges;
import io.homeward.storage.LinkOverloadException;
import io.homeward.storage.Placements;
import io.homeward.storage.ReadResponses;
import io.homeward.storage.StorageException;
import io.homeward.storage.StorageException.Reason;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.StorageTopology;
import io.homeward.storage.coding.StripeEncoder;
import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.read.HedgePolicy.CallKind;
import io.homeward.storage.read.HedgedRead.Result;
import io.homeward.storage.read.HedgedRead.Source;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads from the replicas of one placement, and reconstructs what they cannot deliver. */
public final class PlacementReader {
  private static final int SMALL_READ_BYTES = 128 << 10;
  private static final int MAX_CACHED_RANGE_COUNT = 1 << 20;

  /** One more than a node that has failed unnoticed as well. */
  private static final int MAX_REMOTE_RECONSTRUCTION_COUNT = 2;

  /** Consecutive bytes of a read that one data replica holds. */
  private record Piece(int codeIndex, int length) {}

  private final RpcClient rpc;
  private final StorageTopology topology;
  private final SourceHealth health;

  /** Keyed by any replica of the placement, since a replica's packing never changes. */
  private final Cache<ReplicaKey, PackedRanges> rangeMaps =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_RANGE_COUNT)
          .weigher((ReplicaKey _, PackedRanges ranges) -> ranges.getRangeCount())
          .build();

  private int rotation;
  private boolean hasClientReads;

  PlacementReader(RpcClient rpc, StorageTopology topology, SourceHealth health) {
    this.rpc = rpc;
    this.topology = topology;
    this.health = health;
  }

  /** Returns the bytes of ascending logical {@code ranges}, back to back. */
  public CompletableFuture<ByteBuf> readLogical(
      ExtentLocation extent, List<ByteRange> ranges, ReadPriority priority) {
    if (!extent.getPlacement().hasPacking()) {
      return readPacked(extent, ranges, priority);
    }
    return getPackedRanges(extent, priority)
        .thenCompose(packing -> readPacked(extent, packing.toPacked(ranges), priority));
  }

  private CompletableFuture<PackedRanges> getPackedRanges(
      ExtentLocation extent, ReadPriority priority) {
    Placement placement = extent.getPlacement();
    if (placement.getPacking().getRangeMapSize() == 0 || placement.getReplicasCount() == 0) {
      return completedFuture(new PackedRanges(placement.getPacking().getRangesList()));
    }
    ReplicaKey key =
        Placements.createKey(extent.getExtentId(), placement.getReplicas(0).getReplicaId());
    PackedRanges cached = rangeMaps.getIfPresent(key);
    if (cached != null) {
      return completedFuture(cached);
    }
    return readRangeMap(extent, priority)
        .thenApply(
            encoded -> {
              try {
                PackedRanges decoded = PackedRanges.decode(encoded.nioBuffer());
                rangeMaps.put(key, decoded);
                return decoded;
              } finally {
                encoded.release();
              }
            });
  }

  /** Returns the encoded range map that follows the data in every replica. */
  public CompletableFuture<ByteBuf> readRangeMap(ExtentLocation extent, ReadPriority priority) {
    Placement placement = extent.getPlacement();
    Packing packing = placement.getPacking();
    long offset = Placements.getReplicaLength(placement.getLayout(), packing.getPackedLength());
    return readBisecting(
        List.of(createRange(offset, packing.getRangeMapSize())),
        priority,
        ranges ->
            HedgedRead.readFirst(
                getHedgePolicy(extent, ranges, priority),
                createSources(extent, rankReplicas(extent, ranges), ranges, priority)));
  }

  private CompletableFuture<ByteBuf> readPacked(
      ExtentLocation extent, List<ByteRange> ranges, ReadPriority priority) {
    Layout layout = extent.getPlacement().getLayout();
    if (!Placements.isCoded(layout)) {
      return readCodeIndex(extent, 0, ranges, priority);
    }
    List<Piece> pieces = new ArrayList<>();
    Map<Integer, List<ByteRange>> rangesByCodeIndex = new TreeMap<>();
    int cellSize = layout.getCellSize();
    for (ByteRange range : ranges) {
      for (long offset = range.getOffset(); offset < getEndOffset(range); ) {
        long cellIndex = offset / cellSize;
        int codeIndex = (int) (cellIndex % layout.getDataCount());
        int length = (int) Math.min(cellSize - offset % cellSize, getEndOffset(range) - offset);
        ByteRanges.appendMerged(
            rangesByCodeIndex.computeIfAbsent(codeIndex, _ -> new ArrayList<>()),
            cellIndex / layout.getDataCount() * cellSize + offset % cellSize,
            length);
        pieces.add(new Piece(codeIndex, length));
        offset += length;
      }
    }
    List<Integer> codeIndexes = List.copyOf(rangesByCodeIndex.keySet());
    List<CompletableFuture<ByteBuf>> reads = new ArrayList<>();
    rangesByCodeIndex.forEach(
        (codeIndex, replicaRanges) ->
            reads.add(readCodeIndex(extent, codeIndex, replicaRanges, priority)));
    return Buffers.collectAll(reads).thenApply(parts -> interleave(pieces, codeIndexes, parts));
  }

  private static ByteBuf interleave(
      List<Piece> pieces, List<Integer> codeIndexes, List<ByteBuf> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    List<ByteBuf> slices = new ArrayList<>();
    for (Piece piece : pieces) {
      ByteBuf part = parts.get(codeIndexes.indexOf(piece.codeIndex()));
      slices.add(part.readRetainedSlice(piece.length()));
    }
    parts.forEach(ByteBuf::release);
    return Buffers.concatenate(slices);
  }

  /** Returns {@code ranges} of the bytes that a replica with {@code codeIndex} holds or would. */
  public CompletableFuture<ByteBuf> readCodeIndex(
      ExtentLocation extent, int codeIndex, List<ByteRange> ranges, ReadPriority priority) {
    return readBisecting(
        ranges, priority, part -> readFromAnySource(extent, codeIndex, part, priority));
  }

  private static CompletableFuture<ByteBuf> readBisecting(
      List<ByteRange> ranges,
      ReadPriority priority,
      Function<List<ByteRange>, CompletableFuture<ByteBuf>> readRanges) {
    CompletableFuture<ByteBuf> read = readRanges.apply(ranges);
    return priority == ReadPriority.FOREGROUND
        ? read
        : read.exceptionallyCompose(failure -> bisectRead(ranges, readRanges, failure));
  }

  /**
   * One bad block fails a whole read, so replicas with different bad blocks complete each other
   * only in smaller reads, also while a further one is unreachable. The halves are read in turn, so
   * bytes that no replica has fail it quickly.
   */
  private static CompletableFuture<ByteBuf> bisectRead(
      List<ByteRange> ranges,
      Function<List<ByteRange>, CompletableFuture<ByteBuf>> readRanges,
      Throwable failure) {
    long firstBlock = ranges.getFirst().getOffset() / BlockFormat.PAYLOAD_SIZE;
    long lastBlock = (getEndOffset(ranges.getLast()) - 1) / BlockFormat.PAYLOAD_SIZE;
    if (firstBlock == lastBlock
        || !(Futures.unwrap(failure) instanceof StorageException known
            && (known.getReason() == Reason.SOURCE_DAMAGED || known.getDamagedSourceCount() > 1))) {
      return CompletableFuture.failedFuture(failure);
    }
    long middleOffset = (firstBlock + lastBlock + 1) / 2 * BlockFormat.PAYLOAD_SIZE;
    Function<List<ByteRange>, CompletableFuture<ByteBuf>> readHalf =
        half -> readBisecting(half, ReadPriority.BACKGROUND, readRanges);
    CompletableFuture<ByteBuf> first = readHalf.apply(ByteRanges.clip(ranges, 0, middleOffset));
    CompletableFuture<ByteBuf> second =
        first.thenCompose(
            _ -> readHalf.apply(ByteRanges.clip(ranges, middleOffset, Long.MAX_VALUE)));
    return Buffers.collectAll(List.of(first, second)).thenApply(Buffers::concatenate);
  }

  private CompletableFuture<ByteBuf> readFromAnySource(
      ExtentLocation extent, int codeIndex, List<ByteRange> ranges, ReadPriority priority) {
    List<Replica> ranked = rankReplicas(extent, ranges);
    List<Replica> holders = filterByCodeIndex(ranked, codeIndex);
    List<Source> sources = createSources(extent, holders, ranges, priority);
    if (Placements.isCoded(extent.getPlacement().getLayout())) {
      long trustedCount =
          holders.stream().filter(replica -> !health.isSuspect(replica.getNodeId())).count();
      List<Source> reconstructions =
          createRemoteReconstructions(extent, ranked, codeIndex, ranges, priority);
      reconstructions.add(new Source(0, () -> reconstruct(extent, codeIndex, ranges, priority)));
      sources.addAll((int) trustedCount, reconstructions);
    }
    return HedgedRead.readFirst(getHedgePolicy(extent, ranges, priority), sources);
  }

  /** Reconstructing here would bring {@code data_count} bytes across the link for each byte. */
  private List<Source> createRemoteReconstructions(
      ExtentLocation extent,
      List<Replica> ranked,
      int codeIndex,
      List<ByteRange> ranges,
      ReadPriority priority) {
    List<Source> sources = new ArrayList<>();
    if (isLocal(extent)) {
      return sources;
    }
    Supplier<ReconstructRequest> createRequest =
        () ->
            ReconstructRequest.newBuilder()
                .setLocation(extent)
                .setCodeIndex(codeIndex)
                .addAllRanges(ranges)
                .setBackground(priority == ReadPriority.BACKGROUND)
                .build();
    ranked.stream()
        .filter(replica -> replica.getCodeIndex() != codeIndex)
        .map(Replica::getNodeId)
        .limit(MAX_REMOTE_RECONSTRUCTION_COUNT)
        .forEach(
            nodeId ->
                sources.add(
                    new Source(
                        nodeId,
                        () ->
                            callNode(
                                nodeId,
                                StorageMethods.RECONSTRUCT,
                                createRequest.get(),
                                ranges,
                                priority))));
    return sources;
  }

  /** Serves a reader in another region. */
  public CompletableFuture<Envelope<ReadResponse>> handleReconstruction(
      ReconstructRequest request) {
    ByteRanges.checkReadable(request.getRangesList());
    checkArgument(
        isLocal(request.getLocation()),
        "extentId=%s has no replica in this region",
        request.getLocation().getExtentId());
    ReadPriority priority =
        request.getBackground() ? ReadPriority.BACKGROUND : ReadPriority.FOREGROUND;
    return readFromAnySource(
            request.getLocation(), request.getCodeIndex(), request.getRangesList(), priority)
        .handle(
            (data, failure) ->
                failure == null
                    ? ReadResponses.createSuccess(data)
                    : ReadResponses.describeFailure(failure));
  }

  private CompletableFuture<ByteBuf> reconstruct(
      ExtentLocation extent, int codeIndex, List<ByteRange> ranges, ReadPriority priority) {
    Layout layout = extent.getPlacement().getLayout();
    HedgePolicy policy = getHedgePolicy(extent, ranges, priority);
    List<Replica> ranked = rankReplicas(extent, ranges);
    List<Integer> otherIndexes =
        ranked.stream().map(Replica::getCodeIndex).filter(i -> i != codeIndex).distinct().toList();
    List<Source> sources = new ArrayList<>();
    for (int otherIndex : otherIndexes) {
      List<Source> holders =
          createSources(extent, filterByCodeIndex(ranked, otherIndex), ranges, priority);
      sources.add(
          new Source(holders.getFirst().nodeId(), () -> HedgedRead.readFirst(policy, holders)));
    }
    return HedgedRead.readSeveral(policy, sources, layout.getDataCount())
        .thenApply(
            results -> {
              int[] inputIndexes =
                  results.stream()
                      .mapToInt(result -> otherIndexes.get(result.sourceIndex()))
                      .toArray();
              List<ByteBuf> inputs = results.stream().map(Result::data).toList();
              try {
                return StripeEncoder.computeBuffer(layout, inputIndexes, inputs, codeIndex);
              } finally {
                inputs.forEach(ByteBuf::release);
              }
            });
  }

  private static List<Replica> filterByCodeIndex(List<Replica> replicas, int codeIndex) {
    return replicas.stream().filter(replica -> replica.getCodeIndex() == codeIndex).toList();
  }

  /** Returns the replicas that can hold {@code ranges}: trusted, then near, then in rotation. */
  private List<Replica> rankReplicas(ExtentLocation extent, List<ByteRange> ranges) {
    Layout layout = extent.getPlacement().getLayout();
    long endOffset = getEndOffset(ranges.getLast());
    List<Replica> replicas = new ArrayList<>(extent.getPlacement().getReplicasList());
    replicas.removeIf(
        replica ->
            replica.hasPrefixLength()
                && Placements.getReplicaLength(layout, replica.getPrefixLength()) < endOffset);
    Collections.rotate(replicas, rotation++);
    replicas.sort(Comparator.comparingInt(replica -> getRank(replica.getNodeId())));
    return replicas;
  }

  private int getRank(int nodeId) {
    int distance =
        nodeId == topology.getLocalNodeId() ? 0 : topology.isInLocalRegion(nodeId) ? 1 : 2;
    return health.isSuspect(nodeId) ? 3 + distance : distance;
  }

  private List<Source> createSources(
      ExtentLocation extent,
      List<Replica> replicas,
      List<ByteRange> ranges,
      ReadPriority priority) {
    List<Source> sources = new ArrayList<>();
    for (Replica replica : replicas) {
      sources.add(
          new Source(
              replica.getNodeId(),
              () -> {
                ReadRequest request =
                    ReadRequest.newBuilder()
                        .setKey(Placements.createKey(extent.getExtentId(), replica.getReplicaId()))
                        .addAllRanges(ranges)
                        .setBackground(priority == ReadPriority.BACKGROUND)
                        .build();
                return callNode(
                    replica.getNodeId(), StorageMethods.READ, request, ranges, priority);
              }));
    }
    return sources;
  }

  /** Sends one read, and turns every outcome but the bytes into a {@link StorageException}. */
  <Q extends MessageLite> CompletableFuture<ByteBuf> callNode(
      int nodeId,
      RpcMethod<Q, ReadResponse> method,
      Q request,
      List<ByteRange> ranges,
      ReadPriority priority) {
    hasClientReads |= priority == ReadPriority.FOREGROUND;
    return rpc.callWithPayload(nodeId, method, Envelope.of(request), priority.getCallOptions())
        .handle(
            (response, failure) -> {
              if (failure != null) {
                health.penalizeNode(nodeId);
                throw new StorageException(
                    Reason.SOURCE_UNREACHABLE,
                    nodeId,
                    "nodeId=%d: %s".formatted(nodeId, Futures.unwrap(failure).getMessage()));
              }
              if (response.payload().readableBytes() == Placements.sumLengths(ranges)) {
                return response.payload();
              }
              response.payload().release();
              if (response.message().getStatus() == ReadStatus.READ_STATUS_OVERLOADED) {
                throw new LinkOverloadException(
                    "nodeId=" + nodeId + " dropped the read from its link's queue");
              }
              Reason reason =
                  switch (response.message().getStatus()) {
                    case READ_STATUS_MISSING, READ_STATUS_CORRUPT -> Reason.SOURCE_DAMAGED;
                    default -> Reason.SOURCE_UNREACHABLE;
                  };
              throw new StorageException(
                  reason,
                  nodeId,
                  "nodeId=" + nodeId + " answered " + response.message().getStatus());
            });
  }

  /** Returns whether a client has ever waited for one of this reader's calls. */
  boolean hasClientReads() {
    return hasClientReads;
  }

  /** Returns whether any replica of {@code extent} is in this node's region. */
  public boolean isLocal(ExtentLocation extent) {
    for (Replica replica : extent.getPlacement().getReplicasList()) {
      if (topology.isInLocalRegion(replica.getNodeId())) {
        return true;
      }
    }
    return false;
  }

  private HedgePolicy getHedgePolicy(
      ExtentLocation extent, List<ByteRange> ranges, ReadPriority priority) {
    return health.getHedgePolicy(extent.getRegion(), getCallKind(extent, ranges, priority));
  }

  private CallKind getCallKind(
      ExtentLocation extent, List<ByteRange> ranges, ReadPriority priority) {
    if (priority == ReadPriority.BACKGROUND) {
      return isLocal(extent) ? CallKind.LOCAL_BACKGROUND : CallKind.REMOTE_BACKGROUND;
    }
    if (isLocal(extent)) {
      return CallKind.LOCAL;
    }
    return Placements.sumLengths(ranges) <= SMALL_READ_BYTES
        ? CallKind.REMOTE_SMALL
        : CallKind.REMOTE;
  }
}

package io.homeward.gateway.relay;

import io.homeward.common.Futures;
import io.homeward.common.PayloadAllocator;
import io.homeward.common.Scheduler;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.encryption.ContentCipher;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.gateway.read.SourceReader;
import io.homeward.objectapi.ContentDigester;
import io.homeward.protocol.encryption.KeystreamRange;
import io.homeward.protocol.gateway.DigestRequest;
import io.homeward.protocol.gateway.DigestResponse;
import io.homeward.protocol.gateway.RelayAppendRequest;
import io.homeward.protocol.gateway.RelayAppendResponse;
import io.homeward.protocol.gateway.ReplicaOutcome;
import io.homeward.protocol.gateway.SourceBytes;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.storage.ExtentReader;
import io.homeward.storage.StorageClient;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Works on this region's disks for the gateways of other regions. An upload's bytes then cross the
 * link once instead of once per replica, and a copy's bytes not at all. The caller keeps the
 * session and sends the commit, so a relay that fails or stalls can never change an object.
 */
public final class Relay {
  public static final RpcMethod<RelayAppendRequest, RelayAppendResponse> APPEND =
      new RpcMethod<>(
          700,
          "gateway.append",
          Callers.GATEWAYS,
          RelayAppendRequest.parser(),
          RelayAppendResponse.parser());
  public static final RpcMethod<DigestRequest, DigestResponse> DIGEST =
      new RpcMethod<>(
          701, "gateway.digest", Callers.GATEWAYS, DigestRequest.parser(), DigestResponse.parser());

  /** Shorter than the caller's timeout, so that the caller learns which replica is silent. */
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(10);

  /** Each holds at most 1 MiB, from its read until its replicas have answered. */
  private static final int MAX_RUNNING_CHUNK_COPIES = 32;

  /** Each holds the read-ahead of one stream. */
  private static final int MAX_RUNNING_DIGESTS = 64;

  private final Scheduler scheduler;
  private final RelayQueue chunkCopies;
  private final RelayQueue digests;
  private final StorageClient storage;
  private final SourceReader sources;

  /** Completes when an extent's latest append was sent. Reads may finish out of order. */
  private final Map<Long, CompletableFuture<?>> lastSendsByExtentId = new HashMap<>();

  private Relay(RpcClient rpc, SourceReader sources) {
    scheduler = rpc.getScheduler();
    chunkCopies = new RelayQueue(scheduler, MAX_RUNNING_CHUNK_COPIES);
    digests = new RelayQueue(scheduler, MAX_RUNNING_DIGESTS);
    storage = new StorageClient(rpc);
    this.sources = sources;
  }

  /** Serves relay calls on the scheduler of {@code rpc}. Call it once per gateway node. */
  public static void register(
      RpcServer server, RpcClient rpc, ExtentReader reader, ExtentCatalogClient catalog) {
    var relay = new Relay(rpc, new SourceReader(reader, catalog));
    server.registerWithPayload(
        APPEND,
        rpc.getScheduler(),
        (_, request) -> relay.handleAppend(request).thenApply(Envelope::of));
    server.register(DIGEST, rpc.getScheduler(), (_, request) -> relay.handleDigest(request));
  }

  private CompletableFuture<RelayAppendResponse> handleAppend(
      Envelope<RelayAppendRequest> envelope) {
    RelayAppendRequest request = envelope.message();
    if (!request.hasSource()) {
      return appendBytes(request, envelope.payload());
    }
    long extentId = request.getExtent().getExtentId();
    var sent = new CompletableFuture<Void>();
    CompletableFuture<?> previousSend =
        Objects.requireNonNullElse(
            lastSendsByExtentId.put(extentId, sent), CompletableFuture.completedFuture(null));
    sent.thenRun(() -> lastSendsByExtentId.remove(extentId, sent));
    return chunkCopies
        .submit(request, () -> copyChunk(request, previousSend, sent))
        .thenApply(
            response -> {
              if (response.isPresent()) {
                return response.get();
              }
              previousSend.thenRunAsync(() -> sent.complete(null), scheduler);
              return RelayAppendResponse.newBuilder()
                  .setIsOverloaded(request.getAllowsRefusal())
                  .build();
            });
  }

  /** Appends after {@code previousSend}, and then completes {@code sent}. */
  private CompletableFuture<RelayAppendResponse> copyChunk(
      RelayAppendRequest request, CompletableFuture<?> previousSend, CompletableFuture<Void> sent) {
    CompletableFuture<ByteBuf> read =
        CompletableFuture.completedFuture(request.getSource()).thenCompose(this::readSource);
    return previousSend
        .thenCompose(_ -> read)
        .handle(
            (bytes, failure) ->
                failure == null
                    ? appendBytes(request, bytes)
                    : CompletableFuture.completedFuture(RelayAppendResponse.getDefaultInstance()))
        .whenComplete((_, _) -> sent.complete(null))
        .thenCompose(response -> response);
  }

  private CompletableFuture<RelayAppendResponse> appendBytes(
      RelayAppendRequest request, ByteBuf bytes) {
    TrafficClass trafficClass =
        request.getIsSmall() ? TrafficClass.SMALL_WRITE : TrafficClass.WRITE;
    var options = new CallOptions(trafficClass, APPEND_TIMEOUT);
    List<CompletableFuture<ReplicaOutcome>> outcomes =
        storage.append(request.getExtent(), request.getOffset(), bytes, options).stream()
            .map(
                append ->
                    append
                        .thenApply(
                            response -> ReplicaOutcome.newBuilder().setResponse(response).build())
                        .exceptionally(_ -> ReplicaOutcome.getDefaultInstance()))
            .toList();
    return Futures.collectAll(outcomes)
        .thenApply(all -> RelayAppendResponse.newBuilder().addAllOutcomes(all).build());
  }

  private CompletableFuture<ByteBuf> readSource(SourceBytes source) {
    int length = Math.toIntExact(FragmentCursor.sumLengths(source.getFragmentsList()));
    ByteBuf bytes = PayloadAllocator.INSTANCE.directBuffer(length);
    return sources
        .consumePlaintext(source, bytes::writeBytes, () -> true)
        .thenRun(() -> encryptCopy(source, bytes))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                bytes.release();
              }
            })
        .thenApply(_ -> bytes);
  }

  private CompletableFuture<DigestResponse> handleDigest(DigestRequest request) {
    long arrivalNanos = scheduler.getNanoTime();
    return digests
        .submit(request, () -> computeDigests(request, arrivalNanos))
        .thenApply(
            response -> {
              if (response.isEmpty() && request.getTimeoutMillis() == 0) {
                // Such a caller would take the absent digests for the result.
                throw Failures.createRelayOverloaded();
              }
              return response.orElse(DigestResponse.newBuilder().setIsOverloaded(true).build());
            });
  }

  /** Stops reading once the caller has timed out. */
  private CompletableFuture<DigestResponse> computeDigests(
      DigestRequest request, long arrivalNanos) {
    var digester = new ContentDigester(request.getChecksumAlgorithm());
    long timeoutNanos = Duration.ofMillis(request.getTimeoutMillis()).toNanos();
    return sources
        .consumePlaintext(
            request.getSource(),
            digester::update,
            () -> timeoutNanos == 0 || scheduler.getNanoTime() - arrivalNanos < timeoutNanos)
        .thenApply(_ -> finishDigests(digester));
  }

  public static DigestResponse finishDigests(ContentDigester digester) {
    return DigestResponse.newBuilder()
        .setMd5(digester.finishMd5())
        .setChecksum(digester.finishChecksum())
        .build();
  }

  private static void encryptCopy(SourceBytes source, ByteBuf plaintext) {
    if (source.hasTargetKeystream()) {
      KeystreamRange target = source.getTargetKeystream();
      new ContentCipher(target.getKey()).transformInPlace(target.getPosition(), plaintext);
    }
  }
}

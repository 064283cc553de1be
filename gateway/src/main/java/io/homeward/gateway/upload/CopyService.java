package io.homeward.gateway.upload;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.encryption.KeystreamCursor;
import io.homeward.gateway.placement.NodeStatus;
import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.gateway.read.SourceReader;
import io.homeward.gateway.read.VersionReader;
import io.homeward.gateway.relay.Relay;
import io.homeward.gateway.upload.Upload.Committer;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ContentDigester;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.gateway.DigestRequest;
import io.homeward.protocol.gateway.DigestResponse;
import io.homeward.protocol.gateway.SourceBytes;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.TrafficClass;
import io.homeward.storage.ExtentStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Copies bytes into a new object or part, since a range has only one owner. What a large source has
 * in another region is copied within that region, by relays.
 */
public final class CopyService {
  /** Smaller sources are fetched, which takes about as many round trips. */
  private static final long MIN_RELAYED_BYTES = 1 << 20;

  private static final int MAX_DIGEST_ATTEMPT_COUNT = 3;
  private static final Duration BASE_DIGEST_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_DIGEST_BYTES_PER_SECOND = 20 << 20;

  /** For bytes in other regions: about the share of reads on the slowest link that is paced. */
  private static final long MIN_REMOTE_DIGEST_BYTES_PER_SECOND = 128 << 10;

  private final GatewayContext context;
  private final RegionSelector regions;
  private final UploadService uploads;
  private final SourceReader sources;

  public CopyService(
      GatewayContext context, RegionSelector regions, UploadService uploads, SourceReader sources) {
    this.context = context;
    this.regions = regions;
    this.uploads = uploads;
    this.sources = sources;
  }

  public <T> CompletableFuture<T> copyBytes(
      VersionReader source,
      BucketAccess access,
      String key,
      boolean isLaterPart,
      ChecksumAlgorithm algorithm,
      Committer<T> committer) {
    long size = source.getSpan().orElseThrow().length();
    boolean mayUseRelays =
        size >= MIN_RELAYED_BYTES
            && FragmentCursor.sumLengths(source.getLookup().getFragmentsList()) == size;
    CompletableFuture<Void> located =
        mayUseRelays
            ? access.deadline().limitRead(source.locateAllExtents())
            : CompletableFuture.completedFuture(null);
    return located.thenCompose(
        _ -> startCopy(source, mayUseRelays, access, key, isLaterPart, algorithm, committer));
  }

  private <T> CompletableFuture<T> startCopy(
      VersionReader source,
      boolean mayUseRelays,
      BucketAccess access,
      String key,
      boolean isLaterPart,
      ChecksumAlgorithm algorithm,
      Committer<T> committer) {
    long size = source.getSpan().orElseThrow().length();
    LookupResult lookup = source.getLookup();
    RegionStatus localRegion = regions.getRegion(context.region());
    CopyPlan plan = CopyPlan.create(lookup, access.bucket(), regions, localRegion);
    boolean usesRelays = mayUseRelays && !plan.listRelayRegions().isEmpty();
    if (usesRelays) {
      // A missing key fails here, before an upload exists that would have to be aborted.
      source.listKeystreams(0, size);
    }
    Supplier<RegionStatus> destination =
        usesRelays && plan.countBytesOutside(localRegion) == size
            ? trackRegion(plan.findMainRegion())
            : () -> regions.selectRegion(access.bucket());
    return uploads
        .beginUpload(access, key, destination, size, isLaterPart, committer)
        .thenCompose(
            upload -> {
              UploadBody body = upload.getBody();
              body.markAsCopy();
              return Failures.translate(
                      usesRelays
                          ? copySegments(plan, source, algorithm, body)
                          : copyThroughGateway(source, size, algorithm, body))
                  .whenComplete(
                      (_, failure) -> {
                        if (failure != null) {
                          upload.abort();
                        }
                      })
                  .thenCompose(digests -> upload.commit(digests.getMd5(), digests.getChecksum()));
            });
  }

  /** Returns a supplier of the current status of {@code region}. */
  private Supplier<RegionStatus> trackRegion(RegionStatus region) {
    return () -> regions.getRegion(region.getName());
  }

  private static CompletableFuture<DigestResponse> copyThroughGateway(
      VersionReader source, long size, ChecksumAlgorithm algorithm, UploadBody body) {
    var digester = new ContentDigester(algorithm);
    return AsyncLoops.repeatWhile(
            () -> body.getSize() < size,
            () ->
                source
                    .read()
                    .thenCompose(
                        bytes -> {
                          digester.update(bytes);
                          return body.writeBytes(bytes);
                        })
                    .thenRun(body.getDeadline()::checkClientConnected))
        .thenApply(_ -> Relay.finishDigests(digester));
  }

  private CompletableFuture<DigestResponse> copySegments(
      CopyPlan plan, VersionReader source, ChecksumAlgorithm algorithm, UploadBody body) {
    CompletableFuture<DigestResponse> digests = getDigests(plan, source, algorithm, body).copy();
    // A failure of either ends the other.
    digests.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            body.onFailed(Failures.translate(failure));
          }
        });
    body.getStored()
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                digests.completeExceptionally(failure);
              }
            });
    failWhenCutOff(body, plan.listRelayRegions());
    Iterator<CopyPlan.Segment> segments = plan.segments().iterator();
    return AsyncLoops.repeatWhile(
            segments::hasNext,
            () -> {
              CopyPlan.Segment segment = segments.next();
              return segment.region().isLocal()
                  ? copyLocalSegment(segment, source, body)
                  : copyRelayedSegment(segment, source, body);
            })
        .thenCompose(_ -> digests);
  }

  private void failWhenCutOff(UploadBody body, List<RegionStatus> relayRegions) {
    Futures.pollUntilDone(
        context.getScheduler(),
        body.getStored(),
        Deadlines.SOURCE_REGION_WAIT.minus(body.getDeadline().getTimeSinceLastByte()),
        () -> {
          if (relayRegions.stream()
              .anyMatch(region -> context.health().isRegionSilent(region.getName()))) {
            body.onFailed(Failures.createSourceUnreachable());
          }
        });
  }

  private CompletableFuture<Void> copyLocalSegment(
      CopyPlan.Segment segment, VersionReader source, UploadBody body) {
    var keystreams =
        new KeystreamCursor(
            source.listKeystreams(body.getSize(), FragmentCursor.sumLengths(segment.fragments())));
    ExtentStream stream =
        sources.openStream(
            segment.fragments(), source.getLookup().getLocationsList(), body.getFlowId());
    return AsyncLoops.repeatWhile(
            stream::hasNext,
            () ->
                stream
                    .readNext()
                    .thenApply(keystreams::decryptBytes)
                    .thenCompose(body::writeBytes)
                    .thenRun(body.getDeadline()::checkClientConnected))
        .whenComplete((_, _) -> stream.close());
  }

  private CompletableFuture<Void> copyRelayedSegment(
      CopyPlan.Segment segment, VersionReader source, UploadBody body) {
    long endOffset = body.getSize() + FragmentCursor.sumLengths(segment.fragments());
    var cursor = new FragmentCursor(segment.fragments());
    return AsyncLoops.repeatWhile(
        () -> body.getSize() < endOffset,
        () ->
            body.writeSource(
                    describeSource(
                        cursor.takeBytes(UploadBody.CHUNK_BYTES), source, body.getSize()),
                    trackRegion(segment.region()))
                .thenRun(body.getDeadline()::checkClientConnected));
  }

  /**
   * Reuses the digests of a whole single-part object whose ETag is its MD5. Otherwise one relay
   * must read every byte, so it is one in the region with most of them.
   */
  private CompletableFuture<DigestResponse> getDigests(
      CopyPlan plan, VersionReader source, ChecksumAlgorithm algorithm, UploadBody body) {
    LookupResult lookup = source.getLookup();
    long size = FragmentCursor.sumLengths(lookup.getFragmentsList());
    ObjectInfo info = lookup.getInfo();
    boolean needsChecksum = algorithm != ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE;
    if (size == info.getSize()
        && info.getPartCount() == 0
        && info.getEncryption() != EncryptionKind.ENCRYPTION_KIND_CUSTOMER
        && (!needsChecksum || algorithm == info.getChecksum().getAlgorithm())) {
      return CompletableFuture.completedFuture(
          DigestResponse.newBuilder()
              .setMd5(info.getMd5())
              .setChecksum(needsChecksum ? info.getChecksum() : Checksum.getDefaultInstance())
              .build());
    }
    RegionStatus region = plan.findMainRegion();
    DigestRequest.Builder request =
        DigestRequest.newBuilder()
            .setSource(describeSource(lookup.getFragmentsList(), source, 0))
            .setChecksumAlgorithm(algorithm);
    Duration timeout =
        BASE_DIGEST_TIMEOUT.plusSeconds(
            size / MIN_DIGEST_BYTES_PER_SECOND
                + plan.countBytesOutside(region) / MIN_REMOTE_DIGEST_BYTES_PER_SECOND);
    if (context.clusterView().getSnapshot().featureVersion() >= FeatureVersion.V5) {
      request.setTimeoutMillis(timeout.toMillis());
    }
    return requestDigests(trackRegion(region), request.build(), timeout, body, new HashSet<>())
        .thenApply(
            response -> {
              if (response.getIsOverloaded()) {
                throw Failures.createRelayOverloaded();
              }
              return response;
            });
  }

  /**
   * Calls a relay outside {@code calledRelays}, and another one if it fails or is reported down.
   */
  private CompletableFuture<DigestResponse> requestDigests(
      Supplier<RegionStatus> region,
      DigestRequest request,
      Duration timeout,
      UploadBody body,
      Set<NodeStatus> calledRelays) {
    List<NodeStatus> relays =
        region.get().getGatewayNodes().stream()
            .filter(node -> !calledRelays.contains(node))
            .toList();
    if (relays.isEmpty()
        || calledRelays.size() == MAX_DIGEST_ATTEMPT_COUNT
        || body.getStored().isDone()) {
      return CompletableFuture.failedFuture(Failures.createSourceUnreachable());
    }
    NodeStatus relay = relays.get(context.random().nextInt(relays.size()));
    calledRelays.add(relay);
    CompletableFuture<DigestResponse> call =
        context
            .rpc()
            .call(
                relay.getId(), Relay.DIGEST, request, new CallOptions(TrafficClass.WRITE, timeout));
    Futures.pollUntilDone(
        context.getScheduler(),
        call,
        Deadlines.CHECK_INTERVAL,
        () -> {
          if (context.health().isDown(relay.getId())) {
            call.completeExceptionally(
                new RpcException(
                    RpcException.Reason.CONNECTION_LOST,
                    "nodeId=%d is down".formatted(relay.getId())));
          }
        });
    return call.exceptionallyCompose(
        failure -> {
          if (!RpcException.isUnanswered(failure)) {
            return CompletableFuture.failedFuture(failure);
          }
          body.getDeadline().checkClientConnected();
          return requestDigests(region, request, timeout, body, calledRelays);
        });
  }

  /** {@code fragments} start at {@code spanPosition} of the copied bytes. */
  private static SourceBytes describeSource(
      List<Fragment> fragments, VersionReader reader, long spanPosition) {
    SourceBytes.Builder source =
        SourceBytes.newBuilder()
            .addAllFragments(fragments)
            .addAllSourceKeystreams(
                reader.listKeystreams(spanPosition, FragmentCursor.sumLengths(fragments)));
    Set<Long> extentIds = fragments.stream().map(Fragment::getExtentId).collect(Collectors.toSet());
    for (ExtentLocation location : reader.getLookup().getLocationsList()) {
      if (extentIds.contains(location.getExtentId())) {
        source.addLocations(location);
      }
    }
    return source.build();
  }
}

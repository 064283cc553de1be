package io.homeward.gateway.upload;

import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.placement.NodeStatus;
import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.gateway.read.VersionReader;
import io.homeward.gateway.relay.Relay;
import io.homeward.gateway.upload.Upload.Committer;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ContentDigester;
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
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies bytes into a new object or part, since a range has only one owner. A large source in
 * another region is copied within that region, by relays.
 */
public final class CopyService {
  /** Smaller sources are fetched, which takes about as many round trips. */
  private static final long MIN_RELAYED_BYTES = 1 << 20;

  private static final Duration BASE_DIGEST_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_DIGEST_BYTES_PER_SECOND = 20 << 20;

  private final GatewayContext context;
  private final RegionSelector regions;
  private final UploadService uploads;

  public CopyService(GatewayContext context, RegionSelector regions, UploadService uploads) {
    this.context = context;
    this.regions = regions;
    this.uploads = uploads;
  }

  public <T> CompletableFuture<T> copyBytes(
      VersionReader source,
      BucketAccess access,
      boolean isLaterPart,
      ChecksumAlgorithm algorithm,
      Committer<T> committer) {
    long size = source.getSpan().orElseThrow().length();
    RegionStatus sourceRegion = findRelayRegion(source.getLookup(), size, access);
    Supplier<RegionStatus> destination =
        sourceRegion == null
            ? () -> regions.selectRegion(access.bucket())
            : () -> regions.getRegion(sourceRegion.getName());
    Function<UploadBody, CompletableFuture<DigestResponse>> transferBytes =
        sourceRegion == null
            ? body -> copyThroughGateway(source, size, algorithm, body)
            : body -> copyThroughRelays(source.getLookup(), size, algorithm, sourceRegion, body);
    return uploads
        .beginUpload(access, destination, size, isLaterPart, committer)
        .thenApply(
            upload -> {
              upload.getBody().markAsCopy();
              return upload;
            })
        .thenCompose(
            upload ->
                Failures.translate(transferBytes.apply(upload.getBody()))
                    .whenComplete(
                        (_, failure) -> {
                          if (failure != null) {
                            upload.abort();
                          }
                        })
                    .thenCompose(
                        digests -> upload.commit(digests.getMd5(), digests.getChecksum())));
  }

  /** Returns the source's region, if it is another one and the copy can be made there. */
  private @Nullable RegionStatus findRelayRegion(
      LookupResult lookup, long size, BucketAccess access) {
    if (size < MIN_RELAYED_BYTES
        || lookup.getLocationsCount() == 0
        || FragmentCursor.sumLengths(lookup.getFragmentsList()) != size) {
      return null;
    }
    RegionStatus region = regions.getRegion(lookup.getLocations(0).getRegion());
    boolean isAllowed =
        !access.bucket().getShipHomeFirst()
            || region.getName().equals(access.bucket().getHomeRegion());
    boolean isUsable = region.canHoldExtents() && !region.getGatewayNodes().isEmpty();
    return isAllowed && isUsable && !region.isLocal() ? region : null;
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

  private CompletableFuture<DigestResponse> copyThroughRelays(
      LookupResult lookup,
      long size,
      ChecksumAlgorithm algorithm,
      RegionStatus region,
      UploadBody body) {
    CompletableFuture<DigestResponse> digests = getDigests(lookup, size, algorithm, region).copy();
    Futures.pollUntilDone(
        context.getScheduler(),
        body.getStored(),
        Deadlines.SOURCE_REGION_WAIT.minus(body.getDeadline().getTimeSinceLastByte()),
        () -> {
          if (context.health().isRegionSilent(region.getName())) {
            body.onFailed(Failures.createSourceUnreachable());
          }
        });
    body.getStored()
        .exceptionally(
            failure -> {
              digests.completeExceptionally(failure);
              return null;
            });
    var cursor = new FragmentCursor(lookup.getFragmentsList());
    return AsyncLoops.repeatWhile(
            () -> body.getSize() < size && !digests.isCompletedExceptionally(),
            () ->
                body.writeSource(describeSource(cursor.takeBytes(UploadBody.CHUNK_BYTES), lookup))
                    .thenRun(body.getDeadline()::checkClientConnected))
        .thenCompose(_ -> digests);
  }

  /** Reuses the digests of a whole single-part object, and otherwise has a relay compute them. */
  private CompletableFuture<DigestResponse> getDigests(
      LookupResult lookup, long size, ChecksumAlgorithm algorithm, RegionStatus region) {
    ObjectInfo info = lookup.getInfo();
    boolean needsChecksum = algorithm != ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE;
    if (size == info.getSize()
        && info.getPartCount() == 0
        && (!needsChecksum || algorithm == info.getChecksum().getAlgorithm())) {
      return CompletableFuture.completedFuture(
          DigestResponse.newBuilder()
              .setMd5(info.getMd5())
              .setChecksum(needsChecksum ? info.getChecksum() : Checksum.getDefaultInstance())
              .build());
    }
    List<NodeStatus> relays = region.getGatewayNodes();
    if (relays.isEmpty()) {
      return CompletableFuture.failedFuture(Failures.createSourceUnreachable());
    }
    DigestRequest request =
        DigestRequest.newBuilder()
            .setSource(describeSource(lookup.getFragmentsList(), lookup))
            .setChecksumAlgorithm(algorithm)
            .build();
    Duration timeout = BASE_DIGEST_TIMEOUT.plusSeconds(size / MIN_DIGEST_BYTES_PER_SECOND);
    return context
        .rpc()
        .call(
            relays.get(context.random().nextInt(relays.size())).getId(),
            Relay.DIGEST,
            request,
            new CallOptions(TrafficClass.WRITE, timeout));
  }

  private static SourceBytes describeSource(List<Fragment> fragments, LookupResult lookup) {
    SourceBytes.Builder source = SourceBytes.newBuilder().addAllFragments(fragments);
    for (ExtentLocation location : lookup.getLocationsList()) {
      if (fragments.stream().anyMatch(each -> each.getExtentId() == location.getExtentId())) {
        source.addLocations(location);
      }
    }
    return source.build();
  }
}

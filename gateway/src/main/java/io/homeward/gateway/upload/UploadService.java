package io.homeward.gateway.upload;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.IndexSpace;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.load.FlowId;
import io.homeward.gateway.common.BufferBudget;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewayMetrics;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.IndexAccess;
import io.homeward.gateway.common.LinkRequests;
import io.homeward.gateway.encryption.ContentKey;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.placement.RegionStatus;
import io.homeward.gateway.read.SourceReader;
import io.homeward.gateway.session.ChunkWriter;
import io.homeward.gateway.session.HomeSessions;
import io.homeward.gateway.upload.Upload.Committer;
import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts a gateway's uploads and other writes, and keeps sessions and extents ready for them. */
public final class UploadService {
  private final GatewayContext context;
  private final GatewayMetrics metrics;

  /** Records nothing, since a transfer is no client's upload. */
  private final GatewayMetrics transferMetrics =
      GatewayMetrics.register(new CompositeMeterRegistry());

  private final IndexAccess indexAccess;
  private final RegionSelector regions;
  private final BufferBudget buffers;
  private final Admission admission;
  private final HomeSessions sessions;
  private final UploadMover mover;
  private boolean isInService = true;

  public UploadService(
      GatewaySettings settings,
      GatewayContext context,
      IndexClient index,
      IndexAccess indexAccess,
      ExtentCatalogClient catalog,
      RegionSelector regions,
      SourceReader sources) {
    mover = new UploadMover(this, sources, regions);
    this.context = context;
    this.indexAccess = indexAccess;
    this.regions = regions;
    var gatewayMetrics = GatewayMetrics.register(context.meters());
    metrics = gatewayMetrics;
    buffers = context.memory().uploadBuffers();
    admission = new Admission(settings, context, metrics, buffers);
    sessions =
        new HomeSessions(
            context,
            catalog,
            index,
            session -> {
              var writer = new ChunkWriter(settings, context, gatewayMetrics, index, session);
              writer.getExtents(regions.selectNearestRegion());
              return writer;
            });
  }

  /** Admits an upload whose bytes go to the region that {@code destination} names at the time. */
  public <T> CompletableFuture<Upload<T>> beginUpload(
      BucketAccess access,
      String key,
      Supplier<RegionStatus> destination,
      long maxSize,
      boolean isLaterPart,
      Committer<T> committer) {
    return beginUpload(
        access,
        key,
        destination,
        maxSize,
        isLaterPart,
        /* isCiphertext= */ false,
        () -> context.keys().createKey(access),
        metrics,
        committer);
  }

  /** Like {@link #beginUpload}, for bytes that are stored already. Ciphertext stays unchanged. */
  public <T> CompletableFuture<Upload<T>> beginTransfer(
      BucketAccess access,
      String key,
      Supplier<RegionStatus> destination,
      long size,
      boolean isCiphertext,
      BiFunction<ContentKeys, BucketAccess, @Nullable ContentKey> createKey,
      Committer<T> committer) {
    return beginUpload(
        access,
        key,
        destination,
        size,
        /* isLaterPart= */ false,
        isCiphertext,
        () -> createKey.apply(context.keys(), access),
        transferMetrics,
        committer);
  }

  private <T> CompletableFuture<Upload<T>> beginUpload(
      BucketAccess access,
      String key,
      Supplier<RegionStatus> destination,
      long maxSize,
      boolean isLaterPart,
      boolean isCiphertext,
      Supplier<@Nullable ContentKey> createKey,
      GatewayMetrics uploadMetrics,
      Committer<T> committer) {
    if (!isInService) {
      return CompletableFuture.failedFuture(
          Failures.createUnavailable(
              "This gateway in region %s is being removed.".formatted(context.region())));
    }
    long startNanos = context.getNanoTime();
    return checkIndexSpace(access)
        .thenCompose(_ -> admission.admitUpload(destination.get(), maxSize, isLaterPart))
        .thenCompose(
            _ ->
                sessions.awaitWriter(
                    access.bucket().getHomeRegion(),
                    findShardId(access.bucket(), key),
                    access.deadline()))
        .thenApply(
            writer -> {
              uploadMetrics.admissionWait().record(context.getNanoTime() - startNanos, NANOSECONDS);
              access.deadline().endAdmission();
              ContentKey contentKey = isCiphertext ? null : createKey.get();
              FlowId flowId = FlowId.create(access.getAccessKeyId(), maxSize);
              RegionStatus region = destination.get();
              LinkRequests.Request linkRequest =
                  region.isLocal() ? null : admission.admitToLink(region, flowId);
              var body =
                  new UploadBody(
                      writer,
                      buffers,
                      destination,
                      maxSize,
                      access.deadline(),
                      flowId,
                      linkRequest,
                      contentKey);
              return new Upload<>(
                  context,
                  uploadMetrics,
                  indexAccess,
                  writer.getSession(),
                  access,
                  key,
                  body,
                  committer,
                  mover);
            });
  }

  /** Fails with {@code SLOW_DOWN} if the bucket's index has no room for more rows. */
  public CompletableFuture<Void> checkIndexSpace(BucketAccess access) {
    String homeRegion = access.bucket().getHomeRegion();
    if (!IndexSpace.isFull(context.clusterView().getSnapshot(), context.health(), homeRegion)) {
      return CompletableFuture.completedFuture(null);
    }
    metrics.refusedUploads().increment();
    return CompletableFuture.failedFuture(Failures.createIndexFull(homeRegion));
  }

  /** Runs an index write that hands over no ranges. {@code write} receives the session id. */
  public <T> CompletableFuture<T> callInSession(
      BucketAccess access, BiFunction<Long, BucketRef, CompletableFuture<T>> write) {
    return indexAccess.call(
        access,
        bucket ->
            sessions
                .awaitWriter(bucket.homeRegion(), OptionalInt.empty(), access.deadline())
                .thenApply(ChunkWriter::getSession)
                .thenCompose(
                    session -> session.watchForExpiry(write.apply(session.getId(), bucket))));
  }

  /**
   * Returns how long the small uploads for {@code homeRegion} have just waited for nearby nodes.
   */
  public long getAppendDelayNanos(String homeRegion) {
    return sessions.getAppendDelayNanos(homeRegion);
  }

  /** Does the periodic work, and returns the homes for which an upload would start at once. */
  public List<String> maintainSessions(ClusterSnapshot snapshot, List<String> homeRegions) {
    isInService =
        regions.getRegion(context.region()).isActive()
            && snapshot
                .findNode(context.nodeId())
                .filter(node -> node.getState() != NodeState.NODE_STATE_REMOVED)
                .isPresent();
    sessions.maintainSessions();
    RegionStatus nearest = regions.selectNearestRegion();
    List<String> preparedHomes = new ArrayList<>();
    if (isInService) {
      for (String homeRegion : homeRegions) {
        ChunkWriter writer = sessions.findWriter(homeRegion);
        if (writer != null && writer.getExtents(nearest).hasStandby()) {
          preparedHomes.add(homeRegion);
        }
      }
      snapshot.getBuckets().stream().filter(Bucket::getShipHomeFirst).forEach(this::prepareExtents);
      // The uploads that wait for a failover need no further round trips for a session.
      snapshot.getBuckets().stream()
          .filter(Standbys::hasStandby)
          .map(Standbys::getStandby)
          .forEach(this::prepareExtents);
    }
    return nearest.getFillRatio() < GatewaySettings.NEW_UPLOAD_WATERMARK
        ? preparedHomes
        : List.of();
  }

  public CompletableFuture<Void> closeSessions() {
    return sessions.closeAll();
  }

  private void prepareExtents(Bucket bucket) {
    ChunkWriter writer = sessions.findWriter(bucket.getHomeRegion());
    if (writer != null) {
      writer.getExtents(regions.selectRegion(bucket));
    }
  }

  private OptionalInt findShardId(Bucket bucket, String key) {
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    var reference = new BucketRef(bucket.getId(), bucket.getHomeRegion(), snapshot.getVersion());
    return snapshot.getShards(bucket.getHomeRegion()).isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(KeyHash.getShardId(snapshot, reference, key));
  }
}

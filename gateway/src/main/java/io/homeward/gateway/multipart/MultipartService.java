package io.homeward.gateway.multipart;

import com.google.common.hash.Hashing;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.NearbyInspection;
import io.homeward.gateway.upload.Committers;
import io.homeward.gateway.upload.Upload.Committer;
import io.homeward.gateway.upload.Upload.Content;
import io.homeward.gateway.upload.UploadService;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.gateway.AddPartExtentsRequest;
import io.homeward.protocol.gateway.InspectPartExtentsRequest;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.storage.InspectReplicasResponse;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.client.PendingWrite;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Commits parts and completes uploads. The parts of one upload may pass any gateways of a region,
 * so these all use the {@link PartDirectory} of one of them, which the upload's hash selects.
 */
public final class MultipartService {
  private static final CallOptions ADD_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(5));
  private static final CallOptions INSPECT_OPTIONS =
      new CallOptions(TrafficClass.CONTROL, NearbyInspection.TIMEOUT.plusMillis(50));

  private final GatewayContext context;
  private final IndexClient index;
  private final UploadService uploads;

  public MultipartService(GatewayContext context, IndexClient index, UploadService uploads) {
    this.context = context;
    this.index = index;
    this.uploads = uploads;
  }

  public Committer<PartInfo> createPartCommitter(String key, String uploadId, int partNumber) {
    Committer<PartInfo> committer = Committers.forPart(index, key, uploadId, partNumber);
    return new Committer<>() {
      @Override
      public PendingWrite<PartInfo> submitWrite(long sessionId, BucketRef bucket, Content content) {
        addPartExtents(hashUpload(bucket.bucketId(), key, uploadId), content);
        return committer.submitWrite(sessionId, bucket, content);
      }

      @Override
      public CompletableFuture<Void> checkTarget(BucketRef bucket) {
        return checkUploadExists(bucket, key, uploadId);
      }
    };
  }

  public CompletableFuture<ObjectInfo> completeUpload(
      BucketAccess access, String key, UploadCompletion completion) {
    long expiryNanos = context.getNanoTime() + NearbyInspection.MAX_UNVERIFIED_AGE_NANOS;
    return inspectParts(hashUpload(access.bucket().getId(), key, completion.getUploadId()))
        .thenCompose(
            replicas ->
                uploads.callInSession(
                    access,
                    (sessionId, bucket) -> {
                      boolean isRecent = context.getNanoTime() - expiryNanos <= 0;
                      return index
                          .completeUpload(
                              sessionId,
                              bucket,
                              key,
                              context.keys().addLoadedKeys(completion),
                              isRecent ? replicas : List.of())
                          .thenApply(info -> VersionNames.addName(bucket.bucketId(), key, info));
                    }));
  }

  private void addPartExtents(long uploadHash, Content content) {
    var request =
        AddPartExtentsRequest.newBuilder()
            .setUploadHash(uploadHash)
            .addAllExtents(content.listNearbyExtents().get())
            .build();
    findDirectoryNodeId(uploadHash)
        .ifPresent(
            nodeId -> context.rpc().call(nodeId, PartDirectory.ADD_EXTENTS, request, ADD_OPTIONS));
  }

  /** An upload does not follow its bucket to another home. The commit handles other failures. */
  private CompletableFuture<Void> checkUploadExists(BucketRef bucket, String key, String uploadId) {
    return index
        .listParts(bucket, ListPartsRequest.newBuilder().setKey(key).setUploadId(uploadId).build())
        .<Void>thenApply(_ -> null)
        .exceptionallyCompose(
            failure ->
                Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_NO_SUCH_UPLOAD)
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<List<ReplicaInfo>> inspectParts(long uploadHash) {
    Optional<Integer> nodeId = findDirectoryNodeId(uploadHash);
    if (nodeId.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    var request = InspectPartExtentsRequest.newBuilder().setUploadHash(uploadHash).build();
    return context
        .rpc()
        .call(nodeId.get(), PartDirectory.INSPECT_EXTENTS, request, INSPECT_OPTIONS)
        .thenApply(InspectReplicasResponse::getReplicasList)
        .exceptionally(_ -> List.of());
  }

  /** Uses rendezvous hashing, so a gateway's failure moves only its own uploads. */
  private Optional<Integer> findDirectoryNodeId(long uploadHash) {
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    return snapshot.getActiveNodes(context.region(), Role.ROLE_GATEWAY).stream()
        .map(Node::getId)
        .filter(nodeId -> !context.health().isDown(nodeId))
        .max(
            Comparator.comparingInt(
                nodeId -> Hashing.murmur3_32_fixed(nodeId).hashLong(uploadHash).asInt()));
  }

  private static long hashUpload(long bucketId, String key, String uploadId) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(bucketId)
        .putUnencodedChars(key)
        .putUnencodedChars(uploadId)
        .hash()
        .asLong();
  }
}

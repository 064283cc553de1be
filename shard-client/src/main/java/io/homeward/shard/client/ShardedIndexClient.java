package io.homeward.shard.client;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.WaitStage;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.AbortUpload;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.CompleteUpload;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.QueryResult;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexQueue;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.api.PackedObjects;
import io.homeward.shard.client.routing.IndexRouter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Turns a gateway's operations into the writes and queries of shards. */
public final class ShardedIndexClient implements IndexClient {
  private final IndexRouter router;
  private final Counter unavailableWriteCounter;
  private final Timer linkWait;
  private final Map<Integer, ShardWriter> writersByShardId = new TreeMap<>();
  private int rotationIndex;

  public ShardedIndexClient(IndexRouter router, MeterRegistry meters) {
    this.router = router;
    linkWait = WaitStage.LINK.register(meters);
    unavailableWriteCounter =
        Counter.builder("homeward.index.writes.unavailable")
            .description("Index writes that ended without an answer from their shard")
            .register(meters);
    router.getClusterView().addListener(router.getScheduler(), this::openReadConnections);
    router.getScheduler().execute(() -> openReadConnections(getSnapshot()));
  }

  @Override
  public PendingWrite<ObjectInfo> putObject(
      long sessionId, BucketRef bucket, PutObject put, Duration elapsed) {
    checkFragments(put.getFragmentsList(), put.getInfo().getSize());
    Write.Builder write = createWrite(sessionId, bucket).setPutObject(put);
    return mapAnswer(
        submitWrite(bucket, put.getKey(), write, elapsed),
        result ->
            put.getInfo().toBuilder()
                .setVersion(result.getVersion())
                .setHasVersionId(result.getHasVersionId())
                .setIsDateAmbiguous(result.getIsDateAmbiguous())
                .setLastModifiedMillis(result.getModifiedMillis())
                .build());
  }

  @Override
  public CompletableFuture<List<DeleteOutcome>> submitDeletes(
      long sessionId, BucketRef bucket, List<DeleteObject> objects) {
    Map<Integer, List<Integer>> indexesByShardId = new TreeMap<>();
    for (int index = 0; index < objects.size(); index++) {
      int shardId = KeyHash.getShardId(getSnapshot(), bucket, objects.get(index).getKey());
      indexesByShardId.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(index);
    }
    List<DeleteOutcome> outcomes =
        new ArrayList<>(
            Collections.nCopies(
                objects.size(), new DeleteOutcome(IndexStatus.INDEX_STATUS_UNAVAILABLE)));
    List<CompletableFuture<Void>> deletions = new ArrayList<>();
    for (List<Integer> indexes : indexesByShardId.values()) {
      Write.Builder write = createWrite(sessionId, bucket);
      indexes.forEach(index -> write.getDeleteObjectsBuilder().addObjects(objects.get(index)));
      deletions.add(
          submitWrite(bucket, objects.get(indexes.getFirst()).getKey(), write)
              .answer()
              .thenApply(ShardedIndexClient::getDeleteOutcomes)
              .exceptionally(
                  failure ->
                      Collections.nCopies(indexes.size(), new DeleteOutcome(getStatus(failure))))
              .thenAccept(
                  shardOutcomes -> {
                    for (int i = 0; i < indexes.size(); i++) {
                      outcomes.set(indexes.get(i), shardOutcomes.get(i));
                    }
                  }));
    }
    return Futures.collectAll(deletions).thenApply(_ -> outcomes);
  }

  @Override
  public CompletableFuture<ObjectInfo> putTags(long sessionId, BucketRef bucket, PutTags put) {
    return submitWrite(bucket, put.getKey(), createWrite(sessionId, bucket).setPutTags(put))
        .answer()
        .thenApply(
            result ->
                ObjectInfo.newBuilder()
                    .setVersion(result.getVersion())
                    .setHasVersionId(result.getHasVersionId())
                    .build());
  }

  @Override
  public CompletableFuture<UploadInfo> createUpload(
      long sessionId, BucketRef bucket, UploadInfo upload) {
    return submitWrite(
            bucket, upload.getKey(), createWrite(sessionId, bucket).setCreateUpload(upload))
        .answer()
        .thenApply(
            result ->
                upload.toBuilder()
                    .clearUploadIdSuffix()
                    .setUploadId(result.getUploadId())
                    .setInitiatedMillis(result.getModifiedMillis())
                    .build());
  }

  @Override
  public PendingWrite<PartInfo> putPart(
      long sessionId, BucketRef bucket, PutPart put, Duration elapsed) {
    checkFragments(put.getFragmentsList(), put.getPart().getSize());
    return mapAnswer(
        submitWrite(bucket, put.getKey(), createWrite(sessionId, bucket).setPutPart(put), elapsed),
        result ->
            put.getPart().toBuilder().setLastModifiedMillis(result.getModifiedMillis()).build());
  }

  @Override
  public CompletableFuture<ObjectInfo> completeUpload(
      long sessionId,
      BucketRef bucket,
      String key,
      UploadCompletion completion,
      List<ReplicaInfo> inspectedReplicas) {
    var complete = CompleteUpload.newBuilder().setKey(key).setCompletion(completion);
    complete.addAllInspectedReplicas(inspectedReplicas).getCompletionBuilder().setIsStrict(true);
    complete.setRequiresHome(
        bucket.mapEntry().getShipHomeFirst()
            && getSnapshot().featureVersion() >= FeatureVersion.V5);
    return submitWrite(bucket, key, createWrite(sessionId, bucket).setCompleteUpload(complete))
        .answer()
        .thenApply(CommandResult::getCompletedObject);
  }

  @Override
  public CompletableFuture<Void> abortUpload(
      long sessionId, BucketRef bucket, String key, String uploadId) {
    var abort = AbortUpload.newBuilder().setKey(key).setUploadId(uploadId);
    return submitWrite(bucket, key, createWrite(sessionId, bucket).setAbortUpload(abort))
        .answer()
        .thenApply(_ -> null);
  }

  @Override
  public void endSession(String homeRegion, long sessionId) {
    for (Shard shard : getSnapshot().getShards(homeRegion)) {
      ShardWriter writer = writersByShardId.get(shard.getId());
      if (writer != null) {
        writer.endSession(sessionId);
      }
    }
  }

  @Override
  public CompletableFuture<Envelope<LookupResult>> lookUpObject(
      BucketRef bucket, LookupRequest request) {
    int shardId = KeyHash.getShardId(getSnapshot(), bucket, request.getKey());
    return router
        .runQueryWithPayload(
            shardId, createQuery(bucket).setLookup(request), createDeadlineNanos(bucket))
        .thenApply(response -> new Envelope<>(response.message().getLookup(), response.payload()));
  }

  @Override
  public CompletableFuture<Void> confirmAccess(BucketRef bucket) {
    // No object has the empty key.
    Query.Builder query = createQuery(bucket).setLookup(LookupRequest.getDefaultInstance());
    return router
        .runQuery(selectShardId(bucket.homeRegion()), query, createDeadlineNanos(bucket))
        .<Void>thenApply(_ -> null)
        .exceptionallyCompose(
            failure ->
                getStatus(failure) == IndexStatus.INDEX_STATUS_NO_SUCH_KEY
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<PartPage> listParts(BucketRef bucket, ListPartsRequest request) {
    int shardId = KeyHash.getShardId(getSnapshot(), bucket, request.getKey());
    return router
        .runQuery(shardId, createQuery(bucket).setListParts(request), createDeadlineNanos(bucket))
        .thenApply(QueryResult::getParts);
  }

  @Override
  public CompletableFuture<ListPage> listObjects(BucketRef bucket, ListQuery query) {
    return listPage(bucket, ScanRequest.newBuilder().setQuery(query));
  }

  @Override
  public CompletableFuture<ListPage> listVersions(BucketRef bucket, ListQuery query) {
    return listPage(bucket, ScanRequest.newBuilder().setQuery(query).setListsVersions(true));
  }

  @Override
  public CompletableFuture<ListPage> listUploads(BucketRef bucket, ListQuery query) {
    return listPage(bucket, ScanRequest.newBuilder().setQuery(query).setListsUploads(true));
  }

  @Override
  public CompletableFuture<AwaitedPage> readAwaitedPage(
      int shardId, long bucketId, AwaitedPageRequest request) {
    return router.readAwaitedPage(shardId, bucketId, request);
  }

  @Override
  public long getQueueDelayNanos(String homeRegion, IndexQueue queue) {
    return router
        .getQueueDelays(homeRegion)
        .getMeter(queue)
        .getNanos(router.getScheduler().getNanoTime());
  }

  @Override
  public long getWriteDelayNanos(int shardId) {
    return router.getWriteDelayNanos(shardId);
  }

  @Override
  public boolean hasAnyShardAnsweredWithin(String homeRegion, Duration age) {
    return getSnapshot().getShards(homeRegion).stream()
        .anyMatch(shard -> hasAnsweredWithin(shard.getId(), age));
  }

  @Override
  public boolean lacksBucketLease(String homeRegion) {
    return getSnapshot().getShards(homeRegion).stream()
        .filter(shard -> hasAnsweredWithin(shard.getId(), Deadlines.UNREACHABLE_SILENCE))
        .allMatch(shard -> router.lacksBucketLease(shard.getId()));
  }

  @Override
  public boolean hasAnsweredWithin(int shardId, Duration age) {
    return router.hasAnsweredWithin(shardId, age);
  }

  @Override
  public void pollShards(String homeRegion) {
    getSnapshot().getShards(homeRegion).forEach(shard -> router.pollShard(shard.getId()));
  }

  /** Returns the next shard in rotation, and skips those that are silent unless all are. */
  private int selectShardId(String homeRegion) {
    List<Shard> shards = getSnapshot().getShards(homeRegion);
    int shardId = 0;
    for (int attempt = 0; attempt <= shards.size(); attempt++) {
      shardId = shards.get(Math.floorMod(rotationIndex++, shards.size())).getId();
      if (router.hasAnsweredWithin(shardId, Deadlines.MAX_START_WAIT)) {
        break;
      }
    }
    return shardId;
  }

  /** The shards' leaders take turns at merging. */
  private CompletableFuture<ListPage> listPage(BucketRef bucket, ScanRequest.Builder scan) {
    int shardId = selectShardId(bucket.homeRegion());
    return router
        .runQuery(
            shardId,
            createQuery(bucket).setList(scan.setPacksObjects(true)),
            createDeadlineNanos(bucket))
        .exceptionallyCompose(
            failure -> CompletableFuture.failedFuture(nameSilentShard(bucket, failure)))
        .thenApply(
            result ->
                result.getPage().toBuilder()
                    .addAllObjects(PackedObjects.decodeObjects(result.getPackedObjects()))
                    .build());
  }

  /** A merge that waits for another shard times out with its caller, and so cannot name it. */
  private Throwable nameSilentShard(BucketRef bucket, Throwable failure) {
    if (Futures.unwrap(failure) instanceof IndexException e
        && e.getStatus() == IndexStatus.INDEX_STATUS_UNAVAILABLE) {
      for (Shard shard : getSnapshot().getShards(bucket.homeRegion())) {
        if (!hasAnsweredWithin(shard.getId(), Deadlines.MAX_START_WAIT)) {
          return IndexException.createShardTimeout(shard.getId());
        }
      }
    }
    return failure;
  }

  private PendingWrite<CommandResult> submitWrite(
      BucketRef bucket, String key, Write.Builder write) {
    return submitWrite(bucket, key, write, Duration.ZERO);
  }

  private PendingWrite<CommandResult> submitWrite(
      BucketRef bucket, String key, Write.Builder write, Duration elapsed) {
    return writersByShardId
        .computeIfAbsent(
            KeyHash.getShardId(getSnapshot(), bucket, key),
            shardId -> new ShardWriter(router, shardId, unavailableWriteCounter, linkWait))
        .submitWrite(bucket, write, elapsed);
  }

  private void openReadConnections(ClusterSnapshot snapshot) {
    for (Shard shard : snapshot.getShards()) {
      for (int nodeId : shard.getPlacement().getVoterNodeIdsList()) {
        router.getRpcClient().keepConnected(nodeId, TrafficClass.READ);
      }
    }
  }

  private long createDeadlineNanos(BucketRef bucket) {
    return bucket.getCallDeadlineNanos(router.getScheduler().getNanoTime());
  }

  private ClusterSnapshot getSnapshot() {
    return router.getClusterView().getSnapshot();
  }

  private Write.Builder createWrite(long sessionId, BucketRef bucket) {
    Write.Builder write = Write.newBuilder();
    if (getSnapshot().featureVersion() >= FeatureVersion.V5) {
      write.setFeatureVersion(getSnapshot().featureVersion());
    }
    if (bucket.requester().getSerializedSize() > 0) {
      write.setRequester(bucket.requester());
    }
    return write
        .setSessionId(sessionId)
        .setTracksDates(true)
        .setMinimumDateMillis(
            getSnapshot()
                .findBucket(bucket.bucketId())
                .map(Bucket::getMinimumDateMillis)
                .orElse(0L))
        .setBucketId(bucket.bucketId())
        .setMapVersion(bucket.mapVersion())
        .setPrincipalId(bucket.principalId());
  }

  private static Query.Builder createQuery(BucketRef bucket) {
    return Query.newBuilder()
        .setBucketId(bucket.bucketId())
        .setMapVersion(bucket.mapVersion())
        .setPrincipalId(bucket.principalId());
  }

  /** An empty fragment would share its owner row with the next range of the extent. */
  private static void checkFragments(List<Fragment> fragments, long size) {
    long totalLength = 0;
    for (Fragment fragment : fragments) {
      if (fragment.getLength() <= 0) {
        throw new IllegalArgumentException("A fragment has length=" + fragment.getLength());
      }
      totalLength += fragment.getLength();
    }
    if (totalLength != size) {
      throw new IllegalArgumentException(
          "The fragments have totalLength=%d, but size=%d".formatted(totalLength, size));
    }
  }

  private static List<DeleteOutcome> getDeleteOutcomes(CommandResult result) {
    return IntStream.range(0, result.getDeleteStatusesCount())
        .mapToObj(
            index ->
                result.getDeleteResultsCount() == 0
                    ? new DeleteOutcome(result.getDeleteStatuses(index))
                    : new DeleteOutcome(
                        result.getDeleteStatuses(index), result.getDeleteResults(index)))
        .toList();
  }

  private static IndexStatus getStatus(Throwable failure) {
    return Futures.unwrap(failure) instanceof IndexException refusal
        ? refusal.getStatus()
        : IndexStatus.INDEX_STATUS_UNAVAILABLE;
  }

  private static <T> PendingWrite<T> mapAnswer(
      PendingWrite<CommandResult> write, Function<CommandResult, T> mapper) {
    return new PendingWrite<>(write.answer().thenApply(mapper), write.resolution());
  }
}

package io.homeward.gateway.upload;

import com.google.common.collect.Lists;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.VersionAccess;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.Deletion;
import io.homeward.objectapi.DeletionResult;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.DeleteResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.client.DeleteOutcome;
import io.homeward.shard.client.IndexClient;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Deletes keys and versions, with one index write for many keys of a shard. */
public record DeleteService(GatewayContext context, IndexClient index, UploadService uploads) {
  /** A shard applies a write without interruption, so commits wait for at most this many keys. */
  private static final int MAX_KEYS_PER_WRITE = 128;

  private record WriteOutcome(long bucketId, List<DeleteOutcome> keyOutcomes) {}

  /** Returns the outcomes in the order of {@code deletions}. */
  public List<CompletableFuture<DeletionResult>> deleteObjects(
      BucketAccess access, List<Deletion> deletions) {
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    var bucket =
        new BucketRef(
            access.bucket().getId(), access.bucket().getHomeRegion(), snapshot.getVersion());
    if (snapshot.isRegionLost(bucket.homeRegion())) {
      return Collections.nCopies(
          deletions.size(),
          CompletableFuture.failedFuture(Failures.createHomeLost(bucket.homeRegion())));
    }
    Map<Integer, List<Integer>> indexesByShardId =
        IntStream.range(0, deletions.size())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    i -> KeyHash.getShardId(snapshot, bucket, deletions.get(i).key())));
    Map<Integer, CompletableFuture<DeletionResult>> outcomesByIndex = new TreeMap<>();
    for (Map.Entry<Integer, List<Integer>> group : indexesByShardId.entrySet()) {
      int shardId = group.getKey();
      for (List<Integer> indexes : Lists.partition(group.getValue(), MAX_KEYS_PER_WRITE)) {
        CompletableFuture<WriteOutcome> write =
            submitWrite(access, shardId, Lists.transform(indexes, deletions::get));
        for (int i = 0; i < indexes.size(); i++) {
          int position = i;
          Deletion deletion = deletions.get(indexes.get(i));
          outcomesByIndex.put(
              indexes.get(i),
              Failures.translate(
                  write.thenCompose(
                      outcome ->
                          finishDeletion(
                              access,
                              shardId,
                              deletion,
                              outcome.bucketId(),
                              outcome.keyOutcomes().get(position)))));
        }
      }
    }
    return List.copyOf(outcomesByIndex.values());
  }

  /**
   * After a failover the keys of one write belong to several shards, and some may be closed still.
   */
  private CompletableFuture<DeletionResult> finishDeletion(
      BucketAccess access, int shardId, Deletion deletion, long bucketId, DeleteOutcome outcome) {
    return outcome.status() == IndexStatus.INDEX_STATUS_BUCKET_CLOSED
        ? submitWrite(access, shardId, List.of(deletion))
            .thenApply(
                repeated ->
                    describeOutcome(
                        shardId, repeated.bucketId(), deletion, repeated.keyOutcomes().getFirst()))
        : CompletableFuture.completedFuture(describeOutcome(shardId, bucketId, deletion, outcome));
  }

  private CompletableFuture<WriteOutcome> submitWrite(
      BucketAccess access, int shardId, List<Deletion> deletions) {
    var versions = new VersionAccess(context);
    return uploads.callInSession(
        access,
        (sessionId, bucket) ->
            index
                .submitDeletes(
                    sessionId,
                    bucket,
                    deletions.stream().map(each -> createDelete(versions, bucket, each)).toList())
                .thenApply(
                    outcomes ->
                        new WriteOutcome(bucket.bucketId(), checkWriteStatus(shardId, outcomes))));
  }

  private static DeleteObject createDelete(
      VersionAccess versions, BucketRef bucket, Deletion deletion) {
    DeleteObject.Builder delete =
        DeleteObject.newBuilder()
            .setKey(deletion.key())
            .setCondition(versions.limitCondition(deletion.condition()));
    VersionAccess.resolveName(bucket, deletion.key(), deletion.versionName())
        .ifPresent(
            versionId ->
                delete
                    .setVersionId(versionId)
                    .setRequiresUnversionedBucket(deletion.requiresUnversionedBucket()));
    return delete.build();
  }

  private static DeletionResult describeOutcome(
      int shardId, long bucketId, Deletion deletion, DeleteOutcome outcome) {
    checkStatus(shardId, outcome.status());
    DeleteResult result = outcome.result();
    if (!deletion.versionName().isEmpty() || !result.getIsDeleteMarker()) {
      return new DeletionResult(deletion.versionName(), result.getIsDeleteMarker());
    }
    return new DeletionResult(
        result.getHasVersionId()
            ? VersionNames.formatNumber(bucketId, deletion.key(), result.getVersion())
            : VersionNames.NULL,
        /* isDeleteMarker= */ true);
  }

  /** Throws the refusal of a whole write, so that a stale map or an expired session is noticed. */
  private static List<DeleteOutcome> checkWriteStatus(int shardId, List<DeleteOutcome> outcomes) {
    IndexStatus firstStatus = outcomes.getFirst().status();
    if (outcomes.stream().allMatch(outcome -> outcome.status() == firstStatus)) {
      checkStatus(shardId, firstStatus);
    }
    return outcomes;
  }

  /** The index gives only a status for each key, but the client needs a message. */
  private static void checkStatus(int shardId, IndexStatus status) {
    String description =
        switch (status) {
          case INDEX_STATUS_OK -> "";
          case INDEX_STATUS_NO_SUCH_KEY -> "The key does not exist";
          case INDEX_STATUS_NO_SUCH_VERSION -> "The version does not exist";
          case INDEX_STATUS_BUCKET_VERSIONED ->
              "Deleting a version of a versioned bucket needs action=delete-version";
          case INDEX_STATUS_PRECONDITION_FAILED -> "The object's ETag does not match the condition";
          case INDEX_STATUS_SOURCE_CHANGED -> "The key lacks the version that the condition names";
          case INDEX_STATUS_OVERLOADED -> "The key's index shard is overloaded";
          default ->
              "Index shard %d did not confirm the deletion: status=%s".formatted(shardId, status);
        };
    IndexException.checkStatus(status, description);
  }
}

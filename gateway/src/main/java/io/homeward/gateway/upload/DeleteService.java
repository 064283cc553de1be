package io.homeward.gateway.upload;

import com.google.common.collect.Lists;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.Deletion;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.client.IndexClient;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Deletes keys, with one index write for many keys of a shard. */
public record DeleteService(GatewayContext context, IndexClient index, UploadService uploads) {
  /** A shard applies a write without interruption, so commits wait for at most this many keys. */
  private static final int MAX_KEYS_PER_WRITE = 128;

  /** Returns the outcomes in the order of {@code deletions}. */
  public List<CompletableFuture<Void>> deleteObjects(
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
    Map<Integer, CompletableFuture<Void>> outcomesByIndex = new TreeMap<>();
    for (List<Integer> shardIndexes : indexesByShardId.values()) {
      for (List<Integer> indexes : Lists.partition(shardIndexes, MAX_KEYS_PER_WRITE)) {
        CompletableFuture<List<IndexStatus>> statuses =
            submitWrite(access, Lists.transform(indexes, deletions::get));
        for (int i = 0; i < indexes.size(); i++) {
          int position = i;
          outcomesByIndex.put(
              indexes.get(i),
              Failures.translate(statuses.thenAccept(all -> checkStatus(all.get(position)))));
        }
      }
    }
    return List.copyOf(outcomesByIndex.values());
  }

  private CompletableFuture<List<IndexStatus>> submitWrite(
      BucketAccess access, List<Deletion> deletions) {
    List<DeleteObject> objects =
        deletions.stream()
            .map(
                each ->
                    DeleteObject.newBuilder()
                        .setKey(each.key())
                        .setCondition(each.condition())
                        .build())
            .toList();
    return uploads.callInSession(
        access,
        (sessionId, bucket) ->
            index
                .deleteObjects(sessionId, bucket, objects)
                .thenApply(DeleteService::checkWriteStatus));
  }

  /** Throws the refusal of a whole write, so that a stale map or an expired session is noticed. */
  private static List<IndexStatus> checkWriteStatus(List<IndexStatus> statuses) {
    if (statuses.stream().allMatch(statuses.getFirst()::equals)) {
      checkStatus(statuses.getFirst());
    }
    return statuses;
  }

  /** The index gives only a status for each key, but the client needs a message. */
  private static void checkStatus(IndexStatus status) {
    String description =
        switch (status) {
          case INDEX_STATUS_OK -> "";
          case INDEX_STATUS_NO_SUCH_KEY -> "The key does not exist";
          case INDEX_STATUS_PRECONDITION_FAILED -> "The object's ETag does not match the condition";
          case INDEX_STATUS_OVERLOADED -> "The key's index shard is overloaded";
          default -> "The key's index shard did not confirm the deletion: status=" + status;
        };
    IndexException.checkStatus(status, description);
  }
}

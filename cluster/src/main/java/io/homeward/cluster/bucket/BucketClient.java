package io.homeward.cluster.bucket;

import io.homeward.cluster.ClusterException;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import io.homeward.protocol.object.Tag;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Changes the buckets in the cluster map. After a success, this node's {@link ClusterView} has the
 * change. Any thread may call. Futures complete on any thread, and fail with a {@link
 * ClusterException}.
 */
public interface BucketClient {
  /**
   * Returns a client that runs {@code precondition}, on any thread, against each version of the map
   * before it proposes a change. An exception from it fails the change. A proposal applies only to
   * that version, so it cannot follow a change that began after the precondition stopped holding.
   */
  BucketClient withPrecondition(Consumer<ClusterMapOrBuilder> precondition);

  /**
   * Runs {@code request} with a client whose calls fail with {@code UNAVAILABLE} after {@code
   * timeout}, or later while the link is congested. No proposal applies afterwards.
   */
  <T> CompletableFuture<T> runWithin(
      Duration timeout, Function<BucketClient, CompletableFuture<T>> request);

  /**
   * Creates a bucket. An empty {@code homeRegion} selects the map's default. It raises the minimum
   * map version of all shards, so that a request whose host names the new bucket is not served with
   * an older map. A shard that does not answer delays the creation, but does not fail it.
   */
  CompletableFuture<Bucket> createBucket(String name, String homeRegion, List<Tag> tags);

  default CompletableFuture<Bucket> createBucket(String name, String homeRegion) {
    return createBucket(name, homeRegion, List.of());
  }

  /** Deletes an empty bucket, or fails with {@code BUCKET_NOT_EMPTY}. */
  CompletableFuture<Void> deleteBucket(String name);

  CompletableFuture<Void> setShipHomeFirst(String name, boolean isEnabled);

  /**
   * Returns the bucket from this node's map, once the shards of its home refuse every map in which
   * it has an older CORS document, policy or settings, and have those settings.
   */
  CompletableFuture<Bucket> confirmDocuments(String name);

  /** Like {@link #setPolicy}, for the CORS document. */
  CompletableFuture<Void> setCors(String name, String corsXml);

  /**
   * Replaces the policy document. An empty string removes it. Like a key revocation, it raises the
   * shards' minimum map version, and fails with {@code UNAVAILABLE} if a shard of the bucket does
   * not answer.
   */
  CompletableFuture<Void> setPolicy(String name, String policyJson);

  /**
   * Applies {@code change} to the settings that the bucket's shards evaluate, and completes once
   * all of them have logged the result. After {@code UNAVAILABLE} it may still take effect, because
   * the map's leader finishes it. Needs feature version 4.
   */
  CompletableFuture<Void> changeSettings(String name, Consumer<BucketSettings.Builder> change);
}

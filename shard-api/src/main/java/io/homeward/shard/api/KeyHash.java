package io.homeward.shard.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.homeward.cluster.view.ClusterSnapshot;

/** Assigns keys to shards. The function is part of the stored format. */
public final class KeyHash {
  private KeyHash() {}

  public static int getShardId(ClusterSnapshot snapshot, BucketRef bucket, String key) {
    int hash =
        Hashing.murmur3_32_fixed(Long.hashCode(bucket.bucketId())).hashString(key, UTF_8).asInt();
    return snapshot.getShardForHash(bucket.homeRegion(), hash).getId();
  }
}

package io.homeward.relocation.placement;

import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.ReplicaKey;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a {@link PlacementRecord} for each of a node's relocated replicas. Operations take effect
 * in the order of their calls, and their futures complete on any thread.
 */
public interface PlacementStore {
  /** Completes once {@code record} is durable. */
  CompletableFuture<Void> saveRecord(ReplicaKey key, PlacementRecord record);

  CompletableFuture<Optional<PlacementRecord>> findRecord(ReplicaKey key);

  /** Returns up to {@code limit} keys. Repeated calls cycle through all of them. */
  CompletableFuture<List<ReplicaKey>> listNextKeys(int limit);

  CompletableFuture<Void> deleteRecords(List<ReplicaKey> keys);
}

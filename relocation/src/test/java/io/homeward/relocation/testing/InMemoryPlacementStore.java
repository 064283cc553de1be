package io.homeward.relocation.testing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.placement.PlacementStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A {@link PlacementStore} for single-threaded tests. */
public final class InMemoryPlacementStore implements PlacementStore {
  private final Map<ReplicaKey, PlacementRecord> records = new LinkedHashMap<>();

  @Override
  public CompletableFuture<Void> saveRecord(ReplicaKey key, PlacementRecord record) {
    records.put(key, record);
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Optional<PlacementRecord>> findRecord(ReplicaKey key) {
    return completedFuture(Optional.ofNullable(records.get(key)));
  }

  @Override
  public CompletableFuture<List<ReplicaKey>> listNextKeys(int limit) {
    List<ReplicaKey> keys = records.keySet().stream().limit(limit).toList();
    keys.forEach(key -> records.put(key, Objects.requireNonNull(records.remove(key))));
    return completedFuture(keys);
  }

  @Override
  public CompletableFuture<Void> deleteRecords(List<ReplicaKey> keys) {
    keys.forEach(records::remove);
    return completedFuture(null);
  }
}

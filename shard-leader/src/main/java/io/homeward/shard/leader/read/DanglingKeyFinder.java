package io.homeward.shard.leader.read;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.state.ObjectFragments;
import io.homeward.shard.state.StoredVersion;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the objects that refer to an extent that does not exist, or to a released range. Only lost
 * commits cause them: a lost registration, or a lost delete whose release took effect. It also
 * finds those that a forced failover has left without their last parts.
 */
public record DanglingKeyFinder(ShardLoop loop, ReplicatedGroup<?, ?> group) {
  public CompletableFuture<FoundKeys> scanPage(ByteString cursor) {
    return group
        .readInBackground(ReadSize.MANY_ROWS, store -> ObjectFragments.readPage(store, cursor))
        .thenCompose(
            page ->
                loop.createCatalogClient()
                    .findDeadFragments(
                        page.versions().stream()
                            .flatMap(each -> each.fragments().stream())
                            .toList())
                    .thenCompose(dead -> confirmKeys(page, dead)));
  }

  /** A version that was destroyed during the check has released its ranges regularly. */
  private CompletableFuture<FoundKeys> confirmKeys(ObjectFragments page, Set<Fragment> dead) {
    ClusterSnapshot snapshot = loop.router().getClusterView().getSnapshot();
    // A standby's parts are still on their way.
    Predicate<StoredVersion> isDangling =
        version ->
            version.fragments().stream().anyMatch(dead::contains)
                || (version.lacksParts()
                    && snapshot.findBucket(version.key().getBucketId()).isPresent());
    return group.readInBackground(
        ReadSize.MANY_ROWS,
        store ->
            FoundKeys.newBuilder()
                .setNextCursor(page.nextCursor())
                .addAllKeys(
                    page.versions().stream()
                        .filter(isDangling)
                        .filter(version -> version.exists(store))
                        .map(StoredVersion::key)
                        .toList())
                .build());
  }
}

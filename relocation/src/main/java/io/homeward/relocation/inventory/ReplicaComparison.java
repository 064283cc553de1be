package io.homeward.relocation.inventory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ListReferences;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.extents.ReplicaReference;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ListReplicasResponse;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.InterimReplicaIds;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Compares the replicas on one node with those that one shard refers to, a page at a time.
 *
 * <p>The order of the reads makes the findings safe. A replica id is logged before its first write,
 * so a replica that was listed <em>before</em> a linearizable read that lacks it is retired. A
 * replica is synced before a row requires it, so one that is absent <em>after</em> that read is
 * missing, or has been retired since, which makes a report of it harmless.
 */
public final class ReplicaComparison {
  /**
   * The findings of one page.
   *
   * @param retired on the node, but no row refers to them
   * @param defective required by a row, but absent, short or corrupt
   * @param unresolvedKeys on the node and in no placement, but from before a resume, which may have
   *     lost their swap
   * @param interimKeys interim replicas on the node that no row refers to
   * @param pendingPlacements of the pending extents that have a replica on the node
   * @param tailExtentIds whose replica on the node holds bytes past the sealed length, which no
   *     scheduled rewrite removes
   */
  public record Findings(
      int referenceCount,
      List<ReplicaInfo> retired,
      List<ReplicaReference> defective,
      List<ReplicaKey> unresolvedKeys,
      List<ReplicaKey> interimKeys,
      List<PlacementRecord> pendingPlacements,
      List<Long> tailExtentIds) {}

  private static final int PAGE_SIZE = 128;
  private static final Comparator<ReplicaKey> KEY_ORDER =
      Comparator.comparingLong(ReplicaKey::getExtentId).thenComparingLong(ReplicaKey::getReplicaId);

  private final StorageClient storage;
  private final ShardRouter router;
  private final int nodeId;
  private final int shardId;
  private final boolean verifiesBlocks;

  /** With {@code verifiesBlocks}, the node reads and checks every block of every replica. */
  public ReplicaComparison(
      StorageClient storage, ShardRouter router, int nodeId, int shardId, boolean verifiesBlocks) {
    this.storage = storage;
    this.router = router;
    this.nodeId = nodeId;
    this.shardId = shardId;
    this.verifiesBlocks = verifiesBlocks;
  }

  /** Passes each page's findings to {@code handler}, and waits for it before the next page. */
  public CompletableFuture<Void> run(Function<Findings, CompletableFuture<Void>> handler) {
    var done = new CompletableFuture<Void>();
    continueAfter(Placements.createKey(ExtentIds.create(shardId, 0), 0), handler, done);
    return done;
  }

  private void continueAfter(
      ReplicaKey cursor,
      Function<Findings, CompletableFuture<Void>> handler,
      CompletableFuture<Void> done) {
    comparePage(cursor, handler)
        .whenComplete(
            (pageEnd, failure) -> {
              if (failure != null) {
                done.completeExceptionally(failure);
              } else if (pageEnd.equals(getShardEnd())) {
                done.complete(null);
              } else {
                continueAfter(pageEnd, handler, done);
              }
            });
  }

  /** Returns the last key that the page covers. */
  private CompletableFuture<ReplicaKey> comparePage(
      ReplicaKey cursor, Function<Findings, CompletableFuture<Void>> handler) {
    var listReplicas = ListReplicasRequest.newBuilder().setStartAfter(cursor).setLimit(PAGE_SIZE);
    var listReferences =
        ListReferences.newBuilder().setNodeId(nodeId).setStartAfter(cursor).setLimit(PAGE_SIZE);
    CatalogRequest request = CatalogRequest.newBuilder().setListReferences(listReferences).build();
    return storage
        .listReplicas(nodeId, listReplicas.build())
        .thenCompose(
            disk ->
                router
                    .callCatalog(shardId, request)
                    .thenCompose(
                        index -> {
                          ReplicaKey end = getPageEnd(disk, index);
                          return compare(disk, index, end).thenCompose(handler).thenApply(_ -> end);
                        }));
  }

  private ReplicaKey getPageEnd(ListReplicasResponse disk, CatalogResponse index) {
    ReplicaKey end = getShardEnd();
    if (disk.getHasMore() && isAtOrBefore(disk.getReplicasList().getLast().getKey(), end)) {
      end = disk.getReplicasList().getLast().getKey();
    }
    if (index.getHasMore() && isAtOrBefore(index.getReferencesList().getLast().getKey(), end)) {
      end = index.getReferencesList().getLast().getKey();
    }
    return end;
  }

  private CompletableFuture<Findings> compare(
      ListReplicasResponse disk, CatalogResponse index, ReplicaKey end) {
    List<ReplicaReference> references =
        index.getReferencesList().stream()
            .filter(each -> isAtOrBefore(each.getKey(), end))
            .toList();
    Map<ReplicaKey, ReplicaReference> referencesByKey =
        Maps.uniqueIndex(references, ReplicaReference::getKey);
    List<ReplicaInfo> retired =
        disk.getReplicasList().stream()
            .filter(replica -> isAtOrBefore(replica.getKey(), end))
            .filter(replica -> !referencesByKey.containsKey(replica.getKey()))
            .filter(replica -> replica.getKey().getReplicaId() < index.getNextNumber())
            .toList();
    List<ReplicaKey> keys =
        disk.getReplicasList().stream()
            .map(ReplicaInfo::getKey)
            .filter(key -> isAtOrBefore(key, end))
            .toList();
    List<ReplicaKey> unresolvedKeys =
        keys.stream()
            .filter(key -> ExtentIds.predatesResume(key.getReplicaId(), index.getNextNumber()))
            .filter(
                key ->
                    !isRequiredByPlacement(
                        referencesByKey.getOrDefault(key, ReplicaReference.getDefaultInstance())))
            .toList();
    List<ReplicaReference> suspects =
        listDefective(references, verifiesBlocks ? List.of() : disk.getReplicasList());
    List<ReplicaKey> interimKeys =
        keys.stream()
            .filter(key -> InterimReplicaIds.isInterim(key.getReplicaId()))
            .filter(key -> !referencesByKey.containsKey(key))
            .toList();
    List<PlacementRecord> pendingPlacements =
        keys.stream()
            .map(key -> referencesByKey.getOrDefault(key, ReplicaReference.getDefaultInstance()))
            .filter(ReplicaReference::hasPendingPlacement)
            .map(ReplicaReference::getPendingPlacement)
            .toList();
    CompletableFuture<List<ReplicaInfo>> inspected =
        suspects.isEmpty()
            ? completedFuture(List.of())
            : storage.inspectReplicas(
                nodeId, suspects.stream().map(ReplicaReference::getKey).toList(), verifiesBlocks);
    return inspected.thenApply(
        found ->
            new Findings(
                references.size(),
                retired,
                listDefective(suspects, found),
                unresolvedKeys,
                interimKeys,
                pendingPlacements,
                listTailExtentIds(disk.getReplicasList(), referencesByKey)));
  }

  private static List<Long> listTailExtentIds(
      List<ReplicaInfo> replicas, Map<ReplicaKey, ReplicaReference> referencesByKey) {
    return replicas.stream()
        .filter(
            replica -> {
              ReplicaReference reference = referencesByKey.get(replica.getKey());
              return reference != null
                  && reference.getNeedsTailReport()
                  && replica.getLength() > reference.getRequiredLength();
            })
        .map(replica -> replica.getKey().getExtentId())
        .toList();
  }

  private static boolean isRequiredByPlacement(ReplicaReference reference) {
    return reference.getRequiredLength() > 0 && !reference.getIsInHomePrefix();
  }

  private static List<ReplicaReference> listDefective(
      List<ReplicaReference> references, List<ReplicaInfo> replicas) {
    Map<ReplicaKey, ReplicaInfo> replicasByKey = Maps.uniqueIndex(replicas, ReplicaInfo::getKey);
    return references.stream()
        .filter(reference -> reference.getRequiredLength() > 0)
        .filter(
            reference -> {
              ReplicaInfo replica = replicasByKey.get(reference.getKey());
              return replica == null
                  || replica.getCorrupt()
                  || replica.getLength() < reference.getRequiredLength();
            })
        .toList();
  }

  private ReplicaKey getShardEnd() {
    return Placements.createKey(ExtentIds.create(shardId + 1, 0), 0);
  }

  private static boolean isAtOrBefore(ReplicaKey key, ReplicaKey end) {
    return KEY_ORDER.compare(key, end) <= 0;
  }
}

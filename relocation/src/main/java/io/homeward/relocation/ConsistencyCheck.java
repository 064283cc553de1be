package io.homeward.relocation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.net.UrlEscapers;
import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ListExtents;
import io.homeward.protocol.index.FoundKey;
import io.homeward.protocol.storage.Replica;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.inventory.ReplicaComparison;
import io.homeward.relocation.inventory.ReplicaComparison.Findings;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.ReplicaSpread;
import io.homeward.shard.client.ExtentPages;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One run of fsck, which changes nothing. It compares every node with every shard, and then judges
 * every extent row by the replicas that were found defective, and every object by the extent rows.
 */
final class ConsistencyCheck {
  /** A retired replica is a leak only if it outlasts its regular deletion. */
  private static final Duration LEAK_RECHECK_DELAY = Duration.ofSeconds(5);

  private static final int MAX_PROBLEM_COUNT = 100;
  private static final int OPEN_EXTENTS_PER_ROUND = 32;

  private final ClusterSnapshot snapshot;
  private final ClusterHealth health;
  private final Scheduler scheduler;
  private final StorageClient storage;
  private final ShardRouter router;
  private final boolean verifiesBlocks;
  private final Set<ReplicaKey> defectiveKeys = new HashSet<>();
  private final Set<String> unreachable = new TreeSet<>();
  private final List<String> problems = new ArrayList<>();

  /** Kept apart from {@link #problems}, so that they displace no report of missing data. */
  private final List<String> spreadProblems = new ArrayList<>();

  private long checkedReplicaCount;
  private long missingExtentCount;
  private long unrecordedExtentCount;
  private long danglingObjectCount;
  private long underReplicatedExtentCount;
  private long concentratedPlacementCount;
  private long leakedReplicaCount;
  private long leakedBytes;

  ConsistencyCheck(
      ClusterSnapshot snapshot,
      ClusterHealth health,
      Scheduler scheduler,
      StorageClient storage,
      ShardRouter router,
      boolean verifiesBlocks) {
    this.snapshot = snapshot;
    this.health = health;
    this.scheduler = scheduler;
    this.storage = storage;
    this.router = router;
    this.verifiesBlocks = verifiesBlocks;
  }

  CompletableFuture<FsckReport> run() {
    FailureDomains.listConcentratedGroupIds(snapshot).stream()
        .filter(
            id -> FailureDomains.countIndexDomains(snapshot, id) >= FailureDomains.MIN_DOMAIN_COUNT)
        .forEach(groupId -> addConcentratedPlacement("group " + groupId));
    List<CompletableFuture<Void>> nodeChecks =
        snapshot.getNodes().stream()
            .filter(
                node -> node.getRolesList().contains(Role.ROLE_STORAGE) && !isGone(node.getId()))
            .map(this::checkNode)
            .toList();
    return Futures.collectAll(nodeChecks)
        .thenCompose(
            _ -> Futures.collectAll(snapshot.getShards().stream().map(this::checkShard).toList()))
        .thenApply(
            _ ->
                new FsckReport(
                    checkedReplicaCount,
                    missingExtentCount,
                    unrecordedExtentCount,
                    danglingObjectCount,
                    underReplicatedExtentCount,
                    concentratedPlacementCount,
                    leakedReplicaCount,
                    leakedBytes,
                    /* damagedIndexReplicaCount= */ 0,
                    /* standbyDifferenceCount= */ 0,
                    List.copyOf(unreachable),
                    Stream.concat(problems.stream(), spreadProblems.stream()).toList()));
  }

  private CompletableFuture<Void> checkNode(Node node) {
    List<ReplicaKey> retiredKeys = new ArrayList<>();
    CompletableFuture<Void> compared = completedFuture(null);
    for (Shard shard : snapshot.getShards()) {
      if (!health.isRegionReachable(shard.getHomeRegion())) {
        // The node is still compared with the shards of the other homes.
        unreachable.add("shard " + shard.getId());
        continue;
      }
      compared = compared.thenCompose(_ -> compareWithShard(node, shard, retiredKeys));
    }
    return compared
        .thenCompose(_ -> countLeaks(node, retiredKeys))
        .exceptionally(failure -> addUnreachable("node " + node.getName(), failure));
  }

  /** A shard that does not answer leaves the node's other replicas to be checked. */
  private CompletableFuture<Void> compareWithShard(
      Node node, Shard shard, List<ReplicaKey> retiredKeys) {
    String name = "shard " + shard.getId();
    if (unreachable.contains(name)) {
      return completedFuture(null);
    }
    return new ReplicaComparison(storage, router, node.getId(), shard.getId(), verifiesBlocks)
        .run(findings -> addFindings(findings, retiredKeys))
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof IndexException
                    ? completedFuture(addUnreachable(name, failure))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> addFindings(Findings findings, List<ReplicaKey> retiredKeys) {
    checkedReplicaCount += findings.referenceCount();
    findings.retired().forEach(replica -> retiredKeys.add(replica.getKey()));
    findings.defective().forEach(reference -> defectiveKeys.add(reference.getKey()));
    return completedFuture(null);
  }

  private CompletableFuture<Void> countLeaks(Node node, List<ReplicaKey> retiredKeys) {
    if (retiredKeys.isEmpty()) {
      return completedFuture(null);
    }
    return Futures.sleep(scheduler, LEAK_RECHECK_DELAY)
        .thenCompose(_ -> storage.inspectReplicas(node.getId(), retiredKeys, /* verify= */ false))
        .thenAccept(replicas -> replicas.forEach(replica -> addLeak(node, replica)));
  }

  private void addLeak(Node node, ReplicaInfo replica) {
    leakedReplicaCount++;
    leakedBytes += replica.getLength();
    addProblem(
        "leaked: replica %x of extent %016x on %s"
            .formatted(
                replica.getKey().getReplicaId(), replica.getKey().getExtentId(), node.getName()));
  }

  private CompletableFuture<Void> checkShard(Shard shard) {
    List<ExtentRow> openRows = new ArrayList<>();
    return ExtentPages.forEachRow(
            router,
            shard.getId(),
            ListExtents.Filter.FILTER_ALL,
            row -> {
              checkExtent(row);
              checkSpread(shard, row);
              if (!row.getSealed()) {
                openRows.add(row);
              }
            })
        .thenCompose(_ -> checkOpenExtents(shard, openRows))
        .thenCompose(_ -> checkObjects(shard))
        .exceptionally(failure -> addUnreachable("shard " + shard.getId(), failure));
  }

  private CompletableFuture<Void> checkOpenExtents(Shard shard, List<ExtentRow> openRows) {
    var inspection = new OpenExtentInspection(snapshot, storage, router, shard, verifiesBlocks);
    CompletableFuture<?> checked = completedFuture(null);
    for (List<ExtentRow> rows : Lists.partition(openRows, OPEN_EXTENTS_PER_ROUND)) {
      checked =
          checked.thenCompose(
              _ ->
                  Futures.collectAll(
                      rows.stream().map(row -> checkOpenExtent(inspection, row)).toList()));
    }
    return checked.thenRun(() -> {});
  }

  private CompletableFuture<Void> checkOpenExtent(OpenExtentInspection inspection, ExtentRow row) {
    return inspection
        .findDefectiveKeys(row, replica -> !isBad(row, replica) && isReachable(replica.getNodeId()))
        .thenAccept(
            found ->
                found.ifPresent(
                    keys -> {
                      defectiveKeys.addAll(keys);
                      checkReplicas(row);
                    }));
  }

  private boolean isReachable(int nodeId) {
    return !unreachable.contains("node " + snapshot.getNode(nodeId).getName());
  }

  private CompletableFuture<Void> checkObjects(Shard shard) {
    var done = new CompletableFuture<Void>();
    checkObjectPage(shard, ByteString.EMPTY, done);
    return done;
  }

  private void checkObjectPage(Shard shard, ByteString cursor, CompletableFuture<Void> done) {
    router
        .findDanglingKeys(shard.getId(), cursor)
        .whenComplete(
            (page, failure) -> {
              if (failure != null) {
                done.completeExceptionally(failure);
                return;
              }
              page.getKeysList().forEach(this::addDanglingObject);
              if (page.getNextCursor().isEmpty()) {
                done.complete(null);
              } else {
                checkObjectPage(shard, page.getNextCursor(), done);
              }
            });
  }

  private void addDanglingObject(FoundKey key) {
    Standbys.findPrimary(snapshot, key.getBucketId())
        .ifPresent(
            primary -> {
              danglingObjectCount++;
              addProblem(
                  "dangling: the standby's copy of %s/%s refers to bytes that the index no longer has"
                      .formatted(
                          primary.getName(),
                          UrlEscapers.urlFragmentEscaper().escape(key.getKey())));
            });
    snapshot
        .findBucket(key.getBucketId())
        .ifPresent(
            bucket -> {
              danglingObjectCount++;
              addProblem(
                  "dangling: %s %s/%s refers to bytes that the index no longer has"
                      .formatted(
                          key.getIsNoncurrent() ? "a noncurrent version of" : "object",
                          bucket.getName(),
                          UrlEscapers.urlFragmentEscaper().escape(key.getKey())));
            });
  }

  private void checkExtent(ExtentRow row) {
    if (ExtentRows.getLiveBytes(row) == 0) {
      return;
    }
    OptionalLong lostOffset = ExtentRows.findLostOffset(row);
    if (ExtentRows.mayRecover(row)) {
      missingExtentCount++;
      addProblem(
          "unreadable: extent %016x is repaired if its files on %s become readable again"
              .formatted(ExtentRows.getId(row), listNodeNames(listBadReplicas(row))));
    } else if (lostOffset.isPresent() && !isUncovered(row)) {
      missingExtentCount++;
      addProblem(
          "missing: extent %016x has lost its bytes from offset %d"
              .formatted(ExtentRows.getId(row), lostOffset.getAsLong()));
    } else {
      checkReplicas(row);
    }
  }

  private boolean isUncovered(ExtentRow row) {
    return ExtentRows.countSpareReplicas(ExtentRows.getPlacement(row), each -> !isBad(row, each))
        < 0;
  }

  private void checkReplicas(ExtentRow row) {
    List<Replica> bad = listBadReplicas(row);
    if (bad.isEmpty()) {
      return;
    }
    boolean isMissing = isUncovered(row);
    if (isMissing) {
      missingExtentCount++;
      if (isLossUnrecorded(row)) {
        unrecordedExtentCount++;
      }
    } else {
      underReplicatedExtentCount++;
    }
    addProblem(
        "%s: extent %016x has no intact replica on %s"
            .formatted(
                isMissing ? "missing" : "under-replicated",
                ExtentRows.getId(row),
                listNodeNames(bad)));
  }

  /** An extent that only lacks replicas on nodes that are down is unavailable, not lost. */
  private boolean isLossUnrecorded(ExtentRow row) {
    return !ExtentRows.isLost(row)
        && listBadReplicas(row).stream().anyMatch(replica -> !isGone(replica.getNodeId()));
  }

  private List<Replica> listBadReplicas(ExtentRow row) {
    return ExtentRows.getPlacement(row).getReplicasList().stream()
        .filter(replica -> isBad(row, replica))
        .toList();
  }

  private List<String> listNodeNames(List<Replica> replicas) {
    return replicas.stream()
        .flatMap(replica -> snapshot.findNode(replica.getNodeId()).stream())
        .map(Node::getName)
        .toList();
  }

  private void checkSpread(Shard shard, ExtentRow row) {
    if (new ReplicaSpread(snapshot, row).isConcentrated(shard.getHomeRegion())) {
      addConcentratedPlacement("extent %016x".formatted(ExtentRows.getId(row)));
    }
  }

  private void addConcentratedPlacement(String name) {
    if (concentratedPlacementCount++ < MAX_PROBLEM_COUNT) {
      spreadProblems.add(
          "concentrated: %s would not survive the loss of one failure domain".formatted(name));
    }
  }

  private boolean isBad(ExtentRow row, Replica replica) {
    return ExtentRows.isDamaged(row, replica)
        || isGone(replica.getNodeId())
        || defectiveKeys.contains(
            Placements.createKey(ExtentRows.getId(row), replica.getReplicaId()));
  }

  private boolean isGone(int nodeId) {
    return health.getHealth(nodeId).isDownFor(Duration.ZERO)
        || snapshot
            .findNode(nodeId)
            .filter(node -> node.getState() == NodeState.NODE_STATE_REMOVED)
            .isPresent();
  }

  private Void addUnreachable(String name, Throwable failure) {
    unreachable.add(name);
    addProblem("unchecked: %s: %s".formatted(name, Futures.unwrap(failure).getMessage()));
    return null;
  }

  private void addProblem(String description) {
    if (problems.size() < MAX_PROBLEM_COUNT) {
      problems.add(description);
    }
  }
}

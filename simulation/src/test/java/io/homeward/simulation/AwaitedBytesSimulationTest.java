package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.operations.api.Erasure;
import io.homeward.operations.erase.ErasureRun;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.erasure.EraseReplicasRequest;
import io.homeward.protocol.erasure.EraseReplicasResponse;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Replica;
import io.homeward.relocation.ReplicationAdmin;
import io.homeward.relocation.ReplicationStatus;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.ExtentMethods;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.standby.AwaitedCopies;
import io.homeward.shard.client.standby.AwaitedQueue;
import io.homeward.shard.client.standby.AwaitedScan;
import io.homeward.shard.client.standby.ByteGapFinder;
import io.homeward.shard.client.standby.ByteGaps;
import io.homeward.shard.client.standby.FragmentCopies;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import io.homeward.storage.StorageMethods;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A bucket awaits bytes from a home that is silent or lost. The bytes of the key "nearby" are only
 * in usw, and those of "only at home" only in sin.
 */
class AwaitedBytesSimulationTest {
  private static final long OBJECT_SIZE = 5000;

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);
  private final Predicate<Message> linkRule = this::isReadAcrossLink;

  @BeforeEach
  void writeUnderBacklog() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    await(operator.addStandby("fra"));
    operator.waitForCatchUp();
    cluster.invariants.standbys.forgetStandbys();
    cluster.invariants.isBucketMoving = true;
    cluster.dropRules.add(linkRule);
    await(operator.putObject("sin", "only at home"));
    await(operator.putObject("usw", "nearby"));
    cluster.timeline.runFor(Duration.ofSeconds(2));
  }

  @Test
  void copiesNearbyBytesIfTheHomeIsLostAfterAPlannedFailover() {
    await(operator.failOver("fra"));
    destroyRegion("sin");
    await(operator.readObject("usw", "nearby"));

    removeHome();
    await(operator.readObject("usw", "nearby"));
    cluster.dropRules.clear();
    waitForAwaitedBytes(operator.getPrimary(), OBJECT_SIZE);
  }

  @Test
  void readsNearbyBytesWhileTheFormerHomeRunsWithoutItsShards() {
    await(operator.failOver("fra"));
    Set<String> indexMethodNames =
        Set.of(
            IndexMethods.CALL_SHARD.name(),
            IndexMethods.FIND_LOCATIONS.name(),
            IndexMethods.GET_LEADERS.name());
    cluster.dropRules.add(
        message ->
            message.isRequest()
                && indexMethodNames.contains(message.methodName())
                && cluster.getRegion(message.targetNodeId()).equals("sin"));
    cluster.timeline.runFor(Duration.ofSeconds(10));

    await(operator.readObject("usw", "nearby"));
    assertThat(await(getAdmin().checkConsistency(/* verifiesBlocks= */ false)).unreachable())
        .isNotEmpty()
        .allMatch(name -> name.startsWith("shard "));
  }

  @Test
  void copiesOtherObjectsToANewStandbyDespiteALostOne() {
    await(operator.failOver("fra"));
    destroyRegion("sin");
    removeHome();
    cluster.dropRules.clear();
    removeFormerCopy();
    await(operator.putObject("fra", "later"));
    await(operator.addStandby("usw"));
    cluster.invariants.standbys.forgetStandbys();
    cluster.timeline.runFor(Duration.ofSeconds(10));

    waitForAwaitedBytes(Standbys.getStandby(operator.getPrimary()), OBJECT_SIZE);
  }

  @Test
  void redirectsANewStandbyToTheBytesThatItsPrimaryHasCopiedSince() {
    seedStandbyBeforeThePrimaryHasCopied();

    waitForAwaitedBytes(Standbys.getStandby(operator.getPrimary()), OBJECT_SIZE);

    // An object that both copies lack does not prevent the failover.
    await(operator.failOver("usw"));
    await(operator.readObject("usw", "nearby"));
  }

  @Test
  void refusesAPlannedFailoverUntilTheStandbyIsRedirected() {
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getQuery().getStandby().hasExportVersions()
                && cluster.getRegion(message.sourceNodeId()).equals("usw"));
    seedStandbyBeforeThePrimaryHasCopied();

    assertThatThrownBy(() -> await(operator.failOver("fra")))
        .hasStackTraceContaining("it awaits key=nearby from a former copy");
  }

  @Test
  void copiesNearbyBytesOfARemovedCopyWhileItsHomeIsDown() {
    await(operator.failOver("fra"));
    destroyRegion("sin");
    cluster.invariants.unprotectExtents("sin");
    removeFormerCopy();
    cluster.timeline.runFor(Duration.ofSeconds(10));

    assertThat(assessRows())
        .isEqualTo(Map.of("nearby", Availability.READABLE, "only at home", Availability.LOST));
    await(operator.readObject("usw", "nearby"));
    cluster.dropRules.clear();
    waitForAwaitedBytes(operator.getPrimary(), OBJECT_SIZE);
  }

  @Test
  void erasureNamesTheNodesThatKeepARemovedHomesReplicas() {
    await(operator.failOver("fra"));
    destroyRegion("sin");
    removeHome();
    removeFormerCopy();
    List<String> holderNames =
        cluster.listNodes("usw").stream()
            .filter(node -> findNearbyCopies().possibleNodeIds().contains(node.self.getId()))
            .map(node -> node.self.getName())
            .toList();

    assertThat(eraseAndListHolders()).isNotEmpty().hasSameElementsAs(holderNames);

    cluster.dropRules.clear();
    assertThat(eraseAndListHolders()).isEmpty();
  }

  @Test
  void provesThatACopyHasItsBytesOnlyOnceTheyHaveArrived() {
    await(operator.failOver("fra"));
    assertThat(findGaps(operator.getPrimary()))
        .isEqualTo(new ByteGaps(2 * OBJECT_SIZE, List.of(), List.of()));

    cluster.dropRules.clear();
    operator.waitForCatchUp();
    assertThat(findGaps(operator.getPrimary()).isEmpty()).isTrue();

    Bucket standby = Standbys.getStandby(operator.getPrimary());
    destroyRegion("sin");
    assertThat(findGaps(standby).describe()).contains("does not answer");
  }

  @Test
  void namesTheKeysThatACopyHasLostWithANearbyRegion() {
    Fragment fragment =
        cluster.lookUp(new KeyHistories.ObjectKey(TestMaps.BUCKET_ID, "nearby")).getFragments(0);
    ExtentCatalogClient catalog = operator.getProcess("fra").sources().catalog();
    ExtentLocation location =
        await(catalog.locateReachable(List.of(fragment.getExtentId()))).getFirst();
    assertThat(catalog.mayHoldBytes(location, fragment)).isTrue();
    destroyRegion("usw");
    await(
        operator
            .getProcess("fra")
            .member()
            .getTopology()
            .setRegionState("usw", RegionState.REGION_STATE_LOST));

    cluster.waitUntil(
        "the record of the loss",
        () -> {
          ByteGaps gaps = findGaps(operator.getPrimary());
          assertThat(gaps.isEmpty()).isFalse();
          return gaps.equals(new ByteGaps(0, List.of("nearby"), List.of()));
        });
    assertThat(catalog.mayHoldBytes(location, fragment)).isFalse();

    // A silent home does not hide that loss.
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && cluster.getHomeRegion(request.getShardId()).equals("fra"));
    ReplicationStatus status = await(operator.getProcess("sin").admin().getStatus());
    assertThat(status.totals()).isEmpty();
    assertThat(status.knownTotals().lostExtentCount()).isPositive();
  }

  @Test
  void countsTheAwaitedBytesOfARemovedHomeAndKeepsTheirRegion() {
    destroyRegion("sin");
    removeHome();
    Set<Integer> nodeIds = listNodeIds("usw");

    // The standby has not taken over yet.
    ReplicationStatus status = await(getAdmin().getStatus());
    assertThat(status.backlogsByRegion().get("usw").pendingBytes()).isEqualTo(OBJECT_SIZE);
    assertThat(status.totals().orElseThrow().lostExtentCount()).isEqualTo(1);
    assertThat(listKeys(getAdmin().findRowsAwaitingNodes(nodeIds))).containsExactly("nearby");
    assertThat(listKeys(getAdmin().findAwaitedRowsAtRisk(nodeIds))).containsExactly("nearby");
    assertThat(listKeys(getAdmin().findAwaitedRowsAtRisk(Set.of(findHolderId())))).isEmpty();

    cluster.dropRules.clear();
    waitForAwaitedBytes(Standbys.getStandby(operator.getPrimary()), OBJECT_SIZE);
    assertThat(await(getAdmin().getStatus()).backlogsByRegion().get("usw").pendingBytes()).isZero();
    assertThat(listKeys(getAdmin().findRowsAwaitingNodes(nodeIds))).isEmpty();
  }

  @Test
  void namesWhatOnlyASilentFormerHomeHasAsAtRisk() {
    await(operator.failOver("fra"));
    destroyRegion("sin");

    assertThat(assessRows())
        .isEqualTo(
            Map.of("nearby", Availability.READABLE, "only at home", Availability.UNREADABLE));
    assertThat(listKeys(getAdmin().findAwaitedRowsAtRisk(listNodeIds("sin"))))
        .containsExactly("only at home");

    removeHome();
    assertThat(assessRows())
        .isEqualTo(Map.of("nearby", Availability.READABLE, "only at home", Availability.LOST));
  }

  @Test
  void namesWhatOnlyTheNodesOfARunningFormerHomeHaveAsAtRisk() {
    await(operator.failOver("fra"));
    Set<Integer> nodeIds = listNodeIds("sin");

    assertThat(assessRows().values()).containsOnly(Availability.READABLE);
    assertThat(listKeys(getAdmin().findAwaitedRowsAtRisk(nodeIds))).containsExactly("only at home");
  }

  @Test
  void reportsTheBytesOfARemovedCopyAsLost() {
    await(operator.failOver("fra"));
    cluster.invariants.unprotectExtents("sin");
    removeFormerCopy();
    cluster.timeline.runFor(Duration.ofSeconds(1));

    assertThat(assessRows().values()).containsOnly(Availability.LOST);
    assertThat(await(getAdmin().getStatus()).totals().orElseThrow().lostExtentCount()).isEqualTo(2);
  }

  @Test
  void keepsAwaitedReplicasAfterTheRemovalOfTheLostCopyUntilTheyAreCopied() {
    await(operator.failOver("fra"));
    destroyRegion("sin");
    removeHome();
    removeFormerCopy();
    cluster.timeline.runFor(Duration.ofMinutes(1));
    await(operator.readObject("usw", "nearby"));
    Fragment fragment = findNearbyCopies().fragment();

    cluster.dropRules.clear();
    waitForAwaitedBytes(operator.getPrimary(), OBJECT_SIZE);
    SimulatedNode.NodeProcess process = operator.getProcess("fra");
    cluster.waitUntil(
        "the deletion of the replicas",
        () ->
            await(
                    process
                        .router()
                        .locateForRead(
                            ExtentIds.getShardId(fragment.getExtentId()),
                            List.of(fragment.getExtentId())))
                .isEmpty());
    await(operator.readObject("usw", "nearby"));
  }

  @Test
  void repairsAwaitedBytesOfARemovedHome() {
    await(operator.failOver("fra"));
    destroyRegion("sin");
    removeHome();
    Set<Integer> holderIds = findNearbyCopies().possibleNodeIds();

    // Each holder in turn loses its replica.
    for (int nodeId : holderIds) {
      ExtentLocation extent = findNearbyCopies().location().orElseThrow();
      cluster.damagedNodeIds.add(nodeId);
      await(
          new StorageClient(operator.getProcess("usw").rpc())
              .deleteReplicas(
                  nodeId,
                  extent.getPlacement().getReplicasList().stream()
                      .filter(replica -> replica.getNodeId() == nodeId)
                      .map(each -> Placements.createKey(extent.getExtentId(), each.getReplicaId()))
                      .toList()));
      cluster.waitUntil(
          "the repair",
          () ->
              findNearbyCopies().countSpareReplicas(Set.of())
                  >= ExtentRows.TOLERATED_FAILURE_COUNT);
    }

    await(operator.readObject("usw", "nearby"));
  }

  @Test
  void findsNoProofWhileTheRegionWithACopysBytesIsSilent() {
    destroyRegion("usw");

    assertThat(findGaps(operator.getPrimary()).lostKeys()).containsExactly("nearby");
    assertThat(findGaps(Standbys.getStandby(operator.getPrimary())).hasOnlyAwaited()).isTrue();
  }

  @Test
  void keepsAwaitedReplicasWhoseExtentTheFormerHomeHasLost() {
    Map<Integer, Integer> commitCounts = operator.countCommits("sin");
    // A new session registers the extent after those commits.
    SimulatedNode gateway = cluster.listNodes("usw").getFirst();
    gateway.crash();
    gateway.start(SimulatedNode.DiskState.CURRENT);
    cluster.timeline.runFor(Duration.ofSeconds(10));

    loseLaterWriteInFormerHome(commitCounts);

    assertThat(assessRows()).containsEntry("later", Availability.READABLE);
    assertThat(listKeys(getAdmin().findRowsAwaitingNodes(listNodeIds("usw")))).contains("later");
    assertThat(countUncatalogedReplicas("usw")).isPositive();
    cluster.dropRules.clear();
    cluster.waitUntil("the copy", () -> !assessRows().containsKey("later"));
  }

  @Test
  void keepsAwaitedBytesThatFollowTheFormerHomesLastCommitInAnExtent() {
    loseLaterWriteInFormerHome(operator.countCommits("sin"));

    assertThat(assessRows()).containsEntry("later", Availability.READABLE);
    cluster.dropRules.clear();
    cluster.waitUntil("the copy", () -> !assessRows().containsKey("later"));
    operator.adoptVersionsOfPrimary();
    await(operator.readObject("fra", "later"));
  }

  @Test
  void keepsAwaitedBytesIfOnlyTheShardOfTheirOwnerHasLostCommits() {
    Map<Integer, Integer> commitCounts = new HashMap<>(operator.countCommits("sin"));
    String key = writeKeyOutsideItsExtentsShard();
    commitCounts.remove(getExtentShardId(key));
    // The extent is still open when the standby gets the row.
    long standbyId = operator.getPrimary().getSettings().getStandby().getId();
    cluster.timeline.runUntil(
        () ->
            cluster.invariants.listVersions(standbyId).stream()
                .anyMatch(version -> version.key().getKey().equals(key)),
        Duration.ofSeconds(2));

    rollBackFormerHome(commitCounts);

    assertThat(assessRows()).containsEntry(key, Availability.READABLE);
    cluster.dropRules.clear();
    cluster.waitUntil("the copy", () -> !assessRows().containsKey(key));
    operator.adoptVersionsOfPrimary();
    await(operator.readObject("fra", key));
  }

  /** Leaves a standby in usw that has missed the removed home's replicas, which are gone. */
  private void seedStandbyBeforeThePrimaryHasCopied() {
    await(operator.failOver("fra"));
    destroyRegion("sin");
    removeHome();
    removeFormerCopy();
    ExtentLocation extent = findNearbyCopies().location().orElseThrow();
    Predicate<Message> appendRule =
        message ->
            message.body() instanceof AppendRequest
                && cluster.getRegion(message.targetNodeId()).equals("usw");
    cluster.dropRules.add(appendRule);
    await(operator.addStandby("usw"));
    cluster.invariants.standbys.forgetStandbys();
    waitForAwaitedBytes(Standbys.getStandby(operator.getPrimary()), 2 * OBJECT_SIZE);
    cluster.dropRules.remove(linkRule);
    waitForAwaitedBytes(operator.getPrimary(), OBJECT_SIZE);
    var storage = new StorageClient(operator.getProcess("usw").rpc());
    for (Replica replica : extent.getPlacement().getReplicasList()) {
      cluster.damagedNodeIds.add(replica.getNodeId());
      await(
          storage.deleteReplicas(
              replica.getNodeId(),
              List.of(Placements.createKey(extent.getExtentId(), replica.getReplicaId()))));
    }
    // A transfer that has read the bytes already fails meanwhile.
    cluster.timeline.runFor(Duration.ofMinutes(1));
    cluster.dropRules.remove(appendRule);
  }

  private List<String> eraseAndListHolders() {
    SimulatedNode.NodeProcess process = operator.getProcess("fra");
    return await(new ErasureRun(process.rpc(), process.router(), "erasure").eraseAll())
        .unreached()
        .stream()
        .filter(each -> each.reason().contains("replicas of a removed home"))
        .map(Erasure.Unreached::name)
        .toList();
  }

  private long countUncatalogedReplicas(String region) {
    var request = EraseReplicasRequest.newBuilder().setAgeMillis(60_000).build();
    var options = new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(5));
    RpcClient rpc = operator.getProcess("fra").rpc();
    return listNodeIds(region).stream()
        .map(nodeId -> await(rpc.call(nodeId, ExtentMethods.ERASE_REPLICAS, request, options)))
        .mapToLong(EraseReplicasResponse::getUncatalogedReplicaCount)
        .sum();
  }

  private String writeKeyOutsideItsExtentsShard() {
    var bucket = new BucketRef(TestMaps.BUCKET_ID, "sin", /* mapVersion= */ 1);
    for (int number = 0; ; number++) {
      String key = "later" + number;
      await(operator.putObject("usw", key));
      if (getExtentShardId(key) != KeyHash.getShardId(cluster.getNewestSnapshot(), bucket, key)) {
        return key;
      }
    }
  }

  private int getExtentShardId(String key) {
    return ExtentIds.getShardId(
        cluster
            .lookUp(new KeyHistories.ObjectKey(TestMaps.BUCKET_ID, key))
            .getFragments(0)
            .getExtentId());
  }

  private void loseLaterWriteInFormerHome(Map<Integer, Integer> commitCounts) {
    await(operator.putObject("usw", "later"));
    cluster.timeline.runFor(Duration.ofSeconds(2));
    rollBackFormerHome(commitCounts);
  }

  private void rollBackFormerHome(Map<Integer, Integer> commitCounts) {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    long standbyId = operator.getPrimary().getSettings().getStandby().getId();
    cluster.waitUntil(
        "the failover",
        () -> {
          operator.getProcess("fra").failover().forceFailover(TestMaps.BUCKET_NAME, standbyId);
          return operator.getPrimary().getId() == standbyId;
        });

    operator.resumeHome("sin", SimulatedNode.DiskState.CURRENT, commitCounts);
    cluster.dropRules.removeLast();
    cluster.timeline.runFor(Duration.ofSeconds(40));
  }

  private ReplicationAdmin getAdmin() {
    return operator.getProcess("fra").admin();
  }

  private Set<Integer> listNodeIds(String region) {
    return cluster.listNodes(region).stream()
        .map(node -> node.self.getId())
        .collect(Collectors.toSet());
  }

  private List<String> listKeys(CompletableFuture<List<AwaitedCopies>> rows) {
    return await(rows).stream().map(each -> each.row().getKey()).toList();
  }

  private List<AwaitedCopies> scanRows() {
    SimulatedNode.NodeProcess process = operator.getProcess("fra");
    ClusterSnapshot snapshot = process.view().getSnapshot();
    var scan =
        new AwaitedScan(process.rpc(), process.router(), snapshot, process.member().getHealth());
    return AwaitedQueue.listServingQueues(snapshot, Set.of()).stream()
        .flatMap(queue -> await(scan.readPage(queue, 0, _ -> true)).rows().stream())
        .toList();
  }

  private Map<String, Availability> assessRows() {
    return scanRows().stream()
        .collect(Collectors.toMap(each -> each.row().getKey(), AwaitedCopies::getAvailability));
  }

  private FragmentCopies findNearbyCopies() {
    return scanRows().stream()
        .filter(each -> each.row().getKey().equals("nearby"))
        .findAny()
        .orElseThrow()
        .fragments()
        .getFirst();
  }

  private int findHolderId() {
    return findNearbyCopies().possibleNodeIds().iterator().next();
  }

  private boolean isReadAcrossLink(Message message) {
    return message.isRequest()
        && message.methodName().equals(StorageMethods.READ.name())
        && !cluster
            .getRegion(message.sourceNodeId())
            .equals(cluster.getRegion(message.targetNodeId()));
  }

  private void destroyRegion(String region) {
    cluster.invariants.recordRegionLoss(region);
    cluster.listNodes(region).forEach(SimulatedNode::destroy);
    cluster.timeline.runFor(Duration.ofSeconds(10));
  }

  private void removeHome() {
    cluster.invariants.unprotectExtents("sin");
    await(
        operator
            .getProcess("fra")
            .member()
            .getTopology()
            .setRegionState("sin", RegionState.REGION_STATE_LOST));
    cluster.timeline.runFor(Duration.ofSeconds(5));
  }

  private void removeFormerCopy() {
    await(
        operator
            .getProcess("fra")
            .standbys()
            .removeStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
  }

  private void waitForAwaitedBytes(Bucket copy, long expectedByteCount) {
    cluster.waitUntil(
        "the awaited bytes",
        () -> findGaps(copy).equals(new ByteGaps(expectedByteCount, List.of(), List.of())));
  }

  private ByteGaps findGaps(Bucket copy) {
    return await(new ByteGapFinder(operator.getProcess("fra").router()).findGaps(copy));
  }

  private <T> T await(CompletableFuture<T> future) {
    return cluster.await(future);
  }
}

package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.InspectReplicasRequest;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.simulation.SimulatedNode.DiskState;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commits of old bytes after more than two losses. The seed decides the cluster's shape, the
 * gateways, and the times of the fault and the commit.
 */
class OldBytesSimulationTest {
  private static final String KEY = "video";
  private static final int PART_SIZE = 1_500_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** What happens to the nodes that hold the bytes. */
  enum Fault {
    CRASH,
    CRASH_AND_PARTITION,
    CRASH_REGION,
    /** The last node of the region cannot tell that the others are down. */
    CRASH_REGION_EXCEPT_ONE_HOLDER,
    WIPE
  }

  private SimulatedCluster cluster;
  private ClientWrite write;
  private String uploadId;

  static Stream<Arguments> listCases() {
    return SimulationTest.listSeeds()
        .limit(3)
        .boxed()
        .flatMap(seed -> Stream.of(Fault.values()).map(fault -> Arguments.of(fault, seed)));
  }

  @ParameterizedTest(name = "{0}, seed={1}")
  @MethodSource("listCases")
  void completesOnlyWhileThePartsSurviveTwoLosses(Fault fault, long seed) {
    startCluster(seed);
    write = cluster.histories.startWrite(PART_SIZE);
    CheckedClient home = connect(SimulatedCluster.HOME_REGION);
    var upload = UploadInfo.newBuilder().setKey(KEY).setMetadata(write.createMetadata()).build();
    uploadId = await(home.getStore().createUpload(home.createAccess(), upload)).getUploadId();
    PartInfo part =
        await(
            connect(SimulatedCluster.NEARBY_REGION)
                .putPart(KEY, uploadId, 1, write.createContent()));
    runFor(Duration.ofMillis(cluster.random.nextInt(6000)));

    injectFault(fault);
    for (int attempt = 0; attempt < 4; attempt++) {
      runFor(Duration.ofMillis(cluster.random.nextInt(3000)));
      assertThat(getFailureReason(complete(home, part)))
          .isIn(
              fault == Fault.WIPE
                  ? List.of(Reason.UNAVAILABLE, Reason.INVALID_PART)
                  : List.of(Reason.UNAVAILABLE));
    }

    cluster.dropRules.clear();
    cluster.nodes.forEach(node -> node.start(DiskState.CURRENT));
    runFor(Duration.ofSeconds(20));
    if (fault == Fault.WIPE) {
      assertThat(getFailureReason(complete(home, part))).isEqualTo(Reason.INVALID_PART);
      assertThat(listParts(home)).isEmpty();
      await(home.putPart(KEY, uploadId, 1, write.createContent()));
    }
    assertThat(listParts(home)).hasSize(1);
    await(complete(home, part));
    await(home.readObject(KEY, new ByteSelection.All()));
  }

  /** The gateway's own node survives with its copy, which is too few. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void refusesASlowPutThatHasOneCopyLeft(long seed) {
    startCluster(seed);
    CheckedClient client = connect(SimulatedCluster.NEARBY_REGION);
    Duration stall = Duration.ofMillis(cluster.random.nextInt(4000, 20_000));
    CompletableFuture<Void> put =
        client.putObject(KEY, 20_000, WriteCondition.getDefaultInstance(), stall);
    runFor(Duration.ofMillis(cluster.random.nextLong(500, stall.toMillis())));

    listNodes(SimulatedCluster.NEARBY_REGION).stream()
        .filter(node -> !client.process().equals(node.findProcess()))
        .forEach(SimulatedNode::crash);

    assertThat(getFailureReason(put)).isEqualTo(Reason.UNAVAILABLE);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void commitsASlowPutInOneRoundTrip(long seed) {
    startCluster(seed);
    Duration stall = Duration.ofSeconds(10);
    CheckedClient client = connect(SimulatedCluster.NEARBY_REGION);
    long startNanos = cluster.timeline.getNanoTime();

    await(client.putObject(KEY, PART_SIZE, WriteCondition.getDefaultInstance(), stall));

    assertThat(Duration.ofNanos(cluster.timeline.getNanoTime() - startNanos).minus(stall))
        .isLessThan(Duration.ofMillis(250));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void completesPendingPartsInOneRoundTrip(long seed) {
    startCluster(seed);
    PartInfo part = putNearbyPart();
    runFor(Duration.ofSeconds(10));
    CheckedClient client = connect(SimulatedCluster.NEARBY_REGION);
    long startNanos = cluster.timeline.getNanoTime();

    await(complete(client, part));

    assertThat(Duration.ofNanos(cluster.timeline.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(250));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void refusesCompletionOfCutOffPartsWithinDeadline(long seed) {
    startCluster(seed);
    PartInfo part = putNearbyPart();
    cluster.dropRules.add(this::isBetweenRegions);
    runFor(Duration.ofSeconds(4));

    CompletableFuture<Void> completion = complete(connect(SimulatedCluster.HOME_REGION), part);
    runFor(Deadlines.REFUSAL);

    assertThat(completion).isDone();
    assertThat(getFailureReason(completion)).isEqualTo(Reason.UNAVAILABLE);
  }

  /** The read starts with the partition, before the health reports show it. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void failsReadOfCutOffBytesAfterFourSeconds(long seed) {
    startCluster(seed);
    await(
        connect(SimulatedCluster.NEARBY_REGION)
            .putObject(KEY, PART_SIZE, WriteCondition.getDefaultInstance(), Duration.ZERO));
    CheckedClient client = connect(SimulatedCluster.HOME_REGION);
    cluster.dropRules.add(this::isBetweenRegions);

    var read = client.readObject(KEY, new ByteSelection.All());
    runFor(Duration.ofMillis(4100));

    assertThat(read).isDone();
    assertThat(getFailureReason(read)).isEqualTo(Reason.UNAVAILABLE);
  }

  /** The part's extent is still open, so its seal and its repair must fit in the deadline. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 21, 25, 31, 32})
  void completesAfterRepairWhenOneHolderFallsSilent(long seed) {
    startCluster(seed);
    cluster.dropRules.clear();
    PartInfo part = putNearbyPart();
    CheckedClient client = connect(SimulatedCluster.NEARBY_REGION);
    int silentNodeId =
        listHolders().stream()
            .filter(node -> !client.process().equals(node.findProcess()))
            .findFirst()
            .orElseThrow()
            .self
            .getId();
    cluster.dropRules.add(
        message ->
            message.targetNodeId() == silentNodeId || message.sourceNodeId() == silentNodeId);

    await(complete(client, part));

    await(connect(SimulatedCluster.HOME_REGION).readObject(KEY, new ByteSelection.All()));
  }

  /**
   * Dropped reads and appends stand in for a repair of more bytes than can be copied within one
   * deadline.
   */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void commitsASlowPutAfterALongRepairWhenOneHolderCrashes(long seed) {
    startCluster(seed);
    CheckedClient client = connect(SimulatedCluster.NEARBY_REGION);
    CompletableFuture<Void> put =
        client.putObject(
            KEY, PART_SIZE, WriteCondition.getDefaultInstance(), Duration.ofSeconds(5));
    runFor(Duration.ofSeconds(4));

    listHolders().stream()
        .filter(node -> !client.process().equals(node.findProcess()))
        .findFirst()
        .orElseThrow()
        .crash();
    cluster.dropRules.add(message -> message.body() instanceof AppendRequest);
    // A worker that is the repair's target sends no append over the network.
    cluster.dropRules.add(message -> message.body() instanceof ReadRequest);
    runFor(Duration.ofSeconds(8));
    assertThat(put).as("the commit waits for the repair").isNotDone();
    cluster.dropRules.clear();

    await(put);
    await(connect(SimulatedCluster.HOME_REGION).readObject(KEY, new ByteSelection.All()));
  }

  /** The gateways know the part's extents here, and must not vouch for replicas that are gone. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void refusesANearbyCompletionUnlessTheReplicasAnswer(long seed) {
    startCluster(seed);
    PartInfo part = putNearbyPart();
    cluster.dropRules.add(message -> message.body() instanceof InspectReplicasRequest);

    assertThat(getFailureReason(complete(connect(SimulatedCluster.NEARBY_REGION), part)))
        .isEqualTo(Reason.UNAVAILABLE);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void reportsAnObjectWhoseDisksAreWiped(long seed) {
    startCluster(seed);
    CheckedClient client = connect(SimulatedCluster.NEARBY_REGION);
    await(client.putObject(KEY, PART_SIZE, WriteCondition.getDefaultInstance(), Duration.ZERO));
    List<Long> expectedIds =
        cluster.histories.listLiveVersions().getFirst().getValue().fragments().stream()
            .map(Fragment::getExtentId)
            .distinct()
            .toList();
    runFor(Duration.ofMillis(cluster.random.nextInt(6000)));

    injectFault(Fault.WIPE);
    cluster.dropRules.clear();
    runFor(Duration.ofSeconds(60));

    assertThat(
            await(connect(SimulatedCluster.HOME_REGION).process().admin().findLostBytes())
                .getExtentIds())
        .containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  /** The bytes stay nearby, as behind a slow link. */
  private void startCluster(long seed) {
    cluster = new SimulatedCluster(seed, RemovedFence.NONE);
    cluster.dropRules.add(
        message -> message.body() instanceof ReadRequest && isBetweenRegions(message));
    runFor(Duration.ofSeconds(5));
  }

  private PartInfo putNearbyPart() {
    write = cluster.histories.startWrite(PART_SIZE);
    CheckedClient client = connect(SimulatedCluster.NEARBY_REGION);
    var upload = UploadInfo.newBuilder().setKey(KEY).setMetadata(write.createMetadata()).build();
    uploadId = await(client.getStore().createUpload(client.createAccess(), upload)).getUploadId();
    return await(client.putPart(KEY, uploadId, 1, write.createContent()));
  }

  private void injectFault(Fault fault) {
    List<SimulatedNode> holders = listHolders();
    List<SimulatedNode> region = listNodes(SimulatedCluster.NEARBY_REGION);
    switch (fault) {
      case CRASH -> holders.forEach(SimulatedNode::crash);
      case CRASH_AND_PARTITION -> {
        holders.forEach(SimulatedNode::crash);
        cluster.dropRules.add(this::isBetweenRegions);
      }
      case CRASH_REGION -> region.forEach(SimulatedNode::crash);
      case CRASH_REGION_EXCEPT_ONE_HOLDER ->
          region.stream()
              .filter(node -> !node.equals(holders.getFirst()))
              .forEach(SimulatedNode::crash);
      case WIPE -> holders.forEach(this::wipeDisk);
    }
  }

  private boolean isBetweenRegions(SimulatedNetwork.Message message) {
    return !cluster
        .getRegion(message.sourceNodeId())
        .equals(cluster.getRegion(message.targetNodeId()));
  }

  private void wipeDisk(SimulatedNode node) {
    cluster.damagedNodeIds.add(node.self.getId());
    node.crash();
    node.start(DiskState.EMPTY);
  }

  private List<SimulatedNode> listHolders() {
    List<SimulatedNode> holders =
        listNodes(SimulatedCluster.NEARBY_REGION).stream()
            .filter(
                node ->
                    node.getDisk().getFileNames().stream()
                        .anyMatch(name -> name.startsWith("replica-") || name.startsWith("open-")))
            .toList();
    assertThat(holders).hasSizeGreaterThanOrEqualTo(3);
    return holders;
  }

  private List<SimulatedNode> listNodes(String region) {
    return cluster.nodes.stream().filter(node -> node.self.getRegion().equals(region)).toList();
  }

  private CheckedClient connect(String region) {
    return await(
        CheckedClient.connect(
            cluster, cluster.choose(listNodes(region)).findProcess(), TestMaps.BUCKET_NAME));
  }

  private CompletableFuture<Void> complete(CheckedClient client, PartInfo part) {
    var completion =
        UploadCompletion.newBuilder()
            .setUploadId(uploadId)
            .addParts(CompletedPart.newBuilder().setPartNumber(1).setMd5(part.getMd5()))
            .build();
    return client.checkAnswer(
        write, client.getStore().completeUpload(client.createAccess(), KEY, completion));
  }

  private List<PartInfo> listParts(CheckedClient client) {
    return await(client.getStore().listParts(client.createAccess(), KEY, uploadId, 0, 1000))
        .getPartsList();
  }

  private Reason getFailureReason(CompletableFuture<?> answer) {
    Throwable failure = await(answer.handle((_, thrown) -> thrown));
    assertThat(failure).as("the failure of a commit whose bytes are gone").isNotNull();
    return ((ObjectStoreException) Futures.unwrap(failure)).getReason();
  }

  private void runFor(Duration duration) {
    await(Futures.sleep(cluster.timeline, duration));
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.timeline.runUntil(() -> cluster.violations.throwIfAny() || future.isDone(), TIMEOUT);
    return future.join();
  }
}

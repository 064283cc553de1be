package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.bucket.StandbyFailover;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.BucketLease;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.StandbyState;
import io.homeward.common.Cancellable;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.MapRequest;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.storage.StorageMethods;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A standby takes over from a primary that is destroyed, or only cut off. */
class ForcedFailoverSimulationTest {
  /** How far a backfill of events has come when the primary is lost. */
  enum BackfillStage {
    REQUESTED,
    QUEUED,
    DELIVERED
  }

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @BeforeEach
  void addStandby() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    await(operator.putObject("sin", "copied"));
    await(operator.putObject("sin", "only at home"));
    await(operator.addStandby("fra"));
    operator.waitForCatchUp();
    cluster.invariants.standbys.forgetStandbys();
    cluster.invariants.isBucketMoving = true;
  }

  @Test
  void recoversTheNearbyBytesOfADestroyedHome() {
    writeUnderBacklog();
    long lossMillis = operator.getProcess("fra").scheduler().getEpochMillis();
    cluster.invariants.recordRegionLoss("sin");
    cluster.nodes.stream()
        .filter(node -> node.self.getRegion().equals("sin"))
        .forEach(SimulatedNode::destroy);
    cluster.dropRules.clear();

    Bucket bucket = forceFailover();

    assertThat(bucket.getSettings().getStandby().getAbandonment().getCompleteMillis())
        .isBetween(lossMillis - 1000, lossMillis);
    await(operator.readObject("usw", "copied"));
    await(operator.readObject("fra", "nearby"));
    assertThatThrownBy(() -> await(operator.readObject("fra", "only at home")))
        .matches(
            failure -> CheckedClient.hasReason(failure, ObjectStoreException.Reason.UNAVAILABLE));
    await(operator.putObject("usw", "copied"));
    await(operator.readObject("fra", "copied"));
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(await(inspectStandby()).findPrimaryAwaitedByteCount()).contains(5000L);
  }

  @Test
  void stopsAHomeThatIsCutOffAndKeepsItsWritesUntilConsent() {
    writeUnderBacklog();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    Bucket former = operator.getPrimary();
    List<Long> servedStartNanos = new ArrayList<>();
    Cancellable load =
        cluster.timeline.scheduleRepeatedly(
            Duration.ofMillis(200),
            () -> {
              long startNanos = cluster.timeline.getNanoTime();
              var client = new CheckedClient(cluster, operator.getProcess("sin"), former);
              client
                  .putObject("cut off", 10, WriteCondition.getDefaultInstance(), Duration.ZERO)
                  .thenRun(() -> servedStartNanos.add(startNanos));
              client
                  .readObject("copied", new ByteSelection.All())
                  .thenRun(() -> servedStartNanos.add(startNanos));
            });

    forceFailover();
    long promotionNanos = cluster.timeline.getNanoTime();
    await(operator.putObject("fra", "copied"));
    cluster.timeline.runFor(Duration.ofSeconds(10));
    load.cancel();
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(servedStartNanos).isNotEmpty().allMatch(startNanos -> startNanos < promotionNanos);

    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(20));
    await(operator.readObject("sin", "only at home"));
    await(operator.readObject("sin", "copied"));
    assertThat(await(inspectStandby()).getState()).isEqualTo(StandbyState.FROZEN);
    assertThat(await(operator.compareVersions(false)).descriptions())
        .anyMatch(line -> line.endsWith("clips/cut%20off exists only in region sin"));
    assertThatThrownBy(() -> await(operator.removeStandby()))
        .hasMessageContaining("--accept-data-loss");

    for (int second = 0;
        await(inspectStandby()).findPrimaryAwaitedByteCount().orElseThrow() > 0;
        second++) {
      assertThat(second).as("seconds in %s", await(inspectStandby())).isLessThan(120);
      cluster.timeline.runFor(Duration.ofSeconds(1));
    }
    await(
        operator
            .getProcess("fra")
            .standbys()
            .resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
    operator.waitForCatchUp();
    assertThat(await(operator.compareVersions(false)).descriptions()).isEmpty();
    await(operator.readStandby());
  }

  @Test
  void losesNothingIfThePrimaryAnswers() {
    assertThat(forceFailover().getSettings().getStandby().hasAbandonment()).isFalse();
    operator.waitForCatchUp();
  }

  @Test
  void swapsOnceForTwoForcedCommandsAndRefusesToForceTheWayBack() {
    Bucket former = operator.getPrimary();
    long standbyId = former.getSettings().getStandby().getId();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofSeconds(4));
    operator.getProcess("usw").failover().forceFailover(TestMaps.BUCKET_NAME, standbyId);
    forceFailover();
    await(operator.putObject("fra", "copied"));

    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(10));
    StandbyFailover failover = operator.getProcess("sin").failover();
    assertThat(await(failover.forceFailover(TestMaps.BUCKET_NAME, standbyId)).getId())
        .isEqualTo(standbyId);
    assertThatThrownBy(() -> await(failover.forceFailover(TestMaps.BUCKET_NAME, former.getId())))
        .hasMessageContaining("can take over only after");
    await(operator.readObject("sin", "copied"));
  }

  @Test
  void namesAnEarlierTimeIfTheStandbyLosesCommitsDuringTheWait() {
    Map<Integer, Integer> commitCounts = operator.countCommits("fra");
    long writeMillis = operator.getProcess("fra").scheduler().getEpochMillis();
    await(operator.putObject("sin", "rolled back"));
    cluster.timeline.runFor(Duration.ofSeconds(3));
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofSeconds(4));
    await(requestFailover());
    cluster.timeline.runFor(Duration.ofSeconds(10));

    operator.resumeHome("fra", SimulatedNode.DiskState.CURRENT, commitCounts);
    cluster.timeline.runFor(Duration.ofSeconds(5));

    assertThat(forceFailover().getSettings().getStandby().getAbandonment().getCompleteMillis())
        .isBetween(writeMillis - 2000, writeMillis);
    await(operator.readObject("usw", "copied"));
    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ true)))
        .containsExactly("rolled back RECOVERED");
  }

  @Test
  void needsTheRemovalOfTheHomeWhileTheStandbyIsSeeded() {
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && request.getCommand().getStandby().getBatch().getPosition().getIsSeeded());
    await(operator.removeStandby());
    await(operator.addStandby("usw"));
    cluster.invariants.standbys.forgetStandbys();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> await(requestFailover())).hasMessageContaining("is not fully seeded");
    await(
        operator
            .getProcess("fra")
            .member()
            .getTopology()
            .setRegionState("sin", RegionState.REGION_STATE_LOST));
    assertThat(forceFailover("usw").getSettings().getStandby().getAbandonment().getCompleteMillis())
        .isZero();
    await(operator.putObject("fra", "new"));
  }

  @Test
  void servesWhileTheMapHasNoLeader() {
    cluster.consensus.setAvailable(ClusterSnapshot.MAP_GROUP_ID, false);
    for (int second = 0; second < 90; second++) {
      await(operator.readObject("sin", "copied"));
      cluster.timeline.runFor(Duration.ofSeconds(1));
    }
    await(operator.putObject("usw", "copied"));
  }

  @Test
  void getsNoLeaseFromAVoterThatHasForgottenTheFailover() {
    assertThat(listVoterIds("sin")).hasSize(2);
    SimulatedNode voter = cluster.getNode(listVoterIds("usw").getFirst());
    Bucket former = operator.getPrimary();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofSeconds(4));
    await(requestFailover());
    cluster.timeline.runFor(Duration.ofSeconds(4));

    // It returns with an empty disk, on the side of sin and its two voters.
    // A restarted voter has no vote, so neither side has a majority.
    cluster.consensus.setAvailable(ClusterSnapshot.MAP_GROUP_ID, false);
    voter.crash();
    IntPredicate isInside =
        nodeId -> nodeId == voter.self.getId() || cluster.getRegion(nodeId).equals("sin");
    cluster.dropRules.set(0, createPartition(isInside));
    voter.start(SimulatedNode.DiskState.EMPTY);
    cluster.timeline.runFor(BucketLease.EXPIRY_WAIT);

    assertThat(cluster.listNodes("sin"))
        .noneMatch(node -> BucketLease.isHeld(node.findProcess().view(), former.getId()));
  }

  @Test
  void getsNoLeaseFromAVoterThatHasNotAppliedAMoveOfVoters() {
    Bucket former = operator.getPrimary();
    int voterId = listVoterIds("usw").getLast();
    cluster.consensus.electLeader(ClusterSnapshot.MAP_GROUP_ID, listVoterIds("fra").getFirst());
    cluster.consensus.setStalled(ClusterSnapshot.MAP_GROUP_ID, voterId, true);
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.dropRules.add(
        message ->
            message.isRequest()
                && message.sourceNodeId() == voterId
                && Set.of(ClusterMethods.ACCESS_MAP.name(), ClusterMethods.GET_MAP_COPY.name())
                    .contains(message.methodName()));
    // The map's leader replaces the voters of sin meanwhile.
    cluster.timeline.runFor(Duration.ofSeconds(30));
    await(requestFailover());
    cluster.timeline.runFor(Duration.ofSeconds(45));

    // With the voters of sin, it is a majority of the placement that sin knows.
    cluster.dropRules.set(
        0, createPartition(id -> id == voterId || cluster.getRegion(id).equals("sin")));
    checkSingleServingHome(former);

    cluster.consensus.setStalled(ClusterSnapshot.MAP_GROUP_ID, voterId, false);
    checkFailoverWithout(former);
  }

  @Test
  void getsNoLeaseFromAnEmptyVoterWhoseRegionHasMissedTheFailover() {
    Bucket former = operator.getPrimary();
    List<Integer> voterIds = listVoterIds("usw");
    IntPredicate isInside = id -> !voterIds.contains(id) && !cluster.getRegion(id).equals("fra");
    cluster.dropRules.add(createPartition(isInside));
    cluster.timeline.runFor(Duration.ofSeconds(4));
    await(requestFailover());
    cluster.timeline.runFor(Duration.ofSeconds(45));

    SimulatedNode voter = cluster.getNode(voterIds.getFirst());
    voter.crash();
    cluster.dropRules.set(0, createPartition(isInside.or(id -> id == voter.self.getId())));
    // A restarted voter has no vote, so sin gets no leader.
    cluster.consensus.setAvailable(ClusterSnapshot.MAP_GROUP_ID, false);
    voter.start(SimulatedNode.DiskState.EMPTY);
    checkSingleServingHome(former);

    cluster.consensus.setAvailable(ClusterSnapshot.MAP_GROUP_ID, true);
    checkFailoverWithout(former);
  }

  @Test
  void listsAndRecoversTheWritesOfAFormerPrimary() {
    List.of("replaced", "deleted", "written in both", "deleted later")
        .forEach(key -> await(operator.putObject("sin", key)));
    writeUnderBacklog();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    List.of("added", "replaced", "written in both", "only at home")
        .forEach(key -> await(operator.putObject("sin", key)));
    await(operator.connect("sin").deleteObject("deleted"));
    forceFailover();
    await(operator.putObject("fra", "written in both"));
    await(operator.connect("fra").deleteObject("deleted later"));

    // I7 covers the bytes of "only at home", which the former primary has replaced.
    cluster.dropRules.clear();
    cluster.timeline.runFor(SimulatedNode.EXTENT_SETTINGS.eraseDeadline());
    assertThat(await(operator.readLostWrites(operator.getProcess("usw"), /* recovers= */ false)))
        .containsExactlyInAnyOrder(
            "added RECOVERABLE",
            "replaced RECOVERABLE",
            "only at home RECOVERABLE",
            "written in both SUPERSEDED",
            "deleted DELETION");
    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ true)))
        .contains("added RECOVERED", "replaced RECOVERED");
    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ true)))
        .containsExactlyInAnyOrder("written in both SUPERSEDED", "deleted DELETION");

    await(operator.connect("fra").deleteObject("deleted"));
    cluster.waitUntil(
        "the awaited bytes",
        () -> await(inspectStandby()).findPrimaryAwaitedByteCount().equals(Optional.of(0L)));
    await(
        operator
            .getProcess("fra")
            .standbys()
            .resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));
    operator.waitForEqualCopy();
    List.of("added", "replaced", "written in both", "only at home")
        .forEach(key -> await(operator.readObject("usw", key)));
  }

  @Test
  void sendsTheEventsOfBothHomesInOrder() {
    var events = new EventWorkload(cluster);
    await(events.subscribe());
    await(operator.putObject("sin", "key"));
    cluster.dropRules.add(cluster.createIsolation("sin"));
    await(operator.putObject("sin", "key"));
    forceFailover();
    await(operator.putObject("fra", "key"));
    await(operator.connect("usw").deleteObject("copied"));

    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(10));
    cluster.waitUntil(
        "the events",
        () ->
            cluster.invariants.listSubscriptions().stream()
                .allMatch(each -> !each.getSubscriber().hasEvents() || each.getRowCount() == 0));
    cluster.invariants.events.checkDeliveries(cluster::lookUp);
    cluster.violations.throwIfAny();
  }

  @ParameterizedTest
  @EnumSource
  void repeatsABackfillOfEventsUnlessItWasDelivered(BackfillStage stage) {
    await(new EventWorkload(cluster).subscribe());
    List<String> keys = List.of("copied", "only at home");
    keys.forEach(key -> await(operator.putObject("sin", key)));
    operator.waitForCatchUp();
    cluster.areTargetsDown = stage != BackfillStage.DELIVERED;
    if (stage == BackfillStage.REQUESTED) {
      cluster.dropRules.add(cluster.createIsolation("sin"));
      cluster.timeline.runFor(Duration.ofSeconds(4));
    }
    operator
        .getProcess("fra")
        .buckets()
        .changeSettings(
            TestMaps.BUCKET_NAME,
            settings ->
                NotificationTargets.reattachSubscriber(
                    settings, SimulatedTargets.FLAKY_NAME, /* requestsBackfill= */ true));
    cluster.timeline.runFor(Duration.ofSeconds(6));
    cluster.invariants.recordRegionLoss("sin");
    cluster.listNodes("sin").forEach(SimulatedNode::destroy);
    cluster.areTargetsDown = false;

    forceFailover();
    cluster.timeline.runFor(Duration.ofSeconds(10));

    assertThat(
            cluster.invariants.events.listBackfilledKeys(
                NotificationTargets.computeId(SimulatedTargets.FLAKY_NAME)))
        .containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void namesTheTimeAtWhichAStandbyWasDetached() {
    long outageMillis = operator.getProcess("fra").scheduler().getEpochMillis();
    cluster.dropRules.add(
        message ->
            message.body() instanceof ShardRequest request
                && cluster.getRegion(message.sourceNodeId()).equals("sin")
                    != cluster.getHomeRegion(request.getShardId()).equals("sin"));
    cluster.dropRules.add(
        message -> message.body() instanceof MapRequest request && request.hasReplacement());
    await(operator.putObject("sin", "missed"));
    cluster.timeline.runFor(SimulatedNode.EXTENT_SETTINGS.eraseDeadline());
    assertThat(cluster.invariants.listSubscriptions())
        .anyMatch(each -> !ChangeQueues.isAttached(each));
    cluster.dropRules.set(1, cluster.createIsolation("sin"));

    assertThat(forceFailover().getSettings().getStandby().getAbandonment().getCompleteMillis())
        .isBetween(outageMillis - 2000, outageMillis);

    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(10));
    assertThat(await(operator.readLostWrites(operator.getProcess("fra"), /* recovers= */ true)))
        .containsExactly("missed RECOVERED");
    await(operator.readObject("usw", "missed"));
  }

  @Test
  void promotesAStandbyThatTheMapLeaderCannotReach() {
    cluster.consensus.electLeader(
        ClusterSnapshot.MAP_GROUP_ID, cluster.listNodes("sin").getFirst().self.getId());
    cluster.dropRules.add(
        message ->
            !cluster.getRegion(message.sourceNodeId()).equals("usw")
                && !cluster.getRegion(message.targetNodeId()).equals("usw")
                && cluster.createIsolation("sin").test(message));
    cluster.timeline.runFor(Duration.ofSeconds(5));
    await(requestFailover());
    cluster.timeline.runFor(Duration.ofMinutes(1));

    assertThat(operator.getPrimary().getHomeRegion()).as("the promotion").isEqualTo("fra");
  }

  private List<Integer> listVoterIds(String region) {
    return cluster.getNewestSnapshot().getMap().getMapPlacement().getVoterNodeIdsList().stream()
        .filter(nodeId -> cluster.getRegion(nodeId).equals(region))
        .toList();
  }

  private static Predicate<Message> createPartition(IntPredicate isInside) {
    return message ->
        isInside.test(message.sourceNodeId()) != isInside.test(message.targetNodeId());
  }

  /** Gives {@code former} the time to renew its lease, and fails if it serves after a promotion. */
  private void checkSingleServingHome(Bucket former) {
    cluster.timeline.runFor(Duration.ofSeconds(20));
    boolean isPromoted = operator.getPrimary().getId() != former.getId();
    boolean isServed =
        await(
            new CheckedClient(cluster, operator.getProcess("sin"), former)
                .readObject("copied", new ByteSelection.All())
                .handle((_, failure) -> failure == null));
    assertThat(isPromoted && isServed).as("sin has served a read after the promotion").isFalse();
  }

  /** The failover must end once only the region of {@code former} is cut off. */
  private void checkFailoverWithout(Bucket former) {
    cluster.dropRules.clear();
    cluster.dropRules.add(cluster.createIsolation(former.getHomeRegion()));
    forceFailover();
    checkSingleServingHome(former);
  }

  /** No bytes cross a link, so the standby gets only rows. */
  private void writeUnderBacklog() {
    cluster.dropRules.add(
        message ->
            message.isRequest()
                && message.methodName().equals(StorageMethods.READ.name())
                && !cluster
                    .getRegion(message.sourceNodeId())
                    .equals(cluster.getRegion(message.targetNodeId())));
    await(operator.putObject("usw", "nearby"));
    await(operator.putObject("sin", "only at home"));
    cluster.timeline.runFor(Duration.ofSeconds(2));
  }

  private Bucket forceFailover() {
    return forceFailover("fra");
  }

  /** Repeats the command's step, and expects service within a minute. */
  private Bucket forceFailover(String region) {
    long deadlineNanos = cluster.timeline.getNanoTime() + Duration.ofMinutes(1).toNanos();
    while (!operator.getPrimary().getHomeRegion().equals(region)) {
      assertThat(cluster.timeline.getNanoTime()).isLessThan(deadlineNanos);
      requestFailover();
      cluster.timeline.runFor(Duration.ofMillis(400));
    }
    Bucket bucket =
        await(
            operator
                .getProcess("fra")
                .failover()
                .failOver(
                    TestMaps.BUCKET_NAME, operator.getPrimary().getId(), /* isMove= */ false));
    await(operator.getProcess("usw").view().refresh());
    return bucket;
  }

  private CompletableFuture<Bucket> requestFailover() {
    return operator
        .getProcess("fra")
        .failover()
        .forceFailover(
            TestMaps.BUCKET_NAME, operator.getPrimary().getSettings().getStandby().getId());
  }

  private CompletableFuture<StandbyReport> inspectStandby() {
    return new StandbyInspector(operator.getProcess("fra").router())
        .inspectStandby(operator.getPrimary());
  }

  private <T> T await(CompletableFuture<T> future) {
    return cluster.await(future);
  }
}

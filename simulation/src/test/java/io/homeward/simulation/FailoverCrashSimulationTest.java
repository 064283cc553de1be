package io.homeward.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.consensus.Leadership;
import io.homeward.objectapi.ByteSelection;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.shard.api.ExtentIds;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Crashes each participant at each step of a move, and of a forced failover with its recovery. */
class FailoverCrashSimulationTest {
  private static final List<String> KEYS = List.of("a", "b", "c", "d");
  private static final Duration DOWNTIME = Duration.ofSeconds(2);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(4);

  /**
   * The source is the home that the bucket leaves. A power cut ends in a resume of a home's shards.
   */
  enum Victim {
    COMMAND,
    MAP_LEADER,
    SOURCE_LEADERS,
    TARGET_LEADERS,
    COPIER,
    SOURCE_POWER,
    TARGET_POWER
  }

  /** {@code matches} sees every logged command, every request, and the bucket in the newest map. */
  private record Step(String name, Predicate<Object> matches) {}

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);
  private final List<Step> pendingSteps = new ArrayList<>();
  private Victim victim;
  private String source = "sin";
  private String target = "fra";
  private long sourceId = TestMaps.BUCKET_ID;
  private SimulatedNode commandNode;
  private int copierNodeId;

  @BeforeEach
  void observeCluster() {
    cluster.waitUntil("the spread of the map", cluster::isMapSpread);
    cluster.invariants.keystreams.mayMoveUploads = true;
    cluster.invariants.isBucketMoving = true;
    KEYS.forEach(key -> cluster.await(operator.putObject("sin", key)));
    cluster.invariants.setCommandListener(this::observeEvent);
    cluster.dropRules.add(
        message -> {
          if (message.isRequest()) {
            observeEvent(message);
          }
          return false;
        });
    cluster.timeline.scheduleRepeatedly(
        Duration.ofMillis(10), () -> observeEvent(operator.getPrimary()));
  }

  @ParameterizedTest
  @EnumSource
  void movesTheBucket(Victim selected) {
    victim = selected;
    for (Step step : listMoveSteps()) {
      pendingSteps.add(step);
      Cancellable load =
          cluster.timeline.scheduleRepeatedly(Duration.ofMillis(200), this::startRandomRequest);
      repeatCommand(process -> process.standbys().addStandby(TestMaps.BUCKET_NAME, target));
      long targetId = operator.getPrimary().getSettings().getStandby().getId();
      cluster.waitUntil(
          "a checkpoint",
          () ->
              succeeds(
                  operator
                      .inspectStandby()
                      .thenApply(report -> report.findCompleteMillis().orElseThrow())));
      repeatCommand(
          process ->
              process.failover().failOver(TestMaps.BUCKET_NAME, targetId, /* isMove= */ true));
      load.cancel();
      cluster.waitUntil(
          "the purge after " + step.name(),
          () -> cluster.invariants.listVersions(sourceId).isEmpty());

      assertThat(pendingSteps).isEmpty();
      waitForService();
      source = target;
      target = source.equals("fra") ? "sin" : "fra";
      sourceId = targetId;
      copierNodeId = 0;
    }
  }

  @ParameterizedTest
  @EnumSource
  void forcesAFailoverAndRecovers(Victim selected) {
    victim = selected;
    long targetId =
        cluster
            .await(operator.getProcess(target).standbys().addStandby(TestMaps.BUCKET_NAME, target))
            .getSettings()
            .getStandby()
            .getId();
    operator.waitForCatchUp();
    Predicate<SimulatedNetwork.Message> isolation = cluster.createIsolation(source);
    cluster.dropRules.add(isolation);
    KEYS.forEach(key -> cluster.await(operator.putObject(source, key)));
    // The map survives a further loss once the voters of the source have been replaced.
    cluster.waitUntil(
        "other voters",
        () ->
            ClusterSnapshot.getHostNodeIds(cluster.getNewestSnapshot().getMap().getMapPlacement())
                .stream()
                .noneMatch(id -> cluster.getRegion(id).equals(source)));
    pendingSteps.addAll(listForcedSteps());

    repeatCommand(
        process ->
            process
                .failover()
                .forceFailover(TestMaps.BUCKET_NAME, targetId)
                .thenAccept(bucket -> checkState(bucket.getId() == targetId)));
    repeatCommand(
        process ->
            process.failover().failOver(TestMaps.BUCKET_NAME, targetId, /* isMove= */ false));
    cluster.dropRules.remove(isolation);
    repeatCommand(process -> operator.readLostWrites(process, /* recovers= */ true));
    repeatCommand(
        process -> process.standbys().resyncStandby(TestMaps.BUCKET_NAME, /* acceptsLoss= */ true));

    operator.waitForCatchUp();
    assertThat(pendingSteps).isEmpty();
    waitForService();
    operator.waitForEqualCopy();
  }

  private List<Step> listMoveSteps() {
    return List.of(
        createStep("standby in the map", Bucket.class, Standbys::hasStandby),
        createStep(
            "attachment",
            Command.class,
            command -> command.getSetBucketSettings().getSettings().hasStandby()),
        createStep(
            "backfill", Command.class, command -> command.getChangeLog().hasBackfillRowCount()),
        createStep("batch", Command.class, command -> command.getStandby().hasBatch()),
        createStep(
            "acknowledgement",
            Command.class,
            command -> command.getChangeLog().hasAcknowledgedSequence()),
        createStep("checkpoint", Command.class, command -> command.getStandby().hasCheckpoint()),
        createStep("read of bytes", SimulatedNetwork.Message.class, this::isCopierRead),
        createStep("commit of bytes", Command.class, FailoverCrashSimulationTest::isCopy),
        createAttemptStep(),
        createStep(
            "fence",
            Command.class,
            command ->
                command.getSetBucketSettings().getSettings().getStandby().getFailoverAttempt()
                    != 0),
        createSwapStep(),
        createPromotionStep(),
        createDemotionStep(),
        createStep(
            "reverse batch",
            Command.class,
            command ->
                command.getStandby().getBucketId() == sourceId && command.getStandby().hasBatch()),
        createStep(
            "removal",
            Bucket.class,
            bucket -> bucket.getId() != sourceId && !Standbys.hasStandby(bucket)),
        createStep("purge", Command.class, Command::hasPurgeObjects));
  }

  private List<Step> listForcedSteps() {
    return List.of(
        createAttemptStep(),
        createSwapStep(),
        createPromotionStep(),
        createDemotionStep(),
        createStep("recovery", Command.class, command -> command.getStandby().hasRecovery()),
        createStep("read of bytes", SimulatedNetwork.Message.class, this::isCopierRead),
        createStep("commit of bytes", Command.class, FailoverCrashSimulationTest::isCopy),
        createStep("sweep", Command.class, command -> command.getStandby().hasSweepRowCount()));
  }

  private static Step createAttemptStep() {
    return createStep(
        "attempt",
        Bucket.class,
        bucket -> bucket.getSettings().getStandby().getFailoverAttempt() != 0);
  }

  private Step createSwapStep() {
    return createStep("swap", Bucket.class, bucket -> bucket.getId() != sourceId);
  }

  private Step createPromotionStep() {
    return createStep(
        "promotion",
        Command.class,
        command -> command.getSetBucketSettings().getSettings().getStandby().getId() == sourceId);
  }

  private Step createDemotionStep() {
    return createStep(
        "demotion",
        Command.class,
        command ->
            command.getSetBucketSettings().getBucketId() == sourceId
                && command.getSetBucketSettings().getSettings().getIsStandby());
  }

  private static <T> Step createStep(String name, Class<T> type, Predicate<T> matches) {
    return new Step(name, event -> type.isInstance(event) && matches.test(type.cast(event)));
  }

  private static boolean isCopy(Command command) {
    return command.getWrite().getPutObject().getAwaitedNumber() != 0;
  }

  /** Only a copier reads the source's extents in the background from the target's region. */
  private boolean isCopierRead(SimulatedNetwork.Message message) {
    return cluster.getRegion(message.sourceNodeId()).equals(target)
        && message.body() instanceof ReadRequest read
        && read.getBackground()
        && cluster.getHomeRegion(ExtentIds.getShardId(read.getKey().getExtentId())).equals(source);
  }

  private void observeEvent(Object event) {
    if (event instanceof SimulatedNetwork.Message message
        && message.body() instanceof ShardRequest request
        && request.getQuery().getStandby().hasAwaitedPage()
        && !request.getIsForwarded()
        && cluster.getRegion(message.sourceNodeId()).equals(target)) {
      copierNodeId = message.sourceNodeId();
    }
    // A copier on its shard's leader asks for the awaited bytes without a message.
    if (event instanceof SimulatedNetwork.Message message && isCopierRead(message)) {
      copierNodeId = message.sourceNodeId();
    }
    if (pendingSteps.removeIf(step -> step.matches().test(event))) {
      cluster.timeline.execute(this::crashVictim);
    }
  }

  private void crashVictim() {
    switch (victim) {
      case COMMAND -> crashNode(commandNode.self.getId());
      case MAP_LEADER -> crashNode(cluster.consensus.getLeaderNodeId(ClusterSnapshot.MAP_GROUP_ID));
      case SOURCE_LEADERS -> crashLeaders(source);
      case TARGET_LEADERS -> crashLeaders(target);
      case COPIER ->
          crashNode(
              copierNodeId != 0 ? copierNodeId : cluster.listNodes(target).getFirst().self.getId());
      case SOURCE_POWER -> operator.resumeHome(source, SimulatedNode.DiskState.CURRENT, Map.of());
      case TARGET_POWER -> operator.resumeHome(target, SimulatedNode.DiskState.CURRENT, Map.of());
    }
  }

  private void crashLeaders(String region) {
    operator.countCommits(region).keySet().stream()
        .map(cluster.consensus::getLeaderNodeId)
        .toList()
        .forEach(this::crashNode);
  }

  private void crashNode(int nodeId) {
    if (nodeId != Leadership.NO_LEADER) {
      cluster.getNode(nodeId).crash();
      cluster.timeline.schedule(
          DOWNTIME, () -> cluster.getNode(nodeId).start(SimulatedNode.DiskState.CURRENT));
    }
  }

  /** Repeats {@code command}, on another node each time, until it succeeds. */
  private void repeatCommand(Function<SimulatedNode.NodeProcess, CompletableFuture<?>> command) {
    cluster.waitUntil(
        "a command before " + pendingSteps,
        () -> {
          commandNode =
              cluster.choose(
                  cluster.nodes.stream()
                      .filter(
                          node ->
                              node.findProcess() != null
                                  && node.self.getRolesList().contains(Role.ROLE_INDEX)
                                  && node.self.getRegion().equals("usw"))
                      .toList());
          return succeeds(command.apply(commandNode.findProcess()));
        });
  }

  /** Waits until the target serves the latest version of every key. */
  private void waitForService() {
    assertThat(operator.getPrimary().getHomeRegion()).isEqualTo(target);
    cluster.waitUntil("all nodes", () -> cluster.listProcesses().size() == cluster.nodes.size());
    KEYS.forEach(
        key ->
            cluster.waitUntil("a read of " + key, () -> succeeds(operator.readObject("usw", key))));
  }

  private boolean succeeds(CompletableFuture<?> call) {
    return cluster.await(
        call.handle((_, failure) -> failure == null)
            .applyToEither(
                Futures.sleep(cluster.timeline, COMMAND_TIMEOUT).thenApply(_ -> false),
                isDone -> isDone));
  }

  private void startRandomRequest() {
    var client =
        new CheckedClient(cluster, cluster.choose(cluster.listProcesses()), operator.getPrimary());
    if (cluster.random.nextBoolean()) {
      client.readObject(cluster.choose(KEYS), new ByteSelection.All());
    } else {
      client.putObject(
          cluster.choose(KEYS.subList(1, KEYS.size())),
          2000,
          WriteCondition.getDefaultInstance(),
          Duration.ZERO);
    }
  }
}

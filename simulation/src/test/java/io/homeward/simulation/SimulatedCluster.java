package io.homeward.simulation;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.ClusterSettings;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.MapSpread;
import io.homeward.common.Futures;
import io.homeward.consensus.testing.InMemoryConsensus;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.encryption.MasterKeys;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.protocol.gateway.RelayAppendRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.DeleteReplicasRequest;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.EventPublisher;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.leader.IndexSettings;
import io.homeward.storage.Placements;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.PacedLinks;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedNetwork.Message;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Regions of production nodes in virtual time. The seed decides their size. */
final class SimulatedCluster {
  /** Which regions exist. */
  enum Layout {
    /** The home sin, and usw without an index. */
    TWO_REGIONS,
    /** sin, usw and fra are homes with one bucket each, and share the map's voters. */
    THREE_HOMES,
    /** The same regions, whose nodes take detours around cut links. */
    THREE_HOMES_WITH_DETOURS,
    /** The three homes, and syd and nyc without an index. The nodes serve the admin API. */
    FIVE_REGIONS
  }

  static final String HOME_REGION = "sin";
  static final String NEARBY_REGION = "usw";
  static final String THIRD_REGION = "fra";

  final SimulatedScheduler timeline = new SimulatedScheduler();
  final Violations violations = new Violations();
  final KeyHistories histories = new KeyHistories(timeline, violations);
  final IndexInvariants invariants =
      new IndexInvariants(
          violations,
          histories,
          new VersionHistories(timeline, violations, histories::getWrite),
          this::isReplicaWritten,
          this::mayHaveLostBytes,
          this::getHomeRegion);
  final InMemoryConsensus consensus = new InMemoryConsensus(timeline, new RaftNetwork());
  final List<SimulatedNode> nodes = new ArrayList<>();

  /** A message that any of these matches is lost. */
  final List<Predicate<Message>> dropRules = new ArrayList<>();

  /** Each of these adds to the delay of a message. */
  final List<Function<Message, Duration>> delayRules = new ArrayList<>();

  /** Nodes whose disk has lost data since the cluster last had full redundancy. */
  final Set<Integer> damagedNodeIds = new HashSet<>();

  final Random random;
  final RemovedFence removedFence;
  final boolean hasMixedDeadlines;
  final SimulatedNetwork network;
  final ClusterMap initialMap;
  final boolean hasDetours;
  final boolean hasAdminApi;

  /** {@link Long#MAX_VALUE} overflows a node's capacity if it restarts with unwritten replicas. */
  final long deviceSize;

  /** How far the clock of a process may be off, either way. */
  final Duration maxClockOffset;

  private final Set<List<String>> downLinks = new HashSet<>();

  /** Null while the links' bandwidth has no limit. */
  @Nullable PacedLinks links;

  /** Change it before the timeline runs. The nodes' clocks differ by more than its expiry. */
  IndexSettings indexSettings = SimulatedNode.INDEX_SETTINGS;

  /** A change applies to the nodes that start afterwards. */
  ClusterSettings clusterSettings = SimulatedNode.CLUSTER_SETTINGS;

  /** Change it before the timeline runs. */
  GatewaySettings gatewaySettings;

  /** A change applies to the nodes that start afterwards. */
  MasterKeys masterKeys = MasterKeys.NONE;

  /** Whether every request to a notification target is lost. */
  boolean areTargetsDown;

  /** Replaces the simulated targets, if it is set. */
  @Nullable EventPublisher eventPublisher;

  /** The setting of the nodes that start from now on. */
  boolean encryptsByDefault;

  private ClusterSnapshot newestSnapshot;

  static SimulatedCluster createThreeHomes(int featureVersion) {
    return new SimulatedCluster(
        1, RemovedFence.NONE, /* hasMixedDeadlines= */ false, featureVersion, Layout.THREE_HOMES);
  }

  SimulatedCluster(long seed, RemovedFence removedFence) {
    this(
        seed,
        removedFence,
        /* hasMixedDeadlines= */ false,
        FeatureVersion.LATEST,
        Layout.TWO_REGIONS);
  }

  SimulatedCluster(
      long seed,
      RemovedFence removedFence,
      boolean hasMixedDeadlines,
      int featureVersion,
      Layout layout) {
    this.hasMixedDeadlines = hasMixedDeadlines;
    encryptsByDefault = !hasMixedDeadlines;
    this.removedFence = removedFence;
    invariants.standbys.checksReleasedBytes = removedFence != RemovedFence.SNAPSHOT_ORDER;
    // Consecutive seeds give Random similar first values.
    random = new Random(new Random(seed).nextLong());
    network = new SimulatedNetwork(timeline, random);
    network.setDelay(this::getDelay);
    network.setExtraDelay(this::getExtraDelay);
    network.setDropFilter(this::inspectMessage);
    hasDetours = layout == Layout.THREE_HOMES_WITH_DETOURS;
    hasAdminApi = layout == Layout.FIVE_REGIONS;
    deviceSize = hasAdminApi ? 1L << 40 : Long.MAX_VALUE;
    // The time that a forced failover prints says little unless the clocks agree.
    maxClockOffset = hasAdminApi && seed % 4 != 0 ? Duration.ofMillis(100) : Duration.ofMinutes(3);
    if (hasAdminApi) {
      clusterSettings =
          new ClusterSettings(
              clusterSettings.voterReplacementDelay(),
              /* homeLease= */ Duration.ofSeconds(90),
              /* requiresHomeLease= */ true);
    }
    network.setCutHops(
        (source, target) ->
            !downLinks.isEmpty()
                && downLinks.contains(List.of(getRegion(source), getRegion(target))));
    ClusterMap map =
        layout == Layout.TWO_REGIONS
            ? TestMaps.createMap(
                random.nextInt(5, 9), random.nextInt(1, 5), HOME_REGION, NEARBY_REGION)
            : TestMaps.createMapOfHomes(
                random.nextInt(5, 7),
                random.nextInt(1, 3),
                HOME_REGION,
                NEARBY_REGION,
                THIRD_REGION);
    if (layout == Layout.FIVE_REGIONS) {
      map = addNearbyRegion(addNearbyRegion(map, "syd", 5), "nyc", 3);
    }
    initialMap = FeatureVersion.setVersion(map.toBuilder(), featureVersion).build();
    newestSnapshot = new ClusterSnapshot(initialMap);
    gatewaySettings = GatewaySettings.DEFAULTS.withNearbyCoding(random.nextBoolean());
    initialMap.getNodesList().forEach(node -> nodes.add(new SimulatedNode(node, this)));
    nodes.forEach(node -> node.start(SimulatedNode.DiskState.CURRENT));
    timeline.scheduleRepeatedly(Duration.ofMillis(100), this::checkDeletedBuckets);
  }

  private static ClusterMap addNearbyRegion(ClusterMap map, String region, int nodeCount) {
    ClusterMap.Builder extended = map.toBuilder().addRegions(Region.newBuilder().setName(region));
    for (int number = 1; number <= nodeCount; number++) {
      extended.addNodes(
          TestMaps.createNode(
              extended.getNodesCount() + 1, region, number, /* hasIndexRole= */ false));
    }
    return extended.build();
  }

  /** Limits each direction of each link, and starts the nodes' pacers. */
  void limitLinks(long bitsPerSecond) {
    links =
        new PacedLinks(
            timeline,
            initialMap.getNodesList().stream().collect(toMap(Node::getId, Node::getRegion)),
            bitsPerSecond);
    network.setTransport(links);
    nodes.forEach(SimulatedNode::startPacer);
  }

  /** Restarts all nodes with this value of {@code encryption.by_default}. */
  void restartWithEncryption(boolean isDefault) {
    encryptsByDefault = isDefault;
    for (SimulatedNode node : nodes) {
      node.crash();
      node.start(SimulatedNode.DiskState.CURRENT);
      timeline.runFor(Duration.ofSeconds(5));
    }
  }

  SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  String getRegion(int nodeId) {
    return getNode(nodeId).self.getRegion();
  }

  /** Also accepts the shard id 0 of an absent extent id. */
  String getHomeRegion(int shardId) {
    return initialMap.getShardsList().stream()
        .filter(shard -> shard.getId() == shardId)
        .map(Shard::getHomeRegion)
        .findAny()
        .orElse(HOME_REGION);
  }

  List<SimulatedNode.NodeProcess> listProcesses() {
    return nodes.stream().map(SimulatedNode::findProcess).filter(Objects::nonNull).toList();
  }

  /** Returns the newest map that any node has had. */
  ClusterSnapshot getNewestSnapshot() {
    for (SimulatedNode.NodeProcess process : listProcesses()) {
      if (process.view().getSnapshot().getVersion() > newestSnapshot.getVersion()) {
        newestSnapshot = process.view().getSnapshot();
      }
    }
    return newestSnapshot;
  }

  /** Finds a bucket by the id under which {@link KeyHistories} knows it. */
  Optional<Bucket> findBucket(long originId) {
    return newestSnapshot.getBuckets().stream()
        .filter(bucket -> KeyHistories.getOriginId(bucket.getId()) == originId)
        .findAny();
  }

  /** Looks {@code key} up in its bucket's present home. */
  LookupResult lookUp(KeyHistories.ObjectKey key) {
    return invariants.lookUp(
        new KeyHistories.ObjectKey(
            findBucket(key.bucketId()).map(Bucket::getId).orElse(key.bucketId()), key.name()));
  }

  List<SimulatedNode> listNodes(String region) {
    return nodes.stream().filter(node -> node.self.getRegion().equals(region)).toList();
  }

  <T> T await(CompletableFuture<T> future) {
    timeline.runUntil(() -> violations.throwIfAny() || future.isDone(), Duration.ofMinutes(2));
    return future.join();
  }

  /** Advances the time, and stops at a violation. */
  void runFor(Duration duration) {
    await(Futures.sleep(timeline, duration));
  }

  /**
   * Checks {@code condition}, which may itself advance the time, every half second for two minutes.
   */
  void waitUntil(String description, BooleanSupplier condition) {
    long endNanos = timeline.getNanoTime() + Duration.ofMinutes(2).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(timeline.getNanoTime()).as("the wait for " + description).isLessThan(endNanos);
      runFor(Duration.ofMillis(500));
    }
  }

  /** Returns whether the map's voters have settled where they survive the loss of any region. */
  boolean isMapSpread() {
    GroupPlacement placement = getNewestSnapshot().getMap().getMapPlacement();
    return placement.getLeavingNodeIdsCount() == 0
        && MapSpread.survivesAnyRegion(getNewestSnapshot(), placement.getVoterNodeIdsList());
  }

  /** Returns a rule for {@link #dropRules} that cuts {@code region} off from all others. */
  Predicate<Message> createIsolation(String region) {
    return message ->
        getRegion(message.sourceNodeId()).equals(region)
            != getRegion(message.targetNodeId()).equals(region);
  }

  /** Cuts or restores one direction of a direct link. {@link #dropRules} apply to detours too. */
  void setLinkDown(String from, String to, boolean isDown) {
    if (isDown) {
      downLinks.add(List.of(from, to));
    } else {
      downLinks.remove(List.of(from, to));
    }
  }

  <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  Duration createClockOffset() {
    int maxMillis = (int) maxClockOffset.toMillis();
    return Duration.ofMillis(random.nextInt(-maxMillis, maxMillis));
  }

  private Duration getDelay(int sourceNodeId, int targetNodeId) {
    String source = getRegion(sourceNodeId);
    String target = getRegion(targetNodeId);
    if (source.equals(target)) {
      return Duration.ofNanos(300_000);
    }
    if (!source.equals(THIRD_REGION) && !target.equals(THIRD_REGION)) {
      return Duration.ofMillis(90);
    }
    return Duration.ofMillis(source.equals(HOME_REGION) || target.equals(HOME_REGION) ? 80 : 70);
  }

  private Duration getExtraDelay(Message message) {
    Duration delay = Duration.ZERO;
    for (var rule : delayRules) {
      delay = delay.plus(rule.apply(message));
    }
    return delay;
  }

  private boolean inspectMessage(Message message) {
    if (message.isRequest() && message.body() instanceof DeleteReplicasRequest request) {
      request
          .getKeysList()
          .forEach(key -> invariants.checkReplicaIsRetired(message.targetNodeId(), key));
    }
    if (message.body() instanceof RelayAppendRequest request) {
      invariants.keystreams.observeRelayedCopy(request.getSource());
    }
    return isDropped(message);
  }

  private boolean isDropped(Message message) {
    return message.sourceNodeId() != message.targetNodeId()
        && dropRules.stream().anyMatch(rule -> rule.test(message));
  }

  private boolean isReplicaWritten(ExtentLocation extent, Replica replica) {
    String id = "-%x-%x-".formatted(extent.getExtentId(), replica.getReplicaId());
    long requiredLength =
        Placements.getRequiredLength(extent.getPlacement(), replica, /* liveEndOffset= */ 0);
    InMemoryDisk disk = getNode(replica.getNodeId()).getDisk();
    return damagedNodeIds.contains(replica.getNodeId())
        || disk.getFileNames().stream()
            .anyMatch(
                name -> (name + "-").contains(id) && disk.getUsedBytes(name) >= requiredLength);
  }

  private boolean mayHaveLostBytes() {
    return damagedNodeIds.size() > ExtentRows.TOLERATED_FAILURE_COUNT;
  }

  private void checkDeletedBuckets() {
    getNewestSnapshot();
    for (var live : histories.listLiveVersions()) {
      violations.check(
          findBucket(live.getKey().bucketId()).isPresent(),
          "P1: %s exists, but its bucket was deleted",
          live.getKey());
    }
  }

  private final class RaftNetwork implements InMemoryConsensus.Connectivity {
    /** Partitions and pauses cut consensus off like every other protocol. */
    @Override
    public boolean canSend(int sourceNodeId, int targetNodeId) {
      var probe =
          new Message(
              sourceNodeId, targetNodeId, "consensus.raft", true, RaftRequest.getDefaultInstance());
      return !getNode(sourceNodeId).isPaused()
          && !isDropped(probe)
          && !(hasDetours && network.isActivePathCut(sourceNodeId, targetNodeId));
    }

    /** The model's commit delay includes a round trip within a region. */
    @Override
    public Duration getRoundTrip(int firstNodeId, int secondNodeId) {
      return getRegion(firstNodeId).equals(getRegion(secondNodeId))
          ? Duration.ZERO
          : getDelay(firstNodeId, secondNodeId).multipliedBy(2);
    }
  }
}

package io.homeward.simulation;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Cancellable;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.shard.api.ExtentRows;
import io.homeward.simulation.SimulatedNode.DiskState;
import io.homeward.storage.StorageMethods;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Injects random faults that end by themselves. At most two disks lose data between repairs. */
final class FaultInjector {
  /** Which faults occur. A narrow mix reaches one kind of race within few seeds. */
  enum Mix {
    ALL,
    SLOW_LINK,
    EXPIRED_SESSIONS,
    LATE_WORKERS,
    /**
     * All faults on plaintext, while some index nodes have a much longer grace period and erase
     * deadline.
     */
    CHANGING_DEADLINES,
    /** All faults, at feature version 3 and during the rise from it. */
    UPGRADE,
    /** Shards lose commits, while messages from before the loss are still on their way. */
    LOST_COMMITS,
    /** All faults in three homes, of which one is destroyed. */
    LOST_REGION,
    /** All faults in three homes, while one has the standbys of another's buckets. */
    STANDBY,
    /** The faults of {@link #STANDBY}, while a bucket and its standby swap again and again. */
    FAILOVER,
    /** Direct links fail between three homes that take detours, and so do the forwarders. */
    DETOURS,
    /** Only late batches for those standbys, whose sources change their leaders. */
    LATE_BATCHES,
    /**
     * Most faults of {@link #STANDBY}. Lost disks count together with the nodes that steps destroy.
     */
    OPERATOR
  }

  /** Every fault ends within this time. */
  static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(20);

  private static final List<String> STEP_NAMES =
      List.of(
          "WRITE",
          "FENCE_SESSION_ID",
          "CLOSE_BUCKET",
          "REOPEN_BUCKET",
          "EMPTY_BUCKET_ID",
          "OWNED_RANGES",
          "OPEN_SESSION",
          "REGISTER_EXTENTS",
          "UPDATE_EXTENTS",
          "RELEASE_RANGES",
          "ACQUIRE_TASK",
          "COMPLETE_TASK",
          "LIST_REFERENCES",
          StorageMethods.APPEND.name(),
          StorageMethods.DELETE.name());

  private final SimulatedCluster cluster;
  private final Random random;
  private final List<Runnable> faults;
  private final List<String> log = new ArrayList<>();

  FaultInjector(SimulatedCluster cluster, Mix mix) {
    this.cluster = cluster;
    random = cluster.random;
    faults =
        switch (mix) {
          case SLOW_LINK -> List.of(this::delayLink);
          case EXPIRED_SESSIONS -> List.of(this::dropRenewals, this::pauseNode);
          case LATE_WORKERS -> List.of(this::delayRelocation);
          case LOST_COMMITS -> List.of(this::delayStep, this::delayLink, this::pauseNode);
          case ALL, CHANGING_DEADLINES, UPGRADE -> listAllFaults();
          case DETOURS ->
              List.of(
                  this::cutDirectLink,
                  this::cutDirectLink,
                  this::flapDirectLink,
                  this::restartNode,
                  this::pauseNode,
                  this::cutLink,
                  this::delayLink,
                  this::disturbMessages,
                  this::electLeader);
          case LATE_BATCHES -> List.of(this::delayStandbyRequests, this::electLeader);
          case STANDBY, FAILOVER ->
              Stream.concat(
                      listAllFaults().stream(),
                      Stream.<Runnable>of(
                          this::isolateRegion,
                          this::cutLink,
                          this::delayStandbyRequests,
                          this::delayStandbyRequests,
                          this::electLeader))
                  .toList();
          case OPERATOR ->
              List.of(
                  this::restartNode,
                  this::restartNode,
                  this::replaceDiskUnlessTwoAreLost,
                  this::failWrites,
                  this::fillDisk,
                  this::cutPowerOfRegion,
                  this::partitionRegions,
                  this::delayNode,
                  this::delayRelocation,
                  this::delayStandbyRequests,
                  this::dropRenewals,
                  this::removeQuorum,
                  this::injectNetworkFault,
                  this::injectNetworkFault,
                  this::injectNetworkFault,
                  this::injectNetworkFault,
                  this::injectNetworkFault,
                  this::injectNetworkFault);
          case LOST_REGION ->
              Stream.concat(
                      listAllFaults().stream(),
                      Stream.<Runnable>of(this::isolateRegion, this::cutLink))
                  .toList();
        };
  }

  private List<Runnable> listAllFaults() {
    return List.of(
        this::restartNode,
        this::restartNode,
        this::replaceDisk,
        this::flipBits,
        this::failWrites,
        this::fillDisk,
        this::toggleShipHomeFirst,
        this::pauseNode,
        this::pauseNode,
        this::cutPowerOfRegion,
        this::partitionRegions,
        this::isolateNode,
        this::isolateLeader,
        this::delayNode,
        this::delayLink,
        this::delayLink,
        this::delayStep,
        this::delayStep,
        this::delayRelocation,
        this::dropRenewals,
        this::disturbMessages,
        this::electLeader,
        this::removeQuorum);
  }

  void injectFault() {
    cluster.choose(faults).run();
  }

  /**
   * Injects a fault that restarts no node. With a region lost and its voters not yet replaced, the
   * restart of another voter of the map would need an operator's consent.
   */
  void injectNetworkFault() {
    cluster
        .<Runnable>choose(
            List.of(
                this::pauseNode,
                this::isolateNode,
                this::isolateLeader,
                this::isolateRegion,
                this::cutLink,
                this::delayLink,
                this::delayStep,
                this::disturbMessages,
                this::electLeader))
        .run();
  }

  void destroyRegion(String region) {
    record("destroy " + region);
    cluster.invariants.recordRegionLoss(region);
    cluster.nodes.stream()
        .filter(node -> node.self.getRegion().equals(region))
        .forEach(SimulatedNode::destroy);
  }

  /**
   * Cuts the power of the home region, and takes some shards back to their entries in {@code
   * commitCounts}, as the loss of more than two disks does.
   */
  void loseCommits(Map<Integer, Integer> commitCounts) {
    cutPower(SimulatedCluster.HOME_REGION);
    boolean isForced = random.nextBoolean();
    int certainShardId = cluster.choose(List.copyOf(commitCounts.keySet()));
    commitCounts.forEach(
        (shardId, count) -> {
          if (shardId == certainShardId || random.nextBoolean()) {
            record("shardId=%d keeps %d commits, isForced=%b".formatted(shardId, count, isForced));
            cluster.consensus.resumeGroup(shardId, count, isForced);
            cluster.invariants.rollBackShard(shardId, count);
          }
        });
  }

  List<String> getLog() {
    return log;
  }

  private void restartNode() {
    restart(chooseNode(), DiskState.CURRENT);
  }

  private void replaceDisk() {
    SimulatedNode node = chooseNode();
    if (node.isRunning() && reserveDamage(node)) {
      restart(node, random.nextBoolean() ? DiskState.EMPTY : DiskState.OLD);
    }
  }

  private void replaceDiskUnlessTwoAreLost() {
    if (cluster.damagedNodeIds.size() < ExtentRows.TOLERATED_FAILURE_COUNT) {
      replaceDisk();
    }
  }

  private void restart(SimulatedNode node, DiskState diskState) {
    if (node.isRunning()) {
      node.crash();
      endLater("crash " + node.self.getName() + ", disk " + diskState, () -> node.start(diskState));
    }
  }

  private void cutPowerOfRegion() {
    cutPower(chooseNode().self.getRegion());
  }

  private void cutPower(String region) {
    cluster.nodes.stream()
        .filter(node -> node.self.getRegion().equals(region))
        .forEach(node -> restart(node, DiskState.CURRENT));
  }

  private void flipBits() {
    SimulatedNode node = chooseNode();
    if (reserveDamage(node)) {
      record("flip bits on " + node.self.getName());
      for (String name : node.getDisk().getFileNames()) {
        if (name.startsWith("replica-") && random.nextBoolean()) {
          node.getDisk().flipBit(name, random.nextInt(Integer.MAX_VALUE));
        }
      }
    }
  }

  private void failWrites() {
    SimulatedNode node = chooseNode();
    InMemoryDisk disk = node.getDisk();
    disk.setFailingWrites(true);
    endLater("fail writes on " + node.self.getName(), () -> disk.setFailingWrites(false));
  }

  private void fillDisk() {
    SimulatedNode node = chooseNode();
    InMemoryDisk disk = node.getDisk();
    disk.setDeviceSize(disk.getUsedBytes() + random.nextInt(500_000));
    endLater(
        "fill the disk of " + node.self.getName(), () -> disk.setDeviceSize(cluster.deviceSize));
  }

  private void toggleShipHomeFirst() {
    SimulatedNode.NodeProcess process = chooseNode().findProcess();
    if (process != null) {
      boolean isEnabled = random.nextBoolean();
      record("set ship_home_first=" + isEnabled);
      cluster.invariants.keystreams.mayShipUploadsHome |= isEnabled;
      process.buckets().setShipHomeFirst(TestMaps.BUCKET_NAME, isEnabled);
    }
  }

  private void pauseNode() {
    SimulatedNode node = chooseNode();
    node.pause(endLater("pause " + node.self.getName(), () -> {}));
  }

  private void partitionRegions() {
    String source = chooseNode().self.getRegion();
    boolean isOneWay = random.nextBoolean();
    dropMessages(
        isOneWay ? "partition from " + source : "partition",
        message -> {
          String region = cluster.getRegion(message.sourceNodeId());
          return !region.equals(cluster.getRegion(message.targetNodeId()))
              && (!isOneWay || region.equals(source));
        });
  }

  private void isolateRegion() {
    String region = chooseNode().self.getRegion();
    dropMessages("isolate " + region, cluster.createIsolation(region));
  }

  /** Cuts two of three regions off from each other, while both reach the third. */
  private void cutLink() {
    String third = chooseNode().self.getRegion();
    dropMessages(
        "cut the link opposite " + third,
        message -> {
          String source = cluster.getRegion(message.sourceNodeId());
          String target = cluster.getRegion(message.targetNodeId());
          return !source.equals(target) && !source.equals(third) && !target.equals(third);
        });
  }

  private void cutDirectLink() {
    List<String> ends = chooseLink();
    boolean isOneWay = random.nextBoolean();
    setLinkDown(ends, isOneWay, true);
    endLater(
        "cut the direct link %s, isOneWay=%b".formatted(ends, isOneWay),
        () -> setLinkDown(ends, isOneWay, false));
  }

  private void flapDirectLink() {
    List<String> ends = chooseLink();
    Cancellable timer =
        cluster.timeline.scheduleRepeatedly(
            Duration.ofMillis(random.nextInt(100, 2000)),
            () -> setLinkDown(ends, /* isOneWay= */ false, random.nextBoolean()));
    endLater(
        "flap the direct link " + ends,
        () -> {
          timer.cancel();
          setLinkDown(ends, /* isOneWay= */ false, false);
        });
  }

  private List<String> chooseLink() {
    List<String> regions = new ArrayList<>(cluster.getNewestSnapshot().getRegionNames());
    Collections.shuffle(regions, random);
    return regions.subList(0, 2);
  }

  private void setLinkDown(List<String> ends, boolean isOneWay, boolean isDown) {
    cluster.setLinkDown(ends.getFirst(), ends.getLast(), isDown);
    if (!isOneWay) {
      cluster.setLinkDown(ends.getLast(), ends.getFirst(), isDown);
    }
  }

  private void isolateNode() {
    int nodeId = chooseNode().self.getId();
    boolean isOneWay = random.nextBoolean();
    dropMessages(
        (isOneWay ? "drop messages to nodeId=" : "isolate nodeId=") + nodeId,
        message ->
            message.targetNodeId() == nodeId || (!isOneWay && message.sourceNodeId() == nodeId));
  }

  /** Cuts a leader off from its region only, so that the other region's gateways still reach it. */
  private void isolateLeader() {
    int groupId = chooseGroupId();
    int nodeId = cluster.consensus.getLeaderNodeId(groupId);
    dropMessages(
        "isolate leaderNodeId=%d of groupId=%d in its region".formatted(nodeId, groupId),
        message ->
            (message.sourceNodeId() == nodeId || message.targetNodeId() == nodeId)
                && cluster
                    .getRegion(message.sourceNodeId())
                    .equals(cluster.getRegion(message.targetNodeId())));
  }

  /** Expires the node's session and leases while its commits and completions still arrive. */
  private void dropRenewals() {
    int nodeId = chooseNode().self.getId();
    dropMessages(
        "drop renewals of nodeId=" + nodeId,
        message ->
            message.sourceNodeId() == nodeId
                && message.body() instanceof ShardRequest request
                && (request.getQuery().getCatalog().hasRenewSessionId()
                    || request.getQuery().getCatalog().hasRenewLeases()));
  }

  private void delayNode() {
    int nodeId = chooseNode().self.getId();
    delayMessages("from nodeId=" + nodeId, message -> message.sourceNodeId() == nodeId);
  }

  private void delayLink() {
    String region = chooseNode().self.getRegion();
    delayMessages(
        "out of " + region,
        message ->
            cluster.getRegion(message.sourceNodeId()).equals(region)
                && !cluster.getRegion(message.targetNodeId()).equals(region));
  }

  /** Holds back one step of the protocols, so that their later steps overtake it. */
  private void delayStep() {
    String step = cluster.choose(STEP_NAMES);
    delayMessages(step, message -> message.isRequest() && getStepName(message).equals(step));
  }

  private void delayStandbyRequests() {
    delayMessages(
        "of standbys", message -> getStepName(message).equals("STANDBY") && random.nextBoolean());
  }

  /** Leases expire while their completions are on the way, and the next workers copy slowly. */
  private void delayRelocation() {
    Set<String> steps = Set.of("COMPLETE_TASK", "RENEW_LEASES");
    delayMessages("of workers", message -> steps.contains(getStepName(message)));
    Function<Message, Duration> rule =
        message ->
            message.methodName().equals(StorageMethods.READ.name())
                ? Duration.ofMillis(200)
                : Duration.ZERO;
    cluster.delayRules.add(rule);
    endLater("slow reads", () -> cluster.delayRules.remove(rule));
  }

  /** Some or all of the selected messages arrive late, many of them after every timeout. */
  private void delayMessages(String description, Predicate<Message> isSelected) {
    long maxDelayMillis = random.nextLong(1000, MAX_FAULT_DURATION.toMillis());
    double probability = random.nextDouble(0.5, 1.5);
    Function<Message, Duration> rule =
        message ->
            isSelected.test(message) && random.nextDouble() < probability
                ? Duration.ofMillis(random.nextLong(maxDelayMillis / 2, maxDelayMillis))
                : Duration.ZERO;
    cluster.delayRules.add(rule);
    endLater(
        "delay messages %s by up to %d ms".formatted(description, maxDelayMillis),
        () -> cluster.delayRules.remove(rule));
  }

  private static String getStepName(Message message) {
    if (!(message.body() instanceof ShardRequest request)) {
      return message.methodName();
    }
    if (request.hasCommand()) {
      return request.getCommand().getKindCase().name();
    }
    Query query = request.getQuery();
    return query.hasCatalog()
        ? query.getCatalog().getRequestCase().name()
        : query.getKindCase().name();
  }

  private void disturbMessages() {
    cluster.network.setFaults(
        random.nextDouble(0.1), random.nextDouble(0.2), Duration.ofMillis(random.nextInt(100)));
    endLater("lose, duplicate and reorder", () -> cluster.network.setFaults(0, 0, Duration.ZERO));
  }

  private void electLeader() {
    int groupId = chooseGroupId();
    var placement = cluster.getNewestSnapshot().findPlacement(groupId).orElseThrow();
    int nodeId = cluster.choose(placement.getVoterNodeIdsList());
    if (cluster.getNode(nodeId).findProcess() != null && placement.getLeavingNodeIdsCount() == 0) {
      record("elect nodeId=" + nodeId + " in groupId=" + groupId);
      cluster.consensus.electLeader(groupId, nodeId);
    }
  }

  private void removeQuorum() {
    int groupId = chooseGroupId();
    cluster.consensus.setAvailable(groupId, false);
    endLater(
        "no quorum in groupId=" + groupId, () -> cluster.consensus.setAvailable(groupId, true));
  }

  private void dropMessages(String description, Predicate<Message> rule) {
    cluster.dropRules.add(rule);
    endLater(description, () -> cluster.dropRules.remove(rule));
  }

  private boolean reserveDamage(SimulatedNode node) {
    if (cluster.damagedNodeIds.size() < ExtentRows.TOLERATED_FAILURE_COUNT) {
      cluster.damagedNodeIds.add(node.self.getId());
    }
    return cluster.damagedNodeIds.contains(node.self.getId());
  }

  /** Returns the fault's duration. Half of all faults are shorter than any timeout. */
  private Duration endLater(String description, Runnable end) {
    long maxMillis = random.nextBoolean() ? 1500 : MAX_FAULT_DURATION.toMillis();
    Duration duration = Duration.ofMillis(random.nextLong(1, maxMillis));
    record(description + " for " + duration.toMillis() + " ms");
    cluster.timeline.schedule(duration, end);
    return duration;
  }

  void record(String description) {
    log.add("%.3f s: %s".formatted(cluster.timeline.getNanoTime() / 1e9, description));
  }

  private SimulatedNode chooseNode() {
    return cluster.choose(cluster.nodes.stream().filter(node -> !node.isDestroyed()).toList());
  }

  private int chooseGroupId() {
    return cluster.choose(cluster.getNewestSnapshot().getGroupIds());
  }
}

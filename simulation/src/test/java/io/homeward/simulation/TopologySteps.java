package io.homeward.simulation;

import static io.homeward.simulation.SimulatedCli.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.Standbys;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.operations.api.AdminMessages.RiskRequest;
import io.homeward.operations.api.AdminMessages.Step;
import io.homeward.operations.api.AdminMethod;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.simulation.SimulatedCli.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The operator's removals of nodes and regions. */
final class TopologySteps {
  /** After this time, the other nodes take a destroyed one for down. */
  private static final Duration DETECTION_DELAY = Duration.ofSeconds(20);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(40);

  private final OperatedCluster system;
  private final SimulatedCluster cluster;
  private final SimulatedCli cli;
  private final StandbySteps standbys;
  private final BackupSteps backups;

  TopologySteps(OperatedCluster system, StandbySteps standbys, BackupSteps backups) {
    this.backups = backups;
    this.system = system;
    this.standbys = standbys;
    cluster = system.cluster;
    cli = system.cli;
  }

  /** Returns the regions that can do without one of their nodes. */
  List<String> listRegionsWithSpareNode() {
    ClusterSnapshot snapshot = system.getSnapshot();
    return snapshot.getRegionNames().stream()
        .filter(
            region ->
                snapshot.getNodes(region).size() > (snapshot.getShards(region).isEmpty() ? 3 : 5))
        .toList();
  }

  void decommissionNode() {
    Node node =
        cluster.choose(system.getSnapshot().getNodes(cluster.choose(listRegionsWithSpareNode())));
    discardBackupIfAtHome(node.getRegion());
    drain(AdminMethods.DECOMMISSION_NODE, node.getName());
    cluster.getNode(node.getId()).destroy();
  }

  void removeRegion(String region) {
    drain(AdminMethods.REMOVE_REGION, region);
    cluster.listNodes(region).forEach(SimulatedNode::destroy);
  }

  /** Destroys one node of a home, or up to three of a nearby region, and removes them. */
  void loseNodes(String region) {
    system.awaitQuiescence();
    List<Node> nodes = new ArrayList<>(system.getSnapshot().getNodes(region));
    Collections.shuffle(nodes, cluster.random);
    boolean isHome = nodes.getFirst().getRolesList().contains(Role.ROLE_INDEX);
    List<Node> lostNodes = nodes.subList(0, isHome ? 1 : cluster.random.nextInt(1, 4));
    discardBackupIfAtHome(region);
    standbys.mayHaveDamagedCopies |= !isHome;
    for (Node node : lostNodes) {
      system.faults.record("destroy " + node.getName());
      cluster.damagedNodeIds.add(node.getId());
      cluster.getNode(node.getId()).destroy();
    }
    cluster.runFor(DETECTION_DELAY);
    for (Node node : lostNodes) {
      removeLost(
          AdminMethods.LIST_NODE_KEYS_AT_RISK,
          AdminMethods.REMOVE_LOST_NODE,
          node.getName(),
          () -> system.getSnapshot().isRemoved(node.getId()));
    }
  }

  void loseNearbyRegion(String region) {
    destroyRegion(region);
    removeLostRegion(region);
  }

  /** Follows the manual. The buckets of that home without a standby are deleted. */
  void loseHome(String home) {
    system.awaitQuiescence();
    cluster.waitUntil("a spread map", cluster::isMapSpread);
    destroyRegion(home);
    cluster.invariants.unprotectExtents(home);
    discardBackupIfAtHome(home);
    for (BucketModel bucket : system.buckets) {
      // The failover may precede the removal, or else is refused.
      if (system.getPrimary(bucket).getHomeRegion().equals(home)
          && Standbys.hasStandby(system.getPrimary(bucket))
          && cluster.random.nextBoolean()) {
        standbys.forceFailover(bucket, system.faults::injectNetworkFault);
      }
    }
    removeLostRegion(home);
    system.getSnapshot().getLostShards().forEach(s -> cluster.invariants.removeShard(s.getId()));
    for (BucketModel bucket : List.copyOf(system.buckets)) {
      if (!system.getPrimary(bucket).getHomeRegion().equals(home)) {
        continue;
      }
      if (Standbys.hasStandby(system.getPrimary(bucket))) {
        assertThat(standbys.forceFailover(bucket, system.faults::injectNetworkFault))
            .as("the failover of bucket=%s", bucket.name)
            .isTrue();
      } else {
        system.buckets.remove(bucket);
        system.workload.deleteBucket(bucket);
      }
    }
    system.buckets.stream()
        .filter(bucket -> standbys.getStandby(bucket).getHomeRegion().equals(home))
        .forEach(BucketModel::forgetFormerPrimary);
  }

  private void destroyRegion(String region) {
    system.awaitQuiescence();
    system.faults.destroyRegion(region);
    standbys.mayHaveDamagedCopies = true;
    cluster.runFor(DETECTION_DELAY);
  }

  private void removeLostRegion(String region) {
    removeLost(
        AdminMethods.LIST_REGION_KEYS_AT_RISK,
        AdminMethods.FENCE_LOST_REGION,
        region,
        () -> system.getSnapshot().isRegionLost(region));
  }

  /** Gives the consent only after a refusal, and only for what the list of risks names. */
  private void removeLost(
      AdminMethod<RiskRequest, LostKeyPage> listMethod,
      AdminMethod<LostRemoval, Progress> removeMethod,
      String name,
      BooleanSupplier isRemoved) {
    List<LostKey> keysAtRisk = cli.listKeysAtRisk(listMethod, name);
    system.injectFaults(system.faults::injectNetworkFault, Duration.ofSeconds(3));
    var cautious = new LostRemoval(name, /* acceptDataLoss= */ false, /* force= */ false);
    cli.runOperation(removeMethod, _ -> cautious, DRAIN_TIMEOUT);
    if (!isRemoved.getAsBoolean()) {
      system.allowLostBytes(keysAtRisk);
      var forced = new LostRemoval(name, /* acceptDataLoss= */ true, /* force= */ true);
      long endNanos = system.getNanoTime() + LONG_TIMEOUT.toNanos();
      // A fault may cause a refusal, and a backlog may hold up the repairs after the removal.
      while (cli.runOperation(removeMethod, _ -> forced, DRAIN_TIMEOUT) != Outcome.DONE
          && !isRemoved.getAsBoolean()) {
        assertThat(system.getNanoTime()).as("the wait for the removal").isLessThan(endNanos);
        system.awaitQuiescence();
        cluster.runFor(Duration.ofSeconds(1));
      }
    }
    assertThat(isRemoved.getAsBoolean()).as("the removal of " + name).isTrue();
  }

  /** A backlog, a fault or a lost object may delay the drain, but it must end without them. */
  private void drain(AdminMethod<Step, Progress> method, String name) {
    if (cli.runOperation(method, checkpoint -> new Step(name, checkpoint), DRAIN_TIMEOUT)
        != Outcome.DONE) {
      system.checkBuckets();
      system.buckets.forEach(standbys::deleteLostKeys);
      assertThat(cli.runOperation(method, checkpoint -> new Step(name, checkpoint), LONG_TIMEOUT))
          .as("the drain of " + name)
          .isEqualTo(Outcome.DONE);
    }
  }

  /** The manual asks for a new backup after a home's nodes have changed. */
  private void discardBackupIfAtHome(String region) {
    if (system.getSnapshot().getHomeRegionNames().contains(region)) {
      backups.discardBackup();
    }
  }
}

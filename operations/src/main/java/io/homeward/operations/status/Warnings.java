package io.homeward.operations.status;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.MapSpread;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.cluster.view.Standbys;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.ClusterStatus.LinkStatus;
import io.homeward.operations.api.ClusterStatus.NodeStatus;
import io.homeward.operations.api.ClusterStatus.RegionStatus;
import io.homeward.operations.online.RollingRestart;
import io.homeward.protocol.cluster.Node;
import io.homeward.relocation.ReplicationStatus.Totals;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Says in sentences what in a status needs an operator's attention. */
final class Warnings {
  private Warnings() {}

  static List<String> listWarnings(
      NodeReports reports,
      Map<String, RegionStatus> regions,
      List<NodeStatus> nodes,
      List<GroupStatus> groups,
      List<LinkStatus> links,
      Optional<Totals> totals,
      boolean isAccessEnforced) {
    List<String> warnings = new ArrayList<>();
    regions.forEach(
        (name, region) -> {
          if (!region.isReachable()) {
            warnings.add("Region %s is unreachable from the node that answered.".formatted(name));
          }
        });
    for (LinkStatus link : links) {
      if (Objects.equals(link.isUp(), false) && link.from().compareTo(link.to()) < 0) {
        warnings.add("The link between %s and %s is down.".formatted(link.from(), link.to()));
      }
      if (link.transitRegion() != null) {
        warnings.add(
            "The direct link from %s to %s does not answer; %d nodes take a detour through %s."
                .formatted(link.from(), link.to(), link.detourNodeCount(), link.transitRegion()));
      }
      if (link.tcpPathCount() > 0) {
        warnings.add(describeTcpFallback(link));
      }
    }
    List<String> downNames =
        nodes.stream()
            .filter(node -> node.health().equals(Liveness.DOWN.name()))
            .map(NodeStatus::name)
            .toList();
    if (!downNames.isEmpty()) {
      warnings.add("Down: %s.".formatted(String.join(", ", downNames)));
    }
    reports.snapshot().getNodes().stream()
        .filter(Node::getIsRestartImminent)
        .findFirst()
        .map(node -> "keeps %s unready".formatted(node.getName()))
        .or(() -> describePendingRestarts(reports.snapshot()))
        .map(Warnings::describeUnfinishedRestart)
        .ifPresent(warnings::add);
    Map<List<String>, List<Integer>> leaderlessIdsBySilentVoters = new LinkedHashMap<>();
    for (GroupStatus group : groups) {
      if (group.hasLostCommits()) {
        warnings.add(describeLostCommits(group));
      }
      List<String> divergedNodeNames = reports.listDivergedNodeNames(group.id());
      if (group.leader() == null && !divergedNodeNames.isEmpty()) {
        warnings.add(describeDivergedGroup(group, divergedNodeNames));
      } else if (group.state().equals(State.AWAITING_VOTERS.name())) {
        warnings.add(describeAwaitedVoters(reports, group));
      } else if (group.state().equals(State.AWAITING_WITNESS.name())) {
        warnings.add(describeUnwitnessedGroup(group));
      } else if (group.state().equals(State.AWAITING_CONSENT.name())) {
        List<String> removedNames = reports.listRemovedVoterNames(group.id());
        warnings.add(
            removedNames.isEmpty()
                ? describeIncompleteGroup(group)
                : describeRemovedVoters(group, removedNames));
      } else if (group.leader() == null) {
        leaderlessIdsBySilentVoters
            .computeIfAbsent(
                reports.listSilentVoterNames(group.id()).stream().sorted().toList(),
                _ -> new ArrayList<>())
            .add(group.id());
      }
    }
    leaderlessIdsBySilentVoters.forEach(
        (nodeNames, groupIds) -> warnings.add(describeLeaderlessGroups(groupIds, nodeNames)));
    totals.map(Warnings::listExtentWarnings).ifPresent(warnings::addAll);
    if (!isAccessEnforced) {
      warnings.add("A revocation or bucket change has not reached every shard yet.");
    }
    return warnings;
  }

  /** A node cannot tell the failure of most other nodes from its own isolation. */
  static List<String> listIsolationWarnings(NodeReports reports, String ownName) {
    int nodeCount = reports.snapshot().getNodes().size();
    return reports.states().size() > nodeCount / 2
        ? List.of()
        : List.of(
            "This is the view of %s, which reaches only %d of %d nodes. If it is cut off, the others may be healthy: ask one of them before you act."
                .formatted(ownName, reports.states().size(), nodeCount));
  }

  static List<String> listExtentWarnings(Totals totals) {
    List<String> warnings = new ArrayList<>();
    if (totals.unavailableExtentCount() > 0) {
      warnings.add(
          "%d extents cannot be read until nodes that are down return. `homeward node remove-lost NODE` lists their objects before it asks for consent."
              .formatted(totals.unavailableExtentCount()));
    }
    if (totals.unreadableExtentCount() > 0) {
      warnings.add(
          """
          %d extents are unreadable, because their files are missing or damaged or their disks \
          fail. Repair or mount those disks and restart their nodes; `homeward fsck` names them. \
          `homeward lost-keys` marks the objects with may_recover: delete them only if the files \
          cannot return.\
          """
              .formatted(totals.unreadableExtentCount()));
    }
    if (totals.lostExtentCount() > 0) {
      warnings.add(
          "%d extents are lost. `homeward lost-keys` lists the objects to upload again."
              .formatted(totals.lostExtentCount()));
    }
    return warnings;
  }

  static List<String> listLostBucketWarnings(ClusterSnapshot snapshot) {
    return snapshot.getBuckets().stream()
        .filter(bucket -> snapshot.isRegionLost(bucket.getHomeRegion()))
        .map(
            bucket ->
                Standbys.hasStandby(bucket)
                    ? "Bucket %s was lost with region %s. `homeward bucket failover %1$s --accept-data-loss` lets its standby take over."
                        .formatted(bucket.getName(), bucket.getHomeRegion())
                    : "All objects of bucket %s were lost with region %s. Delete the bucket to free its name."
                        .formatted(bucket.getName(), bucket.getHomeRegion()))
        .toList();
  }

  static List<String> listMapSpreadWarnings(ClusterSnapshot snapshot) {
    List<Integer> voterIds = snapshot.getMap().getMapPlacement().getVoterNodeIdsList();
    return MapSpread.isPossible(snapshot, _ -> true)
            && !MapSpread.survivesAnyRegion(snapshot, voterIds)
        ? List.of(
            "One region has a majority of the cluster map's voters: %s. They move as soon as three regions have running index nodes."
                .formatted(MapSpread.countByRegion(snapshot, voterIds)))
        : List.of();
  }

  static List<String> listSpreadWarnings(
      long concentratedExtentCount, List<Integer> concentratedGroupIds) {
    List<String> warnings = new ArrayList<>();
    if (concentratedExtentCount > 0) {
      warnings.add(
          "The last scan found %d extents that would not survive the loss of one failure domain. They move as soon as other domains have running nodes with free space."
              .formatted(concentratedExtentCount));
    }
    if (!concentratedGroupIds.isEmpty()) {
      warnings.add(
          "Groups %s have a majority of their voters in one failure domain. The voters move as soon as other domains have enough running index nodes."
              .formatted(concentratedGroupIds));
    }
    return warnings;
  }

  private static Optional<String> describePendingRestarts(ClusterSnapshot snapshot) {
    List<String> nodeNames =
        snapshot.getNodes().stream()
            .filter(RollingRestart::isAwaitingRestart)
            .map(Node::getName)
            .toList();
    return nodeNames.isEmpty()
        ? Optional.empty()
        : Optional.of("has yet to restart " + String.join(", ", nodeNames));
  }

  private static String describeUnfinishedRestart(String progress) {
    return """
        A rolling restart %s. If its command has ended, run it again, or run \
        `homeward rolling-restart --cancel`.\
        """
        .formatted(progress);
  }

  private static String describeTcpFallback(LinkStatus link) {
    return """
        Commits from %s to %s use TCP on %d of %d paths, where a lost packet delays them. Open \
        the index nodes' RPC port for UDP.\
        """
        .formatted(
            link.from(),
            link.to(),
            link.tcpPathCount(),
            link.tcpPathCount() + link.quicPathCount());
  }

  private static String describeLeaderlessGroups(List<Integer> groupIds, List<String> silentNames) {
    String problem =
        groupIds.size() == 1
            ? "Group %d has no reachable leader.".formatted(groupIds.getFirst())
            : "Groups %s have no reachable leader.".formatted(groupIds);
    return silentNames.isEmpty()
        ? problem
        : "%s The voters %s do not answer: start them if they are stopped, or restore the network."
            .formatted(problem, silentNames);
  }

  private static String describeIncompleteGroup(GroupStatus group) {
    return """
        Group %d may have lost acknowledged writes: at least three of its voters have a disk that \
        is empty, old or restored from a copy. Start them on their original disks, or accept the \
        loss of what those disks held with `homeward shard force-resume --accept-data-loss`.\
        """
        .formatted(group.id());
  }

  private static String describeRemovedVoters(GroupStatus group, List<String> nodeNames) {
    return """
        Group %d was restored, and its removed voters %s may have acknowledged writes that the \
        others lack. Run `homeward shard import` with their backups, and then \
        `homeward shard force-resume --accept-data-loss`.\
        """
        .formatted(group.id(), nodeNames);
  }

  private static String describeDivergedGroup(GroupStatus group, List<String> nodeNames) {
    return """
        Group %d has disks from both sides of a rollback, and each side may hold acknowledged \
        writes that the other lacks. One side is on %s. Stop the nodes of the side to discard, \
        and then run `homeward shard force-resume --accept-data-loss`.\
        """
        .formatted(group.id(), nodeNames);
  }

  private static String describeLostCommits(GroupStatus group) {
    if (group.id() == ClusterSnapshot.MAP_GROUP_ID) {
      return """
          Group 0, the cluster map, has lost acknowledged writes: it resumed from old disks before \
          a witness could object. Later buckets, keys and nodes may be missing, and deleted ones \
          may be back. Repeat the lost changes, and end this warning with `homeward shard \
          force-resume 0 --accept-data-loss`.\
          """;
    }
    return """
        Group %d has lost acknowledged writes: it resumed from old disks before a witness could \
        object, and may serve overwritten or deleted objects. Run `homeward lost-keys`, repeat \
        the lost writes, and end this warning with `homeward shard force-resume %d \
        --accept-data-loss`.\
        """
        .formatted(group.id(), group.id());
  }

  private static String describeUnwitnessedGroup(GroupStatus group) {
    return """
        Group %d resumes by itself once a node outside %s confirms that its disks are current. \
        To resume without one, run `homeward shard force-resume --accept-data-loss`: acknowledged \
        writes would be lost only if three or more voters have an old disk.\
        """
        .formatted(group.id(), group.region());
  }

  private static String describeAwaitedVoters(NodeReports reports, GroupStatus group) {
    List<String> absentNames =
        group.unavailableVoters().isEmpty()
            ? reports.listAwaitedNodeNames(group.id())
            : group.unavailableVoters();
    if (!absentNames.isEmpty()) {
      return describeAwaitingGroup(group, absentNames);
    }
    List<String> unresponsiveNames = reports.listUnresponsiveReplicaNames(group.id());
    return unresponsiveNames.isEmpty()
        ? describeGroupWithoutLog(group)
        : describeUnresponsiveReplicas(group, unresponsiveNames);
  }

  private static String describeUnresponsiveReplicas(GroupStatus group, List<String> nodeNames) {
    return """
        Group %d resumes by itself once its replicas on %s work. Those nodes run: correct their \
        disk faults, such as a full disk, and check that the other voters reach them. If a \
        replica stays stopped after that, restart its node.\
        """
        .formatted(group.id(), nodeNames);
  }

  private static String describeGroupWithoutLog(GroupStatus group) {
    return """
        Group %d has not resumed, although all its voters run. If this lasts, none of them has \
        its log: stop them, mount their data disks, and start them. If only removed nodes have \
        it, run `homeward shard import`.\
        """
        .formatted(group.id());
  }

  private static String describeAwaitingGroup(GroupStatus group, List<String> nodeNames) {
    return """
        Group %d resumes by itself once all its voters run; it waits for %s. If they are gone \
        for good, run `homeward shard force-resume %d --accept-data-loss`: acknowledged writes \
        that only those voters hold would be lost. Without the number, it resumes every group.\
        """
        .formatted(group.id(), nodeNames, group.id());
  }

  static String describeSample(Totals totals) {
    return "The failed nodes have too many replicas to examine: at most %d extents are under-replicated, and at least %d are unavailable. `homeward fsck` counts them exactly."
        .formatted(totals.underReplicatedExtentCount(), totals.unavailableExtentCount());
  }

  static String describeDifferingSettings(Node node) {
    return "The configuration of %s differs from the cluster map in the sections extents, index or membership. The map's values apply."
        .formatted(node.getName());
  }
}

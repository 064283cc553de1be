package io.homeward.operations.status;

import com.google.common.base.Ascii;
import io.homeward.cluster.map.SettingsPublisher;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FailureDomains;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.ClusterStatus;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.ClusterStatus.LinkStatus;
import io.homeward.operations.api.ClusterStatus.NodeStatus;
import io.homeward.operations.api.ClusterStatus.RegionStatus;
import io.homeward.operations.api.StandbyStatus;
import io.homeward.operations.api.SubscriberStatus;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.operations.NodeStateResponse;
import io.homeward.relocation.ReplicationAdmin;
import io.homeward.relocation.ReplicationStatus;
import io.homeward.relocation.ReplicationStatus.Backlog;
import io.homeward.relocation.ReplicationStatus.Totals;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds one {@link ClusterStatus} from the answers of the nodes and the shards. */
public final class StatusCollector {
  private final OperationsContext context;
  private final NodeReports reports;
  private final ClusterSnapshot snapshot;
  private final ReplicationStatus replication;

  private StatusCollector(
      OperationsContext context, NodeReports reports, ReplicationStatus replication) {
    this.context = context;
    this.reports = reports;
    this.replication = replication;
    snapshot = reports.snapshot();
  }

  /** Blocks for a few seconds at most, and leaves null whatever did not answer. */
  public static ClusterStatus collectStatus(OperationsContext context) {
    var replication = context.callReplication(ReplicationAdmin::getStatus);
    var subscribers = Subscribers.collectStatuses(context);
    var standbys = StandbyStatuses.describeAll(context);
    return new StatusCollector(context, NodeReports.collect(context), replication.join())
        .createStatus(standbys.join(), subscribers.join());
  }

  private ClusterStatus createStatus(
      List<StandbyStatus> standbys, List<SubscriberStatus> subscribers) {
    Map<String, RegionStatus> regions = new LinkedHashMap<>();
    List<LinkStatus> links = new ArrayList<>();
    for (String region : snapshot.getRegionNames()) {
      regions.put(region, describeRegion(region));
      snapshot.getRegionNames().stream()
          .filter(target -> !target.equals(region))
          .forEach(target -> links.add(reports.describeLink(region, target)));
    }
    List<NodeStatus> nodes = snapshot.getNodes().stream().map(this::describeNode).toList();
    List<GroupStatus> groups = reports.describeGroups();
    Totals known = replication.knownTotals();
    boolean isComplete = replication.isComplete();
    return new ClusterStatus(
        snapshot.getMap().getClusterId(),
        snapshot.featureVersion(),
        snapshot.getVersion(),
        regions,
        findCount(known.underReplicatedExtentCount(), isComplete),
        findCount(countUnavailableExtents(known), isComplete && !known.isSampled()),
        findCount(known.lostExtentCount(), isComplete),
        nodes,
        groups,
        links,
        standbys,
        subscribers,
        Stream.of(
                Warnings.listIsolationWarnings(
                    reports, context.getNodeName(context.cluster().getNodeId())),
                Warnings.listWarnings(
                    reports,
                    regions,
                    nodes,
                    groups,
                    links,
                    Optional.of(known),
                    snapshot.isAccessEnforced()),
                Warnings.listLostBucketWarnings(snapshot),
                Warnings.listMapSpreadWarnings(snapshot),
                StandbyStatuses.listWarnings(snapshot, standbys),
                DiskWarnings.listWarnings(reports, context.cluster().getHealth()),
                Warnings.listSpreadWarnings(
                    replication.totals().map(Totals::concentratedExtentCount).orElse(0L),
                    FailureDomains.listConcentratedGroupIds(snapshot)),
                replication
                    .totals()
                    .filter(Totals::isSampled)
                    .map(Warnings::describeSample)
                    .stream()
                    .toList(),
                Subscribers.listWarnings(subscribers),
                HostWarnings.listWarnings(reports),
                MasterKeyWarnings.listWarnings(reports),
                ShardLoadWarnings.listWarnings(reports),
                Versions.listWarnings(reports),
                SettingsPublisher.listDifferingNodes(snapshot).stream()
                    .map(Warnings::describeDifferingSettings)
                    .toList())
            .flatMap(List::stream)
            .toList());
  }

  /** An incomplete count still raises an alert, but never proves that there is no fault. */
  private static @Nullable Long findCount(long count, boolean isComplete) {
    return isComplete || count > 0 ? count : null;
  }

  private static long countUnavailableExtents(Totals totals) {
    return totals.unavailableExtentCount() + totals.unreadableExtentCount();
  }

  private RegionStatus describeRegion(String name) {
    Optional<Backlog> backlog = Optional.ofNullable(replication.backlogsByRegion().get(name));
    Optional<Backlog> knownBacklog =
        Optional.ofNullable(replication.knownBacklogsByRegion().get(name));
    return new RegionStatus(
        stripPrefix(snapshot.findRegion(name).orElseThrow().getState()),
        !snapshot.getShards(name).isEmpty(),
        !reports.getStates(name).isEmpty(),
        backlog.map(Backlog::pendingBytes).orElse(null),
        knownBacklog.map(Backlog::pendingBytes).orElse(null),
        knownBacklog.map(StatusCollector::getAgeSeconds).orElse(null),
        sumCopiedBytes(name),
        sumOverRegion(name, Role.ROLE_STORAGE, NodeStateResponse::getStoredBytes),
        sumOverAnswers(name, NodeStateResponse::getCapacityBytes),
        sumOverAnswers(name, NodeStateResponse::getFreeBytes),
        backlog.map(StatusCollector::getAgeSeconds).orElse(null),
        sumOverRegion(name, Role.ROLE_GATEWAY, NodeStateResponse::getUploadedBytes),
        reports.collectByNodeName(snapshot.getNodes(name), NodeStateResponse::getUploadedBytes));
  }

  private static double getAgeSeconds(Backlog backlog) {
    return backlog.oldestAge().toMillis() / 1000.0;
  }

  /** The copies of a node that does not answer start again elsewhere, so they count for nothing. */
  private long sumCopiedBytes(String sourceRegion) {
    return snapshot.getRegionNames().stream()
        .filter(region -> !region.equals(sourceRegion))
        .flatMap(region -> reports.getStates(region).stream())
        .mapToLong(state -> state.getCopiedBytesByRegionOrDefault(sourceRegion, 0))
        .sum();
  }

  /** Returns null unless every node with {@code role} has answered. */
  private @Nullable Long sumOverRegion(
      String region, Role role, ToLongFunction<NodeStateResponse> getValue) {
    return reports.haveAllAnswered(region, role) ? sumOverAnswers(region, getValue) : null;
  }

  /** Returns null if no node of {@code region} has answered. */
  private @Nullable Long sumOverAnswers(String region, ToLongFunction<NodeStateResponse> getValue) {
    List<NodeStateResponse> states = reports.getStates(region);
    return states.isEmpty() ? null : states.stream().mapToLong(getValue).sum();
  }

  private NodeStatus describeNode(Node node) {
    Optional<NodeStateResponse> state = reports.findState(node.getId());
    Liveness reported = context.cluster().getHealth().getHealth(node.getId()).liveness();
    Liveness withoutAnswer = reported == Liveness.DOWN ? Liveness.DOWN : Liveness.UNKNOWN;
    return new NodeStatus(
        node.getId(),
        node.getName(),
        node.getRegion(),
        ClusterSnapshot.getFailureDomain(node),
        state.map(NodeStateResponse::getRelease).orElse(null),
        state.map(NodeStateResponse::getSupportedFeatureVersion).orElse(null),
        node.getRolesList().stream().map(role -> Ascii.toLowerCase(stripPrefix(role))).toList(),
        stripPrefix(node.getState()),
        (state.isPresent() ? Liveness.ALIVE : withoutAnswer).name(),
        node.getS3Endpoint().isEmpty() ? null : node.getS3Endpoint(),
        state.map(NodeStateResponse::getIsReadyForUploads).orElse(false),
        state.map(NodeStateResponse::getIsReadyForReads).orElse(false),
        state.map(NodeStateResponse::getMapVersion).orElse(null),
        state.map(NodeStateResponse::getCapacityBytes).orElse(null),
        state.map(NodeStateResponse::getFreeBytes).orElse(null),
        state.map(NodeStateResponse::getStoredBytes).orElse(null),
        replication
            .totals()
            .map(totals -> totals.replicaCountsByNodeId().getOrDefault(node.getId(), 0L))
            .orElse(null));
  }

  /** Turns a constant such as {@code NODE_STATE_ACTIVE} into its last word. */
  private static String stripPrefix(Enum<?> constant) {
    return constant.name().substring(constant.name().lastIndexOf('_') + 1);
  }
}

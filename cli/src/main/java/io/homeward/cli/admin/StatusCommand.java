package io.homeward.cli.admin;

import static io.homeward.cli.admin.TextTable.formatSize;
import static io.homeward.cli.admin.TextTable.formatValue;

import com.google.common.base.Joiner;
import io.homeward.common.Units;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.ClusterStatus;
import io.homeward.operations.api.SubscriberStatus;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Prints the cluster's status. */
@Command(name = "status", description = "Show nodes, shards, disks and backlog.")
public final class StatusCommand extends QueryCommand<ClusterStatus> {
  @Override
  ClusterStatus fetchAnswer(AdminClient client) {
    return client.getStatus();
  }

  @Override
  void printText(ClusterStatus status, PrintWriter output) {
    printRegions(status, output);
    output.println();
    printNodes(status, output);
    output.println();
    printGroups(status, output);
    output.println();
    if (!status.links().isEmpty()) {
      printLinks(status, output);
      output.println();
    }
    if (!status.standbys().isEmpty()) {
      StandbyCommands.printStandbys(status.standbys(), output);
      output.println();
    }
    if (!status.subscribers().isEmpty()) {
      printSubscribers(status.subscribers(), output);
      output.println();
    }
    output.println("Feature version: " + status.featureVersion());
    output.println("Under-replicated extents: " + formatValue(status.underReplicatedExtentCount()));
    status.warnings().forEach(warning -> output.println("Warning: " + warning));
  }

  private static void printRegions(ClusterStatus status, PrintWriter output) {
    var table = new TextTable("REGION", "STATE", "HOME", "PENDING", "OLDEST", "STORED", "FREE");
    status
        .regions()
        .forEach(
            (name, region) -> {
              List<ClusterStatus.NodeStatus> nodes =
                  status.nodes().stream().filter(node -> node.region().equals(name)).toList();
              Long minStoredBytes =
                  nodes.stream()
                      .map(ClusterStatus.NodeStatus::storedBytes)
                      .filter(Objects::nonNull)
                      .reduce(Long::sum)
                      .orElse(null);
              table.addRow(
                  name,
                  region.isReachable() ? region.state() : "UNREACHABLE",
                  region.isHome(),
                  formatOrBound(region.pendingBytes(), region.minPendingBytes(), Units::formatSize),
                  formatOrBound(
                      region.oldestPendingSeconds(),
                      region.minOldestPendingSeconds(),
                      seconds -> Math.round(seconds) + " s"),
                  formatOrBound(region.storedBytes(), minStoredBytes, Units::formatSize),
                  formatSize(region.freeBytes()));
            });
    table.print(output);
  }

  private static <T> @Nullable String formatOrBound(
      @Nullable T value, @Nullable T lowerBound, Function<T, String> format) {
    if (value != null) {
      return format.apply(value);
    }
    return lowerBound == null ? null : ">= " + format.apply(lowerBound);
  }

  private static void printNodes(ClusterStatus status, PrintWriter output) {
    var table =
        new TextTable(
            "NODE", "VERSION", "ROLES", "STATE", "HEALTH", "UPLOADS", "REPLICAS", "STORED", "FREE");
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      table.addRow(
          node.name(),
          node.version(),
          node.roles(),
          node.state(),
          node.health(),
          node.isReadyForUploads(),
          node.replicaCount(),
          formatSize(node.storedBytes()),
          formatSize(node.freeBytes()));
    }
    table.print(output);
  }

  private static void printGroups(ClusterStatus status, PrintWriter output) {
    var table = new TextTable("SHARD", "REGION", "STATE", "LEADER", "VOTERS", "UNAVAILABLE");
    for (ClusterStatus.GroupStatus group : status.groups()) {
      table.addRow(
          group.id() == 0 ? "0 (map)" : group.id(),
          describeRegions(group),
          group.state(),
          group.leader(),
          group.voters(),
          group.unavailableVoters());
    }
    table.print(output);
  }

  private static void printLinks(ClusterStatus status, PrintWriter output) {
    var table = new TextTable("FROM", "TO", "PATH", "ROUND TRIP");
    for (ClusterStatus.LinkStatus link : status.links()) {
      Double roundTripMillis = link.roundTripMillis();
      table.addRow(
          link.from(),
          link.to(),
          describePath(link),
          roundTripMillis == null ? null : Math.round(roundTripMillis) + " ms");
    }
    table.print(output);
  }

  private static @Nullable String describePath(ClusterStatus.LinkStatus link) {
    if (Objects.equals(link.isUp(), false)) {
      return "NONE";
    }
    return link.transitRegion() == null ? link.path() : "DETOUR via " + link.transitRegion();
  }

  private static void printSubscribers(List<SubscriberStatus> subscribers, PrintWriter output) {
    var table = new TextTable("BUCKET", "TARGET", "STATE", "PENDING", "LAG", "LAST ERROR");
    for (SubscriberStatus each : subscribers) {
      String attachedState = each.isBackfilling() ? "BACKFILLING" : "ATTACHED";
      table.addRow(
          each.bucket(),
          each.target(),
          each.detachmentReason() == null ? attachedState : "DETACHED",
          each.pendingCount(),
          each.lagSeconds() == null ? null : "%.1f s".formatted(each.lagSeconds()),
          each.lastError() == null ? "none" : each.lastErrorAt() + " " + each.lastError());
    }
    table.print(output);
  }

  /** Returns, for example, "sin", or "fra 1, sin 2, usw 2" for voters in several regions. */
  private static String describeRegions(ClusterStatus.GroupStatus group) {
    Map<String, Integer> voterCounts = group.voterCountsByRegion();
    return voterCounts.size() == 1
        ? group.region()
        : Joiner.on(", ").withKeyValueSeparator(' ').join(voterCounts);
  }
}

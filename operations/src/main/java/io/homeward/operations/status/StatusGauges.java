package io.homeward.operations.status;

import io.homeward.operations.api.ClusterStatus;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.ClusterStatus.LinkStatus;
import io.homeward.operations.api.ClusterStatus.RegionStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import org.jspecify.annotations.Nullable;

/** Registers one {@link ClusterStatus} as gauges. A figure that is unknown has no gauge. */
public final class StatusGauges {
  private final MeterRegistry meters;

  private StatusGauges(MeterRegistry meters) {
    this.meters = meters;
  }

  public static void register(ClusterStatus status, MeterRegistry meters) {
    var gauges = new StatusGauges(meters);
    gauges.add("map.version", Tags.empty(), status.mapVersion());
    gauges.add("under.replicated.extents", Tags.empty(), status.underReplicatedExtentCount());
    gauges.add("unavailable.extents", Tags.empty(), status.unavailableExtentCount());
    gauges.add("lost.extents", Tags.empty(), status.lostExtentCount());
    status.regions().forEach((name, region) -> gauges.addRegion(Tags.of("region", name), region));
    status
        .nodes()
        .forEach(
            node ->
                gauges.addFlag(
                    "node.alive",
                    Tags.of("node", node.name(), "region", node.region()),
                    node.health().equals("ALIVE")));
    status.groups().forEach(gauges::addGroup);
    status.links().forEach(gauges::addLink);
  }

  private void addLink(LinkStatus link) {
    if (link.isUp() != null) {
      addFlag("link.up", Tags.of("from", link.from(), "to", link.to()), link.isUp());
    }
  }

  private void addRegion(Tags tags, RegionStatus region) {
    addFlag("region.reachable", tags, region.isReachable());
    add("region.pending.bytes", tags, region.pendingBytes());
    add("region.oldest.pending.seconds", tags, region.oldestPendingSeconds());
    add("region.stored.bytes", tags, region.storedBytes());
    add("region.free.bytes", tags, region.freeBytes());
    add("region.capacity.bytes", tags, region.capacityBytes());
  }

  private void addGroup(GroupStatus group) {
    Tags tags = Tags.of("group", String.valueOf(group.id()), "region", group.region());
    addFlag("group.has.leader", tags, group.leader() != null);
    add("group.unavailable.voters", tags, group.unavailableVoters().size());
  }

  private void addFlag(String name, Tags tags, boolean value) {
    add(name, tags, value ? 1 : 0);
  }

  private void add(String name, Tags tags, @Nullable Number value) {
    if (value != null) {
      Gauge.builder("homeward.cluster." + name, () -> value).tags(tags).register(meters);
    }
  }
}

package io.homeward.operations.status;

import io.homeward.cluster.view.StandbyState;
import io.homeward.operations.api.ClusterStatus;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.operations.api.ClusterStatus.LinkStatus;
import io.homeward.operations.api.ClusterStatus.NodeStatus;
import io.homeward.operations.api.ClusterStatus.RegionStatus;
import io.homeward.operations.api.StandbyStatus;
import io.homeward.operations.api.SubscriberStatus;
import io.homeward.operations.api.UsageInfo;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Registers the status and the buckets' usage as gauges. An unknown figure has no gauge. */
public final class StatusGauges {
  private final MeterRegistry meters;

  private StatusGauges(MeterRegistry meters) {
    this.meters = meters;
  }

  public static void register(ClusterStatus status, MeterRegistry meters) {
    var gauges = new StatusGauges(meters);
    gauges.add(
        "map.version",
        "Version of the cluster map on the node that answered",
        Tags.empty(),
        status.mapVersion());
    gauges.add(
        "under.replicated.extents",
        "Extents that would not survive two more node losses",
        Tags.empty(),
        status.underReplicatedExtentCount());
    gauges.add(
        "unavailable.extents",
        "Extents that cannot be read until a node or a disk returns",
        Tags.empty(),
        status.unavailableExtentCount());
    gauges.add(
        "lost.extents",
        "Extents with live bytes that only removed nodes had",
        Tags.empty(),
        status.lostExtentCount());
    status.regions().forEach((name, region) -> gauges.addRegion(Tags.of("region", name), region));
    status.nodes().forEach(gauges::addNode);
    status.groups().forEach(gauges::addGroup);
    status.links().forEach(gauges::addLink);
    status.standbys().forEach(gauges::addStandby);
    status.subscribers().forEach(gauges::addSubscriber);
  }

  public static void registerUsages(List<UsageInfo> usages, MeterRegistry meters) {
    usages.forEach(new StatusGauges(meters)::addBucket);
  }

  private void addBucket(UsageInfo usage) {
    Tags tags = Tags.of("bucket", usage.bucket());
    add("bucket.objects", "Current objects of the bucket", tags, usage.objectCount());
    add("bucket.versions", "Its current and noncurrent versions", tags, usage.versionCount());
    add("bucket.bytes", "Size of its current and noncurrent versions", tags, usage.bytes());
    add("bucket.delete.markers", "Its delete markers", tags, usage.deleteMarkerCount());
  }

  private void addStandby(StandbyStatus standby) {
    Tags tags = Tags.of("bucket", standby.bucket(), "region", standby.standby());
    for (StandbyState state : StandbyState.values()) {
      addFlag(
          "standby.state",
          "1 if the bucket's standby is in this state",
          tags.and("state", state.name()),
          state.name().equals(standby.state()));
    }
    add(
        "standby.row.lag.seconds",
        "Age of the oldest change that the standby may lack",
        tags,
        standby.rowLagSeconds());
    add(
        "standby.primary.awaited.bytes",
        "Bytes that the primary has yet to copy after a failover",
        tags,
        standby.primaryAwaitedBytes());
    add(
        "standby.awaited.bytes",
        "Bytes of its rows that it has yet to copy",
        tags,
        standby.awaitedBytes());
    add(
        "standby.byte.lag.seconds",
        "Time for which it has awaited the oldest of them",
        tags,
        standby.byteLagSeconds());
  }

  private void addSubscriber(SubscriberStatus subscriber) {
    Tags tags = Tags.of("bucket", subscriber.bucket(), "target", subscriber.target());
    add(
        "subscriber.pending.changes",
        "Changes of the bucket that the target has not acknowledged",
        tags,
        subscriber.pendingCount());
    add("subscriber.lag.seconds", "Age of the oldest of them", tags, subscriber.lagSeconds());
    addFlag(
        "subscriber.detached",
        "1 if a shard queues no changes for the target",
        tags,
        subscriber.detachmentReason() != null);
    add(
        "subscriber.discarded.changes",
        "Refused events that were given up",
        tags,
        subscriber.discardedCount());
    if (subscriber.lastErrorAt() != null) {
      add(
          "subscriber.last.error.timestamp.seconds",
          "When a delivery last failed; the status has the error",
          tags,
          Instant.parse(subscriber.lastErrorAt()).getEpochSecond());
    }
  }

  private void addNode(NodeStatus node) {
    Tags tags = Tags.of("node", node.name(), "region", node.region());
    addFlag("node.alive", "1 if the node answered", tags, node.health().equals("ALIVE"));
    if (node.roles().contains("storage")) {
      add("node.free.bytes", "Free space of the node's working disks", tags, node.freeBytes());
      add(
          "node.capacity.bytes",
          "Capacity of the node's working disks",
          tags,
          node.capacityBytes());
    }
  }

  private void addLink(LinkStatus link) {
    if (link.isUp() != null) {
      addFlag(
          "link.up",
          "1 if the two regions exchange messages",
          Tags.of("from", link.from(), "to", link.to()),
          link.isUp());
      addFlag(
          "link.detour",
          "1 if nodes of the first region reach the second through a third",
          Tags.of("from", link.from(), "to", link.to()),
          link.detourNodeCount() > 0);
    }
  }

  private void addRegion(Tags tags, RegionStatus region) {
    addFlag("region.reachable", "1 if a node of the region answered", tags, region.isReachable());
    add(
        "region.pending.bytes",
        "Live bytes in the region that are not home, once each",
        tags,
        region.pendingBytes());
    add(
        "region.oldest.pending.seconds",
        "Age of the region's oldest write that is not home",
        tags,
        region.oldestPendingSeconds());
    add(
        "region.stored.bytes",
        "Extent bytes on the region's disks, with all copies",
        tags,
        region.storedBytes());
    add(
        "region.free.bytes",
        "Free disk space of the region's nodes that answered",
        tags,
        region.freeBytes());
    add(
        "region.capacity.bytes",
        "Disk capacity of the region's nodes that answered",
        tags,
        region.capacityBytes());
  }

  private void addGroup(GroupStatus group) {
    Tags tags = Tags.of("group", String.valueOf(group.id()), "region", group.region());
    addFlag(
        "group.has.leader",
        "1 if the consensus group has a reachable leader",
        tags,
        group.leader() != null);
    addFlag(
        "group.has.lost.commits",
        "1 if the group resumed without a witnessed commit, until an operator accepts that",
        tags,
        group.hasLostCommits());
    add(
        "group.unavailable.voters",
        "Voters of the group that are unreachable or catching up",
        tags,
        group.unavailableVoters().size());
  }

  private void addFlag(String name, String description, Tags tags, boolean value) {
    add(name, description, tags, value ? 1 : 0);
  }

  private void add(String name, String description, Tags tags, @Nullable Number value) {
    if (value != null) {
      Gauge.builder("homeward.cluster." + name, () -> value)
          .description(description)
          .tags(tags)
          .register(meters);
    }
  }
}

package io.homeward.operations.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /api/status}. A figure that cannot be determined is null.
 *
 * @param featureVersion rises once every node supports a higher one
 * @param groups the map group, with id 0, and then the shards
 * @param subscribers each notification target of each bucket
 * @param warnings what an operator should know or do, in sentences
 */
public record ClusterStatus(
    String clusterId,
    int featureVersion,
    long mapVersion,
    Map<String, RegionStatus> regions,
    @Nullable Long underReplicatedExtentCount,
    @Nullable Long unavailableExtentCount,
    @Nullable Long lostExtentCount,
    List<NodeStatus> nodes,
    List<GroupStatus> groups,
    List<LinkStatus> links,
    List<StandbyStatus> standbys,
    List<SubscriberStatus> subscribers,
    List<String> warnings) {

  /**
   * One region. {@code storedBytes} and {@code uploadedBytes} are null unless all of its nodes have
   * answered.
   *
   * @param state ACTIVE or DRAINING
   * @param pendingBytes live bytes here that are not home yet, once each, with open extents
   * @param minPendingBytes the part of those that is known while a shard or node does not answer
   * @param minOldestPendingSeconds the age of the oldest of that part
   * @param copiedBytes the part of the pending bytes that unfinished copies have already taken home
   * @param storedBytes written extent bytes on the region's disks, with all copies
   * @param capacityBytes like {@code freeBytes}, of the nodes that have answered
   * @param uploadedBytes accepted by the gateways since their start
   * @param uploadedBytesByNode the terms of that sum, of the nodes that have answered
   */
  public record RegionStatus(
      String state,
      boolean isHome,
      boolean isReachable,
      @Nullable Long pendingBytes,
      @Nullable Long minPendingBytes,
      @Nullable Double minOldestPendingSeconds,
      @Nullable Long copiedBytes,
      @Nullable Long storedBytes,
      @Nullable Long capacityBytes,
      @Nullable Long freeBytes,
      @Nullable Double oldestPendingSeconds,
      @Nullable Long uploadedBytes,
      @Nullable Map<String, Long> uploadedBytesByNode) {}

  /**
   * One node that is not removed.
   *
   * @param version the release that it runs
   * @param state ACTIVE or DECOMMISSIONING
   * @param health ALIVE, DOWN, or UNKNOWN if its region is unreachable
   * @param endpoint the S3 URL, if it is a gateway
   * @param replicaCount the extent replicas that the index expects on it
   */
  public record NodeStatus(
      int id,
      String name,
      String region,
      String failureDomain,
      @Nullable String version,
      @Nullable Integer supportedFeatureVersion,
      List<String> roles,
      String state,
      String health,
      @Nullable String endpoint,
      boolean isReadyForUploads,
      boolean isReadyForReads,
      @Nullable Long mapVersion,
      @Nullable Long capacityBytes,
      @Nullable Long freeBytes,
      @Nullable Long storedBytes,
      @Nullable Long replicaCount) {}

  /**
   * One consensus group.
   *
   * @param region that of the voters, or the default home if they are in several
   * @param state HEALTHY, DEGRADED, MOVING, NO_LEADER, AWAITING_VOTERS, AWAITING_WITNESS or
   *     AWAITING_CONSENT
   * @param voters the intended voters
   * @param unavailableVoters those of them that are unreachable or not yet voting
   * @param leavingNodes former voters whose removal is not complete
   * @param hasLostCommits whether it resumed without a commit that a node has witnessed, and no
   *     operator has accepted that
   * @param forcedResumeCount how often an operator has accepted a loss; null without a leader
   * @param voterCountsByRegion counts {@code voters}
   */
  public record GroupStatus(
      int id,
      String region,
      String state,
      @Nullable String leader,
      @Nullable Long appliedIndex,
      List<String> voters,
      List<String> unavailableVoters,
      List<String> leavingNodes,
      boolean hasLostCommits,
      @Nullable Integer forcedResumeCount,
      Map<String, Integer> voterCountsByRegion) {
    public static final String HEALTHY = "HEALTHY";
  }

  /**
   * One direction of the link between two regions.
   *
   * @param isUp whether the two regions exchange messages; null if too few of their nodes answered
   * @param path DETOUR if any sender takes one, otherwise DIRECT; null if no path is known to work
   * @param transitRegion the region that most of those senders cross
   * @param detourNodeCount the number of those senders
   * @param transferredBytes background copies and remote reads, since the senders' start
   * @param transferredBytesByNode the terms of that sum, of the senders that have answered
   * @param quicPathCount the pairs of a node and an index node whose commits take QUIC
   * @param tcpPathCount the pairs whose commits take TCP, because QUIC gets no answer
   */
  public record LinkStatus(
      String from,
      String to,
      @Nullable Boolean isUp,
      @Nullable String path,
      @Nullable String transitRegion,
      int detourNodeCount,
      @Nullable Double roundTripMillis,
      @Nullable Long transferredBytes,
      @Nullable Map<String, Long> transferredBytesByNode,
      @Nullable Double queueMillis,
      int quicPathCount,
      int tcpPathCount) {}
}

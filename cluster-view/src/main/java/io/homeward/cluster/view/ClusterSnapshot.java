package io.homeward.cluster.view;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableList.toImmutableList;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.GroupPlacement;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.cluster.Region;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One immutable version of the cluster map, indexed for lookups. Lists keep the map's order. */
public final class ClusterSnapshot implements PeerDirectory {
  /** The consensus group that holds the map. A shard's group has the shard's id. */
  public static final int MAP_GROUP_ID = 0;

  private final ClusterMap map;
  private final ImmutableMap<Integer, Node> nodesById;
  private final List<Node> nodes;
  private final ImmutableListMultimap<String, Node> nodesByRegion;
  private final ImmutableSet<String> lostRegionNames;
  private final List<Shard> shards;
  private final ImmutableMap<Integer, Shard> shardsById;
  private final ImmutableListMultimap<String, Shard> shardsByRegion;
  private final ImmutableMap<String, Bucket> bucketsByName;
  private final ImmutableMap<Long, Bucket> bucketsById;
  private final ImmutableMap<String, AccessKey> accessKeysById;

  public ClusterSnapshot(ClusterMap map) {
    this.map = map;
    nodesById = Maps.uniqueIndex(map.getNodesList(), Node::getId);
    nodes =
        map.getNodesList().stream()
            .filter(node -> node.getState() != NodeState.NODE_STATE_REMOVED)
            .collect(toImmutableList());
    nodesByRegion = Multimaps.index(nodes, Node::getRegion);
    lostRegionNames =
        map.getRegionsList().stream()
            .filter(region -> region.getState() == RegionState.REGION_STATE_LOST)
            .map(Region::getName)
            .collect(toImmutableSet());
    shards =
        map.getShardsList().stream()
            .filter(shard -> !isRegionLost(shard.getHomeRegion()))
            .collect(toImmutableList());
    shardsById = Maps.uniqueIndex(shards, Shard::getId);
    shardsByRegion = Multimaps.index(shards, Shard::getHomeRegion);
    bucketsByName = Maps.uniqueIndex(map.getBucketsList(), Bucket::getName);
    bucketsById = Maps.uniqueIndex(map.getBucketsList(), Bucket::getId);
    accessKeysById = Maps.uniqueIndex(map.getAccessKeysList(), AccessKey::getId);
  }

  /** Returns the nodes that must run a replica of a group: its voters, then its leaving nodes. */
  public static List<Integer> getHostNodeIds(GroupPlacement placement) {
    return Stream.concat(
            placement.getVoterNodeIdsList().stream(), placement.getLeavingNodeIdsList().stream())
        .toList();
  }

  /** Returns the failure domain of {@code node}. A node without one forms its own. */
  public static String getFailureDomain(Node node) {
    return node.getFailureDomain().isEmpty() ? node.getName() : node.getFailureDomain();
  }

  public ClusterMap getMap() {
    return map;
  }

  public long getVersion() {
    return map.getVersion();
  }

  /** Returns the cluster's {@link FeatureVersion}, which every node supports. */
  public int featureVersion() {
    return Math.max(FeatureVersion.V1, map.getFeatureVersion());
  }

  /** Returns whether every shard refuses maps from before the last withdrawal of access. */
  public boolean isAccessEnforced() {
    return map.getEnforcedVersion() >= map.getRequiredVersion();
  }

  public Optional<Region> findRegion(String name) {
    return map.getRegionsList().stream().filter(region -> region.getName().equals(name)).findAny();
  }

  /** Returns whether an operator has removed the region as lost. */
  public boolean isRegionLost(String name) {
    return lostRegionNames.contains(name);
  }

  /** Returns the regions that have nodes. */
  public List<String> getRegionNames() {
    return nodesByRegion.keySet().asList();
  }

  /** Returns the regions that have shards, and so can be a bucket's home. */
  public List<String> getHomeRegionNames() {
    return shardsByRegion.keySet().asList();
  }

  /** Finds a node in any state. */
  public Optional<Node> findNode(int nodeId) {
    return Optional.ofNullable(nodesById.get(nodeId));
  }

  public boolean isRemoved(int nodeId) {
    Node node = nodesById.get(nodeId);
    return node != null && node.getState() == NodeState.NODE_STATE_REMOVED;
  }

  /** Returns whether {@code nodeId} is in the map with {@code role}, and is not removed. */
  public boolean hasRole(int nodeId, Role role) {
    Node node = nodesById.get(nodeId);
    return node != null && !isRemoved(nodeId) && node.getRolesList().contains(role);
  }

  /** Finds a node that is not removed. */
  public Optional<Node> findNode(String name) {
    return nodes.stream().filter(node -> node.getName().equals(name)).findAny();
  }

  /** Returns a node in any state, or throws if this version of the map does not have it. */
  public Node getNode(int nodeId) {
    Node node = nodesById.get(nodeId);
    checkArgument(node != null, "nodeId=%s is not in map version %s", nodeId, getVersion());
    return node;
  }

  /** Returns the nodes that are not removed. */
  public List<Node> getNodes() {
    return nodes;
  }

  /** Returns the nodes of {@code region} that are not removed. */
  public List<Node> getNodes(String region) {
    return nodesByRegion.get(region);
  }

  /** Returns whether one of {@code witnesses} is outside {@code region}, or no node is. */
  public boolean areWitnessesSufficient(String region, List<Node> witnesses) {
    return getNodes(region).size() == nodes.size()
        || witnesses.stream().anyMatch(node -> !node.getRegion().equals(region));
  }

  /**
   * A new or wiped node is not among {@code informedNodes}, so its answer counts only if no node of
   * another region is left to wait for.
   */
  public boolean areWitnessesSufficient(
      String region, List<Node> answeredNodes, List<Node> informedNodes) {
    return areWitnessesSufficient(region, informedNodes)
        || nodes.stream()
            .allMatch(
                node ->
                    node.getRegion().equals(region)
                        || answeredNodes.stream()
                            .anyMatch(answered -> answered.getId() == node.getId()));
  }

  /** Returns the nodes of all regions that have the index role and are not removed. */
  public List<Node> getIndexNodes() {
    return nodes.stream().filter(node -> node.getRolesList().contains(Role.ROLE_INDEX)).toList();
  }

  /** Returns the nodes that may receive new work: neither decommissioning nor removed. */
  public List<Node> getActiveNodes(String region, Role role) {
    return getNodes(region).stream()
        .filter(node -> node.getState() == NodeState.NODE_STATE_ACTIVE)
        .filter(node -> node.getRolesList().contains(role))
        .toList();
  }

  @Override
  public Optional<Peer> findPeer(int nodeId) {
    return findNode(nodeId).map(ClusterSnapshot::toPeer);
  }

  @Override
  public List<Peer> listPeers(String region) {
    return getNodes(region).stream().map(ClusterSnapshot::toPeer).toList();
  }

  private static Peer toPeer(Node node) {
    return new Peer(node.getId(), node.getRegion(), node.getHost(), node.getPort());
  }

  public List<Shard> getShards() {
    return shards;
  }

  /**
   * Returns the shards of lost homes, which all other lookups omit. The map keeps them, so that
   * their ids are never reused.
   */
  public List<Shard> getLostShards() {
    return map.getShardsList().stream()
        .filter(shard -> isRegionLost(shard.getHomeRegion()))
        .toList();
  }

  public boolean isShardLost(int shardId) {
    return findShard(shardId).isEmpty()
        && getLostShards().stream().anyMatch(shard -> shard.getId() == shardId);
  }

  /** Returns the shards of {@code homeRegion} in hash order. */
  public List<Shard> getShards(String homeRegion) {
    return shardsByRegion.get(homeRegion);
  }

  /** Returns the shards whose home keeps a node if {@code removedNodeIds} are removed. */
  public List<Shard> listRemainingShards(Set<Integer> removedNodeIds) {
    return shards.stream()
        .filter(
            shard ->
                getNodes(shard.getHomeRegion()).stream()
                    .anyMatch(node -> !removedNodeIds.contains(node.getId())))
        .toList();
  }

  /** Returns the ids of all shards, lost ones included, that are not among {@code excluded}. */
  public Set<Integer> getOtherShardIds(List<Shard> excluded) {
    return Sets.difference(Set.copyOf(map.getShardsList()), Set.copyOf(excluded)).stream()
        .map(Shard::getId)
        .collect(Collectors.toSet());
  }

  public Optional<Shard> findShard(int shardId) {
    return Optional.ofNullable(shardsById.get(shardId));
  }

  /** Returns the shard of {@code homeRegion} that covers the unsigned {@code keyHash}. */
  public Shard getShardForHash(String homeRegion, int keyHash) {
    for (Shard shard : getShards(homeRegion)) {
      if (Integer.compareUnsigned(keyHash, shard.getLastHash()) <= 0) {
        return shard;
      }
    }
    throw new IllegalArgumentException("homeRegion=%s has no shards".formatted(homeRegion));
  }

  /** Finds the placement of the map group or of a shard. */
  public Optional<GroupPlacement> findPlacement(int groupId) {
    return groupId == MAP_GROUP_ID
        ? Optional.of(map.getMapPlacement())
        : findShard(groupId).map(Shard::getPlacement);
  }

  /** Returns the ids of the map group and of all shards. */
  public List<Integer> getGroupIds() {
    return Stream.concat(Stream.of(MAP_GROUP_ID), shardsById.keySet().stream()).toList();
  }

  /** Returns the groups of which {@code nodeId} must run a replica. */
  public List<Integer> getHostedGroupIds(int nodeId) {
    return getGroupIds().stream()
        .filter(groupId -> getHostNodeIds(findPlacement(groupId).orElseThrow()).contains(nodeId))
        .toList();
  }

  public List<Bucket> getBuckets() {
    return map.getBucketsList();
  }

  public List<String> listBucketNames(String homeRegion) {
    return getBuckets().stream()
        .filter(bucket -> bucket.getHomeRegion().equals(homeRegion))
        .map(Bucket::getName)
        .toList();
  }

  public Optional<Bucket> findBucket(String name) {
    return Optional.ofNullable(bucketsByName.get(name));
  }

  public Optional<Bucket> findBucket(long bucketId) {
    return Optional.ofNullable(bucketsById.get(bucketId));
  }

  public Optional<NotificationTarget> findNotificationTarget(long targetId) {
    return map.getNotificationTargetsList().stream()
        .filter(target -> target.getId() == targetId)
        .findFirst();
  }

  public Optional<AccessKey> findAccessKey(String accessKeyId) {
    return Optional.ofNullable(accessKeysById.get(accessKeyId));
  }

  /**
   * Finds a key that has not expired. The map may still hold a rotated key after its grace period.
   */
  public Optional<AccessKey> findValidAccessKey(String accessKeyId, long epochMillis) {
    return findAccessKey(accessKeyId).filter(key -> !isExpired(key, epochMillis));
  }

  public static boolean isExpired(AccessKey key, long epochMillis) {
    return key.getRevokeAtMillis() != 0 && key.getRevokeAtMillis() <= epochMillis;
  }

  /** Finds the settings that replace those in an index node's configuration. */
  public Optional<SharedSettings> findSharedSettings() {
    return map.hasSharedSettings() ? Optional.of(map.getSharedSettings()) : Optional.empty();
  }
}

package io.homeward.shard.client.standby;

import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Placement;
import io.homeward.shard.api.ExtentRows;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Where the bytes of one fragment can be read.
 *
 * @param confirmedPlacements the placements that cover the fragment, each with only the replicas
 *     that their nodes have just confirmed
 * @param possibleNodeIds the nodes that hold a replica, or cannot be shown to hold none
 * @param isUncataloged no shard has a row for the extent, and so none moves its replicas
 */
public record FragmentCopies(
    Fragment fragment,
    Availability availability,
    Optional<ExtentLocation> location,
    List<Placement> confirmedPlacements,
    Set<Integer> possibleNodeIds,
    boolean isUncataloged) {

  /** From the best to the worst. */
  public enum Availability {
    READABLE,
    /** It becomes readable if a shard, nodes or disks return. */
    UNREADABLE,
    LOST
  }

  /** Returns how many further replicas can be lost. It is negative if the rest is too few. */
  public int countSpareReplicas(Set<Integer> excludedNodeIds) {
    return confirmedPlacements.stream()
        .mapToInt(
            placement ->
                ExtentRows.countSpareReplicas(
                    placement, replica -> !excludedNodeIds.contains(replica.getNodeId())))
        .max()
        .orElse(-1);
  }

  public boolean mayUseNodes(Set<Integer> nodeIds) {
    return !Collections.disjoint(possibleNodeIds, nodeIds);
  }

  static FragmentCopies createLost(Fragment fragment) {
    return new FragmentCopies(
        fragment,
        Availability.LOST,
        Optional.empty(),
        List.of(),
        Set.of(),
        /* isUncataloged= */ false);
  }
}

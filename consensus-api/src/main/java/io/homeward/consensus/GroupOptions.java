package io.homeward.consensus;

import java.util.List;

/**
 * Identifies a group and says where to find it.
 *
 * @param groupId unique in the cluster, not negative, and never reused
 * @param voterNodeIds the voters as the caller last knew them. The group's own log overrides them.
 * @param mayCreate whether the group may start from an empty log, which it does only if all of
 *     {@code voterNodeIds} allow it and report that they have none. Pass false once the group is
 *     known to have existed, so that the loss of all its disks is never mistaken for a new group.
 */
public record GroupOptions(int groupId, List<Integer> voterNodeIds, boolean mayCreate) {
  public GroupOptions {
    if (groupId < 0 || voterNodeIds.isEmpty()) {
      throw new IllegalArgumentException(
          "groupId=%d must not be negative, and voterNodeIds=%s must not be empty"
              .formatted(groupId, voterNodeIds));
    }
    voterNodeIds = voterNodeIds.stream().distinct().sorted().toList();
  }
}

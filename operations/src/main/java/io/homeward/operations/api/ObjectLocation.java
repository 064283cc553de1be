package io.homeward.operations.api;

import java.util.List;

/**
 * The answer of {@code GET /api/locate}.
 *
 * @param state LOST if any extent is lost, else UNREADABLE if any is unreadable, HOME if all are in
 *     {@code homeRegion}, and otherwise PENDING
 */
public record ObjectLocation(String state, long size, String homeRegion, List<Extent> extents) {
  public static final String HOME = "HOME";
  public static final String PENDING = "PENDING";
  public static final String LOST = "LOST";
  public static final String UNREADABLE = "UNREADABLE";

  /**
   * One extent that holds {@code bytes} of the object.
   *
   * @param unreachableNodes those of {@code nodes} that are down or cut off
   * @param layout "copies", or a Reed-Solomon code such as "6+2"
   * @param region empty, like {@code layout}, if the index has no record of the extent
   * @param isUnreadable whether the bytes return only with their nodes' disks
   */
  public record Extent(
      String id,
      String region,
      List<String> nodes,
      List<String> unreachableNodes,
      String layout,
      long bytes,
      boolean isLost,
      boolean isUnreadable) {}
}

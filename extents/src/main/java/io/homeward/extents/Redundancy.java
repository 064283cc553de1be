package io.homeward.extents;

import java.util.Set;

/**
 * The answer to whether some fragments survive the loss of two more nodes.
 *
 * @param lostExtentIds those of their extents for which no repair can be expected
 */
public record Redundancy(boolean isSufficient, Set<Long> lostExtentIds) {
  public static final Redundancy UNKNOWN = new Redundancy(false, Set.of());
}

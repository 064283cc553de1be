package io.homeward.shard.client;

import io.homeward.shard.api.ExtentTails;

/**
 * The answer to whether some fragments survive the loss of two more nodes.
 *
 * @param isRepairing whether they do not, but every deficient extent lacks only one replica, which
 *     is being replaced
 * @param lostBytes the bytes of their extents for which no repair can be expected
 */
public record Redundancy(boolean isSufficient, boolean isRepairing, ExtentTails lostBytes) {
  public static final Redundancy UNKNOWN = new Redundancy(false, false, ExtentTails.NONE);
}

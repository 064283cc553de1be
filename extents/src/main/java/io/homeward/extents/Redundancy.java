package io.homeward.extents;

/**
 * The answer to whether some fragments survive the loss of two more nodes.
 *
 * @param lostBytes the bytes of their extents for which no repair can be expected
 */
public record Redundancy(boolean isSufficient, ExtentTails lostBytes) {
  public static final Redundancy UNKNOWN = new Redundancy(false, ExtentTails.NONE);
}

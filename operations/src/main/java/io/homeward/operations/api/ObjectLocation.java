package io.homeward.operations.api;

import java.util.List;

/**
 * The answer of {@code GET /api/locate}.
 *
 * @param state HOME if every extent is in {@code homeRegion}, and otherwise PENDING
 */
public record ObjectLocation(String state, long size, String homeRegion, List<Extent> extents) {
  public static final String HOME = "HOME";
  public static final String PENDING = "PENDING";

  /**
   * One extent that holds {@code bytes} of the object.
   *
   * @param layout "copies", or a Reed-Solomon code such as "6+2"
   */
  public record Extent(String id, String region, List<String> nodes, String layout, long bytes) {}
}

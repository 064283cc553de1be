package io.homeward.gateway;

import java.util.List;

/**
 * Whether a gateway can serve one kind of request, for each home region that has buckets.
 *
 * @param readyHomeRegions a subset of {@code homeRegions}
 */
public record Readiness(List<String> homeRegions, List<String> readyHomeRegions) {
  /** The default. A lost home fails on every gateway, and must not take the others out of DNS. */
  public static final String ANY_HOME = "";

  public static final String EVERY_HOME = "*";

  static final Readiness NONE = new Readiness(List.of(), List.of());

  /** {@code homeSelector} is a region's name, {@link #ANY_HOME} or {@link #EVERY_HOME}. */
  boolean isReadyFor(String homeSelector) {
    return switch (homeSelector) {
      case ANY_HOME -> !readyHomeRegions.isEmpty();
      case EVERY_HOME -> !readyHomeRegions.isEmpty() && readyHomeRegions.containsAll(homeRegions);
      default -> readyHomeRegions.contains(homeSelector);
    };
  }
}

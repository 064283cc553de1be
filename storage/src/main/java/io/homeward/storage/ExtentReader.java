package io.homeward.storage;

import io.homeward.common.load.FlowId;
import io.homeward.protocol.storage.CachePush;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads verified extent bytes from the nearest copy, with failover, hedging and reconstruction.
 * Another region's bytes come through this region's cache. A reader belongs to one scheduler.
 */
public interface ExtentReader {
  /** Looks an extent up in the index, when it has no known location or no copy there answered. */
  @FunctionalInterface
  interface LocationResolver {
    /** Fails if the extent no longer exists or the index is unreachable. */
    CompletableFuture<ExtentLocation> resolveLocation(long extentId);
  }

  /**
   * Returns the bytes of {@code fragments}, back to back. Nothing is read before the first call.
   *
   * @param pushes the bytes that this region's cache awaits instead of fetching them
   */
  ExtentStream openStream(
      List<Fragment> fragments,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver,
      FlowId flowId,
      List<CachePush> pushes);

  default ExtentStream openStream(
      List<Fragment> fragments,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver,
      FlowId flowId) {
    return openStream(fragments, knownLocations, resolver, flowId, List.of());
  }

  /**
   * Opens a stream for which no client waits. It uses no cache, yields to other traffic, and shares
   * calls with the other background streams of its extents.
   */
  ExtentStream openBackgroundStream(
      List<Fragment> fragments,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver);

  /** Opens a stream that belongs to no access key. */
  default ExtentStream openStream(
      List<Fragment> fragments,
      Collection<ExtentLocation> knownLocations,
      LocationResolver resolver) {
    return openStream(fragments, knownLocations, resolver, FlowId.INTERNAL);
  }

  /**
   * Returns whether the first bytes of {@code fragment} would have to cross a link on which {@code
   * flowId} is backlogged by at least {@code toleratedWait}. The flow has {@code downloadCount}
   * other downloads at this node. Never fails.
   */
  CompletableFuture<Boolean> isLinkBacklogged(
      Fragment fragment,
      ExtentLocation extent,
      FlowId flowId,
      int downloadCount,
      Duration toleratedWait);
}

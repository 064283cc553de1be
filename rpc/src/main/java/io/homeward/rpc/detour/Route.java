package io.homeward.rpc.detour;

import org.jspecify.annotations.Nullable;

/**
 * The working paths from one node to one region.
 *
 * @param active carries the calls
 * @param backup has open connections, so that it can replace {@code active} without a handshake
 */
public record Route(NetworkPath active, @Nullable NetworkPath backup) {
  public static final Route DIRECT = new Route(NetworkPath.DIRECT, null);

  public boolean includes(NetworkPath path) {
    return path.equals(active) || path.equals(backup);
  }
}

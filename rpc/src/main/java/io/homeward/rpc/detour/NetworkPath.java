package io.homeward.rpc.detour;

/**
 * The path of a connection to another region: the direct link, or a detour through one forwarder.
 *
 * @param transitRegion the forwarder's region
 */
public record NetworkPath(int forwarderNodeId, String transitRegion) {
  public static final NetworkPath DIRECT = new NetworkPath(0, "");

  public boolean isDirect() {
    return forwarderNodeId == 0;
  }

  @Override
  public String toString() {
    return isDirect()
        ? "the direct link"
        : "forwarderNodeId=%d in region=%s".formatted(forwarderNodeId, transitRegion);
  }
}

package io.homeward.rpc.detour;

/**
 * How a node uses the links between regions.
 *
 * @param transit whether the node forwards connections between two other regions
 * @param overflow whether the node fetches copies over a detour too while they queue on the direct
 *     link. That can double the rate at which a backlog drains. It is off by default because those
 *     bytes cross two links, which doubles their transfer fees; turn it on where the nearby disks
 *     could fill. See journal/decisions/detours.md.
 */
public record LinkSettings(boolean transit, boolean overflow) {
  public static final LinkSettings DEFAULTS =
      new LinkSettings(/* transit= */ true, /* overflow= */ false);
}

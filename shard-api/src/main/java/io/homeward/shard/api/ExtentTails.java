package io.homeward.shard.api;

import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.Placements;
import java.util.Map;
import java.util.Set;

/** For some extents, the bytes from an offset on: those that are lost, or at risk. */
public record ExtentTails(Map<Long, Long> startOffsetsByExtentId) {
  public static final ExtentTails NONE = new ExtentTails(Map.of());

  public boolean isEmpty() {
    return startOffsetsByExtentId.isEmpty();
  }

  public Set<Long> getExtentIds() {
    return startOffsetsByExtentId.keySet();
  }

  public boolean overlaps(Fragment fragment) {
    return Placements.getFragmentEnd(fragment)
        > startOffsetsByExtentId.getOrDefault(fragment.getExtentId(), Long.MAX_VALUE);
  }
}

package io.homeward.shard.client.standby;

import io.homeward.protocol.index.AwaitedRow;
import io.homeward.shard.client.standby.FragmentCopies.Availability;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** An awaited put or part, and where each of its fragments can be read. */
public record AwaitedCopies(AwaitedQueue queue, AwaitedRow row, List<FragmentCopies> fragments) {
  public static List<String> listBucketNames(List<AwaitedCopies> rows) {
    return rows.stream().map(row -> row.queue().primary().getName()).distinct().sorted().toList();
  }

  public Availability getAvailability() {
    return Collections.max(fragments.stream().map(FragmentCopies::availability).toList());
  }

  /**
   * Returns whether it is not lost, and may have an uncataloged replica on one of {@code nodeIds}.
   */
  public boolean mayAwaitNodes(Set<Integer> nodeIds) {
    return getAvailability() != Availability.LOST
        && fragments.stream()
            .anyMatch(copies -> copies.isUncataloged() && copies.mayUseNodes(nodeIds));
  }

  /**
   * Returns whether it is not lost, and may have bytes on {@code nodeIds} that no other node
   * confirms.
   */
  public boolean dependsOnNodes(Set<Integer> nodeIds) {
    return getAvailability() != Availability.LOST
        && fragments.stream()
            .anyMatch(
                copies -> copies.mayUseNodes(nodeIds) && copies.countSpareReplicas(nodeIds) < 0);
  }
}

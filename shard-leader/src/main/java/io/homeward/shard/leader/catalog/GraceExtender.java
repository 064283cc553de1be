package io.homeward.shard.leader.catalog;

import io.homeward.consensus.ReadSize;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.FragmentList;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.storage.Placements;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Keeps released ranges readable for the reads that still need them, while the disks have room. */
record GraceExtender(LeaderEnvironment environment, CatalogLog log) {
  private static final double MIN_FREE_RATIO = 0.1;

  /** Logs nothing if no reader's version is released, which is the usual case. */
  CompletableFuture<CatalogResponse> retainRanges(List<Fragment> fragments) {
    return log.readInBackground(
            ReadSize.FEW_ROWS,
            catalog ->
                fragments.stream().filter(fragment -> isReleased(catalog, fragment)).toList())
        .thenApply(released -> released.stream().filter(this::hasFreeSpace).toList())
        .thenCompose(
            retained ->
                retained.isEmpty()
                    ? CompletableFuture.completedFuture(CatalogResponse.getDefaultInstance())
                    : log.proposeForCaller(
                        CatalogCommand.newBuilder()
                            .setExtendGrace(FragmentList.newBuilder().addAllFragments(retained))));
  }

  /**
   * A reported range may enclose the bytes of other objects. Only its first and last bytes are
   * certain to be the reader's, whose version is released as a whole.
   */
  private static boolean isReleased(CatalogReader catalog, Fragment range) {
    return LongStream.of(range.getOffset(), Placements.getFragmentEnd(range) - 1)
        .anyMatch(
            offset -> !catalog.isLive(range.toBuilder().setOffset(offset).setLength(1).build()));
  }

  /**
   * Returns false if the extent has been dropped. A failed disk reports no free space, but gains
   * none from a drop.
   */
  private boolean hasFreeSpace(Fragment fragment) {
    return log.getLocalState()
        .findExtent(fragment.getExtentId())
        .filter(
            row ->
                ExtentRows.getPlacement(row).getReplicasList().stream()
                    .map(replica -> environment.health().getHealth(replica.getNodeId()).disk())
                    .filter(disk -> !disk.isStorageFailed())
                    .allMatch(disk -> disk.freeBytes() >= MIN_FREE_RATIO * disk.capacityBytes()))
        .isPresent();
  }
}

package io.homeward.shard.state.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogResponse.Status;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.extents.ReplicaKeyList;
import io.homeward.protocol.extents.RetiredReplica;
import io.homeward.protocol.storage.Packing;
import io.homeward.shard.state.catalog.CatalogReader.TaskKey;
import io.homeward.storage.Placements;
import org.junit.jupiter.api.Test;

class RelocationCommandsTest {
  private final CatalogFixture catalog = new CatalogFixture();
  private final long extentId = catalog.createPendingExtent(1000);

  @Test
  void swapMovesExtentHomeEndsItsTaskAndRetiresNearbyReplicas() {
    assertThat(catalog.listTasks()).containsExactly(new TaskKey(0, extentId));
    assertThat(catalog.reader.getPendingUsageByRegion().get("nearby").getBytes()).isEqualTo(1000);

    CatalogResponse response = catalog.complete(catalog.grantRewrite(extentId));

    assertThat(catalog.getNodeIds(extentId)).containsExactly(1, 2, 3);
    assertThat(response.getRetiredReplicasList())
        .extracting(RetiredReplica::getNodeId)
        .containsExactly(6, 7, 8);
    assertThat(catalog.listTasks()).isEmpty();
    assertThat(catalog.reader.getPendingUsageByRegion()).isEmpty();
    assertThat(catalog.reader.getUsageByNodeId()).containsOnlyKeys(1, 2, 3);
  }

  @Test
  void ignoresSwapFromRevokedLease() {
    CompleteTask.Builder stale = catalog.grantRewrite(extentId);
    CatalogResponse revoked =
        catalog.apply(CatalogCommand.newBuilder().setRevokeLease(stale.getLease()));
    catalog.grantRewrite(extentId);
    ExtentRow expectedRow = catalog.getRow(extentId);

    assertThat(revoked.getRetiredReplicasList())
        .extracting(RetiredReplica::getNodeId)
        .containsExactly(1, 2, 3);
    assertThat(catalog.complete(stale).getStatus()).isEqualTo(Status.STATUS_REJECTED);
    assertThat(catalog.getRow(extentId)).isEqualTo(expectedRow);
  }

  @Test
  void ignoresSwapAtAnotherEpochOrWithOtherRanges() {
    CompleteTask completion = catalog.grantRewrite(extentId).build();

    catalog.complete(completion.toBuilder().setEpoch(completion.getEpoch() + 1));
    catalog.complete(completion.toBuilder().setPacking(Packing.newBuilder().setPackedLength(999)));

    assertThat(catalog.getNodeIds(extentId)).containsExactly(6, 7, 8);
  }

  @Test
  void lateRevocationRetiresNothingAfterSwap() {
    CompleteTask.Builder completion = catalog.grantRewrite(extentId);
    catalog.complete(completion);

    CatalogResponse response =
        catalog.apply(CatalogCommand.newBuilder().setRevokeLease(completion.getLease()));

    assertThat(response.getRetiredReplicasList()).isEmpty();
  }

  @Test
  void releaseDuringCopyDoesNotStarveItEvenIfTheClockGoesBack() {
    CompleteTask.Builder completion = catalog.grantRewrite(extentId);
    catalog.nowMillis -= 60_000;
    catalog.release(extentId, 0, 10);

    assertThat(catalog.complete(completion).getStatus()).isEqualTo(Status.STATUS_OK);
    assertThat(catalog.getRow(extentId).getCompactAtMillis()).isPositive();
  }

  @Test
  void ignoresDamageReportOfRetiredReplica() {
    long replicaId =
        catalog.getRow(extentId).getLocation().getPlacement().getReplicas(0).getReplicaId();
    var report = ReplicaKeyList.newBuilder().addKeys(Placements.createKey(extentId, replicaId));
    catalog.apply(CatalogCommand.newBuilder().setMarkDamaged(report));
    assertThat(catalog.reader.countFlaggedExtents(ExtentFlag.DAMAGED)).isEqualTo(1);
    catalog.complete(catalog.grantRewrite(extentId));

    catalog.apply(CatalogCommand.newBuilder().setMarkDamaged(report));

    assertThat(catalog.reader.countFlaggedExtents(ExtentFlag.DAMAGED)).isZero();
  }

  @Test
  void lostExtentKeepsItsRowButHasNoTaskAndAcceptsNoSwap() {
    CompleteTask.Builder completion = catalog.grantRewrite(extentId);

    catalog.apply(CatalogCommand.newBuilder().setMarkLost(catalog.getRow(extentId).getLocation()));

    assertThat(catalog.complete(completion).getStatus()).isEqualTo(Status.STATUS_REJECTED);
    assertThat(catalog.listTasks()).isEmpty();
    assertThat(catalog.reader.getPendingUsageByRegion()).isEmpty();
    assertThat(catalog.reader.countFlaggedExtents(ExtentFlag.LOST)).isEqualTo(1);
  }
}

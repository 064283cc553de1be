package io.homeward.shard.state.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogResponse.Status;
import io.homeward.protocol.extents.CompleteTask;
import io.homeward.protocol.extents.GrantLease;
import io.homeward.protocol.extents.LeaseRef;
import io.homeward.protocol.extents.RetiredReplica;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.extents.TaskLease;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.ExtentRows;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy from nodes 6, 7 and 8 to nodes 1, 2 and 3, beside a repair from node 6 to node 9. */
class DisplacedLeaseTest {
  private final CatalogFixture catalog = new CatalogFixture();
  private final long extentId = catalog.createPendingExtent(1000);
  private final CompleteTask.Builder copy = catalog.grantRewrite(extentId);

  @BeforeEach
  void displaceCopy() {
    catalog.apply(CatalogCommand.newBuilder().setDisplaceLease(copy.getLease()));
  }

  @Test
  void copySwapsAfterTheRepair() {
    catalog.complete(grantRepair());
    assertThat(catalog.getNodeIds(extentId)).containsExactly(7, 8, 9);

    assertThat(listRetiredNodeIds(catalog.complete(copy))).containsExactly(7, 8, 9);
    assertThat(catalog.getNodeIds(extentId)).containsExactly(1, 2, 3);
    assertThat(ExtentRows.listLeases(catalog.getRow(extentId))).isEmpty();
  }

  @Test
  void swapOfTheCopyEndsTheRepair() {
    CompleteTask.Builder repair = grantRepair();

    assertThat(listRetiredNodeIds(catalog.complete(copy))).containsExactly(6, 7, 8, 9);
    assertThat(catalog.complete(repair).getStatus()).isEqualTo(Status.STATUS_REJECTED);
    assertThat(catalog.getNodeIds(extentId)).containsExactly(1, 2, 3);
  }

  @Test
  void revocationOfTheCopyLeavesTheRepair() {
    CompleteTask.Builder repair = grantRepair();

    CatalogResponse revoked =
        catalog.apply(CatalogCommand.newBuilder().setRevokeLease(copy.getLease()));

    assertThat(listRetiredNodeIds(revoked)).containsExactly(1, 2, 3);
    assertThat(catalog.complete(copy).getStatus()).isEqualTo(Status.STATUS_REJECTED);
    assertThat(catalog.complete(repair).getStatus()).isEqualTo(Status.STATUS_OK);
  }

  @Test
  void grantsNoSecondCopy() {
    catalog.grantRewrite(extentId);

    assertThat(catalog.getRow(extentId).hasLease()).isFalse();
  }

  @Test
  void releaseDoesNotStarveTheCopyEvenIfTheClockGoesBack() {
    catalog.nowMillis -= 60_000;
    catalog.release(extentId, 0, 10);

    assertThat(catalog.complete(copy).getStatus()).isEqualTo(Status.STATUS_OK);
  }

  @Test
  void lostExtentAcceptsNoSwap() {
    catalog.apply(CatalogCommand.newBuilder().setMarkLost(catalog.getRow(extentId).getLocation()));

    assertThat(catalog.complete(copy).getStatus()).isEqualTo(Status.STATUS_REJECTED);
  }

  private CompleteTask.Builder grantRepair() {
    ExtentLocation location = catalog.getRow(extentId).getLocation();
    var lease =
        TaskLease.newBuilder()
            .setKind(TaskKind.TASK_KIND_REBUILD)
            .setTargetRegion(location.getRegion())
            .addTargets(Replica.newBuilder().setNodeId(9))
            .addReplacedReplicaIds(location.getPlacement().getReplicas(0).getReplicaId());
    var grant =
        GrantLease.newBuilder().setExtentId(extentId).setEpoch(location.getEpoch()).setLease(lease);
    catalog.apply(CatalogCommand.newBuilder().setGrantLease(grant));
    long leaseId = catalog.getRow(extentId).getLease().getLeaseId();
    return CompleteTask.newBuilder()
        .setLease(LeaseRef.newBuilder().setExtentId(extentId).setLeaseId(leaseId))
        .setEpoch(location.getEpoch());
  }

  private static List<Integer> listRetiredNodeIds(CatalogResponse response) {
    return response.getRetiredReplicasList().stream().map(RetiredReplica::getNodeId).toList();
  }
}

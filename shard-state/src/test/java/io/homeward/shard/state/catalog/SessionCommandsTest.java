package io.homeward.shard.state.catalog;

import static io.homeward.storage.Placements.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.Terms;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.CatalogResponse.Status;
import io.homeward.protocol.extents.RecoverExtent;
import io.homeward.protocol.extents.TaskKind;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.shard.api.ExtentIds;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionCommandsTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @Test
  void returnsSameSessionAndExtentsToRetries() {
    long sessionId = catalog.openSession(42);
    CatalogResponse registered = catalog.register(sessionId, 43, 6, 7, 8);

    assertThat(catalog.openSession(42)).isEqualTo(sessionId);
    assertThat(catalog.register(sessionId, 43, 6, 7, 8).getLocationsList())
        .isEqualTo(registered.getLocationsList());
    assertThat(ExtentIds.getShardId(registered.getLocations(0).getExtentId())).isEqualTo(3);
  }

  @Test
  void newSessionExpiresEarlierOneOfItsSlot() {
    long oldSessionId = catalog.openSession();
    long extentId = catalog.registerExtent(oldSessionId);

    long newSessionId = catalog.openSession();

    assertThat(newSessionId).isGreaterThan(oldSessionId);
    assertThat(catalog.seal(oldSessionId, extentId, 10).getStatus())
        .isEqualTo(Status.STATUS_SESSION_EXPIRED);
    catalog.seal(newSessionId, extentId, 10);
    assertThat(catalog.getRow(extentId).getSealed()).isFalse();
  }

  @Test
  void rejectsPlacementThatCannotSurviveTwoLosses() {
    long sessionId = catalog.openSession();

    assertThat(catalog.register(sessionId, 5, 6, 7).getStatus()).isEqualTo(Status.STATUS_REJECTED);
    assertThat(catalog.register(sessionId, 6, 6, 7, 7).getStatus())
        .isEqualTo(Status.STATUS_REJECTED);
  }

  @Test
  void skipsIdsThatForcedResumeMayHaveLost() {
    var lostLog = new CatalogFixture();
    lostLog.openSession();
    long lostSessionId = lostLog.openSession();
    long lostExtentId = lostLog.registerExtent(lostSessionId);

    catalog.term = Terms.getTermAfterForcedResume(catalog.term);
    long sessionId = catalog.openSession();

    assertThat(sessionId).isGreaterThan(lostSessionId);
    assertThat(catalog.registerExtent(sessionId)).isGreaterThan(lostExtentId);
  }

  @Test
  void recoveryEndsOpenExtentAtHighestOwnedOffsetAndReleasesTheRest() {
    long sessionId = catalog.openSession();
    long extentId = catalog.registerExtent(sessionId);
    expire(sessionId);

    recover(extentId, createRange(10, 10), createRange(50, 5));
    recover(extentId);

    catalog.nowMillis += CatalogFixture.GRACE_MILLIS;
    assertThat(catalog.listRetained(extentId))
        .containsExactly(createRange(10, 10), createRange(50, 5));
    assertThat(forget(sessionId).getStatus()).isEqualTo(Status.STATUS_OK);
  }

  @Test
  void recoveryLeavesExtentsOfActiveSessionAlone() {
    long sessionId = catalog.openSession();
    long extentId = catalog.registerExtent(sessionId);

    recover(extentId);

    assertThat(catalog.getRow(extentId).getSealed()).isFalse();
  }

  @Test
  void keepsSessionUntilItsExtentsAreSettled() {
    long sessionId = catalog.openSession();
    catalog.registerExtent(sessionId);
    expire(sessionId);

    assertThat(forget(sessionId).getStatus()).isEqualTo(Status.STATUS_REJECTED);
  }

  @Test
  void copyOfOpenExtentCountsOnlyIfItCoversTheSealedLength() {
    long sessionId = catalog.openSession();
    long extentId = catalog.registerExtent(sessionId);
    catalog.complete(
        catalog.grantLease(extentId, TaskKind.TASK_KIND_COPY_PREFIX, 9).setPrefixLength(99));
    catalog.complete(
        catalog.grantLease(extentId, TaskKind.TASK_KIND_COPY_PREFIX, 10).setPrefixLength(100));

    catalog.seal(sessionId, extentId, 100);

    assertThat(catalog.getNodeIds(extentId)).containsExactly(6, 7, 8, 10);
  }

  private void expire(long sessionId) {
    catalog.apply(CatalogCommand.newBuilder().setExpireSessionId(sessionId));
  }

  private CatalogResponse forget(long sessionId) {
    return catalog.apply(CatalogCommand.newBuilder().setForgetSessionId(sessionId));
  }

  private void recover(long extentId, ByteRange... owned) {
    var recover =
        RecoverExtent.newBuilder().setExtentId(extentId).addAllOwnedRanges(List.of(owned));
    catalog.apply(CatalogCommand.newBuilder().setRecoverExtent(recover));
  }
}

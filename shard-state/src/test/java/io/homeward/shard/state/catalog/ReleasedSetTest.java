package io.homeward.shard.state.catalog;

import static io.homeward.shard.state.catalog.CatalogFixture.ERASE_DELAY_MILLIS;
import static io.homeward.shard.state.catalog.CatalogFixture.GRACE_MILLIS;
import static io.homeward.storage.Placements.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.FragmentList;
import io.homeward.protocol.extents.UpdateExtents;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogKeys.Table;
import io.homeward.shard.state.catalog.CatalogReader.TaskKey;
import io.homeward.storage.Placements;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReleasedSetTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @Test
  void keepsReleasedRangeUntilItsGracePeriodEnds() {
    long extentId = catalog.createPendingExtent(100);
    catalog.release(extentId, 10, 20);

    assertThat(catalog.listRetained(extentId)).containsExactly(createRange(0, 100));
    catalog.nowMillis += GRACE_MILLIS;
    assertThat(catalog.listRetained(extentId))
        .containsExactly(createRange(0, 10), createRange(30, 70));
  }

  @Test
  void extendsGracePeriodAndCompactionUntilTheErasureIsDue() {
    long extentId = catalog.createPendingExtent(1000);
    catalog.complete(catalog.grantRewrite(extentId));
    long eraseAtMillis = catalog.nowMillis + ERASE_DELAY_MILLIS;
    catalog.release(extentId, 0, 500);
    catalog.release(extentId, 900, 100);

    for (catalog.nowMillis += GRACE_MILLIS;
        catalog.nowMillis < eraseAtMillis;
        catalog.nowMillis += GRACE_MILLIS / 2) {
      extendGrace(extentId, 100, 1);
      assertThat(catalog.listRetained(extentId)).containsExactly(createRange(0, 900));
      assertThat(catalog.listTasks())
          .containsExactly(
              new TaskKey(Math.min(catalog.nowMillis + GRACE_MILLIS, eraseAtMillis), extentId));
    }

    extendGrace(extentId, 100, 1);
    assertThat(catalog.listRetained(extentId)).containsExactly(createRange(500, 400));
  }

  @Test
  void extendsNoRangeThatARewriteOmits() {
    long extentId = catalog.createPendingExtent(1000);
    catalog.release(extentId, 0, 500);
    catalog.nowMillis += GRACE_MILLIS;
    var completion = catalog.grantRewrite(extentId);

    extendGrace(extentId, 0, 500);
    assertThat(catalog.listRetained(extentId)).containsExactly(createRange(500, 500));
    catalog.complete(completion);
    extendGrace(extentId, 0, 500);
    assertThat(catalog.listRetained(extentId)).containsExactly(createRange(500, 500));
  }

  @Test
  void laterReleasesDoNotPostponeErasure() {
    long extentId = catalog.createPendingExtent(1000);
    catalog.complete(catalog.grantRewrite(extentId));
    long eraseAtMillis = catalog.nowMillis + ERASE_DELAY_MILLIS;
    for (int offset = 0; catalog.nowMillis < eraseAtMillis; offset++) {
      catalog.release(extentId, offset, 1);
      catalog.nowMillis += GRACE_MILLIS / 2;
    }

    assertThat(catalog.listTasks()).containsExactly(new TaskKey(eraseAtMillis, extentId));
    assertThat(catalog.listRetained(extentId)).containsExactly(createRange(199, 801));
  }

  @Test
  void compactsEarlyOnceAQuarterIsGarbage() {
    long extentId = catalog.createPendingExtent(1000);
    catalog.complete(catalog.grantRewrite(extentId));

    catalog.release(extentId, 0, 250);

    assertThat(catalog.listTasks())
        .containsExactly(new TaskKey(catalog.nowMillis + GRACE_MILLIS, extentId));
    catalog.nowMillis += GRACE_MILLIS;
    catalog.complete(catalog.grantRewrite(extentId));
    assertThat(catalog.listTasks()).isEmpty();
  }

  @Test
  void dropsFullyReleasedExtentAfterGracePeriodAndLeavesNoRows() {
    long extentId = catalog.createPendingExtent(100);
    catalog.grantRewrite(extentId);
    catalog.release(extentId, 0, 100);
    var drop = CatalogCommand.newBuilder().setDropExtentId(extentId);

    assertThat(catalog.apply(drop).getRetiredReplicasList()).isEmpty();
    catalog.nowMillis += GRACE_MILLIS;
    assertThat(catalog.apply(drop).getRetiredReplicasList()).hasSize(6);
    catalog.release(extentId, 0, 100);
    assertThat(catalog.listUsedTables()).containsExactly(Table.HEADER, Table.SLOT, Table.SESSION);
  }

  @Test
  void sealCutsOffReleasesPastTheEnd() {
    long sessionId = catalog.openSession();
    long extentId = catalog.registerExtent(sessionId);
    catalog.update(
        UpdateExtents.newBuilder()
            .setSessionId(sessionId)
            .addReleases(CatalogFixture.createFragment(extentId, 90, 20))
            .addReleases(CatalogFixture.createFragment(extentId, 200, 20)));

    catalog.seal(sessionId, extentId, 100);

    assertThat(ExtentRows.getLiveBytes(catalog.getRow(extentId))).isEqualTo(90);
    assertThat(catalog.listRetained(extentId)).containsExactly(createRange(0, 90));
  }

  @Test
  void matchesBitSetUnderOverlappingReleasesAndCompactions() {
    var random = new Random(1);
    int length = 5000;
    long extentId = catalog.createPendingExtent(length);
    var expectedLive = new BitSet();
    expectedLive.set(0, length);
    for (int step = 0; step < 300; step++) {
      int offset = random.nextInt(length);
      int count = 1 + random.nextInt(40);
      catalog.release(extentId, offset, count);
      expectedLive.clear(offset, offset + count);
      catalog.nowMillis += random.nextLong(GRACE_MILLIS / 4);
      if (step % 20 == 0) {
        catalog.complete(catalog.grantRewrite(extentId));
      }
      assertThat(ExtentRows.getLiveBytes(catalog.getRow(extentId)))
          .isEqualTo(expectedLive.cardinality());
    }

    catalog.nowMillis += GRACE_MILLIS;
    var retained = new BitSet();
    for (ByteRange range : catalog.listRetained(extentId)) {
      retained.set((int) range.getOffset(), (int) Placements.getEndOffset(range));
    }
    assertThat(retained).isEqualTo(expectedLive);
  }

  private void extendGrace(long extentId, long offset, long length) {
    catalog.apply(
        CatalogCommand.newBuilder()
            .setExtendGrace(
                FragmentList.newBuilder()
                    .addFragments(CatalogFixture.createFragment(extentId, offset, length))));
  }
}
